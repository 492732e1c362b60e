package quarry.meta.namespace.store;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An immutable sorted map of rows: a treap whose priorities are hashes of the keys. */
final class RowTree {
  static final RowTree EMPTY = new RowTree(null);

  private static final Hasher64 PRIORITY = Hashing.komihash5_0();

  private record Node(Row row, long priority, @Nullable Node left, @Nullable Node right) {
    Node withLeft(@Nullable Node child) {
      return new Node(row, priority, child, right);
    }

    Node withRight(@Nullable Node child) {
      return new Node(row, priority, left, child);
    }
  }

  private final @Nullable Node root;

  private RowTree(@Nullable Node root) {
    this.root = root;
  }

  RowTree with(Row row) {
    return new RowTree(row.value() == null ? remove(root, row.key()) : insert(root, row));
  }

  byte @Nullable [] get(byte[] key) {
    Row row = ceiling(key);
    return row != null && Arrays.equals(row.key(), key) ? row.value() : null;
  }

  /** Returns the first row at or after {@code key}. */
  @Nullable Row ceiling(byte[] key) {
    Row best = null;
    Node node = root;
    while (node != null) {
      if (Arrays.compareUnsigned(node.row.key(), key) >= 0) {
        best = node.row;
        node = node.left;
      } else {
        node = node.right;
      }
    }
    return best;
  }

  private static Node insert(@Nullable Node node, Row row) {
    if (node == null) {
      return new Node(row, PRIORITY.hashBytesToLong(row.key()), null, null);
    }
    int order = Arrays.compareUnsigned(row.key(), node.row.key());
    if (order == 0) {
      return new Node(row, node.priority, node.left, node.right);
    }
    Node child = insert(order < 0 ? node.left : node.right, row);
    if (child.priority <= node.priority) {
      return order < 0 ? node.withLeft(child) : node.withRight(child);
    }
    return order < 0
        ? child.withRight(node.withLeft(child.right))
        : child.withLeft(node.withRight(child.left));
  }

  private static @Nullable Node remove(@Nullable Node node, byte[] key) {
    if (node == null) {
      return null;
    }
    int order = Arrays.compareUnsigned(key, node.row.key());
    if (order == 0) {
      return join(node.left, node.right);
    }
    return order < 0
        ? node.withLeft(remove(node.left, key))
        : node.withRight(remove(node.right, key));
  }

  private static @Nullable Node join(@Nullable Node low, @Nullable Node high) {
    if (low == null || high == null) {
      return low == null ? high : low;
    }
    return low.priority > high.priority
        ? low.withRight(join(low.right, high))
        : high.withLeft(join(low, high.left));
  }
}
