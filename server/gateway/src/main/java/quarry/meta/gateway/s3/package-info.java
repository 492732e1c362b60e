/** The S3 endpoint: addressing, Signature V4, payload checks and XML. */
@NullMarked
package quarry.meta.gateway.s3;

import org.jspecify.annotations.NullMarked;
