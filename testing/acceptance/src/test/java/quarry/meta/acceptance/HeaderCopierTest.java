package quarry.meta.acceptance;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.client.ObjectInfo;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.protocol.wire.MetadataEntry;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.transfer.HeaderCopier;
import quarry.meta.transfer.HeaderCopier.Result;
import quarry.meta.transfer.Observer;

/** {@code migration headers}, with a function as the old store. */
@ExtendWith(SharedCluster.Extension.class)
class HeaderCopierTest {
  private static final int FAST = 1_000_000;

  private final List<String> notices = new CopyOnWriteArrayList<>();
  private final QuarryClient client;
  private final Cli cli;
  private final String bucket;
  @TempDir private Path dir;

  HeaderCopierTest(SharedCluster cluster) {
    client = cluster.client();
    cli = new Cli(cluster.dir());
    bucket = cluster.newBucket();
  }

  @Test
  void onlyHeadersChange() {
    Instant time = Instant.parse("2020-01-01T10:00:30Z");
    client.put(
        bucket,
        PutOp.of("a", 1, "e")
            .modified(time)
            .body(new byte[] {7})
            .attributes(ByteString.copyFromUtf8("acl")));
    ObjectRecord before = recordOf("a");

    copy(
        FAST,
        _ ->
            head(
                "x-amz-meta-name",
                "=?UTF-8?B?w6k=?= =?UTF-8?Q?a=C3=A9?=",
                "cache-control",
                "private",
                "server",
                "old"));

    ObjectRecord after = recordOf("a");
    assertThat(after.getContentType()).isEqualTo("text/csv");
    assertThat(after.getUserMetadataList())
        .map(entry -> entry.getName() + "=" + entry.getValue())
        .containsExactlyInAnyOrder(":headers=whole", "name=éaé", ":cache-control=private");
    assertThat(
            after.toBuilder()
                .clearContentType()
                .clearUserMetadata()
                .setVersion(before.getVersion())
                .build())
        .isEqualTo(before);
  }

  @Test
  void aHeadersBytesAreReadAsUtf8OrItsObjectIsLeft() {
    client.batch(bucket, List.of(PutOp.of("latin", 1, "e"), PutOp.of("utf", 1, "e")));
    String text = "a; name=résumé 😀 à";

    Result result =
        copy(
            FAST,
            key -> {
              String sent = key.equals("utf") ? new String(text.getBytes(UTF_8), ISO_8859_1) : "é";
              return head("content-type", sent, "content-disposition", sent, "x-amz-meta-a", sent);
            });

    assertThat(result).isEqualTo(new Result(1, 0, 1));
    assertThat(notices).singleElement().asString().contains("latin", "not UTF-8");
    assertThat(recordOf("utf").getContentType()).isEqualTo(text);
    assertThat(recordOf("utf").getUserMetadataList())
        .map(MetadataEntry::getValue)
        .containsExactlyInAnyOrder("whole", text, text);
  }

  @Test
  void aRecordStaysIfItOrItsObjectHasChangedOrItsHeadersCannotBeKept() {
    List<String> keys =
        List.of("deleted", "gone", "large", "locked", "newer", "replaced", "sound", "tagged");
    client.batch(bucket, keys.stream().map(key -> PutOp.of(key, 1, "e")).toList());

    Result result =
        copy(
            FAST,
            key -> {
              if (key.equals("replaced")) {
                client.put(bucket, PutOp.of(key, 1, "e").contentType("image/png"));
              } else if (key.equals("deleted")) {
                client.delete(bucket, key);
              }
              return switch (key) {
                case "gone" -> Optional.empty();
                case "large" -> head("x-amz-meta-a", "a".repeat(2040));
                case "locked" -> head("x-amz-object-lock-mode", "COMPLIANCE");
                case "newer" -> head("etag", "\"f\"");
                case "tagged" -> head("x-amz-tagging-count", "1");
                default -> head();
              };
            });

    assertThat(result).isEqualTo(new Result(1, 0, 7));
    assertThat(notices).hasSize(7);
    assertThat(client.statMany(bucket, keys).value())
        .map(found -> found.map(ObjectInfo::contentType).orElse("none"))
        .containsExactly("none", "", "", "", "", "image/png", "text/csv", "");
  }

  @Test
  void aStoppedCopyGoesOnWithTheRecordsThatItHasNotWritten() {
    for (int from = 0; from < 4000; from += 1000) {
      client.batch(
          bucket,
          IntStream.range(from, from + 1000)
              .mapToObj(i -> PutOp.of("k%04d".formatted(i), 1, "e"))
              .toList());
    }
    assertThatThrownBy(
            () ->
                copy(
                    FAST,
                    key -> {
                      if (key.equals("k3999")) {
                        throw new IllegalStateException("the store is down");
                      }
                      return head();
                    }))
        .hasRootCauseMessage("the store is down");
    AtomicInteger heads = new AtomicInteger();

    Result result =
        copy(
            FAST,
            _ -> {
              heads.incrementAndGet();
              return head();
            });

    assertThat(result).isEqualTo(new Result(500, 3500, 0));
    assertThat(heads).hasValue(500);
  }

  @Test
  void theRateIsNeverExceeded() {
    client.batch(bucket, IntStream.range(0, 21).mapToObj(i -> PutOp.of("k" + i, 1, "e")).toList());
    long start = System.nanoTime();

    copy(50, _ -> head());

    assertThat(Duration.ofNanos(System.nanoTime() - start))
        .isGreaterThanOrEqualTo(Duration.ofMillis(400));
  }

  @Test
  void aLaterImportStillChangesItsOwnRecordsAndNoClientsAndAsksForNewHeaders() throws IOException {
    Instant since = client.migrations().begin(bucket);
    String rows =
        "key,size,etag,modifiedMs\nof-client,1,%s,%d\nreplaced,1,%1$s,%2$d\nrewritten,1,e,%2$d\n";
    Path file = Files.writeString(dir.resolve("rows.csv"), rows.formatted("e", 1001));
    Object[] command = {"import", file, "--bucket", bucket, "--as-of", since, "--state-dir", dir};
    cli.ok(command);
    client.put(bucket, PutOp.of("of-client", 1, "e").modified(Instant.ofEpochMilli(1001)));
    assertThat(copy(FAST, _ -> head()).copied()).isEqualTo(3);

    Files.writeString(file, rows.formatted("f", 5001));
    assertThat(cli.run(command).out()).contains("Imported 2 objects", "1 unsettled");

    assertThat(recordOf("of-client").getEtag()).isEqualTo("e");
    assertThat(recordOf("replaced").getEtag()).isEqualTo("f");
    assertThat(recordOf("rewritten").getUserMetadataList())
        .map(MetadataEntry::getName)
        .doesNotContain(":headers");
  }

  private Result copy(int rate, Function<String, Optional<Map<String, String>>> store) {
    Observer observer =
        new Observer() {
          @Override
          public void onNotice(String message) {
            notices.add(message);
          }

          @Override
          public void onProgress(double fraction, long rows) {}
        };
    return new HeaderCopier(client, (_, key) -> store.apply(key), rate, observer).copy(bucket);
  }

  private static Optional<Map<String, String>> head(String... more) {
    Map<String, String> headers =
        new HashMap<>(Map.of("etag", "\"e\"", "content-length", "1", "content-type", "text/csv"));
    for (int i = 0; i < more.length; i += 2) {
      headers.put(more[i], more[i + 1]);
    }
    return Optional.of(headers);
  }

  private ObjectRecord recordOf(String key) {
    return client.stat(bucket, key).object().orElseThrow().record();
  }
}
