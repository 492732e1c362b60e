package quarry.meta.ledgerview.view;

import java.util.regex.Pattern;

/** A column of a view's table. */
public record Column(String name, Type type) {
  /** Short enough that a prefixed table name stays within PostgreSQL's 63 bytes. */
  private static final Pattern NAME = Pattern.compile("[a-z][a-z0-9_]{0,39}");

  /** What a column holds. */
  public enum Type {
    /** A String without NUL, such as a bucket name. */
    TEXT,
    /** Any String, such as a key. PostgreSQL's text cannot hold NUL, so there it is bytea. */
    ANY_TEXT,
    /** A Long. */
    NUMBER,
    /** A total of Longs. It is exact at any size: past 64 bits it is read as a BigInteger. */
    SUM
  }

  public Column {
    checkName(name);
  }

  public static Column text(String name) {
    return new Column(name, Type.TEXT);
  }

  public static Column anyText(String name) {
    return new Column(name, Type.ANY_TEXT);
  }

  public static Column number(String name) {
    return new Column(name, Type.NUMBER);
  }

  /** Whether its cells are Strings. */
  public boolean isText() {
    return type == Type.TEXT || type == Type.ANY_TEXT;
  }

  /** Throws an {@link IllegalArgumentException} unless a view may emit this for the column. */
  public void check(Object cell) {
    if (isText() ? !(cell instanceof String) : !(cell instanceof Long)) {
      throw new IllegalArgumentException(name + " must be a " + (isText() ? "String" : "Long"));
    }
    if (type == Type.TEXT && ((String) cell).indexOf('\0') >= 0) {
      throw new IllegalArgumentException(name + " holds a NUL, which needs Column.anyText");
    }
  }

  static void checkName(String name) {
    if (!NAME.matcher(name).matches()) {
      throw new IllegalArgumentException("'" + name + "' does not match " + NAME);
    }
  }
}
