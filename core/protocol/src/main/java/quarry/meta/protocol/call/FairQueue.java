package quarry.meta.protocol.call;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** A queue in which credentials take turns, and each keeps its own order. Not thread-safe. */
public final class FairQueue<T> {
  /** In the order of their turns. None is empty. */
  private final Map<String, ArrayDeque<T>> queues = new LinkedHashMap<>();

  private int size;

  public void add(String credential, T item) {
    queues.computeIfAbsent(credential, first -> new ArrayDeque<>(2)).add(item);
    size++;
  }

  /** Takes the oldest item of the credential whose turn it is, or returns null. */
  public @Nullable T poll() {
    if (size == 0) {
      return null;
    }
    String credential = queues.keySet().iterator().next();
    ArrayDeque<T> queue = requireNonNull(queues.remove(credential));
    if (queue.size() > 1) {
      queues.put(credential, queue);
    }
    size--;
    return queue.remove();
  }

  public void removeIf(Predicate<T> isUnwanted) {
    queues.values().forEach(queue -> queue.removeIf(isUnwanted));
    queues.values().removeIf(ArrayDeque::isEmpty);
    size = queues.values().stream().mapToInt(ArrayDeque::size).sum();
  }

  /** Whether a credential may add an item. It gets no more places than it leaves free. */
  public boolean hasRoomFor(String credential, int capacity) {
    return sizeOf(credential) < capacity - size;
  }

  public int sizeOf(String credential) {
    ArrayDeque<T> own = queues.get(credential);
    return own == null ? 0 : own.size();
  }

  public int size() {
    return size;
  }

  public boolean isEmpty() {
    return queues.isEmpty();
  }
}
