package quarry.meta.gateway.http;

import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A front end's consent to read a request's body.
 *
 * @param tooLarge the answer to a body of more than {@code maxBodyBytes}
 * @param serve given the body, answers exactly once, now or later, or throws a {@link Refusal}. It
 *     must not keep the array, which is no longer accounted for once it returns
 */
public record Admission(int maxBodyBytes, Supplier<Refusal> tooLarge, Consumer<byte[]> serve) {}
