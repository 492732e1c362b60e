package quarry.meta.gateway.http;

import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A front end's consent to read a request's body.
 *
 * @param tooLarge the answer to a body of more than {@code maxBodyBytes}
 * @param isWrite whether a node that has too many connections should make room for it
 * @param serve given the body, answers exactly once, now or later, or throws a {@link Refusal}. It
 *     must not keep the array, which is no longer accounted for once it returns
 */
public record Admission(
    int maxBodyBytes, Supplier<Refusal> tooLarge, boolean isWrite, Consumer<byte[]> serve) {
  /** For a read. */
  public Admission(int maxBodyBytes, Supplier<Refusal> tooLarge, Consumer<byte[]> serve) {
    this(maxBodyBytes, tooLarge, /* isWrite= */ false, serve);
  }
}
