package quarry.meta.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.gateway.ScriptedNode.proto;
import static quarry.meta.gateway.ScriptedNode.raw;
import static quarry.meta.gateway.ScriptedNode.request;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.gateway.S3Signer.Framing;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.wire.Cause;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Pin;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.StatResults;
import software.amazon.awssdk.http.SdkHttpMethod;

/** JSON calls on the S3 port give a key nothing that S3 does not. */
class JobCallsTest extends S3Fixture {
  private static final String STAT = "{'bucket': 'logs', 'key': 'a'}";
  private static final String PRIVATE =
      "size: 1 etag: 'e' version: 9 modified_ms: 5 location: 'l' attributes: 'a' body: 'b'"
          + " content_type: 'a/b' user_metadata { name: 'm' value: 'v' } ";
  private static final String SHOWN =
      "{'key':'a','size':1,'etag':'e','storageClass':'STANDARD','modifiedMs':5";

  private static String signed(String url, String body, Framing framing, String... headers)
      throws IOException {
    return S3Signer.sign(
        SdkHttpMethod.POST, "localhost" + url, body.replace('\'', '"'), framing, headers);
  }

  /** Returns the status and the body, with single quotes. */
  private String send(String request) throws IOException {
    String reply = raw(endpoint, request);
    assertThat(reply).contains("x-quarry-calls: 1\r\n");
    String body = reply.substring(reply.indexOf("\r\n\r\n"));
    return reply.substring(9, 13) + body.strip().replace('"', '\'');
  }

  private String call(String operation, String body) throws IOException {
    return send(signed("/logs?quarry-meta=" + operation, body, Framing.PLAIN));
  }

  @Test
  void objectsAndPinsShowOnlyWhatS3Does() throws IOException {
    node.answer(ObjectRecord.class, PRIVATE);
    assertThat(call("stat", STAT)).isEqualTo("200 {'index':42,'object':" + SHOWN + "}}");

    node.answer(StatResults.class, "results { record {" + PRIVATE + "} } results {}");
    assertThat(call("stat-many", "{'bucket': 'logs', 'keys': ['a', 'b']}"))
        .isEqualTo("200 {'index':42,'objects':[" + SHOWN + "},null]}");

    node.answer(ObjectPage.class, "objects { key: 'a' " + PRIVATE + "}");
    assertThat(call("list", "{'bucket': 'logs', 'glob': '*'}"))
        .isEqualTo("200 {'index':42,'objects':[" + SHOWN + "}],'prefixes':[]}");
    assertThat(node.requests).allMatch(request -> request.getRequireComplete());

    node.answer(Pin.class, "pin_id: 1 estimated_objects: 7 cursor { cluster_id: 'c' }");
    assertThat(call("open-pin", "{'bucket': 'logs'}"))
        .isEqualTo("200 {'index':42,'pin':'0000000000000001','splits':[]}");
  }

  @ParameterizedTest
  @CsvSource({":x-amz-version-id, true", ":x-amz-tagging-count, false"})
  void aStatHasHeadersOnlyIfAListenerWouldAnswerTheHead(String header, boolean isShown)
      throws IOException {
    String entry = "user_metadata { name: '%s' value: '%s' }";
    node.answer(
        ObjectRecord.class,
        PRIVATE + entry.formatted(":headers", "whole") + entry.formatted(header, "7"));

    String reply = call("stat", STAT);

    assertThat(reply.contains("'contentType':'a/b'")).isEqualTo(isShown);
    assertThat(reply.contains("'7'")).isEqualTo(isShown);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          list | {'bucket': 'logs', 'pin': '0000000000000001'} | true
          summarize | {'bucket': 'logs', 'pin': '0000000000000001'} | true
          open-pin | {'bucket': 'logs'} | false
          """)
  void aPinIsOfNoUseOnceTheMarkHasGone(String operation, String body, boolean readsAtPin)
      throws IOException {
    node.script(_ -> Replies.ok(1, proto(ObjectPage.class, "")));
    assertThat(call(operation, body)).startsWith("200");
    assertThat(node.requests.getLast().getRequireComplete()).isEqualTo(readsAtPin);

    node.requests.clear();
    Reply.Builder refusal = Reply.newBuilder().setError(ErrorCode.PRECONDITION_FAILED);
    node.script(_ -> refusal.setCause(Cause.BUCKET_NOT_COMPLETE).build());

    assertThat(call(operation, body)).startsWith("409 {'error':'BucketNotComplete'");
    assertThat(node.requests)
        .containsExactly(request("stat_bucket { bucket: 'logs' } require_complete: true"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          /logs?quarry-meta=put | {'bucket': 'logs', 'key': 'a', 'size': 1, 'etag': 'e'} | 404
          /logs?quarry-meta=scan | {'pin': '0000000000000001'} | 404
          /logs?quarry-meta=changes | {'afterIndex': 0} | 404
          /logs?quarry-meta=stat-bucket | {'bucket': 'logs'} | 404
          /logs?quarry-meta=list | {'bucket': 'logs', 'fullRecords': true} | 400
          /logs?quarry-meta=list | {'bucket': 'logs', 'maxStalenessMs': 1000} | 400
          /logs?quarry-meta=list | {'bucket': 'other'} | 400
          /logs?quarry-meta=list | [] | 400
          /logs?quarry-meta=open-pin | {} | 400
          /logs?quarry-meta=list&prefix=a | {'bucket': 'logs'} | 400
          /logs/a?quarry-meta=list | {'bucket': 'logs'} | 400
          /?quarry-meta=list | {'bucket': ''} | 400
          """)
  void anythingMoreIsRefused(String url, String body, String status) throws IOException {
    assertThat(send(signed(url, body, Framing.PLAIN))).startsWith(status);
    assertThat(node.requests).isEmpty();
  }

  @Test
  void onlyAKnownKeysSignedBodyIsServed() throws IOException {
    String url = "/logs?quarry-meta=stat";
    String request = signed(url, STAT, Framing.PLAIN);

    assertThat(send(request.replace("\"a\"", "\"b\""))).startsWith("400 {'error':'XAmzContent");
    assertThat(send(request.replace("=stat", "=list"))).startsWith("403");
    assertThat(send(request.replace("=writer/", "=nobody/"))).startsWith("403");
    assertThat(send(signed(url, STAT, Framing.UNSIGNED_CHUNKS))).startsWith("403");
    assertThat(send(signed(url, STAT, Framing.PLAIN, "x-amz-security-token: t"))).startsWith("403");
    assertThat(send(S3Signer.presign(SdkHttpMethod.POST, "localhost" + url, STAT))).startsWith("4");
    credentials.holders.put("writer", _ -> false);
    assertThat(send(request)).startsWith("403");
    assertThat(node.requests).isEmpty();
  }
}
