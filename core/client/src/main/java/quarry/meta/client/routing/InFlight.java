package quarry.meta.client.routing;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The attempts that await a reply, by id and in order of sending. An id holds a slot number under a
 * serial number, so a reply is matched by one array read, and a late one matches nothing. One walk
 * over a list replaces a timer per request. Reads have a list of their own: it is walked every few
 * milliseconds, which must not cost more the further a backlog of writes grows.
 */
final class InFlight {
  private static final int SLOT_BITS = 24;
  private static final int SLOT_MASK = (1 << SLOT_BITS) - 1;

  /** Attempts in order of sending. */
  private static final class Order {
    @Nullable Attempt oldest;
    @Nullable Attempt newest;
  }

  private final Order reads = new Order();
  private final Order others = new Order();
  private @Nullable Attempt[] slots = new Attempt[64];
  private int[] freeSlots = new int[slots.length];
  private int freeCount;
  private int usedSlots;
  private long serial;

  Attempt add(Call call, Link link, long now) {
    int slot = freeCount > 0 ? freeSlots[--freeCount] : newSlot();
    Attempt attempt = new Attempt(++serial << SLOT_BITS | slot, call, link, now);
    slots[slot] = attempt;
    Order order = orderOf(call);
    attempt.older = order.newest;
    if (order.newest == null) {
      order.oldest = attempt;
    } else {
      order.newest.newer = attempt;
    }
    order.newest = attempt;
    call.liveAttempts++;
    return attempt;
  }

  boolean isEmpty() {
    return reads.oldest == null && others.oldest == null;
  }

  @Nullable Attempt find(long id) {
    int slot = (int) id & SLOT_MASK;
    Attempt attempt = slot < usedSlots ? slots[slot] : null;
    return attempt != null && attempt.id == id ? attempt : null;
  }

  void remove(Attempt attempt) {
    int slot = (int) attempt.id & SLOT_MASK;
    slots[slot] = null;
    freeSlots[freeCount++] = slot;
    Order order = orderOf(attempt.call);
    if (attempt.older == null) {
      order.oldest = attempt.newer;
    } else {
      attempt.older.newer = attempt.newer;
    }
    if (attempt.newer == null) {
      order.newest = attempt.older;
    } else {
      attempt.newer.older = attempt.older;
    }
    // A dead attempt in the old generation would otherwise keep all its successors alive.
    attempt.older = null;
    attempt.newer = null;
    attempt.call.liveAttempts--;
    attempt.call.supersededAttempts -= attempt.superseded ? 1 : 0;
  }

  /** Returns the matching attempts sent up to the given time: reads last, and oldest first. */
  List<Attempt> sentBy(long time, Predicate<Attempt> filter) {
    List<Attempt> found = sentBy(others, time, filter);
    found.addAll(readsSentBy(time, filter));
    return found;
  }

  List<Attempt> readsSentBy(long time, Predicate<Attempt> filter) {
    return sentBy(reads, time, filter);
  }

  private Order orderOf(Call call) {
    return call.isRead() ? reads : others;
  }

  private static List<Attempt> sentBy(Order order, long time, Predicate<Attempt> filter) {
    List<Attempt> found = new ArrayList<>();
    for (Attempt each = order.oldest; each != null && each.sentAt - time <= 0; each = each.newer) {
      if (filter.test(each)) {
        found.add(each);
      }
    }
    return found;
  }

  private int newSlot() {
    if (usedSlots == slots.length) {
      if (usedSlots > SLOT_MASK) {
        throw new IllegalStateException("Too many attempts in flight");
      }
      slots = Arrays.copyOf(slots, usedSlots * 2);
      freeSlots = Arrays.copyOf(freeSlots, usedSlots * 2);
    }
    return usedSlots++;
  }
}
