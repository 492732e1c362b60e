package quarry.meta.acceptance;

import static com.google.protobuf.ByteString.copyFromUtf8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import quarry.meta.client.PutOp;
import quarry.meta.client.Session;
import quarry.meta.protocol.ObjectPages;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.ObjectPage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;

/** A listing says the same in every form and at every length, on both kinds of store. */
@ExtendWith(SharedCluster.Extension.class)
class ListingFormsTest {
  private static final int PAGE_FORMS = 3;
  private static final int TIMES = 10;

  private final Random random = new Random(Long.getLong("seed", 1));
  private final NavigableMap<String, ObjectRecord> objects = new TreeMap<>();
  private final SharedCluster cluster;
  private final String bucket;

  ListingFormsTest(SharedCluster cluster) {
    this.cluster = cluster;
    this.bucket = cluster.newBucket();
    for (int i = 0; i < 600; i++) {
      String folder = random.nextInt(3) == 0 ? random.nextInt(20) + "/" : "";
      String key = folder + Long.toString(random.nextLong() >>> random.nextInt(1, 50), 36);
      objects.put(
          key,
          ObjectRecord.newBuilder()
              .setKey(copyFromUtf8(key))
              .setSize(random.nextInt(1 << 20))
              .setEtag(Long.toHexString(random.nextLong()))
              .setLocation(copyFromUtf8(bucket + i))
              .setModifiedMs(random.nextInt(1, TIMES))
              .build());
    }
    objects.values().stream()
        .map(record -> PutOp.of(record).modified(Instant.ofEpochMilli(record.getModifiedMs())))
        .gather(Gatherers.windowFixed(1000))
        .forEach(puts -> cluster.client().batch(bucket, puts));
  }

  @Test
  void everyMixOfFormDelimiterFilterAndFullRecordsGivesTheModelsEntries() throws IOException {
    for (String node : cluster.describe().addresses()) {
      for (int form = 0; form < PAGE_FORMS; form++) {
        for (int mix = 0; mix < 12; mix++) {
          ListObjects.Builder list =
              ListObjects.newBuilder()
                  .setBucket(bucket)
                  .setFullRecords(mix % 2 == 1)
                  .setModifiedSinceMs(mix / 2 % 2 == 1 ? random.nextInt(1, TIMES + 1) : 0)
                  .setDelimiter(copyFromUtf8(mix / 4 == 1 ? "/" : ""))
                  .setMaxKeys(random.nextInt(50, 1001));
          if (mix / 4 == 2) {
            list.setGlob(copyFromUtf8("**a**"));
          }
          assertThat(listAll(cluster.client().at(node), form, list.clone()))
              .as("%s in form %d at %s", list, form, node)
              .isEqualTo(expected(list.build()));
        }
      }
    }
  }

  /** Some of these end just short of the end of a buffer. */
  @Test
  void aFilteredPageMayHaveAnyLength() throws IOException {
    ListObjects.Builder list = ListObjects.newBuilder().setBucket(bucket).setModifiedSinceMs(1);
    List<String> all = expected(list.build());
    for (int length = 1; length <= all.size(); length++) {
      assertThat(entries(page(cluster.client(), 0, list.setMaxKeys(length))))
          .isEqualTo(all.subList(0, length));
    }
  }

  private List<String> expected(ListObjects list) {
    List<String> entries = new ArrayList<>();
    objects.forEach(
        (key, record) -> {
          if (!list.getDelimiter().isEmpty() && key.contains("/")) {
            entries.add(key.substring(0, key.indexOf('/') + 1));
          } else if (record.getModifiedMs() >= list.getModifiedSinceMs()
              && (!list.hasGlob() || key.contains("a"))) {
            entries.add(
                entry(list.getFullRecords() ? record : record.toBuilder().clearLocation().build()));
          }
        });
    return entries.stream().distinct().toList();
  }

  private static List<String> listAll(Session node, int form, ListObjects.Builder list)
      throws IOException {
    List<String> entries = new ArrayList<>();
    do {
      ObjectPage page = page(node, form, list);
      assertThat(entries(page)).hasSizeLessThanOrEqualTo(list.getMaxKeys());
      entries.addAll(entries(page));
      list.setContinuationToken(page.getContinuationToken());
    } while (!list.getContinuationToken().isEmpty());
    return entries;
  }

  private static ObjectPage page(Session node, int form, ListObjects.Builder list)
      throws IOException {
    Request request = Request.newBuilder().setListObjects(list).setPageFormValue(form).build();
    Reply reply = node.async().send(request).join();
    assertThat(reply.getError()).as("%s", request).isEqualTo(ErrorCode.OK);
    return ObjectPages.parse(reply.getBody());
  }

  private static List<String> entries(ObjectPage page) {
    return Stream.concat(
            page.getObjectsList().stream().map(ListingFormsTest::entry),
            page.getPrefixesList().stream().map(prefix -> prefix.toStringUtf8()))
        .sorted()
        .toList();
  }

  private static String entry(ObjectRecord record) {
    return String.join(
        " ",
        record.getKey().toStringUtf8(),
        record.getSize() + "@" + record.getModifiedMs(),
        record.getEtag(),
        record.getLocation().toStringUtf8());
  }
}
