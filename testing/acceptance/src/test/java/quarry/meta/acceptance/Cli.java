package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.cli.Main;

/** Runs commands in this process against the cluster in a folder if there is one. */
record Cli(@Nullable Path clusterDir) {
  /** Adds no {@code --dir}. */
  static final Cli PLAIN = new Cli(null);

  private static final JsonMapper JSON = new JsonMapper();

  /** What a command returned and printed. */
  record Run(int code, String out, String err) {
    List<JsonNode> jsonLines() {
      return out.lines().map(Cli::parse).toList();
    }

    JsonNode json() {
      return parse(out);
    }
  }

  Run run(Object... args) {
    return runWithErr(new StringWriter(), args);
  }

  /** For a test that acts on what the command says while it runs. */
  Run runWithErr(StringWriter err, Object... args) {
    StringWriter out = new StringWriter();
    String[] all =
        Stream.concat(
                Stream.of(args), clusterDir == null ? Stream.of() : Stream.of("--dir", clusterDir))
            .map(Object::toString)
            .toArray(String[]::new);
    int code = Main.run(new PrintWriter(out), new PrintWriter(err), all);
    return new Run(code, out.toString(), err.toString());
  }

  Run ok(Object... args) {
    Run run = run(args);
    assertThat(run.code()).as(run.err()).isZero();
    return run;
  }

  private static JsonNode parse(String text) {
    try {
      return JSON.readTree(text);
    } catch (JsonProcessingException e) {
      throw new AssertionError("Not JSON: " + text, e);
    }
  }
}
