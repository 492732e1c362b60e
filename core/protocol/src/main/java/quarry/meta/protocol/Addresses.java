package quarry.meta.protocol;

import java.net.InetSocketAddress;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A node's address as text: {@code host:port}, with an IPv6 host in brackets. */
public final class Addresses {
  private static final Pattern FORM =
      Pattern.compile("(?:([\\w.-]{1,253})|\\[([\\w:.%]{2,64})]):([0-9]{1,5})");
  private static final int MAX_PORT = 65_535;

  private Addresses() {}

  /**
   * Parses an address without looking its host up.
   *
   * @throws IllegalArgumentException if it is not one
   */
  public static InetSocketAddress parse(String address) {
    Matcher parts = FORM.matcher(address);
    if (!parts.matches() || Integer.parseInt(parts.group(3)) > MAX_PORT) {
      throw new IllegalArgumentException(
          Texts.quote(address) + " is not an address; write host:port, such as 127.0.0.1:7100");
    }
    String host = parts.group(1) != null ? parts.group(1) : parts.group(2);
    return InetSocketAddress.createUnresolved(host, Integer.parseInt(parts.group(3)));
  }
}
