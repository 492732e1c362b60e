package quarry.meta.faults.workload;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.UncheckedIOException;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import quarry.meta.client.Indexed;
import quarry.meta.client.Session;
import quarry.meta.faults.history.Freshness;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Step;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.WriteResult;

/**
 * Sends batches that name an author, as a forwarding node does. A cluster without credentials
 * believes it, so one entry gets several authors. Any other must log the credential's name instead.
 */
final class NamedWriter extends NativeApi {
  final String name;

  NamedWriter(Session session, String name) {
    super(session);
    this.name = name;
  }

  @Override
  public Indexed<Written> write(String bucket, List<Step> steps, boolean returnPrevious) {
    Request.Builder request = Request.newBuilder().setCaller(name);
    Batch.Builder batch = request.getWriteBuilder().setBucket(bucket).getBatchBuilder();
    steps.forEach(step -> fill(batch.addOpsBuilder(), step));
    Reply reply = send(request, Freshness.DEFAULT);
    try {
      long version = WriteResult.parseFrom(reply.getBody()).getVersion();
      return new Indexed<>(reply.getIndex(), new Written(version, null));
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void fill(BatchOp.Builder op, Step step) {
    ByteString key = ByteString.copyFromUtf8(step.key());
    Optional<String> etag = Optional.ofNullable(step.ifMatch());
    Optional<Long> version = Optional.ofNullable(step.ifVersion());
    Item item = step.item();
    String to = step.to();
    if (to != null) {
      Rename.Builder rename = op.getRenameBuilder().setKey(key).setIfAbsent(step.ifAbsent());
      rename.setTo(ByteString.copyFromUtf8(to));
      version.ifPresent(rename::setIfVersion);
    } else if (item == null) {
      Delete.Builder delete = op.getDeleteBuilder().setKey(key);
      etag.ifPresent(delete::setIfMatch);
      version.ifPresent(delete::setIfVersion);
    } else {
      Put.Builder put = op.getPutBuilder().setIfAbsent(step.ifAbsent());
      put.getRecordBuilder()
          .setKey(key)
          .setSize(item.size())
          .setEtag(item.etag())
          .setStorageClass(item.storageClass())
          .setLocation(ByteString.copyFrom(Base64.getDecoder().decode(item.location())));
      etag.ifPresent(put::setIfMatch);
      version.ifPresent(put::setIfVersion);
    }
  }
}
