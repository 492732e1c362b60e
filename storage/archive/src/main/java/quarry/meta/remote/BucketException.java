package quarry.meta.remote;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;

/** A request to a bucket failed. That says nothing about the data there, so it is never damage. */
public final class BucketException extends IOException {
  private static final long serialVersionUID = 1;

  private final boolean isTransient;

  public BucketException(String message, boolean isTransient, @Nullable Throwable cause) {
    super(message, cause);
    this.isTransient = isTransient;
  }

  /** Whether the server refused, so that beginning again will not help either. */
  public boolean isRefusal() {
    return !isTransient && !(getCause() instanceof NoSuchUploadException);
  }

  /** Whether the same request may succeed later, unlike a refusal. */
  boolean isTransient() {
    return isTransient;
  }
}
