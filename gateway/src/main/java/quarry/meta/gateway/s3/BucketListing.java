package quarry.meta.gateway.s3;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.util.Set;
import quarry.meta.gateway.http.Exchange;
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
  private static final Set<String> PARAMETERS =
      Set.of("prefix", "max-buckets", "continuation-token");

  /** About 10 MB of XML. */
  private static final int MAX_UNPAGED_BUCKETS = 100_000;

  private final Exchange exchange;
  private final Target target;
  private final int pageSize;
  private final Xml xml = Xml.result("ListAllMyBucketsResult", 0);
  private int listed;

  BucketListing(Exchange exchange, Target target) {
    target.allowOnly(PARAMETERS);
    this.exchange = exchange;
    this.target = target;
    this.pageSize = Math.min(target.count("max-buckets", Limits.PAGE_BUCKETS), Limits.PAGE_BUCKETS);
    if (pageSize == 0) {
      throw Refusal.invalidArgument("max-buckets must be at least 1");
    }
  }

  void start() {
    xml.markup(Xml.OWNER).markup("<Buckets>");
    fetchAfter(target.parameterOrEmpty("continuation-token"));
  }

  private void fetchAfter(String bucket) {
    ListBuckets.Builder list =
        ListBuckets.newBuilder()
            .setPrefix(target.parameterOrEmpty("prefix"))
            .setStartAfter(bucket)
            .setMaxBuckets(pageSize);
    exchange.call(
        Request.newBuilder().setListBuckets(list).setMinIndex(exchange.index()).build(),
        body -> append(BucketPage.parseFrom(body)));
  }

  private void append(BucketPage page) {
    for (BucketRecord bucket : page.getBucketsList()) {
      xml.markup("<Bucket>").element("Name", bucket.getName());
      xml.markup("<CreationDate>").time(bucket.getCreatedMs()).markup("</CreationDate></Bucket>");
    }
    listed += page.getBucketsCount();
    String next = page.getTruncated() ? page.getBucketsList().getLast().getName() : null;
    if (next == null || target.parameter("max-buckets") != null) {
      xml.markup("</Buckets>").element("ContinuationToken", next);
      xml.element("Prefix", target.parameter("prefix"));
      exchange.respond(xml.finish(HttpResponseStatus.OK));
    } else if (listed < MAX_UNPAGED_BUCKETS) {
      fetchAfter(next);
    } else {
      throw Refusal.invalidArgument(
          "there are over " + MAX_UNPAGED_BUCKETS + " buckets; ask for pages with max-buckets");
    }
  }
}
