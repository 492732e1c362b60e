package quarry.meta.client;

/** A change to one key, on its own or in a batch. */
public sealed interface Op permits PutOp, DeleteOp {}
