package quarry.meta.ledgerview.sql.postgres;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Properties;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGProperty;
import org.postgresql.jdbc.PreferQueryMode;

/** A PostgreSQL server and how to log in. Its {@code toString} has no password. */
final class PostgresUrl {
  /** The driver's own complaint about a malformed URL would quote it, password included. */
  private static final Pattern SHAPE =
      Pattern.compile("jdbc:postgresql:(//[^/?@]*/)?[^/?&@]*(\\?.*)?");

  /** A password that is no option of its own would be printed as part of a name. */
  private static final Pattern STRAY_PASSWORD =
      Pattern.compile(
          "(?i)(^[^?]*|\\?(.*&)?(?!(ssl)?password=)[^&=]*=[^&]*)(password|pwd)\\s*(=|%3D)");

  private static final int CONNECT_TIMEOUT_S = 5;

  private final String address;
  private final Properties options;

  PostgresUrl(String url) {
    Properties defaults = new Properties();
    PGProperty.APPLICATION_NAME.set(defaults, "ledgerview");
    PGProperty.CONNECT_TIMEOUT.set(defaults, CONNECT_TIMEOUT_S);
    boolean isWellFormed = SHAPE.matcher(url).matches() && !STRAY_PASSWORD.matcher(url).find();
    Properties parsed = isWellFormed ? Driver.parseURL(url, defaults) : null;
    if (parsed == null) {
      throw new IllegalArgumentException(
          "the URL must look like jdbc:postgresql://HOST:PORT/NAME?user=USER");
    }
    this.address = url.replaceFirst("\\?.*", "");
    this.options = parsed;
  }

  /** The URL's {@code currentSchema}, in the syntax of a search path. */
  @Nullable String schema() {
    return PGProperty.CURRENT_SCHEMA.getOrDefault(options);
  }

  /**
   * Opens a connection that leaves nothing on the server between two transactions, since a pooler
   * may give each to another backend. What that needs overrides the URL's options.
   */
  Connection connect(PreferQueryMode mode, BooleanSupplier serverIsWorking) throws SQLException {
    Properties all = new Properties();
    all.putAll(options);
    all.remove(PGProperty.CURRENT_SCHEMA.getName());
    PGProperty.PREPARE_THRESHOLD.set(all, 0);
    PGProperty.PREFER_QUERY_MODE.set(all, mode.value());
    PGProperty.ASSUME_MIN_SERVER_VERSION.set(all, "13");
    PGProperty.SOCKET_FACTORY.set(all, WatchedSocket.Factory.class.getName());
    // With a time-out, the driver would make the socket on another thread.
    PGProperty.LOGIN_TIMEOUT.set(all, "0");
    return ScopedValue.where(WatchedSocket.SERVER_IS_WORKING, serverIsWorking)
        .call(() -> new Driver().connect(address, all));
  }

  @Override
  public String toString() {
    return address;
  }
}
