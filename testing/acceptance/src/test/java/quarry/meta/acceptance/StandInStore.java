package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import quarry.meta.client.PutOp;
import quarry.meta.client.Session;

/** Just enough of an S3 store, for one key in each bucket, to keep or break the contract. */
final class StandInStore implements AutoCloseable {
  static final String KEY = ".quarry-meta-proof";

  enum Design {
    RECORDS,
    /** It records its writes, and answers from its own index. */
    OWN_INDEX,
    /** It turns to the records only for what its own index lacks. */
    OWN_INDEX_FIRST,
    /** Only its listings come from its own index. */
    OWN_LISTINGS,
    /** Its GETs remember each record that they have read. */
    CACHED_GETS,
    /** It reads the records, and keeps its own writes to itself. */
    UNRECORDED_WRITES
  }

  private record Stored(String etag, long size, String type) {}

  private final Map<String, Stored> index = new ConcurrentHashMap<>();
  private final Session records;
  private final Design design;
  private final HttpServer server;

  StandInStore(Session records, Design design) throws IOException {
    this.records = records;
    this.design = design;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 256);
    server.createContext("/", this::serve);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.start();
  }

  String url() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  boolean holdsAnything() {
    return !index.isEmpty();
  }

  private void serve(HttpExchange call) throws IOException {
    try (call) {
      String bucket = call.getRequestURI().getPath().split("/", -1)[1];
      boolean isListing = !call.getRequestURI().getPath().endsWith(KEY);
      switch (isListing ? "LIST" : call.getRequestMethod()) {
        case "PUT" -> put(bucket, call);
        case "DELETE" -> {
          index.remove(bucket);
          records.delete(bucket, KEY);
          call.sendResponseHeaders(204, -1);
        }
        case "LIST" -> list(bucket, call);
        default -> read(bucket, call);
      }
    }
  }

  private void put(String bucket, HttpExchange call) throws IOException {
    Stored object = new Stored("own", 0, call.getRequestHeaders().getFirst("Content-Type"));
    if (design != Design.RECORDS) {
      index.put(bucket, object);
    }
    if (design != Design.UNRECORDED_WRITES) {
      records.put(bucket, PutOp.of(KEY, 0, object.etag()).contentType(object.type()));
    }
    call.sendResponseHeaders(200, -1);
  }

  private void list(String bucket, HttpExchange call) throws IOException {
    String contents =
        (design == Design.OWN_LISTINGS ? own(bucket) : find(bucket))
            .map(
                it -> "<Contents><Key>%s</Key><ETag>%s</ETag></Contents>".formatted(KEY, it.etag()))
            .orElse("");
    byte[] page = ("<ListBucketResult>" + contents + "</ListBucketResult>").getBytes(UTF_8);
    call.sendResponseHeaders(200, page.length);
    call.getResponseBody().write(page);
  }

  private void read(String bucket, HttpExchange call) throws IOException {
    Optional<Stored> found = find(bucket);
    if (design == Design.CACHED_GETS && call.getRequestMethod().equals("GET")) {
      found.ifPresent(object -> index.put(bucket, object));
      found = own(bucket);
    }
    found.ifPresent(
        object -> {
          call.getResponseHeaders().set("ETag", '"' + object.etag() + '"');
          call.getResponseHeaders().set("Content-Type", object.type());
          call.getResponseHeaders().set("Content-Length", String.valueOf(object.size()));
        });
    call.sendResponseHeaders(found.isPresent() ? 200 : 404, -1);
  }

  private Optional<Stored> find(String bucket) {
    return switch (design) {
      case OWN_INDEX -> own(bucket);
      case OWN_INDEX_FIRST, UNRECORDED_WRITES -> own(bucket).or(() -> recorded(bucket));
      default -> recorded(bucket);
    };
  }

  private Optional<Stored> own(String bucket) {
    return Optional.ofNullable(index.get(bucket));
  }

  private Optional<Stored> recorded(String bucket) {
    return records
        .stat(bucket, KEY)
        .object()
        .map(it -> new Stored(it.etag(), it.size(), it.contentType()));
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
