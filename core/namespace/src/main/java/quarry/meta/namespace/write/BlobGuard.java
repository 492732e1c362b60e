package quarry.meta.namespace.write;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import quarry.meta.namespace.codec.RowKey;
import quarry.meta.protocol.Feature;
import quarry.meta.protocol.Texts;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.Writes.NamedLocation;
import quarry.meta.protocol.wire.BirthToken;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteSource;

/**
 * Refuses a write that could name a dead blob, or free a live one. Two invariants hold from format
 * level 4, for every caller but an import, which at most is refused a blob that is known to be
 * freed. Below that level the leader only notes who breaks them, but judges any token that is sent,
 * and {@link BlobCounts} keeps a row for most blobs that it frees.
 *
 * <ol>
 *   <li>A counted location gets its first holder only from a write with a birth token. The leader
 *       remembers every location that it has announced since any token that it honours, so an
 *       announced location never gets a holder again.
 *   <li>A counted blob or a set of parts loses a holder only to a caller that knows of both. Any
 *       other may have put the object elsewhere, in a record that holds nothing.
 * </ol>
 *
 * See journal/birth-tokens.md.
 */
final class BlobGuard {
  private static final byte[] NO_DETAIL = {1};

  private final Request request;
  private final BlobCounts blobs;
  private final PipelineHost host;
  private final boolean isImport;
  private final boolean knowsBlobs;

  /** The counted locations that gain holders, each with the fact that would prove it dead. */
  private final Map<NamedLocation, RecentFact> taken = new LinkedHashMap<>();

  BlobGuard(Request request, BlobCounts blobs, PipelineHost host) {
    this.request = request;
    this.blobs = blobs;
    this.host = host;
    this.isImport = request.getWriteSource() == WriteSource.FROM_IMPORT;
    Write write = request.getWrite();
    List<NamedLocation> named =
        Writes.mayNameFreedBlobs(request) ? List.of() : Writes.locations(write);
    named.stream()
        .filter(each -> blobs.gainsHolders(each.location()))
        .forEach(each -> taken.put(each, RecentFact.freed(each.location())));
    this.knowsBlobs =
        !request.hasWrite() // The leader's own write.
            || isImport
            || Writes.declaresObjectModel(write);
  }

  /** Returns the rows that {@link #check} reads. */
  List<RowKey> rows(Transaction txn) {
    return taken.values().stream().flatMap(fact -> fact.rows(txn).stream()).toList();
  }

  /** Call it once the counts are written. It remembers the locations that the write announces. */
  void check(Transaction txn) throws WriteRefusal {
    for (Map.Entry<NamedLocation, RecentFact> each : taken.entrySet()) {
      if (blobs.hadNoHolder(each.getKey().location())) {
        requireNew(each.getKey(), each.getValue(), txn);
      }
    }
    ByteString bucket = knowsBlobs ? null : blobs.bucketThatDropsHolder();
    if (bucket != null
        && isEnforced(txn, bucket, "removes records that hold blobs, without objectModel")) {
      throw refusal(
          Cause.NEEDS_OBJECT_MODEL,
          "the write would remove a record of %s that holds parts or a counted blob, so a program"
              + " that moves objects by a put and a delete would lose data; one that uses rename or"
              + " copy must set objectModel",
          bucket);
    }
    for (ByteString location : blobs.freed()) {
      RecentFact.freed(location).remember(txn, NO_DETAIL);
    }
  }

  private void requireNew(NamedLocation named, RecentFact freed, Transaction txn)
      throws WriteRefusal {
    BirthToken birth = named.birth();
    if (blobs.wasFreed(named.location()) || freed.recall(txn) != null) {
      throw refusal(
          Cause.UNHELD_LOCATION,
          "the location of %s has been announced as free; store the data under a new location, and"
              + " use copy for a second record",
          named.key());
    } else if (birth == null) {
      if (!isImport
          && isEnforced(txn, named.bucket(), "puts new locations without a birth token")) {
        throw refusal(
            Cause.UNHELD_LOCATION,
            "no record or part holds the location of %s, so its blob may have been freed; if the"
                + " blob is new, send a birth token",
            named.key());
      }
    } else if (mustBeHonoured(birth, txn) && !txn.honours(birth)) {
      throw refusal(
          Cause.EXPIRED_BIRTH_TOKEN,
          "the birth token of %s is too old, or of another history, so an earlier attempt's blob"
              + " may have been freed; store the data under a new location",
          named.key());
    }
  }

  /** A node of 0.5.0 gives an empty token, which says nothing. */
  private static boolean mustBeHonoured(BirthToken birth, Transaction txn) {
    return Feature.BLOB_GUARD.isOnAt(txn.formatLevel())
        || !birth.equals(BirthToken.getDefaultInstance());
  }

  private boolean isEnforced(Transaction txn, ByteString bucket, String fault) {
    boolean isOn = Feature.BLOB_GUARD.isOnAt(txn.formatLevel());
    if (!isOn) {
      String caller = request.getCaller().isEmpty() ? "a caller" : request.getCaller();
      host.noteOutdated(caller + " in the bucket " + bucket.toStringUtf8(), fault);
    }
    return isOn;
  }

  private static WriteRefusal refusal(Cause cause, String message, ByteString name) {
    return new WriteRefusal(
        ErrorCode.INVALID_ARGUMENT, cause, message.formatted(Texts.quote(name.toStringUtf8())));
  }
}
