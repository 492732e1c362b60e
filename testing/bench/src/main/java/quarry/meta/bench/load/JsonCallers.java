package quarry.meta.bench.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Map;
import quarry.meta.bench.check.Checker;
import quarry.meta.bench.check.WrongAnswer;
import quarry.meta.bench.data.Directory;
import quarry.meta.bench.report.Op;
import quarry.meta.protocol.Addresses;
import quarry.meta.protocol.wire.ObjectRecord;

/** Callers of the JSON API, each waiting for one stat before it sends the next. */
record JsonCallers(Traffic traffic) implements Subject {
  private static final int CALLERS = 192;
  private static final int TIMEOUT_MS = 10_000;
  private static final ObjectMapper JSON = new ObjectMapper();

  @Override
  public void run() {
    // By default the JDK keeps only five idle connections to a host, and would open the rest anew.
    System.setProperty("http.maxConnections", Integer.toString(CALLERS));
    Subject.runCallers(CALLERS, traffic, this::call);
  }

  private void call(String node, KeyPicker picker) {
    InetSocketAddress address = Addresses.parse(node);
    URI url =
        URI.create(
            "http://" + address.getHostString() + ":" + (address.getPort() + 1) + "/v1/stat");
    for (long sent; (sent = System.nanoTime()) - traffic.schedule.endNanos() < 0; ) {
      try {
        stat(url, picker.forStat());
        traffic.recorder.answered(Op.SUBJECT, sent, 1);
      } catch (WrongAnswer e) {
        traffic.recorder.wrong(e.toString());
      } catch (IOException e) {
        traffic.recorder.failed(Op.SUBJECT, sent, e);
      }
    }
  }

  private void stat(URI url, long key) throws IOException {
    Directory directory = traffic.dataset.directoryOf(key);
    long floor = traffic.history.acknowledgedIndex();
    JsonNode reply = post(url, Map.of("bucket", directory.bucket(), "key", directory.fileKey(key)));
    JsonNode object = reply.path("object");
    ObjectRecord record =
        ObjectRecord.newBuilder()
            .setSize(object.path("size").asLong())
            .setEtag(object.path("etag").asText())
            .setStorageClass(object.path("storageClass").asText())
            .build();
    long index = reply.path("index").asLong();
    Checker.fresh(index, floor);
    traffic.checker.summary(directory, key, record, index);
  }

  private static JsonNode post(URI url, Object body) throws IOException {
    HttpURLConnection http = (HttpURLConnection) url.toURL().openConnection();
    http.setReadTimeout(TIMEOUT_MS);
    http.setDoOutput(true);
    http.setRequestProperty("Content-Type", "application/json");
    try (OutputStream out = http.getOutputStream()) {
      out.write(JSON.writeValueAsBytes(body));
    }
    if (http.getResponseCode() == HttpURLConnection.HTTP_NOT_FOUND) {
      throw new WrongAnswer(body + " is missing");
    }
    try (InputStream in = http.getInputStream()) {
      return JSON.readTree(in.readAllBytes());
    }
  }
}
