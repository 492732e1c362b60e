package quarry.meta.cli;

import java.util.TreeMap;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import quarry.meta.client.BucketDetails;
import quarry.meta.client.BucketInfo;
import quarry.meta.client.Indexed;
import quarry.meta.client.QuarryClient;
import quarry.meta.protocol.wire.Versioning;

@Command(description = "Show a bucket's owner, quotas, settings and totals.")
final class StatBucketCommand extends ClientCommand {
  @Parameters(paramLabel = "BUCKET", description = "The bucket.")
  private String target;

  @Mixin private ReadOptions freshness;

  @Override
  int run(QuarryClient client) {
    Indexed<BucketDetails> found =
        freshness.apply(client).describeBucket(ObjectPath.bucket(target));
    output.print(
        () -> describe(found.value()).row("read at index", found.index()).toString(),
        () -> ObjectJson.of(found.value()).put("index", found.index()));
    return ExitCode.OK;
  }

  private static TextTable describe(BucketDetails bucket) {
    BucketInfo info = bucket.info();
    TextTable table =
        new TextTable()
            .row("name", info.name())
            .row("created", info.created())
            .row("complete", info.complete());
    if (info.complete()) {
      table.row("proved", bucket.isProved());
    }
    if (bucket.id() != 0) {
      table.row("id", bucket.id());
    }
    bucket
        .totals()
        .ifPresent(totals -> table.row("objects", totals.objects()).row("bytes", totals.bytes()));
    if (!bucket.owner().isEmpty()) {
      table.row("owner", bucket.owner());
    }
    bucket.quotaBytes().ifPresent(bytes -> table.row("quota of bytes", bytes));
    bucket.quotaObjects().ifPresent(objects -> table.row("quota of objects", objects));
    if (bucket.versioning() != Versioning.UNVERSIONED) {
      table.row(
          "versioning",
          bucket.versioning() == Versioning.VERSIONING_ENABLED ? "enabled" : "suspended");
    }
    if (bucket.usesObjectModel()) {
      table.row("shares blobs", bucket.countsBlobs() ? "yes, counted" : "yes, not counted");
    }
    new TreeMap<>(bucket.settings())
        .forEach((name, value) -> table.row("setting " + name, value.size() + " bytes"));
    return table;
  }
}
