package quarry.meta.gateway.s3;

/** Records hold bare etags; S3 shows them in double quotes. */
final class Etags {
  private Etags() {}

  static String quote(String etag) {
    return '"' + etag + '"';
  }

  /** Clients send an etag with or without its quotes. */
  static String unquote(String sent) {
    boolean quoted = sent.length() >= 2 && sent.startsWith("\"") && sent.endsWith("\"");
    return quoted ? sent.substring(1, sent.length() - 1) : sent;
  }

  /** Whether a read's {@code If-Match} or {@code If-None-Match} list covers this etag. */
  static boolean matches(String header, String etag) {
    if (header.equals("*") || unquote(header).equals(etag)) {
      return true;
    }
    for (String candidate : header.split(",", -1)) {
      if (unquote(candidate.trim()).equals(etag)) {
        return true;
      }
    }
    return false;
  }
}
