package quarry.meta.bench.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import java.net.URLEncoder;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import quarry.meta.launcher.RequestSigner;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/**
 * Turns a stat or a list into the S3 request that Hadoop S3A sends for it, and the response into
 * the reply that the checker reads.
 */
final class S3Messages {
  private static final String USER_AGENT =
      "Hadoop 3.5.0 aws-sdk-java/2.59.7 md/io#sync md/http#Apache ua/2.1 api/S3#2.59.x"
          + " os/Linux#6.1.0-28-amd64 lang/java#25.0.3 md/OpenJDK_64-Bit_Server_VM#25.0.3+9-LTS"
          + " md/vendor#Eclipse_Adoptium m/F,AL,N,N,a,c,G app/quarry-meta-bench";

  private S3Messages() {}

  static FullHttpRequest request(Request read, String host, RequestSigner signer) {
    boolean isStat = read.hasStat();
    ListObjects list = read.getListObjects();
    String name = escape(isStat ? read.getStat().getKey() : list.getPrefix()).replace("%2F", "/");
    String path = "/" + (isStat ? read.getStat().getBucket() + "/" + name : list.getBucket());
    String query = isStat ? "" : query(list);
    HttpMethod method = isStat ? HttpMethod.HEAD : HttpMethod.GET;

    ThreadLocalRandom random = ThreadLocalRandom.current();
    String id = new UUID(random.nextLong(), random.nextLong()).toString();
    SortedMap<String, String> signed = new TreeMap<>();
    signed.put("host", host);
    signed.put("amz-sdk-invocation-id", id);
    signed.put("amz-sdk-request", "attempt=1; max=6");
    signed.put("referer", auditTrail(name, id));
    signer.sign(method.name(), path, query, signed, "UNSIGNED-PAYLOAD");

    String url = isStat ? path : path + "?" + query;
    FullHttpRequest request = new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, method, url);
    signed.forEach(request.headers()::add);
    request.headers().add(HttpHeaderNames.USER_AGENT, USER_AGENT);
    return request;
  }

  /** S3A's longest header, which a node must hash. */
  private static String auditTrail(String name, String id) {
    return ("https://audit.example.org/hadoop/1/op_get_file_status/" + id + "-00000001/")
        + ("?op=op_get_file_status&p1=" + name + "&pr=spark&ps=" + id)
        + ("&id=" + id + "-00000001&t0=3&fs=" + id + "&t1=3&ts=" + System.currentTimeMillis());
  }

  private static String query(ListObjects list) {
    return (list.getDelimiter().isEmpty() ? "" : "delimiter=" + escape(list.getDelimiter()) + "&")
        + ("list-type=2&max-keys=" + list.getMaxKeys() + "&prefix=" + escape(list.getPrefix()))
        + (list.getStartAfter().isEmpty() ? "" : "&start-after=" + escape(list.getStartAfter()));
  }

  /** No dataset has a space, a star or a tilde, which Signature V4 would write differently. */
  private static String escape(ByteString text) {
    return URLEncoder.encode(text.toStringUtf8(), UTF_8);
  }

  static Reply reply(Request read, FullHttpResponse response) {
    HttpHeaders headers = response.headers();
    boolean isMissing = response.status().equals(HttpResponseStatus.NOT_FOUND);
    String indexHeader = headers.get("x-quarry-index");
    if (!"quarry-meta".equals(headers.get(HttpHeaderNames.SERVER))) {
      return Replies.unavailable(response.status() + " is not from a node");
    } else if (indexHeader == null
        || (!isMissing && !response.status().equals(HttpResponseStatus.OK))) {
      return Replies.unavailable(response.status() + " " + response.content().toString(UTF_8));
    }
    long index = Long.parseLong(indexHeader);
    if (isMissing) {
      ErrorCode error = read.hasStat() ? ErrorCode.NO_SUCH_KEY : ErrorCode.NO_SUCH_BUCKET;
      return Reply.newBuilder().setIndex(index).setError(error).build();
    } else if (!read.hasStat()) {
      return Replies.ok(index, new Listing(response.content().toString(UTF_8)).read());
    }
    return Replies.ok(
        index,
        ObjectRecord.newBuilder()
            .setSize(HttpUtil.getContentLength(response))
            .setEtag(headers.get(HttpHeaderNames.ETAG, "").replace("\"", ""))
            .setStorageClass(headers.get("x-amz-storage-class", ""))
            .build());
  }

  /**
   * Finds a listing's elements by their tags, since an XML parser would take several times as long
   * as the node. No dataset's text needs escaping, and any that was escaped fails the check.
   */
  private static final class Listing {
    private static final String KEY = "<Key>";
    private static final String PREFIX = "<CommonPrefixes><Prefix>";

    private final String xml;
    private int position;

    Listing(String xml) {
      this.xml = xml;
    }

    ObjectPage read() {
      ObjectPage.Builder page = ObjectPage.newBuilder();
      if (textAfter("<IsTruncated>").equals("true")) {
        position = 0;
        page.setContinuationToken(textAfter("<NextContinuationToken>"));
      }
      for (String key = textAfter(KEY); !key.isEmpty(); key = textAfter(KEY)) {
        page.addObjects(
            ObjectRecord.newBuilder()
                .setKey(ByteString.copyFromUtf8(key))
                .setEtag(textAfter("<ETag>").replace("&quot;", ""))
                .setSize(Long.parseLong(textAfter("<Size>")))
                .setStorageClass(textAfter("<StorageClass>")));
      }
      for (String prefix = textAfter(PREFIX); !prefix.isEmpty(); prefix = textAfter(PREFIX)) {
        page.addPrefixes(ByteString.copyFromUtf8(prefix));
      }
      return page.build();
    }

    /** Moves to the next such tag, and returns its text. Returns empty text if there is none. */
    private String textAfter(String tag) {
      int found = xml.indexOf(tag, position);
      if (found < 0) {
        return "";
      }
      int start = found + tag.length();
      position = xml.indexOf('<', start);
      return xml.substring(start, position);
    }
  }
}
