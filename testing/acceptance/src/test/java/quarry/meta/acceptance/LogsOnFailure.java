package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.platform.commons.support.AnnotationSupport;
import org.opentest4j.TestAbortedException;

/** Prints the ends of the logs in a failed test's temporary folders, before those are deleted. */
public final class LogsOnFailure implements AfterEachCallback {
  private static final int LINES = 300;
  private static final int DEPTH = 3;

  @Override
  public void afterEach(ExtensionContext test) throws IOException {
    if (test.getExecutionException().filter(e -> !(e instanceof TestAbortedException)).isEmpty()) {
      return;
    }
    for (Path folder :
        AnnotationSupport.findAnnotatedFieldValues(
            test.getRequiredTestInstance(), TempDir.class, Path.class)) {
      try (Stream<Path> files = Files.walk(folder, DEPTH)) {
        for (Path log : files.filter(LogsOnFailure::isText).toList()) {
          List<String> lines = new String(Files.readAllBytes(log), UTF_8).lines().toList();
          System.out.println("The end of " + log + ":");
          lines.stream().skip(Math.max(0, lines.size() - LINES)).forEach(System.out::println);
        }
      }
    }
  }

  /** The stores' own logs have numbers for names. */
  private static boolean isText(Path file) {
    return Files.isRegularFile(file) && file.toFile().getName().matches("\\D.*\\.log");
  }
}
