package quarry.meta.namespace.codec;

/** Bytes are not in the format that they should be in. */
public final class MalformedException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public MalformedException(String message) {
    super(message);
  }
}
