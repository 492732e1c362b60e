package quarry.meta.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static quarry.meta.gateway.ScriptedNode.raw;

import java.io.IOException;
import java.net.http.HttpResponse;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.protocol.Limits;

class JsonRefusalTest extends JsonFixture {
  private static final String KEY = "{'bucket':'b','key':'k'}";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
"""
delete | `` | the body must be a JSON object
delete | [] | the body must be a JSON object
delete | {'bucket':'b','key': | not valid JSON
delete | {'bucket':'b','key':'k'} {} | not valid JSON
delete | {'bucket':'b','key':'k','key':'j'} | Duplicate field
delete | {'bucket':[[[[[[[[[[1]]]]]]]]]]} | nesting depth
delete | {'bucket':'b'} | key is required
delete | {'bucket':'b','key':7} | key must be a string
delete | {'bucket':'b','key':'\\ud800'} | lone surrogate
delete | {'bucket':'b','key':'\\ude00\\ud83d'} | lone surrogate
delete | {'bucket':'b','key':'k','ifmatch':'e'} | unknown field ifmatch
delete | {'bucket':'b','key':'k','\\ud800':1} | surrogate
delete | {'bucket':'b','key':'k','maxStalenessMs':1} | unknown field maxStalenessMs
put | {'bucket':'b','key':'k','etag':'e','size':-1} | size must be a whole number
put | {'bucket':'b','key':'k','etag':'e','size':1.5} | size must be a whole number
put | {'bucket':'b','key':'k','etag':'e','size':'1'} | size must be a whole number
put | {'bucket':'b','key':'k','etag':'e','size':9223372036854775808} | size must be a whole number
put | {'bucket':'b','key':'k','etag':'e','size':1,'ifAbsent':'true'} | ifAbsent must be true or false
put | {'bucket':'b','key':'k','etag':'e','size':1,'body':'!'} | body must be base64
put | {'bucket':'b','key':'k','etag':'e','size':1,'userMetadata':{'n':1}} | userMetadata.n must be a string
batch | {'bucket':'b','ops':[{'op':'delete','key':'k'},{'op':'move'}]} | ops[1].op must be
batch | {'bucket':'b','ops':[{'op':'delete','key':'k','to':'c'}]} | unknown field ops[0].to
stat-many | {'bucket':'b','keys':['k',null]} | keys[1] must be a string
list | {'bucket':'b','pin':'0000000000000000'} | pin must be
list | {'bucket':'b','pin':''} | pin must be
delete?ifMatch=e | {'bucket':'b','key':'k'} | not in the URL
""")
  void aBadBodyIsExplainedAndReachesNoNode(String operation, String json, String message) {
    HttpResponse<String> reply = post(operation, json);
    assertError(reply, 400, "InvalidArgument");
    assertThat(reply.body()).contains(message);
    assertThat(node.requests).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"\u00ff", "\u00c0\u00af", "\u00ed\u00a0\u0080"})
  void malformedUtf8IsRefused(String bytes) {
    byte[] body = ("{\"bucket\":\"b\",\"key\":\"" + bytes + "\"}").getBytes(ISO_8859_1);
    assertThat(send(operation("delete", body)).body()).contains("not valid UTF-8");
    assertThat(node.requests).isEmpty();
  }

  @Test
  void anOversizedBodyIsRefusedAndTheNextRequestServed() {
    assertError(send(operation("put", new byte[Limits.REQUEST_BYTES + 1])), 413, "RequestTooLarge");
    assertThat(post("delete", KEY).statusCode()).isEqualTo(200);
    assertThat(node.requests).hasSize(1);
  }

  @Test
  void anOversizedBodyIsRefusedBeforeItIsSentIfTheClientAsks() throws IOException {
    String head =
        """
        POST /v1/put HTTP/1.1\r
        Content-Type: application/json\r
        Expect: 100-continue\r
        Content-Length: 99999999\r
        \r
        """;
    assertThat(raw(endpoint, head)).startsWith("HTTP/1.1 413").contains("RequestTooLarge");
    assertThat(raw(endpoint, head.replace("Content-Type", "Accept"))).startsWith("HTTP/1.1 415");
  }

  @Test
  void wrongPathsMethodsAndTypesAreNamed() throws IOException {
    assertError(post("frobnicate", "{}"), 404, "UnknownOperation");
    assertError(send(to("/v1/stat")), 405, "MethodNotAllowed");
    assertError(
        send(operation("delete", KEY).setHeader("Content-Type", "text/plain")),
        415,
        "UnsupportedMediaType");
    assertThat(raw(endpoint, "not http\r\n\r\n")).contains(" 400 ", "malformed HTTP");
    assertThat(node.requests).isEmpty();
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrder() throws IOException {
    StringBuilder requests = new StringBuilder();
    for (int i = 10; i < 40; i++) {
      requests.append(
          "POST /v1/stat HTTP/1.1\r\nContent-Type: application/json; charset=utf-8\r\n");
      requests.append(i == 39 ? "Connection: close\r\n" : "").append("Content-Length: 25\r\n\r\n");
      requests.append("{\"bucket\":\"b\",\"key\":\"").append(i).append("\"}");
    }
    String replies = raw(endpoint, requests.toString());
    assertThat(
            Pattern.compile("\"key\":\"(\\d+)")
                .matcher(replies)
                .results()
                .map(key -> Integer.parseInt(key.group(1))))
        .containsExactlyElementsOf(IntStream.range(10, 40).boxed().toList());
  }

  @Test
  void tokensCarryRights() {
    credentials.openOnLoopback = false;
    assertError(post("stat", KEY), 401, "Unauthorized");
    assertError(withToken("stat", "stranger"), 401, "Unauthorized");
    assertError(withToken("delete", "reader"), 403, "AccessDenied");
    assertThat(node.requests).isEmpty();
    assertThat(withToken("stat", "reader").statusCode()).isEqualTo(200);
    assertThat(withToken("delete", "writer").statusCode()).isEqualTo(200);
  }

  @Test
  void anOpenPortTrustsOnlyLoopbackHostNames() throws IOException {
    String request = "GET /v1/status HTTP/1.1\r\nConnection: close\r\nHost: %s\r\n\r\n";
    assertThat(raw(endpoint, request.formatted("localhost:1"))).startsWith("HTTP/1.1 200");
    assertThat(raw(endpoint, request.formatted("127.0.0.1.example"))).startsWith("HTTP/1.1 401");
  }

  private HttpResponse<String> withToken(String operation, String token) {
    return send(operation(operation, KEY).header("Authorization", "Bearer " + token));
  }
}
