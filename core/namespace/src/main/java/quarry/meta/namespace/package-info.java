/**
 * Buckets and objects. The leader's {@link quarry.meta.namespace.WritePipeline} decides writes and
 * turns them into log payloads; each replica's {@link quarry.meta.namespace.Namespace} applies
 * those and answers reads. The module starts no threads and opens no files, so it also runs in the
 * simulator.
 */
@NullMarked
package quarry.meta.namespace;

import org.jspecify.annotations.NullMarked;
