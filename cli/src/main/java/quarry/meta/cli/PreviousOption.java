package quarry.meta.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import quarry.meta.client.Displaced;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.Op;
import quarry.meta.client.Receipt;
import quarry.meta.client.Session;

/** The {@code --return-previous} option of the commands that write one object. */
final class PreviousOption {
  interface PlainWrite<T> {
    Receipt send(Session session, String bucket, T op);
  }

  @Option(
      names = "--return-previous",
      description = "Show the record that was replaced or removed.")
  private boolean wanted;

  @Mixin private ObjectModelOption objectModel;
  @Mixin private VersionsOption versions;

  void refuseFor(String otherOption) {
    if (wanted) {
      throw new IllegalArgumentException(
          "--return-previous is about one object, so not for " + otherOption);
    }
  }

  /** Returns the session for the command's writes. */
  Session declare(Session session) {
    return wanted || versions.isKnown()
        ? versions.apply(session, objectModel)
        : objectModel.apply(session);
  }

  /**
   * Writes, and prints what it did, such as "Put logs/a", and if wanted what it displaced.
   *
   * @param plain the session's call for this operation that returns no record
   */
  <T extends Op> void write(
      Session session, String bucket, T op, Output output, String done, PlainWrite<T> plain) {
    if (wanted) {
      print(declare(session).writeReturningPrevious(bucket, op), output, done);
    } else {
      output.printReceipt(done, plain.send(declare(session), bucket, op));
    }
  }

  void print(Displaced result, Output output, String done) {
    if (!wanted) {
      output.printReceipt(done, result.receipt());
      return;
    }
    ObjectNode json = Output.jsonOf(result.receipt());
    String previous;
    if (result.isGone()) {
      json.put("previousGone", true);
      previous = "The previous record is no longer known.";
    } else if (result.previous().isPresent()) {
      ObjectInfo object = result.previous().get();
      json.set("previous", ObjectJson.of(object));
      previous = "Previous record:\n" + StatCommand.describe(object);
    } else {
      previous = "There was no previous record.";
    }
    output.print(() -> Output.textOf(done, result.receipt()) + "\n" + previous, () -> json);
  }
}
