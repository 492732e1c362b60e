/**
 * Who may do what. A cluster has one certificate authority, kept by its operator. Each credential
 * is a certificate that names a role; clients also get an access key for HTTP and S3. Nodes need no
 * list of credentials, only the signed list of revoked ones.
 */
@NullMarked
package quarry.meta.security;

import org.jspecify.annotations.NullMarked;
