package quarry.meta.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;

class UnknownHistoryTest {
  @ParameterizedTest
  @ValueSource(strings = {"quarry-archive.service", "quarry-ledgerview.service"})
  void systemdRestartsAfterEveryOtherRefusal(String unit) throws IOException {
    QuarryException refusal = QuarryException.of(Replies.error(ErrorCode.INVALID_ARGUMENT, "no"));

    assertThat(Files.readAllLines(Path.of("src/release/systemd", unit)))
        .contains("RestartPreventExitStatus=" + exitCodeOf(new UnknownHistoryException(refusal)))
        .doesNotContain("RestartPreventExitStatus=" + exitCodeOf(refusal));
  }

  private static int exitCodeOf(Exception failure) {
    CommandLine line =
        new CommandLine(CommandSpec.create()).setErr(new PrintWriter(Writer.nullWriter()));
    return Failures.report(failure, line, line.parseArgs());
  }
}
