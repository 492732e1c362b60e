package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.launcher.LoopbackPorts;

/** The script {@code quarry-meta}, where it is installed or started in an unusual way. */
@Tag("slow")
class LauncherTest {
  private static final Path SCRIPT = Path.of("../../quarry-meta").toAbsolutePath();
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final int SIGQUIT = 3;
  private static final List<String> AS_FIRST_PROCESS =
      List.of(
          "env",
          "--default-signal",
          "unshare",
          "--map-root-user",
          "--pid",
          "--fork",
          "--kill-child",
          SCRIPT.toString());

  private final List<Process> started = new ArrayList<>();
  private String javaOptions = "-Xmx32m";
  @TempDir private Path dir;

  @AfterEach
  void stop() {
    started.forEach(Process::destroyForcibly);
  }

  @Test
  void aReleaseThatWasUnpackedOverAnotherRunsNeither() throws Exception {
    Path script =
        Files.copy(SCRIPT, dir.resolve("quarry-meta"), StandardCopyOption.COPY_ATTRIBUTES);
    Path lib = Files.createDirectory(dir.resolve("lib"));
    Files.createFile(lib.resolve("quarry-meta-cli-0.2.0.jar"));
    Files.createFile(lib.resolve("quarry-meta-cli-0.3.0.jar"));

    assertThat(exitCode(start(List.of(script.toString()), "--version"))).isOne();
    assertThat(output()).contains("more than one release", "an empty folder");
  }

