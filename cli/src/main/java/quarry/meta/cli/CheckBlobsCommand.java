package quarry.meta.cli;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.Base64;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import picocli.CommandLine.Command;
import quarry.meta.client.BucketDetails;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Snapshot;
import quarry.meta.namespace.codec.BlobRows;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.namespace.codec.PartRows;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.ScanPage;
import quarry.meta.protocol.wire.StoredRow;

@Command(
    description =
        "Find records and parts without countBlobs whose blob is counted elsewhere, and so will be"
            + " announced as free while they hold it. Exits with 4 if there are any.")
final class CheckBlobsCommand extends ClientCommand {
  /** The sorted hashes of the counted locations, which take 8 bytes each. */
  private long[] counted = {};

  private long found;

  @Override
  int run(QuarryClient client) {
    try (Snapshot snapshot = client.withObjectModel().snapshot()) {
      if (snapshot.isLimited()) {
        throw new IllegalArgumentException("check-blobs needs a credential for every bucket");
      }
      counted =
          otherRows(snapshot)
              .map(OtherRows::trustedLocation)
              .filter(location -> !location.isEmpty())
              .mapToLong(CheckBlobsCommand::hash)
              .sorted()
              .toArray();
      if (counted.length > 0) {
        otherRows(snapshot).filter(OtherRows::isPart).forEach(this::checkPart);
        checkObjects(snapshot);
      }
      output.print(
          () ->
              "Found %,d uncounted holders of counted blobs at index %d"
                  .formatted(found, snapshot.index()),
          () -> Output.object().put("found", found).put("index", snapshot.index()));
    }
    return found == 0 ? ExitCode.OK : ExitCode.CONFLICT;
  }

  private void checkPart(StoredRow part) {
    byte[] value = part.getValue().toByteArray();
    ByteString location = PartRows.uncountedLocation(value);
    if (isCounted(location)) {
      long upload = PartRows.idOf(part.getKey().toByteArray());
      report(
          "part %d of the upload %d".formatted(PartRows.decode(value).getNumber(), upload),
          location);
    }
  }

  private void checkObjects(Snapshot snapshot) {
    Set<String> counting =
        snapshot.describeBuckets("").stream()
            .filter(BucketDetails::countsBlobs)
            .map(bucket -> bucket.info().name())
            .collect(Collectors.toSet());
    otherRows(snapshot)
        .map(OtherRows::asOldVersion)
        .filter(version -> version != null && !counting.contains(version.getBucket()))
        .forEach(this::checkObjects);
    for (Snapshot.Range range : snapshot.ranges()) {
      for (ScanPage page : snapshot.scan(range, true)) {
        page.getBucketsList().stream()
            .filter(bucket -> !counting.contains(bucket.getBucket()))
            .forEach(this::checkObjects);
      }
    }
  }

  private void checkObjects(BucketObjects bucket) {
    for (ObjectRecord object : bucket.getObjectsList()) {
      if (isCounted(object.getLocation())) {
        ObjectPath path = new ObjectPath(bucket.getBucket(), object.getKey().toStringUtf8());
        report(path.toString(), object.getLocation());
      }
    }
  }

  private boolean isCounted(ByteString location) {
    return !location.isEmpty() && Arrays.binarySearch(counted, hash(location)) >= 0;
  }

  private void report(String holder, ByteString location) {
    found++;
    String encoded = Base64.getEncoder().encodeToString(location.toByteArray());
    output.print(
        () -> holder + "  " + encoded,
        () -> Output.object().put("holder", holder).put("location", encoded));
  }

  private static long hash(ByteString location) {
    return BlobRows.countKey(location).hash();
  }

  private static Stream<StoredRow> otherRows(Snapshot snapshot) {
    return StreamSupport.stream(snapshot.scanOtherRows().spliterator(), false)
        .flatMap(page -> page.getOtherRowsList().stream());
  }
}
