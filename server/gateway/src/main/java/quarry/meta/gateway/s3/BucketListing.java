package quarry.meta.gateway.s3;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.BucketPage;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ListBuckets;
import quarry.meta.protocol.wire.Request;

/**
 * One ListBuckets. A client that sends no page size may not know about tokens, and would take one
 * page for the whole list. So it gets every bucket, at one index, or an error.
 */
final class BucketListing {
  private final S3Call call;
  private final S3Request request;
  private final int pageSize;

  BucketListing(S3Call call) {
    this.call = call;
    this.request = call.request();
    this.pageSize =
        Math.min(request.count(RequestField.MAX_BUCKETS, Limits.PAGE_BUCKETS), Limits.PAGE_BUCKETS);
    if (pageSize == 0) {
      throw Refusal.invalidArgument("max-buckets must be at least 1");
    }
  }

  void start() {
    fetch(pageSize);
  }

  private void fetch(int most) {
    ListBuckets.Builder list =
        ListBuckets.newBuilder()
            .setPrefix(request.getOrEmpty(RequestField.PREFIX))
            .setStartAfter(
                BucketTokens.startAfter(request.getOrEmpty(RequestField.CONTINUATION_TOKEN)))
            .setMaxBuckets(most);
    call.ask(Request.newBuilder().setListBuckets(list), page -> answer(page, most));
  }

  /** Parses one bucket at a time, since a long page is many objects. */
  private void answer(ByteString page, int most) throws IOException {
    Xml xml = Xml.result("ListAllMyBucketsResult").markup(Xml.OWNER).markup("<Buckets>");
    String last = "";
    boolean isTruncated = false;
    CodedInputStream in = page.newCodedInput();
    for (int tag; (tag = in.readTag()) != 0; ) {
      switch (WireFormat.getTagFieldNumber(tag)) {
        case BucketPage.BUCKETS_FIELD_NUMBER ->
            last = append(xml, BucketRecord.parseFrom(in.readBytes()));
        case BucketPage.TRUNCATED_FIELD_NUMBER -> isTruncated = in.readBool();
        default -> in.skipField(tag);
      }
    }
    if (!isTruncated || request.has(RequestField.MAX_BUCKETS)) {
      xml.markup("</Buckets>");
      xml.element("ContinuationToken", isTruncated ? BucketTokens.after(last) : null);
      xml.element("Prefix", request.get(RequestField.PREFIX));
      call.respond(xml.finish(HttpResponseStatus.OK));
    } else if (most < Limits.LONG_PAGE_BUCKETS) {
      // From the start, since a second page would be of another moment.
      fetch(Limits.LONG_PAGE_BUCKETS);
    } else {
      throw Refusal.invalidArgument(
          "there are over " + most + " buckets; ask for pages with max-buckets");
    }
  }

  private String append(Xml xml, BucketRecord bucket) {
    xml.markup("<Bucket>").element("Name", bucket.getName());
    xml.markup("<CreationDate>").time(bucket.getCreatedMs()).markup("</CreationDate>");
    xml.markup("<BucketRegion>" + BucketReads.REGION + "</BucketRegion></Bucket>");
    xml.endEntry(call.maxResponseBytes());
    return bucket.getName();
  }
}
