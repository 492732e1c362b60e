package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.HttpResponseStatus;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.BucketPage;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ListBuckets;
import quarry.meta.protocol.wire.Request;

/**
 * One ListBuckets. A client that sends no page size may not know about tokens, and would take one
 * page for the whole list. So it gets every bucket, or an error.
 */
final class BucketListing {
  /** About 14 MB of XML. */
  private static final int MAX_UNPAGED_BUCKETS = 100_000;

  private final S3Call call;
  private final S3Request request;
  private final int pageSize;
  private final Xml xml = Xml.result("ListAllMyBucketsResult", 0);
  private int listed;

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
    xml.markup(Xml.OWNER).markup("<Buckets>");
    fetchAfter(BucketTokens.startAfter(request.getOrEmpty(RequestField.CONTINUATION_TOKEN)));
  }

  private void fetchAfter(String bucket) {
    ListBuckets.Builder list =
        ListBuckets.newBuilder()
            .setPrefix(request.getOrEmpty(RequestField.PREFIX))
            .setStartAfter(bucket)
            .setMaxBuckets(pageSize);
    call.ask(
        Request.newBuilder().setListBuckets(list).setMinIndex(call.index()),
        body -> append(BucketPage.parseFrom(body)));
  }

  private void append(BucketPage page) {
    for (BucketRecord bucket : page.getBucketsList()) {
      xml.markup("<Bucket>").element("Name", bucket.getName());
      xml.markup("<CreationDate>").time(bucket.getCreatedMs()).markup("</CreationDate>");
      xml.markup("<BucketRegion>" + BucketReads.REGION + "</BucketRegion></Bucket>");
    }
    listed += page.getBucketsCount();
    String next = page.getTruncated() ? page.getBucketsList().getLast().getName() : null;
    if (next == null || request.has(RequestField.MAX_BUCKETS)) {
      xml.markup("</Buckets>");
      xml.element("ContinuationToken", next == null ? null : BucketTokens.after(next));
      xml.element("Prefix", request.get(RequestField.PREFIX));
      call.respond(xml.finish(HttpResponseStatus.OK));
    } else if (listed < MAX_UNPAGED_BUCKETS) {
      fetchAfter(next);
    } else {
      throw Refusal.invalidArgument(
          "there are over " + MAX_UNPAGED_BUCKETS + " buckets; ask for pages with max-buckets");
    }
  }
}
