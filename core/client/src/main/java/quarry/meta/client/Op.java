package quarry.meta.client;

/** A change to one object, on its own or in a batch. */
public sealed interface Op permits PutOp, DeleteOp, RenameOp {}
