package quarry.meta.faults.workload;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.Indexed;
import quarry.meta.client.QuarryException;
import quarry.meta.faults.history.Freshness;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Listed;
import quarry.meta.faults.history.Query;
import quarry.meta.faults.history.Step;
import quarry.meta.faults.workload.S3Transport.Request;
import quarry.meta.faults.workload.S3Transport.Response;
import quarry.meta.launcher.RequestSigner;
import quarry.meta.protocol.wire.ErrorCode;

/** The S3 endpoint of one node at a time. Nothing is retried. */
final class S3Api implements HttpApi {
  private static final int MD5_CHARS = 32;
  private static final String CONTENT_TYPE = "text/plain";

  private final S3Transport transport;
  private final Duration timeout;
  private String node = "";

  /** Of the put that was last narrowed. */
  private String body = "";

  S3Api(S3Transport transport, Duration timeout) {
    this.transport = transport;
    this.timeout = timeout;
  }

  @Override
  public void readFrom(String address) {
    node = address;
  }

  /**
   * Keeps the first step. A batch that begins with a delete becomes DeleteObjects, with a second
   * key that never exists, since nothing would tell two such batches apart in the log.
   */
  @Override
  public List<Step> narrowSteps(List<Step> steps) {
    Step first = steps.getFirst();
    Item item = first.item();
    if (item == null) {
      return steps.size() > 1
          ? List.of(Step.delete(first.key()), Step.delete(first.key() + "-never"))
          : List.of(new Step(first.key(), null, null, false, first.ifMatch(), null));
    }
    body = item.etag() + item.location();
    String etag = RequestSigner.hash("MD5", body);
    Item inline = new Item(item.key(), etag, body.length(), item.storageClass(), "", 0);
    return List.of(new Step(item.key(), inline, null, first.ifAbsent(), first.ifMatch(), null));
  }

  @Override
  public List<String> narrowKeys(List<String> keys) {
    return keys.subList(0, 1);
  }

  @Override
  public Freshness narrow(Freshness freshness) {
    return Freshness.DEFAULT;
  }

  @Override
  public Indexed<Written> write(String bucket, List<Step> steps, boolean returnPrevious) {
    return prepare(bucket, steps, returnPrevious, null).sendTo(node);
  }

  @Override
  public Prepared prepare(
      String bucket, List<Step> steps, boolean returnPrevious, @Nullable String id) {
    Step step = steps.getFirst();
    Item item = step.item();
    String path = "/" + bucket + "/" + step.key();
    Map<String, String> headers = new HashMap<>();
    if (id != null) {
      headers.put("amz-sdk-invocation-id", id);
    }
    if (step.ifMatch() != null) {
      String others = id != null && id.hashCode() % 2 == 0 ? ", \"never\"" : "";
      headers.put("if-match", '"' + step.ifMatch() + '"' + others);
    }
    if (step.ifAbsent()) {
      headers.put("if-none-match", "*");
    }
    Request request;
    if (item != null) {
      headers.put("content-type", CONTENT_TYPE);
      headers.put("x-amz-storage-class", item.storageClass());
      request = new Request("PUT", path, Map.of(), headers, body);
    } else if (steps.size() == 1) {
      request = new Request("DELETE", path, Map.of(), headers, "");
    } else {
      StringBuilder xml = new StringBuilder("<Delete>");
      steps.forEach(each -> xml.append("<Object><Key>" + each.key() + "</Key></Object>"));
      request = new Request("POST", "/" + bucket, Map.of("delete", ""), headers, xml + "</Delete>");
    }
    return to ->
        new Indexed<>(
            S3Transport.index(transport.send(to, request, timeout)), new Written(0, null));
  }

  /** Makes HeadObject and, for an inline object, GetObject. Then the etag is that of the body. */
  @Override
  public Indexed<List<Item>> stat(String bucket, List<String> keys, Freshness freshness) {
    String key = keys.getFirst();
    try {
      Response head = send("HEAD", bucket + "/" + key, Map.of(), Map.of(), "");
      if (isInline(head)) {
        // The history has no place for types, and every inline object was put with the same one.
        if (!head.headers().allValues("content-type").equals(List.of(CONTENT_TYPE))) {
          throw JsonTransport.failure(ErrorCode.INTERNAL, S3Transport.index(head));
        }
        try {
          Response got = send("GET", bucket + "/" + key, Map.of(), Map.of(), "");
          // Another client may have replaced it with an empty object, whose etag is no hash.
          return found(key, isInline(got) ? RequestSigner.hash("MD5", got.body()) : etag(got), got);
        } catch (QuarryException replacedOrRefused) {
          // The first answer stands.
        }
      }
      return found(key, etag(head), head);
    } catch (QuarryException e) {
      if (e.code() != ErrorCode.NO_SUCH_KEY) {
        throw e;
      }
      return new Indexed<>(e.index(), List.of());
    }
  }

  @Override
  public Indexed<Page> list(Query query, String token, Freshness freshness) {
    Map<String, String> parameters = new HashMap<>();
    parameters.put("list-type", "2");
    parameters.put("prefix", query.prefix());
    parameters.put("delimiter", query.delimiter());
    parameters.put("max-keys", Integer.toString(query.maxKeys()));
    if (token.isEmpty()) {
      parameters.put("start-after", query.after());
    } else {
      parameters.put("continuation-token", token);
    }
    Response response = send("GET", query.bucket(), parameters, Map.of(), "");
    String xml = response.body();
    List<Item> items = elements(xml, "Contents").stream().map(S3Api::item).toList();
    List<String> prefixes =
        elements(xml, "CommonPrefixes").stream().map(each -> element(each, "Prefix")).toList();
    Listed listed = new Listed(items, prefixes, element(xml, "IsTruncated").equals("true"));
    return new Indexed<>(
        S3Transport.index(response), new Page(listed, element(xml, "NextContinuationToken")));
  }

  private Response send(
      String method,
      String path,
      Map<String, String> parameters,
      Map<String, String> headers,
      String content) {
    return transport.send(
        node, new Request(method, "/" + path, parameters, headers, content), timeout);
  }

  private static String etag(Response response) {
    return response.headers().firstValue("etag").orElse("").replace("\"", "");
  }

  private static boolean isInline(Response response) {
    return etag(response).length() == MD5_CHARS;
  }

  private static Indexed<List<Item>> found(String key, String etag, Response response) {
    long size = response.headers().firstValueAsLong("content-length").orElse(-1);
    String storageClass = response.headers().firstValue("x-amz-storage-class").orElse("STANDARD");
    return new Indexed<>(
        S3Transport.index(response), List.of(new Item(key, etag, size, storageClass, "", 0)));
  }

  private static Item item(String xml) {
    return new Item(
        element(xml, "Key"),
        element(xml, "ETag").replace("&quot;", ""),
        Long.parseLong(element(xml, "Size")),
        element(xml, "StorageClass"),
        "",
        0);
  }

  private static String element(String xml, String name) {
    return elements(xml, name).stream().findFirst().orElse("");
  }

  /** No name in a run needs escaping. */
  private static List<String> elements(String xml, String name) {
    return Pattern.compile("<%1$s>(.*?)</%1$s>".formatted(name))
        .matcher(xml)
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
