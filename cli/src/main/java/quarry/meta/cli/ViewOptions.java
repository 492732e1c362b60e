package quarry.meta.cli;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.view.AdaptableView;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.ledgerview.view.BuiltInViews;
import quarry.meta.ledgerview.view.CustomView;
import quarry.meta.ledgerview.view.ObjectInventory;
import quarry.meta.ledgerview.view.PrefixUsage;
import quarry.meta.ledgerview.view.Table;
import quarry.meta.ledgerview.view.View;

/** Chooses the views that a command works on. */
class ViewOptions {
  @Option(
      names = "--views",
      split = ",",
      paramLabel = "VIEW",
      description =
          "Only these, of bucket_usage, prefix_usage, size_histogram, objects and your own.")
  private List<String> names = new ArrayList<>();

  @Option(
      names = "--view-class",
      paramLabel = "CLASS",
      description = "A view of your own: a public class that implements View.")
  private List<String> classNames = new ArrayList<>();

  @Option(
      names = "--view-path",
      paramLabel = "JAR_OR_FOLDER",
      description = "Where to find --view-class.")
  private List<Path> classPath = new ArrayList<>();

  /** The options of the commands that may also say how a view is defined. */
  static final class Defining extends ViewOptions {
    @Option(
        names = "--prefix-depth",
        paramLabel = "N",
        description = "Path segments in prefix_usage. Default: as in the database, or else 1.")
    private @Nullable Integer prefixDepth;

    /** The views to mirror: by default all but the built-in inventory. */
    List<View> toRun(boolean inventory) {
      return choose(defined(), view -> inventory || !(view instanceof ObjectInventory));
    }

    /** Null if these options leave the view's definition open. */
    @Nullable String definitionOf(String name) {
      View view = defined().get(name);
      return view == null || view instanceof AdaptableView ? null : view.definition();
    }

    private Map<String, View> defined() {
      return known(
          prefixDepth == null ? PrefixUsage.atStoredDepth() : new PrefixUsage(prefixDepth));
    }
  }

  /**
   * By default, the totals whose classes were given, and the built-in ones that the database has. A
   * plain export is for billing, so it must have {@code bucket_usage}.
   */
  final List<View> toExport(DatabaseSnapshot snapshot) {
    List<View> views =
        choose(
            asStored(snapshot),
            view ->
                view.table().kind() == Table.Kind.TOTALS
                    && (isExpected(view, snapshot)
                        || (view instanceof BucketUsage && classNames.isEmpty())));
    return requireSome(views);
  }

  /** By default, every view that the database has. */
  final List<View> toVerify(DatabaseSnapshot snapshot) {
    Map<String, View> known = asStored(snapshot);
    for (String name : snapshot.states().keySet()) {
      if (names.isEmpty() && !known.containsKey(name)) {
        throw new IllegalArgumentException(
            "the database has the view " + name + ": give its --view-class, or choose --views");
      }
    }
    return requireSome(choose(known, view -> isExpected(view, snapshot)));
  }

  private static boolean isExpected(View view, DatabaseSnapshot snapshot) {
    return view instanceof CustomView || snapshot.states().containsKey(view.table().name());
  }

  private static List<View> requireSome(List<View> views) {
    if (views.isEmpty()) {
      throw new IllegalStateException("the database has no such views; see `ledgerview status`");
    }
    return views;
  }

  private Map<String, View> asStored(DatabaseSnapshot snapshot) {
    Map<String, View> views = known(PrefixUsage.atStoredDepth());
    views.replaceAll(
        (name, view) ->
            snapshot.isPublished(name)
                ? AdaptableView.adapt(view, snapshot.published(name).definition())
                : view);
    return views;
  }

  final List<View> choose(Map<String, View> known, Predicate<View> byDefault) {
    if (names.isEmpty()) {
      return known.values().stream().filter(byDefault).toList();
    }
    for (String name : names) {
      if (!known.containsKey(name)) {
        throw new IllegalArgumentException("no view is called " + name + "; try " + known.keySet());
      }
    }
    return known.values().stream().filter(view -> names.contains(view.table().name())).toList();
  }

  final Map<String, View> known(View prefixUsage) {
    List<View> views = new ArrayList<>(BuiltInViews.with(prefixUsage));
    classNames.forEach(name -> views.add(CustomView.load(name, classPath)));
    Map<String, View> byName = new LinkedHashMap<>();
    for (View view : views) {
      if (byName.put(view.table().name(), view) != null) {
        throw new IllegalArgumentException("two views are called " + view.table().name());
      }
    }
    return byName;
  }
}
