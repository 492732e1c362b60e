package quarry.meta.launcher;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import quarry.meta.server.NodeConfig.Role;

/**
 * The JDK's ahead-of-time caches, one for each role. They hold loaded classes and method profiles,
 * so that a node compiles its hot code without first running it slowly.
 *
 * @param dir named by the root script after the JDK and the jars, so that no others meet its caches
 */
public record AotCaches(Path dir) {
  /** Empty unless the root script started this JVM. */
  public static Optional<AotCaches> installed() {
    return Optional.ofNullable(System.getProperty("quarry.meta.caches"))
        .map(dir -> new AotCaches(Path.of(dir)));
  }

  public Path file(Role role) {
    return dir.resolve(role.name().toLowerCase(Locale.ROOT) + ".aot");
  }

  /** The JVM flags that use a role's cache, or none if it has not been made. */
  List<String> useFlags(Role role) {
    return Files.isReadable(file(role)) ? List.of("-XX:AOTCache=" + file(role)) : List.of();
  }

  /** The JVM flags that have a node write {@code recording} as it stops. */
  public static List<String> recordFlags(Path recording) {
    return List.of("-XX:AOTMode=record", "-XX:AOTConfiguration=" + recording);
  }

  /** Turns a recording into a role's cache. The JVM's output goes to a file beside the first. */
  public void create(Role role, Path recording) throws IOException {
    Path partial = Path.of(file(role) + ".partial");
    List<String> flags =
        List.of(
            "-XX:AOTMode=create", "-XX:AOTConfiguration=" + recording, "-XX:AOTCache=" + partial);
    ChildProcess jvm =
        new ChildProcess("java", Commands.build(null, "node", flags), Path.of(recording + ".log"));
    if (jvm.onExit().join() != 0) {
      Files.deleteIfExists(partial);
      throw new IOException("the JVM could not write " + file(role) + ". " + jvm.logTail());
    }
    Files.move(partial, file(role), ATOMIC_MOVE);
  }
}
