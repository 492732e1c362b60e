package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http2.Http2FrameTypes;
import io.netty.handler.codec.http2.Http2Headers;
import java.util.Locale;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;
import software.amazon.awssdk.identity.spi.AwsCredentialsIdentity;

/** All that one connection sends to the JSON or S3 port, with a tenant's key or with none. */
final class RandomHttp {
  private final RandomInput random;
  private final boolean isS3;
  private final String token;

  RandomHttp(RandomInput random, boolean isS3, String token) {
    this.random = random;
    this.isS3 = isS3;
    this.token = random.oneIn(3) ? token + "wrong" : token;
  }

  byte[] version1() {
    ByteBuf out = Unpooled.buffer();
    for (int i = random.upToBits(6); i >= 0; i--) {
      String body = body();
      Http2Headers head = head(body);
      StringBuilder text = new StringBuilder(head.method() + " " + head.path() + " HTTP/1.1\r\n");
      if (random.oneIn(5)) {
        head.add("transfer-encoding", "chunked");
        body = "%x\r\n%s\r\n0\r\n\r\n".formatted(body.length(), body);
      } else {
        head.addInt("content-length", body.length());
      }
      for (var header : head.set("host", head.authority())) {
        if (!Http2Headers.PseudoHeaderName.hasPseudoHeaderFormat(header.getKey())) {
          text.append(header.getKey()).append(':').append(header.getValue()).append("\r\n");
        }
      }
      out.writeCharSequence(text.append("\r\n").append(body), ISO_8859_1);
    }
    return random.damaged(out);
  }

  /** A connection keeps to its habits, since it takes many requests of a kind to fill a node. */
  byte[] version2() {
    Http2Bytes frames = new Http2Bytes(random.oneIn(3) ? 0 : random.upToBits(20));
    int emptyHeaders = random.oneIn(3) ? 1500 : 0;
    int endsOneIn = 1 + random.upToBits(5);
    int resetsOneIn = 1 + random.upToBits(8);
    for (int stream = 1, last = 1 + random.below(400); stream <= last; stream += 2) {
      String body = body();
      Http2Headers head = head(body);
      for (int i = 0; i < emptyHeaders; i++) {
        head.add("age", "");
      }
      frames.head(stream, head, body.isEmpty());
      if (!body.isEmpty() && random.oneIn(endsOneIn)) {
        frames.body(stream, Unpooled.copiedBuffer(body, ISO_8859_1));
      }
      if (random.oneIn(resetsOneIn)) {
        frames.frame(Http2FrameTypes.RST_STREAM, 0, stream, Unpooled.copyInt(random.below(16)));
      }
      if (random.oneIn(500)) {
        ByteBuf payload = Unpooled.buffer().writeZero(random.below(10));
        frames.frame(random.below(12), random.upToBits(8), random.below(stream + 3), payload);
      }
    }
    return random.damaged(frames.out);
  }

  private String body() {
    if (!isS3) {
      return random.oneIn(5) ? "" : random.json(0);
    }
    return random.oneIn(3)
        ? "<Delete><Object><Key>" + random.text() + "</Key></Object></Delete>"
        : "";
  }

  private Http2Headers head(String body) {
    Http2Headers head = isS3 ? signed(body) : ofJson(body);
    if (random.oneIn(6)) {
      head.add("expect", "100-continue");
    }
    while (random.oneIn(8)) {
      head.set(
          random.oneOf(
              "authorization|content-type|content-length|expect|host|idempotency-key|x-amz-date"
                  + "|x-amz-content-sha256|x-quarry-deadline|transfer-encoding|Upper|a b"),
          random.text());
    }
    return head;
  }

  private Http2Headers ofJson(String body) {
    String operation =
        random.oneOf(
            "stat|stat-many|list|summarize|list-buckets|stat-bucket|open-pin|close-pin|scan"
                + "|list-uploads|list-parts|changes|put|batch|copy|complete-upload|add-voter|%"
                + "|list-versions");
    Http2Headers head =
        body.isEmpty() || random.oneIn(10)
            ? Http2Bytes.request(
                "GET", random.oneOf("/healthz|/readyz|/status.js|/v1/status|/metrics|/?%|*"))
            : Http2Bytes.request("POST", "/v1/" + operation);
    return head.add("authorization", random.oneOf("Bearer |bearer  |BEARER ") + token)
        .add("content-type", "application/json");
  }

  private Http2Headers signed(String body) {
    String[] pair = token.split("\\.", 2);
    SdkHttpRequest signed =
        AwsV4HttpSigner.create()
            .sign(
                r ->
                    r.request(unsigned())
                        .payload(ContentStreamProvider.fromString(body, ISO_8859_1))
                        .identity(AwsCredentialsIdentity.create(pair[0], pair[1]))
                        .putProperty(AwsV4HttpSigner.REGION_NAME, "us-east-1")
                        .putProperty(AwsV4HttpSigner.SERVICE_SIGNING_NAME, "s3"))
            .request();
    String query = signed.encodedQueryParameters().map("?"::concat).orElse("");
    Http2Headers head = Http2Bytes.request(signed.method().name(), signed.encodedPath() + query);
    signed.forEachHeader((name, values) -> head.add(name.toLowerCase(Locale.ROOT), values));
    if (random.oneIn(20)) {
      String names = "SignedHeaders=" + "a;".repeat(random.below(16_000));
      head.set(
          "authorization", head.get("authorization").toString().replace("SignedHeaders=", names));
      head.add("a", "v".repeat(random.upToBits(15)));
    }
    return head;
  }

  private SdkHttpRequest unsigned() {
    SdkHttpRequest.Builder request =
        SdkHttpRequest.builder()
            .method(SdkHttpMethod.valueOf(random.oneOf("GET|GET|HEAD|PUT|POST|DELETE")))
            .protocol("https")
            .host("127.0.0.1")
            .encodedPath(random.oneIn(10) ? "/" : "/" + RandomInput.BUCKET + random.oneOf("|/k"));
    while (random.oneIn(2)) {
      request.putRawQueryParameter(
          random.oneOf(
              "list-type|prefix|delimiter|max-keys|continuation-token|marker|versions|uploads"
                  + "|uploadId|partNumber|delete|encoding-type|response-content-type"),
          random.oneIn(4) ? "2" : random.text());
    }
    while (random.oneIn(3)) {
      request.putHeader(
          random.oneOf(
              "range|if-match|if-none-match|if-modified-since|content-md5|x-amz-copy-source"
                  + "|x-amz-meta-a|x-amz-checksum-crc32|x-amz-decoded-content-length"),
          random.oneOf("||bytes=") + random.text());
    }
    return request.build();
  }
}
