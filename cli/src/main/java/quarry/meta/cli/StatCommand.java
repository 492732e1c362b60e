package quarry.meta.cli;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import quarry.meta.client.Indexed;
import quarry.meta.client.Lookup;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.ObjectVersion;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Session;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.ErrorCode;

@Command(description = "Show an object's metadata.")
final class StatCommand extends ClientCommand {
  @Parameters(paramLabel = "BUCKET/KEY", description = "The object.")
  private String target;

  @Mixin private VersionOption version;
  @Mixin private ReadOptions freshness;

  @Override
  int run(QuarryClient client) {
    ObjectPath path = ObjectPath.object(target);
    Lookup found = lookUp(freshness.apply(client), path);
    ObjectInfo object =
        found
            .object()
            .orElseThrow(
                () ->
                    QuarryException.of(
                        Replies.error(
                                ErrorCode.NO_SUCH_KEY,
                                path
                                    + (version.id == null
                                        ? " does not exist"
                                        : " has no such version")
                                    + " at index "
                                    + found.index())
                            .toBuilder()
                            .setIndex(found.index())
                            .build()));
    output.print(
        () -> describe(object).row("read at index", found.index()).toString(),
        () -> Output.object().put("index", found.index()).set("object", ObjectJson.of(object)));
    return ExitCode.OK;
  }

  private Lookup lookUp(Session session, ObjectPath path) {
    if (version.id == null) {
      return session.stat(path.bucket(), path.key());
    }
    Indexed<Optional<ObjectVersion>> found =
        session.versions().stat(path.bucket(), path.key(), version.id);
    return new Lookup(found.index(), found.value().map(ObjectVersion::object));
  }

  static TextTable describe(ObjectInfo object) {
    TextTable table =
        new TextTable()
            .row("key", object.key())
            .row("size", object.size())
            .row("etag", object.etag())
            .row("storage class", object.storageClass())
            .row("modified", object.modified())
            .row("version", object.version());
    if (object.record().getVersionId() != VersionIds.NULL || object.record().getNullRank() != 0) {
      table.row("version id", object.versionId());
    }
    if (object.record().getDeleteMarker()) {
      table.row("delete marker", true);
    }
    ByteString location = object.location();
    if (!location.isEmpty()) {
      table.row(
          "location",
          location.isValidUtf8()
              ? location.toStringUtf8()
              : "0x" + HexFormat.of().formatHex(location.toByteArray()));
    }
    if (!object.contentType().isEmpty()) {
      table.row("content type", object.contentType());
    }
    object.userMetadata().forEach((name, value) -> table.row("meta " + name, value));
    if (object.partCount() > 0) {
      table.row("parts", object.partCount());
    }
    if (!object.attributes().isEmpty()) {
      table.row("attributes", object.attributes().size() + " bytes");
    }
    if (object.record().hasBody() || object.record().getBodyOmitted()) {
      table.row("body", "inline");
    }
    return table;
  }
}
