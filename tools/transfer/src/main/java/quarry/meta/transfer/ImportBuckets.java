package quarry.meta.transfer;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.QuarryException;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.DeleteTracking.State;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Tombstones;
import quarry.meta.protocol.wire.UpdateBucket;

/** Admits and makes an import's buckets before its objects, and gives them their quotas after. */
final class ImportBuckets {
  /** Keeps the reads within what a node queues for its workers. */
  private static final int BUCKETS_IN_FLIGHT = 128;

  private final QuarryClient client;
  private final Map<String, InputBucket> buckets;
  private final ImportOptions options;
  private final ImportChanges changes;
  private final BucketConfigWriter configs;
  private final Map<String, Admission.Found> found = new ConcurrentHashMap<>();
  private final Map<String, Admission> admissions = new ConcurrentHashMap<>();

  ImportBuckets(
      QuarryClient client,
      Map<String, InputBucket> buckets,
      ImportOptions options,
      ImportChanges changes) {
    this.client = client;
    this.buckets = buckets;
    this.options = options;
    this.changes = changes;
    this.configs = new BucketConfigWriter(client.async());
  }

  /** Returns each bucket's admission. See {@link Importer#load} for the argument. */
  Map<String, Admission> prepare(boolean blobsKept) {
    forEach(this::judge);
    if (!blobsKept) {
      new TreeMap<>(buckets).forEach(this::requireLivingBlobs);
    }
    forEach(
        (name, files) -> {
          if (isAdmitted(name) && !foundOf(name).exists()) {
            create(name, files);
            judge(name, files); // Somebody else may have taken the name first.
          }
          if (isAdmitted(name) && BucketConfigs.shares(files.config())) {
            Calls.await(configs.prepareSharing(name, files.config()));
          }
        });
    return admissions;
  }

  /** Follows the last chunk. Returns the buckets' own rows that were not carried out. */
  ImportCounts finish(Consumer<String> onNotice) {
    Map<Place, String> refused = new ConcurrentHashMap<>();
    forEach(
        (name, files) -> {
          Admission admission = admissionOf(name);
          boolean hasConfig = !BucketConfigs.isEmpty(BucketConfigs.withoutSharing(files.config()));
          if (files.row == null) {
            return;
          } else if (admission.refusal() != null) {
            if (!admission.takesRows() || (hasConfig && !foundOf(name).isAlike())) {
              refused.put(files.row, admission.refusal());
            }
          } else if (hasConfig
              && !Calls.await(configs.finish(name, foundOf(name).createdMs(), files.config()))) {
            refused.put(
                files.row,
                "the bucket has been given another owner, quota or setting; see 'update-bucket'");
          }
        });
    for (String name : new TreeMap<>(buckets).keySet()) {
      Admission admission = admissionOf(name);
      if (admission.refusal() == null
          && admission.countsBlobs()
          && admission.tracking().getState() == State.MIGRATING) {
        onNotice.accept(
            "%s frees no blob until its migration ends. After the last import, run 'quarry-meta migration finish %s'"
                .formatted(name, name));
      }
    }
    ImportCounts counts = new ImportCounts();
    refused.forEach(counts::unsettled);
    return counts;
  }

  private void judge(String name, InputBucket files) {
    Tombstones deletes = Calls.await(client.migrations().tombstones(name, List.of()));
    Admission.Found now = new Admission.Found(deletes.getTracking(), false, 0, false, false, false);
    if (deletes.getBucketExists()) {
      // If this is already a later bucket, the tracking that was read first fails every write.
      BucketRecord bucket = client.describeBucket(name).value().toRecord();
      UpdateBucket has = BucketConfigs.withoutMark(BucketConfigs.of(bucket));
      now =
          new Admission.Found(
              deletes.getTracking(),
              true,
              bucket.getCreatedMs(),
              has.getCountBlobs(),
              BucketConfigs.isVersioned(has),
              has.equals(BucketConfigs.withoutMark(files.config())));
    }
    found.put(name, now);
    admissions.put(name, Admission.of(name, files, now, options));
  }

  /** A migration holds back frees only from its start, and these rows may be far older. */
  private void requireLivingBlobs(String name, InputBucket files) {
    if (isAdmitted(name)
        && admissionOf(name).countsBlobs()
        && files.namesBlobs
        && (options.revive()
            || !files.exports.isEmpty()
            || files.config().getCountBlobs()
            || admissionOf(name).tracking().getSinceMs() == 0)) {
      throw new IllegalArgumentException(
          "%s counts blobs, and those of these rows may have been announced as free. Make sure that none has been freed or will be, and add --blobs-kept. No object was stored"
              .formatted(name));
    }
  }

  private void create(String name, InputBucket files) {
    if (files.config().getCountBlobs() && files.hasObjects) {
      client.migrations().beginForNewBucket(name);
    }
    try {
      Calls.await(configs.create(name, files.createdMs, files.config()));
      changes.addBucket();
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.BUCKET_ALREADY_EXISTS) {
        throw e;
      }
    }
  }

  private void forEach(BiConsumer<String, InputBucket> action) {
    Calls calls = new Calls(BUCKETS_IN_FLIGHT);
    buckets.forEach((name, files) -> calls.start(1, () -> action.accept(name, files)));
    calls.awaitAll();
  }

  private boolean isAdmitted(String name) {
    return admissionOf(name).refusal() == null;
  }

  private Admission admissionOf(String name) {
    return requireNonNull(admissions.get(name));
  }

  private Admission.Found foundOf(String name) {
    return requireNonNull(found.get(name));
  }
}
