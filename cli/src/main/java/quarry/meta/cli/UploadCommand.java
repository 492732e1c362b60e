package quarry.meta.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.client.CompleteOp;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Session;
import quarry.meta.client.Upload;
import quarry.meta.client.Uploads;
import quarry.meta.protocol.Texts;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;
import quarry.meta.protocol.wire.UploadPage;

@Command(
    description = "Record an object in parts, and list or abort open uploads.",
    subcommands = {
      UploadCommand.Begin.class,
      UploadCommand.PutPart.class,
      UploadCommand.Complete.class,
      UploadCommand.Abort.class,
      UploadCommand.ListOpen.class,
      UploadCommand.ListParts.class
    })
final class UploadCommand {
  /** The two arguments that name an upload. */
  static final class Named {
    @Parameters(index = "0", paramLabel = "BUCKET/KEY", description = "The object.")
    private String target;

    @Parameters(index = "1", paramLabel = "ID", description = "What 'upload begin' printed.")
    private long id;

    ObjectPath path() {
      return ObjectPath.object(target);
    }

    Upload upload() {
      return new Upload(path().bucket(), path().key(), id);
    }
  }

  @Command(name = "begin", description = "Begin an upload, and print its id.")
  static final class Begin extends ClientCommand {
    @Parameters(paramLabel = "BUCKET/KEY", description = "The object.")
    private String target;

    @Mixin private DescriptionOptions description;

    @Override
    int run(QuarryClient client) throws IOException {
      ObjectPath path = ObjectPath.object(target);
      Upload upload =
          client.uploads().begin(path.bucket(), description.addTo(PutOp.of(path.key(), 0, "")));
      String id = Long.toString(upload.id());
      output.print(
          () -> id, () -> Output.object().put("uploadId", id).put("index", client.index()));
      return ExitCode.OK;
    }
  }

  @Command(name = "put-part", description = "Record a part, in place of any with its number.")
  static final class PutPart extends ClientCommand {
    @Mixin private Named named;

    @Parameters(index = "2", paramLabel = "NUMBER", description = "From 1 to 10,000.")
    private int number;

    @Option(
        names = "--size",
        required = true,
        paramLabel = "BYTES",
        description = "The part's size.")
    private long size;

    @Option(names = "--etag", required = true, description = "Its etag.")
    private String etag;

    @Mixin private LocationOptions data;

    @Override
    int run(QuarryClient client) {
      Part part =
          Part.newBuilder()
              .setNumber(number)
              .setSize(size)
              .setEtag(etag)
              .setLocation(data.location())
              .build();
      output.printReceipt(
          "Put part " + number + " of " + named.path(),
          data.birth()
              .map(birth -> client.uploads().putNewPart(named.upload(), part, birth))
              .orElseGet(() -> client.uploads().putPart(named.upload(), part)));
      return ExitCode.OK;
    }
  }

  @Command(name = "complete", description = "Make an object of an upload's parts, atomically.")
  static final class Complete extends ClientCommand {
    @Mixin private Named named;

    @Option(names = "--etag", required = true, description = "The object's etag.")
    private String etag;

    @Option(
        names = "--part",
        paramLabel = "NUMBER=ETAG",
        description =
            "Repeatable. The parts that are not named are freed. Default: all that it has.")
    private Map<Integer, String> chosen = new TreeMap<>();

    @Option(names = "--if-absent", description = "Only if the key does not exist.")
    private boolean ifAbsent;

    @Mixin private ConditionOptions only;

    @Override
    int run(QuarryClient client) {
      List<Part> parts =
          chosen.isEmpty()
              ? client.uploads().parts(named.upload()).getPartsList()
              : new TreeMap<>(chosen)
                  .entrySet().stream()
                      .map(
                          each ->
                              Part.newBuilder()
                                  .setNumber(each.getKey())
                                  .setEtag(each.getValue())
                                  .build())
                      .toList();
      CompleteOp complete = CompleteOp.of(etag, parts);
      complete = ifAbsent ? complete.ifAbsent() : complete;
      complete = only.ifExists ? complete.ifExists() : complete;
      complete = only.addTo(complete, CompleteOp::ifMatch, CompleteOp::ifVersion);
      output.printReceipt(
          "Completed " + named.path(), client.uploads().complete(named.upload(), complete));
      return ExitCode.OK;
    }
  }

  @Command(name = "abort", description = "End an upload, and remove its parts.")
  static final class Abort extends ClientCommand {
    @Mixin private Named named;

    @Override
    int run(QuarryClient client) {
      output.printReceipt(
          "Aborted the upload of " + named.path(), client.uploads().abort(named.upload()));
      return ExitCode.OK;
    }
  }

  @Command(name = "list", description = "List open uploads: id, start, parts, bytes and key.")
  static final class ListOpen extends ClientCommand {
    @Parameters(paramLabel = "BUCKET[/PREFIX]", description = "Where.")
    private String target;

    @Mixin private ReadOptions freshness;

    @Override
    int run(QuarryClient client) {
      ObjectPath path = ObjectPath.prefix(target);
      Session session = freshness.apply(client);
      for (UploadPage page : session.uploads().list(path.bucket(), path.key())) {
        for (ObjectRecord upload : page.getUploadsList()) {
          String key = upload.getKey().toStringUtf8();
          output.print(
              () ->
                  "%d  %s  %5d  %14d  %s"
                      .formatted(
                          upload.getUploadId(),
                          Instant.ofEpochMilli(upload.getModifiedMs()),
                          upload.getPartCount(),
                          upload.getSize(),
                          new ObjectPath(path.bucket(), key)),
              () -> ObjectJson.of(new ObjectInfo(key, upload)).put("index", session.index()));
        }
        if (!output.isOpen()) {
          break;
        }
      }
      return ExitCode.OK;
    }
  }

  @Command(name = "parts", description = "List parts: number, offset, size and etag.")
  static final class ListParts extends ClientCommand {
    @Parameters(index = "0", paramLabel = "BUCKET/KEY", description = "The object.")
    private String target;

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "ID",
        description = "An open upload. Default: the finished object.")
    private @Nullable Long id;

    @Mixin private ReadOptions freshness;

    @Override
    int run(QuarryClient client) {
      ObjectPath path = ObjectPath.object(target);
      Session session = freshness.apply(client);
      Uploads uploads = session.uploads();
      PartPage all =
          id == null
              ? uploads.parts(path.bucket(), path.key())
              : uploads.parts(new Upload(path.bucket(), path.key(), id));
      for (Part part : all.getPartsList()) {
        output.print(
            () ->
                "%5d  %14d  %12d  %s"
                    .formatted(
                        part.getNumber(),
                        part.getOffset(),
                        part.getSize(),
                        Texts.escape(part.getEtag())),
            () -> json(part).put("index", session.index()));
      }
      return ExitCode.OK;
    }

    private static ObjectNode json(Part part) {
      ObjectNode json =
          Output.object()
              .put("partNumber", part.getNumber())
              .put("offset", part.getOffset())
              .put("size", part.getSize())
              .put("etag", part.getEtag());
      return part.getLocation().isEmpty()
          ? json
          : json.put("location", part.getLocation().toByteArray());
    }
  }
}