  @Test
  void otherUsersCanReadNoneOfANodesFilesWhateverTheUmask() throws Exception {
    javaOptions = "-Xmx256m";
    String address = "127.0.0.1:" + LoopbackPorts.findFree(3);
    Cli.PLAIN.ok("init", dir.resolve("cluster"), "--voters", address);
    Path data = dir.resolve("data");
    Process node =
        start(
            List.of("sh", "-c", "umask 0 && exec \"$@\"", "sh", SCRIPT.toString()),
            "listener",
            "--credentials=" + dir.resolve("cluster/listener"),
            "--seeds=127.0.0.1:" + LoopbackPorts.findFree(1),
            "--listen=" + address,
            "--data-dir=" + data);
    await().atMost(PATIENCE).until(() -> Files.exists(data.resolve("log")) || !node.isAlive());
    node.destroyForcibly().waitFor();

    assertThat(data.resolve("log")).as(this::output).exists();
    try (Stream<Path> files = Files.walk(data)) {
      for (Path file : files.toList()) {
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(file)))
            .as("%s", file)
            .endsWith("---");
      }
    }
  }

  @Test
  void aContainersFirstProcessEndsAsKilledWhenItsHeapIsExhausted() throws Exception {
    Files.write(dir.resolve("manifest.json"), new byte[40 << 20]);
    Files.writeString(dir.resolve("manifest.checksum"), "0");

    Process process = start(AS_FIRST_PROCESS, "import", "manifest.json", "--dry-run");

    assertThat(exitCode(process)).as(this::output).isEqualTo(137);
    assertThat(output()).contains("OutOfMemoryError");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 15})
  void aContainersFirstProcessPassesOnItsExitCodeAndSignals(int signal) throws Exception {
    String down = "--seeds=127.0.0.1:" + LoopbackPorts.findFree(1);
    assertThat(exitCode(start(AS_FIRST_PROCESS, "backup", "b.qmb", down, "--timeout=1")))
        .as(this::output)
        .isEqualTo(5);

    try (ServerSocket silent = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      String seeds = "--seeds=127.0.0.1:" + silent.getLocalPort();
      Process waiting = start(AS_FIRST_PROCESS, "backup", "b.qmb", seeds, "--timeout=600");
      silent.setSoTimeout((int) PATIENCE.toMillis());
      // A JVM that gets a signal while it starts can exit with 1, so wait until the command runs.
      silent.accept().close();

      signalFirstProcess(waiting, SIGQUIT);
      await().atMost(PATIENCE).until(() -> output().contains("Full thread dump"));
      signalFirstProcess(waiting, signal);

      assertThat(exitCode(waiting)).as(this::output).isEqualTo(128 + signal);
    }
  }

  /** The first command of an installation also archives its classes. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theFirstCommandEndsWithItsProcess(boolean forcibly) throws Exception {
    List<String> script = List.of(install().toString());
    try (ServerSocket silent = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
      String seeds = "--seeds=127.0.0.1:" + silent.getLocalPort();
      Process command = start(script, "rm", "-r", "bucket", seeds, "--timeout=600");
      silent.setSoTimeout((int) PATIENCE.toMillis());
      silent.accept().close();
      List<ProcessHandle> children = command.descendants().toList();
      try {
        assertThat(forcibly ? command.toHandle().destroyForcibly() : command.toHandle().destroy())
            .isTrue();
        assertThat(exitCode(command)).isEqualTo(forcibly ? 137 : 143);
        assertThat(children).noneMatch(ProcessHandle::isAlive);
      } finally {
        children.forEach(ProcessHandle::destroyForcibly);
      }
    }
  }

  /** The JDK would run that code on any processor, whichever instructions it lacks. */
  @Test
  void aNodeTakesNoMachineCodeFromATrainedCache() throws Exception {
    javaOptions = "-XX:+UnlockDiagnosticVMOptions -XX:+PrintFlagsFinal -Xmx64m";
    assertThat(exitCode(start(List.of(install().toString()), "node", "--help"))).isZero();
    assertThat(output().lines().filter(line -> line.matches(" *bool AOT\\w+Caching .*")))
        .isNotEmpty()
        .allMatch(line -> line.matches(".*= false .*command line.*"));
  }

  @ParameterizedTest
  @CsvSource({
    "listener,64m,12",
    "listener,256m,30",
    "listener,1g,25",
    "listener,2g,12",
    "node,1g,12"
  })
  void aListenersSmallerHeapHasMoreOfItForNewObjects(String command, String heap, int percent)
      throws Exception {
    javaOptions = "-XX:+PrintFlagsFinal -XX:-AlwaysPreTouch -Xmx" + heap;
    assertThat(exitCode(start(List.of(install().toString()), command, "--help"))).isZero();
    assertThat(output().lines().filter(line -> line.matches(".* G1(Max)?NewSizePercent .*")))
        .hasSize(2)
        .allMatch(line -> line.contains("= " + percent + " "));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void aDamagedArchiveOfClassesChangesNoResult(int zeroedHalf) throws Exception {
    Path script = install();
    List<String> launcher = List.of(script.toString());
    assertThat(exitCode(start(launcher, "stat"))).isEqualTo(2);
    String usage = output();
    Path archive = script.resolveSibling("lib/commands.jsa");
    byte[] bytes = Files.readAllBytes(archive);
    int half = bytes.length / 2;
    Arrays.fill(bytes, zeroedHalf * half, (zeroedHalf + 1) * half, (byte) 0);
    Files.delete(archive);
    Files.write(archive, bytes);

    assertThat(exitCode(start(launcher, "stat"))).isEqualTo(2);
    assertThat(output()).isEqualTo(usage);
  }

  @Test
  void norDoesLackOfRoomForIt() throws Exception {
    install();
    Files.createDirectory(dir.resolve("small"));
    String steps =
        "mount -t tmpfs -o size=2m none small && cp -a release/. small && small/quarry-meta stat";

    assertThat(exitCode(start(List.of("unshare", "--map-root-user", "--mount", "sh", "-c", steps))))
        .isEqualTo(2);
    assertThat(output().lines()).hasSize(2).anyMatch(line -> line.contains("BUCKET/KEY"));
  }

  /** Lays out a release that has never run, and returns its script. */
  private Path install() throws IOException {
    Path home = Files.createDirectory(dir.resolve("release"));
    Path lib = Files.createDirectory(home.resolve("lib"));
    try (var built = Files.newDirectoryStream(SCRIPT.resolveSibling("cli/target/lib"))) {
      for (Path file : built) {
        if (!file.getFileName().toString().startsWith("commands.jsa")) {
          Files.createSymbolicLink(lib.resolve(file.getFileName()), file);
        }
      }
    }
    Files.createSymbolicLink(
        home.resolve("flags"),
        SCRIPT.resolveSibling("tools/launcher/src/main/resources/quarry/meta/launcher"));
    return Files.copy(SCRIPT, home.resolve("quarry-meta"), StandardCopyOption.COPY_ATTRIBUTES);
  }

  private static void signalFirstProcess(Process unshare, int signal) throws Exception {
    long first = unshare.children().findFirst().orElseThrow().pid();
    new ProcessBuilder("sh", "-c", "kill -" + signal + " " + first).start().waitFor();
  }

  private Process start(List<String> launcher, String... arguments) throws IOException {
    List<String> command = new ArrayList<>(launcher);
    command.addAll(List.of(arguments));
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("out").toFile());
    builder.environment().put("QUARRY_META_NO_BUILD", "1");
    builder.environment().put("QUARRY_META_JAVA_OPTS", javaOptions);
    started.add(builder.start());
    return started.getLast();
  }

  private static int exitCode(Process process) throws InterruptedException {
    assertThat(process.waitFor(PATIENCE)).as("it ended").isTrue();
    return process.exitValue();
  }

  private String output() {
    return contentOf(dir.resolve("out").toFile());
  }
}
