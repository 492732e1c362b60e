package quarry.meta.ledgerview.view;

import java.util.List;

/** The views that come with Ledgerview. */
public final class BuiltInViews {
  private BuiltInViews() {}

  /** All four, with this form of {@code prefix_usage}. */
  public static List<View> with(View prefixUsage) {
    return List.of(new BucketUsage(), prefixUsage, new SizeHistogram(), new ObjectInventory());
  }

  public static boolean has(String name) {
    return with(new PrefixUsage(1)).stream().anyMatch(view -> view.table().name().equals(name));
  }
}
