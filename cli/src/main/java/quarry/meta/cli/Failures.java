package quarry.meta.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import picocli.CommandLine;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.UnmatchedArgumentException;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.wire.ErrorCode;

/** Turns what a command throws into one line and an exit code. Only a bug gets a stack trace. */
final class Failures {
  private Failures() {}

  static int reportUsage(ParameterException failure, String[] args) {
    CommandLine line = failure.getCommandLine();
    PrintWriter err = line.getErr();
    err.println("quarry-meta: " + failure.getMessage());
    UnmatchedArgumentException.printSuggestions(failure, err);
    err.println("See '" + line.getCommandSpec().qualifiedName() + " --help'.");
    return ExitCode.BAD_INPUT;
  }

  static int report(Exception thrown, CommandLine line, ParseResult parsed) {
    Throwable failure = unwrap(thrown);
    String message = describe(failure);
    String name = "Failed";
    int code = ExitCode.FAILED;
    switch (failure) {
      case QuarryException refused when refused.isQuotaExceeded() -> {
        name = "QuotaExceeded";
        code = ExitCode.CONFLICT;
      }
      case QuarryException refused when refused.needsObjectModel() -> {
        name = "NeedsObjectModel";
        code = ExitCode.BAD_INPUT;
        message += " (here, --object-model)";
      }
      case QuarryException refused when refused.isUnknownChangeKind() -> {
        name = "UnknownChangeKind";
        code = ExitCode.BAD_INPUT;
        message += " (for old versions, give watch --knows-versions)";
      }
      case QuarryException refused when refused.isUnheldLocation() -> {
        name = "UnheldLocation";
        code = ExitCode.BAD_INPUT;
      }
      case QuarryException refused when refused.isExpiredBirthToken() -> {
        name = "ExpiredBirthToken";
        code = ExitCode.BAD_INPUT;
      }
      case QuarryException refused -> {
        name = nameOf(refused.code());
        code = ExitCode.of(refused.code());
      }
      case IllegalArgumentException _ -> {
        name = "InvalidArgument";
        code = ExitCode.BAD_INPUT;
      }
      case IOException _, SQLException _, IllegalStateException _ -> {}
      default -> failure.printStackTrace(line.getErr());
    }
    line.getErr().println("quarry-meta: " + message);
    Output.Part done = line.getMixins().get("output") instanceof Output out ? out.done() : null;
    if (done != null) {
      line.getErr().println("quarry-meta: partly done. " + done.text());
    }
    if (line.getParseResult().hasMatchedOption("--json")) {
      ObjectNode json = Output.object().put("error", name).put("message", message);
      if (failure instanceof QuarryException refused && refused.index() != 0) {
        json.put("index", refused.index());
      }
      if (done != null) {
        json.put("partlyDone", done.text()).setAll(done.json());
      }
      line.getOut().println(json);
    }
    return done == null ? code : ExitCode.PARTLY_DONE;
  }

  /** NO_SUCH_KEY is NoSuchKey, as in the JSON API. */
  private static String nameOf(ErrorCode code) {
    return Arrays.stream(code.name().split("_"))
        .map(word -> word.charAt(0) + word.substring(1).toLowerCase(Locale.ROOT))
        .collect(Collectors.joining());
  }

  private static Throwable unwrap(Throwable failure) {
    boolean wrapper =
        failure instanceof CompletionException
            || failure instanceof ExecutionException
            || failure instanceof UncheckedIOException;
    return wrapper && failure.getCause() != null ? unwrap(failure.getCause()) : failure;
  }

  private static String describe(Throwable failure) {
    return switch (failure) {
      case NoSuchFileException missing -> missing.getFile() + ": no such file or folder";
      case AccessDeniedException denied -> denied.getFile() + ": permission denied";
      default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
    };
  }
}
