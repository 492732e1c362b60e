package quarry.meta.hadoop;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.apache.hadoop.fs.GlobExpander;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.s3a.S3AFileStatus;
import quarry.meta.client.ListQuery;

/**
 * A glob in Hadoop's syntax. It is matched one level at a time, with many directories of a level in
 * flight. The server's own globs cannot serve here, since they match objects and never directories.
 */
final class PathGlob {
  private static final int DIRECTORIES_AHEAD = 128;

  /** Braces that hold a slash, as in <code>{a/b,c}</code>, give several alternatives. */
  private final List<List<NamePattern>> alternatives = new ArrayList<>();

  PathGlob(Path pattern, Statuses statuses) throws IOException {
    for (String text : GlobExpander.expand(pattern.toUri().getPath())) {
      List<NamePattern> levels = new ArrayList<>();
      for (String name : statuses.keyOf(new Path(text.isEmpty() ? "." : text)).split("/", -1)) {
        if (!name.isEmpty()) {
          levels.add(NamePattern.of(name));
        }
      }
      alternatives.add(levels);
    }
  }

  boolean isPlainPath() {
    return alternatives.size() == 1
        && alternatives.get(0).stream().noneMatch(NamePattern::hasWildcard);
  }

  List<S3AFileStatus> matches(View view) throws IOException {
    List<S3AFileStatus> matches = new ArrayList<>();
    for (List<NamePattern> levels : alternatives) {
      List<String> prefixes = List.of("");
      for (int i = 0; i < levels.size() - 1; i++) {
        prefixes = descend(view, prefixes, levels.get(i));
      }
      NamePattern last = levels.isEmpty() ? NamePattern.of("") : levels.get(levels.size() - 1);
      if (last.hasWildcard()) {
        children(view, prefixes, last, entry -> !entry.isHidden())
            .forEach(entry -> matches.add(entry.status()));
      } else {
        matches.addAll(lookUp(view, prefixes, last.start()));
      }
    }
    return matches;
  }

  private static List<String> descend(View view, List<String> prefixes, NamePattern level)
      throws IOException {
    if (!level.hasWildcard()) {
      return prefixes.stream().map(prefix -> prefix + level.start() + "/").toList();
    }
    return children(view, prefixes, level, entry -> entry.status().isDirectory()).stream()
        .map(Entry::key)
        .toList();
  }

  private static List<Entry> children(
      View view, List<String> prefixes, NamePattern level, Predicate<Entry> wanted)
      throws IOException {
    // Starting after the prefix leaves out the directory's own marker.
    List<ListQuery> queries =
        prefixes.stream()
            .map(in -> view.statuses().query(in + level.start()).delimiter("/").startAfter(in))
            .toList();
    List<Entry> children = new ArrayList<>();
    ReadAhead pages =
        new ReadAhead(view, queries, level::matchesLastName, DIRECTORIES_AHEAD, 2, () -> {});
    while (pages.hasNext()) {
      pages.next().stream().filter(wanted).forEach(children::add);
    }
    return children;
  }

  private static List<S3AFileStatus> lookUp(View view, List<String> prefixes, String name)
      throws IOException {
    List<S3AFileStatus> found = new ArrayList<>();
    Queue<Future<Optional<S3AFileStatus>>> inFlight = new ArrayDeque<>();
    for (int sent = 0; sent < prefixes.size() || !inFlight.isEmpty(); ) {
      if (sent < prefixes.size() && inFlight.size() < DIRECTORIES_AHEAD) {
        inFlight.add(view.status(prefixes.get(sent++) + name));
      } else {
        Retries.await(inFlight.remove()).ifPresent(found::add);
      }
    }
    return found;
  }
}
