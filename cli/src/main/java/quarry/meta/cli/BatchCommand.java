package quarry.meta.cli;

import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.gateway.json.JsonBatch;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;

@Command(description = "Apply up to 1,000 operations, in one bucket or several: all or none.")
final class BatchCommand extends ClientCommand {
  /** As for a request to the JSON API. */
  private static final int MAX_FILE_BYTES = 16 << 20;

  @Parameters(
      index = "0",
      paramLabel = "BUCKET",
      description = "The bucket of each operation that names none.")
  private String bucket;

  @Parameters(
      index = "1",
      paramLabel = "FILE",
      description = "A JSON array, as in the field 'ops' of the JSON API's batch.")
  private Path file;

  @Mixin private ObjectModelOption objectModel;

  @Override
  int run(QuarryClient client) throws IOException {
    String name = ObjectPath.bucket(bucket);
    Batch batch =
        JsonBatch.parse(name, SmallFiles.read(file, MAX_FILE_BYTES, "split it").toByteArray());
    Write.Builder write =
        Write.newBuilder().setBucket(name).setBatch(batch).setObjectModel(objectModel.isKnown());
    Reply reply = client.send(Request.newBuilder().setWrite(write).build()).join();
    if (reply.getError() != ErrorCode.OK) {
      throw QuarryException.of(reply);
    }
    output.print(
        () -> "Applied the batch at index " + reply.getIndex(),
        () -> Output.object().put("index", reply.getIndex()));
    return ExitCode.OK;
  }
}
