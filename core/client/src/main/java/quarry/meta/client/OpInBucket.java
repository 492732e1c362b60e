package quarry.meta.client;

import quarry.meta.protocol.wire.BatchOp;

/** An operation that names its own bucket. See {@link Op#in}. */
record OpInBucket(BatchOp wire) implements Op {}
