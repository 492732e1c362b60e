package example.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.Credentials;
import quarry.meta.protocol.BucketPatterns;
import quarry.meta.protocol.Operations;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.Request;

/** The store's S3 keys. Like a listener, it grants rights only by role and bucket. */
public final class AccessKeys implements Credentials {
  private final Map<String, S3Key> keys = new HashMap<>();

  private AccessKeys() {}

  /** One key, with every right. */
  public static AccessKeys of(String accessKey, String secret) {
    AccessKeys one = new AccessKeys();
    one.add(accessKey, secret, true, List.of());
    return one;
  }

  /** Reads lines of {@code ACCESS_KEY SECRET read|write [BUCKET...]}. */
  public static AccessKeys read(Path file) throws IOException {
    AccessKeys all = new AccessKeys();
    int number = 0;
    for (String line : Files.readAllLines(file)) {
      number++;
      List<String> words = List.of(line.strip().split("\\s+"));
      if (line.isBlank() || words.getFirst().startsWith("#")) {
        continue;
      } else if (words.size() < 3
          || !words.get(2).matches("read|write")
          || all.keys.containsKey(words.get(0))) {
        throw new IOException(
            "%s, line %d: expected a new ACCESS_KEY, its SECRET, read or write, and any buckets"
                .formatted(file, number));
      }
      all.add(
          words.get(0), words.get(1), words.get(2).equals("write"), words.subList(3, words.size()));
    }
    return all;
  }

  private void add(String accessKey, String secret, boolean mayWrite, List<String> buckets) {
    BucketPatterns.check(buckets);
    keys.put(accessKey, new S3Key(secret, new KeyRights(accessKey, mayWrite, buckets)));
  }

  private record KeyRights(String keyId, boolean mayWrite, List<String> buckets) implements Rights {
    @Override
    public boolean test(Request request) {
      return (mayWrite || !request.hasWrite())
          && bucketsOf(request).allMatch(bucket -> BucketPatterns.allow(buckets, bucket));
    }

    /** The store's own credential has no limits, so the leader must be told of a tenant's. */
    @Override
    public Request admit(Request request) {
      Request allowed = Rights.super.admit(request);
      return allowed.hasWrite()
          ? allowed.toBuilder().addAllCallerBuckets(buckets).build()
          : allowed;
    }
  }

  /** ListBuckets names the empty bucket, which no pattern allows. */
  private static Stream<String> bucketsOf(Request request) {
    return Stream.concat(
        Stream.of(Operations.of(request).bucket(request)), Writes.otherBuckets(request.getWrite()));
  }

  @Override
  public @Nullable S3Key s3Key(String accessKey) {
    return keys.get(accessKey);
  }

  @Override
  public @Nullable Rights bearer(String token) {
    return null;
  }

  @Override
  public @Nullable Rights loopbackRights() {
    return null;
  }
}
