package quarry.meta.faults.history;

import java.util.List;

/** The contents of a page, and whether it said that more remain. */
public record Listed(List<Item> items, List<String> prefixes, boolean more) {
  public static final Listed NOTHING = new Listed(List.of(), List.of(), false);
}
