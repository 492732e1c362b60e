package quarry.meta.ledgerview.view;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * Objects and bytes under each leading run of path segments. At depth 2, {@code a/b/c/d} counts
 * toward both {@code a/} and {@code a/b/}. A key without a slash counts toward no prefix.
 */
public final class PrefixUsage implements View {
  /** Each level costs a row change per write, and deep levels approach a row per object. */
  public static final int MAX_DEPTH = 16;

  private static final String DEPTH_SETTING = "depth=";
  private static final Table TABLE =
      Table.totals(
          "prefix_usage",
          List.of(
              Column.text("bucket"),
              Column.number("depth"),
              Column.anyText("prefix"),
              Column.text("storage_class")),
          "bytes");

  private final int maxDepth;

  public PrefixUsage(int maxDepth) {
    if (maxDepth < 1 || maxDepth > MAX_DEPTH) {
      throw new IllegalArgumentException("the prefix depth must be from 1 to " + MAX_DEPTH);
    }
    this.maxDepth = maxDepth;
  }

  /** The view that has this {@link #definition}. */
  private static PrefixUsage defined(String definition) {
    return new PrefixUsage(Integer.parseInt(definition.substring(DEPTH_SETTING.length())));
  }

  /** Keeps whatever depth the database has, and begins a new one at depth 1. */
  public static AdaptableView atStoredDepth() {
    return new AtStoredDepth(new PrefixUsage(1));
  }

  @Override
  public Table table() {
    return TABLE;
  }

  @Override
  public String definition() {
    return DEPTH_SETTING + maxDepth;
  }

  @Override
  public boolean needsOnlyUsage() {
    return true;
  }

  @Override
  public void map(StoredObject object, Rows rows) {
    ByteString key = object.keyBytes();
    long depth = 0;
    for (int at = 0; at < key.size() && depth < maxDepth; at++) {
      if (key.byteAt(at) == '/') {
        depth++;
        String prefix = key.substring(0, at + 1).toStringUtf8();
        rows.emit(object.bucket(), depth, prefix, object.storageClass(), object.size());
      }
    }
  }

  private record AtStoredDepth(PrefixUsage first) implements AdaptableView {
    @Override
    public View as(String definition) {
      return defined(definition);
    }

    @Override
    public View fitting(String copied, ToLongFunction<String> highest) {
      for (int depth = 1; depth <= MAX_DEPTH; depth++) {
        if ((DEPTH_SETTING + depth).equals(copied)) {
          return new PrefixUsage(depth);
        }
      }
      return new PrefixUsage(Math.clamp(highest.applyAsLong("depth"), first.maxDepth, MAX_DEPTH));
    }

    @Override
    public Table table() {
      return TABLE;
    }

    @Override
    public String definition() {
      return first.definition();
    }

    @Override
    public void map(StoredObject object, Rows rows) {
      first.map(object, rows);
    }
  }
}
