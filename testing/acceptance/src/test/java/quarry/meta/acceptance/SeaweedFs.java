package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import quarry.meta.launcher.LoopbackPorts;

/** A real S3 server on loopback. */
final class SeaweedFs {
  static final int PORTS = 8;

  /** A lock on its nth byte claims port n. It stays open, so claims end with this process. */
  private static @Nullable FileChannel claims;

  private SeaweedFs() {}

  /**
   * Returns the first of some free ports that no other test's server has. Servers name sockets in
   * /tmp after their ports, so they would meet there even from different network namespaces.
   */
  static int claimPorts(int count) throws IOException {
    for (int attempt = 0; attempt < 50; attempt++) {
      int first = LoopbackPorts.findFree(count);
      if (claim(first, count)) {
        return first;
      }
    }
    throw new IOException("other tests have claimed all the ports that were tried");
  }

  static synchronized boolean claim(int first, int count) throws IOException {
    if (claims == null) {
      Path file = Path.of("/tmp", "quarry-meta-test-ports-" + System.getProperty("user.name"));
      claims = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    }
    try {
      return claims.tryLock(first, count, false) != null;
    } catch (OverlappingFileLockException heldByThisProcess) {
      return false;
    }
  }

  /** Run it in the folder, which must have {@code identities.json}. S3 is on the first port. */
  static List<String> command(Path dir, int firstPort, String... moreOptions) throws IOException {
    String options =
        """
        server -dir=%s -ip=127.0.0.1 -ip.bind=127.0.0.1 -master.telemetry=false
        -master.volumeSizeLimitMB=16 -volume.max=32 -filer.localSocket=filer.sock
        -s3 -s3.localSocket=s3.sock -s3.port.iceberg=0 -s3.config=identities.json
        """
            .formatted(Files.createDirectory(dir.resolve("store")).getFileName());
    List<String> command = new ArrayList<>(List.of(program("weed")));
    command.addAll(List.of(options.split("\\s+")));
    command.addAll(List.of(moreOptions));
    int next = firstPort;
    for (String part : List.of("s3", "master", "volume", "filer")) {
      command.add("-" + part + ".port=" + next++);
      command.add("-" + part + ".port.grpc=" + next++);
    }
    return command;
  }

  /** A program of the conda environment that .ci/install-s3-tools makes. */
  static String program(String name) {
    String tools = Objects.requireNonNullElse(System.getenv("S3_TOOLS"), "../../target/s3-tools");
    Path program = Path.of(tools, "bin", name).toAbsolutePath();
    assertThat(program).as("run .ci/install-s3-tools").exists();
    return program.toString();
  }
}
