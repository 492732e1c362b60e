package quarry.meta.cli;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.client.CopyOp;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Session;

@Command(description = "Copy an object, atomically. The copy shares the object's blobs.")
final class CopyCommand extends ClientCommand {
  @Parameters(index = "0", paramLabel = "BUCKET/KEY", description = "The object.")
  private String source;

  @Parameters(index = "1", paramLabel = "BUCKET/NEW-KEY", description = "Replaced if it exists.")
  private String target;

  @Mixin private ConditionOptions only;
  @Mixin private VersionOption version;

  @Mixin private TargetOptions onto;

  @Option(names = "--storage-class", paramLabel = "CLASS", description = "Default: the object's.")
  private @Nullable String storageClass;

  @Option(
      names = "--content-type",
      paramLabel = "TYPE",
      description = "With this or --meta, the copy gets neither from the object.")
  private @Nullable String contentType;

  @Option(names = "--meta", paramLabel = "NAME=VALUE", description = "User metadata. Repeatable.")
  private Map<String, String> metadata = new LinkedHashMap<>();

  @Option(
      names = "--attributes",
      paramLabel = "FILE",
      description = "Store this file's bytes in place of the object's attributes.")
  private @Nullable Path attributesFile;

  @Option(
      names = {"-r", "--recursive"},
      description =
          "Copy every key under a folder, in batches of 1,000. Only each batch is atomic.")
  private boolean recursive;

  @Mixin private PreviousOption previous;

  private @Nullable ByteString attributes;

  @Override
  int run(QuarryClient client) throws IOException {
    attributes = attributesFile == null ? null : SmallFiles.attributes(attributesFile);
    if (recursive) {
      copyFolder(client, ObjectPath.folder(source), ObjectPath.folder(target));
      return ExitCode.OK;
    }
    ObjectPath from = ObjectPath.object(source);
    ObjectPath to = ObjectPath.object(target);
    to.requireWholeKeyFor(from);
    CopyOp copy = copy(from.bucket(), from.key(), to.key());
    copy = only.addTo(version.addTo(copy, CopyOp::versionId), CopyOp::ifMatch, CopyOp::ifVersion);
    copy = onto.ifMatch == null ? copy : copy.ifTargetMatch(onto.ifMatch);
    copy = onto.ifVersion == null ? copy : copy.ifTargetVersion(onto.ifVersion);
    String done = "Copied " + from + " to " + to;
    previous.write(client, to.bucket(), copy, output, done, Session::copy);
    return ExitCode.OK;
  }

  private void copyFolder(QuarryClient client, ObjectPath from, ObjectPath to) {
    previous.refuseFor("--recursive");
    version.refuseForFolder();
    onto.requireFitForFolder(only);
    // A copy could land among the sources, and be copied again or replace one.
    if (from.bucket().equals(to.bucket())
        && (to.key().startsWith(from.key()) || from.key().startsWith(to.key()))) {
      throw new IllegalArgumentException(from + " and " + to + " overlap");
    }
    UnaryOperator<String> targetOf = key -> to.key() + key.substring(from.key().length());
    new FolderBatches(previous.declare(client), output, from, "Copied")
        .into(to)
        .choosing(
            page ->
                onto.ifAbsent
                    ? notYetCopied(client, page, from.bucket(), to.bucket(), targetOf)
                    : page)
        .run(key -> copy(from.bucket(), key, targetOf.apply(key)).in(to.bucket()));
  }

  /** Lets a command that has failed be run again. Any other object at a target still fails it. */
  private static List<ObjectInfo> notYetCopied(
      QuarryClient client,
      List<ObjectInfo> page,
      String from,
      String to,
      UnaryOperator<String> targetOf) {
    List<String> keys = page.stream().map(ObjectInfo::key).map(targetOf).toList();
    List<Optional<ObjectInfo>> targets = client.statMany(to, keys).value();
    // A listing leaves out locations and bodies.
    List<Optional<ObjectInfo>> sources =
        client.statMany(from, page.stream().map(ObjectInfo::key).toList()).value();
    return IntStream.range(0, page.size())
        .filter(
            i ->
                sources.get(i).isEmpty()
                    || targets.get(i).isEmpty()
                    || !hasSameData(sources.get(i).orElseThrow(), targets.get(i).orElseThrow()))
        .mapToObj(page::get)
        .toList();
  }

  private static boolean hasSameData(ObjectInfo one, ObjectInfo other) {
    return one.size() == other.size()
        && one.etag().equals(other.etag())
        && (!one.etag().isEmpty()
            || one.size() == 0
            || ((one.body().isPresent() && other.body().isPresent())
                ? one.body().equals(other.body())
                : !one.location().isEmpty() && one.location().equals(other.location())));
  }

  private CopyOp copy(String fromBucket, String key, String to) {
    CopyOp copy = CopyOp.of(key, to).from(fromBucket);
    copy = storageClass == null ? copy : copy.storageClass(storageClass);
    copy = attributes == null ? copy : copy.attributes(attributes);
    if (contentType != null || !metadata.isEmpty()) {
      copy = copy.description(Objects.requireNonNullElse(contentType, ""), metadata);
    }
    return onto.ifAbsent ? copy.ifAbsent() : copy;
  }
}
