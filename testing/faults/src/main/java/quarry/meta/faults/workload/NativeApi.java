package quarry.meta.faults.workload;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import quarry.meta.client.DeleteOp;
import quarry.meta.client.Displaced;
import quarry.meta.client.Indexed;
import quarry.meta.client.ListPage;
import quarry.meta.client.ListQuery;
import quarry.meta.client.Lookup;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.Op;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryException;
import quarry.meta.client.Receipt;
import quarry.meta.client.RenameOp;
import quarry.meta.client.Session;
import quarry.meta.faults.history.Freshness;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Listed;
import quarry.meta.faults.history.Query;
import quarry.meta.faults.history.Step;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** The Java client, which keeps the session's index and retries by itself. */
sealed class NativeApi implements Api permits NamedWriter {
  /**
   * Objects of this class get metadata that the history leaves out. It compresses well, so it fills
   * write buffers but not the log.
   */
  static final String PADDED_CLASS = "SNOW";

  /** A few padded records then fill a page of a listener's store. */
  private static final int MAX_PADDING_BYTES = 1400;

  private final Session session;
  private Session reads;

  NativeApi(Session session) {
    this.session = session;
    reads = session;
  }

  @Override
  public void readFrom(String address) {
    reads = address.isEmpty() ? session : session.at(address).withoutRetries();
  }

  @Override
  public Indexed<Written> write(String bucket, List<Step> steps, boolean returnPrevious) {
    List<Op> ops = steps.stream().map(NativeApi::op).toList();
    if (!returnPrevious) {
      Receipt receipt =
          ops.size() == 1 ? write(bucket, ops.getFirst()) : session.batch(bucket, ops);
      return new Indexed<>(receipt.index(), new Written(receipt.version(), null));
    }
    Displaced result =
        ops.size() == 1
            ? session.writeReturningPrevious(bucket, ops.getFirst())
            : session.batchReturningPrevious(bucket, ops);
    List<Item> displaced =
        result.isGone()
            ? null
            : result.records().stream().flatMap(Optional::stream).map(NativeApi::item).toList();
    return new Indexed<>(
        result.receipt().index(), new Written(result.receipt().version(), displaced));
  }

  @Override
  public Indexed<List<Item>> stat(String bucket, List<String> keys, Freshness freshness) {
    if (keys.size() == 1) {
      Lookup lookup = reads(freshness).stat(bucket, keys.getFirst());
      return new Indexed<>(lookup.index(), lookup.object().stream().map(NativeApi::item).toList());
    }
    Indexed<List<Optional<ObjectInfo>>> found = reads(freshness).statMany(bucket, keys);
    return new Indexed<>(
        found.index(),
        found.value().stream().flatMap(Optional::stream).map(NativeApi::item).toList());
  }

  @Override
  public Indexed<Page> list(Query query, String token, Freshness freshness) {
    return page(reads(freshness).list(query(query, token)));
  }

  /** Makes any read in wire form. */
  Reply send(Request.Builder request, Freshness freshness) {
    if (freshness.mode() == Freshness.Mode.STALE) {
      request.setMaxStalenessMs((int) freshness.value()).setMinIndex(session.index());
    }
    Reply reply = reads.async().send(request.build()).join();
    if (reply.getError() != ErrorCode.OK) {
      throw QuarryException.of(reply);
    }
    return reply;
  }

  Session reads(Freshness freshness) {
    return freshness.mode() == Freshness.Mode.STALE
        ? reads.withMaxStaleness(Duration.ofMillis(freshness.value()))
        : reads;
  }

  static ListQuery query(Query query, String token) {
    ListQuery list =
        ListQuery.of(query.bucket())
            .prefix(query.prefix())
            .delimiter(query.delimiter())
            .maxKeys(query.maxKeys());
    list = query.fullRecords() ? list.fullRecords() : list;
    return token.isEmpty() ? list.startAfter(query.after()) : list.continuationToken(token);
  }

  static Indexed<Page> page(ListPage page) {
    List<Item> items = page.objects().stream().map(NativeApi::item).toList();
    Listed listed = new Listed(items, page.prefixes(), page.hasMore());
    return new Indexed<>(page.index(), new Page(listed, page.continuationToken()));
  }

  static Item item(ObjectInfo object) {
    return new Item(
        object.key(),
        object.etag(),
        object.size(),
        object.storageClass(),
        Base64.getEncoder().encodeToString(object.record().getLocation().toByteArray()),
        object.version());
  }

  private Receipt write(String bucket, Op op) {
    return switch (op) {
      case PutOp put -> session.put(bucket, put);
      case DeleteOp delete -> session.delete(bucket, delete);
      case RenameOp rename -> session.rename(bucket, rename);
      default -> session.batch(bucket, List.of(op));
    };
  }

  private static Op op(Step step) {
    Item item = step.item();
    String etag = step.ifMatch();
    Long version = step.ifVersion();
    String to = step.to();
    if (to != null) {
      RenameOp rename = RenameOp.of(step.key(), to);
      rename = version == null ? rename : rename.ifVersion(version);
      return step.ifAbsent() ? rename.ifAbsent() : rename;
    }
    if (item == null) {
      DeleteOp delete = DeleteOp.of(step.key());
      delete = version == null ? delete : delete.ifVersion(version);
      return etag == null ? delete : delete.ifMatch(etag);
    }
    PutOp put =
        PutOp.of(item.key(), item.size(), item.etag())
            .storageClass(item.storageClass())
            .location(ByteString.copyFrom(Base64.getDecoder().decode(item.location())));
    if (item.storageClass().equals(PADDED_CLASS)) {
      put =
          put.metadata(
              "padding", "x".repeat(Math.floorMod(item.location().hashCode(), MAX_PADDING_BYTES)));
    }
    put = version == null ? put : put.ifVersion(version);
    if (etag != null) {
      return put.ifMatch(etag);
    }
    return step.ifAbsent() ? put.ifAbsent() : put;
  }
}
