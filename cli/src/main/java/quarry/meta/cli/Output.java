package quarry.meta.cli;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.PrintWriter;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import quarry.meta.client.Receipt;

/** The {@code --json} option, and printing in the form that it selects. */
final class Output {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(names = "--json", description = "Print JSON, one object a line.")
  private boolean json;

  /** What a command of several steps has changed so far. */
  record Part(String text, ObjectNode json) {}

  private @Nullable Part done;

  static ObjectNode object() {
    return JsonNodeFactory.instance.objectNode();
  }

  boolean isJson() {
    return json;
  }

  PrintWriter out() {
    return spec.commandLine().getOut();
  }

  PrintWriter err() {
    return spec.commandLine().getErr();
  }

  /** Prints one result. It is flushed by {@link #isOpen}, or when the command ends. */
  void print(Supplier<String> text, Supplier<ObjectNode> asJson) {
    out().append(json ? asJson.get().toString() : text.get()).append('\n');
  }

  /** Prints a line that is no result, and so as text goes to standard error. */
  void printAside(String text, Supplier<ObjectNode> asJson) {
    if (json) {
      out().append(asJson.get().toString()).append('\n');
    } else {
      err().println(text);
    }
  }

  /** Prints what a write did, such as "Created logs". */
  void printReceipt(String done, Receipt receipt) {
    print(() -> textOf(done, receipt), () -> jsonOf(receipt));
  }

  static String textOf(String done, Receipt receipt) {
    String made = receipt.isDeleteMarker() ? ", with the delete marker " : ", as version ";
    return done
        + " at index "
        + receipt.index()
        + receipt.versionId().map(id -> made + id).orElse("");
  }

  static ObjectNode jsonOf(Receipt receipt) {
    ObjectNode json = object().put("index", receipt.index());
    receipt.versionId().ifPresent(id -> json.put("versionId", id));
    return receipt.isDeleteMarker() ? json.put("isDeleteMarker", true) : json;
  }

  /** Notes all that the command has changed so far, which is told if it then fails. */
  void noteDone(String text, ObjectNode json) {
    done = new Part(text, json);
  }

  @Nullable Part done() {
    return done;
  }

  /** Flushes, and tells whether the output can still be written; {@code | head} may have left. */
  boolean isOpen() {
    return !out().checkError();
  }
}
