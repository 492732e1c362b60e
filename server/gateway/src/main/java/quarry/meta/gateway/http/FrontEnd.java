package quarry.meta.gateway.http;

/** One dialect of HTTP. Its methods run on the connection's event loop and must not block. */
public interface FrontEnd {
  /** Judges a request by its head, before any of its body is kept, or throws a {@link Refusal}. */
  Admission admit(Exchange exchange);

  /** How many objects parsing this body may make, if the dialect builds a tree of it. */
  default long countParts(Exchange exchange, byte[] body) {
    return 0;
  }

  /** Writes an error in this dialect. */
  Response render(Exchange exchange, Refusal refusal);
}
