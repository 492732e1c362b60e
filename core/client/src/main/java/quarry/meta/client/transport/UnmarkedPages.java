package quarry.meta.client.transport;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.Map;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.ScanPage;

/**
 * A node of release 0.1.0 strips the records that it lists or scans, and does not say which had
 * more. So all of them are marked as partial, or one could be written back without its location.
 */
final class UnmarkedPages {
  private final Map<Long, Request.OperationCase> awaited = new HashMap<>();

  void onRequest(long id, Request request) {
    if (request.hasListObjects() || (request.hasScan() && !request.getScan().getFullRecords())) {
      awaited.put(id, request.getOperationCase());
    }
  }

  Reply mark(Reply reply) throws InvalidProtocolBufferException {
    Request.OperationCase operation = awaited.remove(reply.getId());
    if (operation == null || reply.getError() != ErrorCode.OK) {
      return reply;
    } else if (operation == Request.OperationCase.SCAN) {
      ScanPage.Builder page = ScanPage.parseFrom(reply.getBody()).toBuilder();
      for (BucketObjects.Builder bucket : page.getBucketsBuilderList()) {
        bucket.getObjectsBuilderList().forEach(record -> record.setPartial(true));
      }
      return reply.toBuilder().setBody(page.build().toByteString()).build();
    }
    ObjectPage.Builder page = ObjectPage.parseFrom(reply.getBody()).toBuilder();
    page.getObjectsBuilderList().forEach(record -> record.setPartial(true));
    return reply.toBuilder().setBody(page.build().toByteString()).build();
  }
}
