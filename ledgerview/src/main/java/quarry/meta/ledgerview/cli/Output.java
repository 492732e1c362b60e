package quarry.meta.ledgerview.cli;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.PrintWriter;
import java.util.List;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Prints a command's result, for people or as JSON. */
final class Output {
  private static final ObjectMapper JSON = new ObjectMapper();

  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(names = "--json", description = "Print JSON, one value per line.")
  private boolean json;

  /** Quotes and escapes text, so that a key cannot steer a terminal. */
  static String asJson(Object value) {
    return JSON.valueToTree(value).toString();
  }

  void print(Object value, String forPeople) {
    PrintWriter out = command.commandLine().getOut();
    out.println(json ? asJson(value) : forPeople);
    out.flush();
  }

  void progress(String line) {
    command.commandLine().getErr().println(line);
  }

  /** Lines up the columns. The first row is the heading. */
  static String table(List<List<Object>> rows) {
    int[] widths = new int[rows.getFirst().size()];
    for (List<Object> row : rows) {
      for (int i = 0; i < widths.length; i++) {
        widths[i] = Math.max(widths[i], row.get(i).toString().length());
      }
    }
    StringBuilder text = new StringBuilder();
    for (List<Object> row : rows) {
      StringBuilder line = new StringBuilder();
      for (int i = 0; i < widths.length; i++) {
        String cell = row.get(i).toString();
        line.append(cell).repeat(' ', widths[i] - cell.length() + 2);
      }
      text.append(line.toString().stripTrailing()).append('\n');
    }
    return text.toString().stripTrailing();
  }
}
