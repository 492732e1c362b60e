package quarry.meta.cli;

import java.io.File;
import java.net.MalformedURLException;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import picocli.CommandLine.Option;
import quarry.meta.ledgerview.sql.DatabaseSnapshot;
import quarry.meta.ledgerview.view.BucketUsage;
import quarry.meta.ledgerview.view.ObjectInventory;
import quarry.meta.ledgerview.view.PrefixUsage;
import quarry.meta.ledgerview.view.SizeHistogram;
import quarry.meta.ledgerview.view.Table;
import quarry.meta.ledgerview.view.View;

/** Chooses the views that a command works on. */
final class ViewOptions {
  private static final String PREFIX_USAGE = "prefix_usage";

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
  private List<File> classPath = new ArrayList<>();

  /** The views to mirror: by default all but the built-in inventory. */
  List<View> toRun(int prefixDepth, boolean inventory) {
    return choose(
        known(new PrefixUsage(prefixDepth)),
        view -> inventory || !(view instanceof ObjectInventory));
  }

  /** The views to export: by default the totals that the database has. */
  List<View> storedTotals(DatabaseSnapshot snapshot) {
    return stored(snapshot, view -> view.table().kind() == Table.Kind.TOTALS);
  }

  /** By default, every view that the database has. */
  List<View> stored(DatabaseSnapshot snapshot) {
    return stored(snapshot, _ -> true);
  }

  private List<View> stored(DatabaseSnapshot snapshot, Predicate<View> byDefault) {
    boolean hasPrefixes = snapshot.isPublished(PREFIX_USAGE);
    Map<String, View> known =
        known(
            hasPrefixes
                ? PrefixUsage.defined(snapshot.published(PREFIX_USAGE).definition())
                : new PrefixUsage(1));
    for (String name : snapshot.states().keySet()) {
      if (names.isEmpty() && !known.containsKey(name)) {
        throw new IllegalArgumentException(
            "the database has the view " + name + ": give its --view-class, or choose --views");
      }
    }
    return choose(known, byDefault.and(v -> snapshot.states().containsKey(v.table().name())));
  }

  private List<View> choose(Map<String, View> known, Predicate<View> byDefault) {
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

  private Map<String, View> known(PrefixUsage prefixUsage) {
    List<View> views =
        new ArrayList<>(
            List.of(new BucketUsage(), prefixUsage, new SizeHistogram(), new ObjectInventory()));
    classNames.forEach(name -> views.add(instantiate(name)));
    Map<String, View> byName = new LinkedHashMap<>();
    for (View view : views) {
      if (byName.put(view.table().name(), view) != null) {
        throw new IllegalArgumentException("two views are called " + view.table().name());
      }
    }
    return byName;
  }

  /** The loader stays open, since the view may load more classes for as long as it runs. */
  private View instantiate(String className) {
    try {
      URL[] urls = new URL[classPath.size()];
      for (int i = 0; i < urls.length; i++) {
        urls[i] = classPath.get(i).toURI().toURL();
      }
      ClassLoader loader = new URLClassLoader(urls, View.class.getClassLoader());
      return loader.loadClass(className).asSubclass(View.class).getConstructor().newInstance();
    } catch (ReflectiveOperationException | ClassCastException | MalformedURLException e) {
      throw new IllegalArgumentException("cannot make a view of " + className + ": " + e, e);
    }
  }
}
