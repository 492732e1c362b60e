package quarry.meta.launcher;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Command lines that run quarry-meta with this JVM and its class path, from any folder. The class
 * path must hold the cli module.
 */
public final class Commands {
  private static final String MAIN_CLASS = "quarry.meta.cli.Main";

  /** Gives native memory huge pages, and few arenas. The root script sets it too, and says why. */
  private static final String MALLOC_SETTINGS =
      "GLIBC_TUNABLES=glibc.malloc.hugetlb=1:glibc.malloc.arena_max=8";

  /** They name the operator's own cluster. A child's arguments say which one it works on. */
  private static final Set<String> CLUSTER_VARIABLES =
      Set.of("QUARRY_META_SEEDS", "QUARRY_META_CREDENTIALS", "QUARRY_META_DATABASE");

  private Commands() {}

  /** Prepares a child process, with this one's environment except for what names a cluster. */
  public static ProcessBuilder process(List<String> command) {
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().keySet().removeAll(CLUSTER_VARIABLES);
    return builder;
  }

  /** The equivalent of {@code ./quarry-meta} with these arguments, in a small JVM. */
  public static List<String> small(String... arguments) {
    return build(null, "small", List.of(), arguments);
  }

  /** {@code profile} names one of the flag files beside this class. */
  public static List<String> build(
      @Nullable String cores, String profile, List<String> extraFlags, String... arguments) {
    List<String> command = new ArrayList<>();
    if (cores != null) {
      command.addAll(List.of("taskset", "-c", cores));
    }
    if (profile.equals("node")) {
      command.addAll(List.of("env", MALLOC_SETTINGS));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(flags("common"));
    command.addAll(flags(profile));
    // The root script points this at the libraries that the build unpacked.
    String libraries = System.getProperty("java.library.path");
    command.add("-Djava.library.path=" + libraries);
    command.add("-Dorg.sqlite.lib.path=" + libraries);
    command.addAll(extraFlags);
    command.addAll(List.of("-cp", classPath(), MAIN_CLASS));
    command.addAll(List.of(arguments));
    return List.copyOf(command);
  }

  private static List<String> flags(String profile) {
    try (InputStream in = requireNonNull(Commands.class.getResourceAsStream(profile + ".flags"))) {
      return new String(in.readAllBytes(), UTF_8)
          .lines()
          .filter(s -> s.startsWith("-"))
          .map(s -> s.replace("\"", ""))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String classPath() {
    return Arrays.stream(System.getProperty("java.class.path").split(File.pathSeparator))
        .map(entry -> Path.of(entry).toAbsolutePath().toString())
        .collect(joining(File.pathSeparator));
  }
}
