package quarry.meta.gateway.http;

import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A front end's consent to read a request's body.
 *
 * @param credential tells callers apart; null for a page that is open to all
 * @param tooLarge the answer to a body of more than {@code maxBodyBytes}
 * @param serve given the body, answers exactly once, now or later, or throws a {@link Refusal}. It
 *     must not keep the array, which is no longer accounted for once it returns
 */
public record Admission(
    @Nullable String credential,
    int maxBodyBytes,
    Supplier<Refusal> tooLarge,
    Consumer<byte[]> serve) {}
