package quarry.meta.transfer;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.input.BoundedInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.protocol.wire.ObjectRecord;

/** From files to the puts that would be stored. */
class ReadingTest {
  private static final String CSV =
      """
      bucket,key,size,etag,storageClass,modified
      logs,"a,b é",42,abc,GLACIER,2025-03-01T10:00:00.000Z
      logs, c,0,def,STANDARD,2025-03-01T10:00:00Z
      """;
  private static final List<String> ROWS =
      List.of("logs|a,b é|42|abc|GLACIER|1740823200000", "logs| c|0|def|STANDARD|1740823200000");

  @TempDir private Path dir;
  private final List<String> notices = new ArrayList<>();

  @Test
  void csvReadsTheSameHoweverItWasSaved() throws IOException {
    String semicolons = CSV.replace(',', ';').replace("a;b", "a,b");
    for (String text :
        List.of(
            CSV,
            "\uFEFF" + CSV.replace("\n", "\r\n"),
            semicolons.replace(";", ", ").replace("42", "42.0"),
            "sep=;\n" + semicolons,
            "My keys\n\n" + semicolons.replace("\n", ";\n\n;;;;;\n"),
            CSV.replace("bucket,key", " Bucket ,KEY")
                .replace("storageClass,modified", "Storage class,last_modified"),
            CSV.replace("modified", "Last Modified (UTC)").replace("T10:00:00Z", " 10:00:00"),
            CSV.replace("abc", "\"\"\"abc\"\"\"")
                .replace("T10:00:00Z", " 11:00:00+01:00")
                .strip())) {
      assertThat(read("keys.csv", text.getBytes(UTF_8))).as(text).isEqualTo(ROWS);
    }
    assertThat(read("keys.txt", ("\uFEFF" + semicolons.replace(';', '\t')).getBytes(UTF_16LE)))
        .isEqualTo(ROWS);
    assertThat(read("keys.csv.gz", gzip(CSV))).isEqualTo(ROWS);
  }

  @Test
  void eachBadRowIsNamedAndTheRestAreRead() throws IOException {
    String text =
        """
        bucket,key,size,modified
        logs,"two
        lines",1,
        logs,k,1.000,
        logs,k,1,01/02/2024
        logs,k,1,2024-01-02 10:00
        logs,k,1
        Logs,k,1,
        logs,café,1,
        logs,last,2,
        """;
    assertThat(read("k.csv", text.getBytes(ISO_8859_1)))
        .containsExactly("logs|two\nlines|1|||0", "logs|last|2|||0");
    List<String> expected =
        List.of(
            "4: size '1.000'",
            "5: the time '01/02/2024'",
            "6: .* --time-zone",
            "7: .* 3 fields",
            "8: .*'Logs'",
            "9: .* --encoding");
    assertThat(notices)
        .zipSatisfy(
            expected, (notice, pattern) -> assertThat(notice).containsPattern("k.csv:" + pattern));
  }

  @Test
  void partsWithoutTheirCountAreReportedRatherThanDropped() throws IOException {
    String text =
        """
        {"bucket":"logs","key":"a","size":3,"parts":[{"partNumber":1,"size":3,"etag":"e","location":"YQ=="}]}
        {"bucket":"logs","key":"b","size":3,"parts":["wheel","axle"]}
        """;
    assertThat(read("k.jsonl", text.getBytes(UTF_8))).containsExactly("logs|b|3|||0");
    assertThat(notices).singleElement().asString().containsPattern("k.jsonl:1: .*partCount");
  }

  @Test
  void aLineOfTotalsIsReportedAndNotStored() throws IOException {
    String text =
        """
        bucket,key,size,etag
        logs,total,1,abc
        logs,totals.csv,2,
        logs,Total,3,
        logs,Grand total (2 objects):,3,
        Total,,3,
        """;
    assertThat(read("k.csv", text.getBytes(UTF_8)))
        .containsExactly("logs|total|1|abc||0", "logs|totals.csv|2|||0");
    assertThat(notices).hasSize(3).allMatch(notice -> notice.contains("line of totals"));
  }

  @Test
  void aRepeatedKeyIsSettledByItsTimesOrReported() throws IOException {
    String text =
        """
        bucket,key,size,modifiedMs,isDeleteMarker
        logs,a,1,5000,
        logs,a,2,1000,
        logs,b,,5000,true
        logs,b,3,1000,
        logs,c,4,,
        logs,c,5,,
        """;
    assertThat(read("k.csv", text.getBytes(UTF_8)))
        .containsExactly("logs|a|1|||5000", "deleted logs|b|0|||5000");
    assertThat(notices).hasSize(2).last().asString().contains("k.csv:7: not imported", "k.csv:6");
  }

  @Test
  void timesKeepTheirMillisecondsAndZones() throws BadRow {
    assertThat(Times.parseMillis("1970-01-01T00:00:01.5Z", null)).isEqualTo(1500);
    assertThat(Times.parseMillis("1970-01-01 02:00:00.012999 +0200", null)).isEqualTo(12);
    assertThat(Times.parseMillis("1970-01-01 01:01", ZoneOffset.ofHours(1))).isEqualTo(60_000);
    assertThatThrownBy(() -> Times.parseMillis("2025-02-30T00:00Z", null))
        .isInstanceOf(BadRow.class);
  }

  @Test
  void aTimeThatComesTwiceOrNeverIsRefused() throws BadRow {
    ZoneId berlin = ZoneId.of("Europe/Berlin");
    assertThatThrownBy(() -> Times.parseMillis("2026-10-25 02:10:00", berlin))
        .hasMessageContaining("comes twice");
    assertThatThrownBy(() -> Times.parseMillis("2026-03-29 02:10:00", berlin))
        .hasMessageContaining("is skipped");
    assertThatThrownBy(() -> Times.parseMillis("31 Feb 2026 10:00:00 GMT", null))
        .isInstanceOf(BadRow.class);
    assertThat(Times.parseMillis("2026-10-25 02:10:00+01:00", berlin))
        .isEqualTo(Times.parseMillis("2026-10-25 03:10:00", berlin) - 3_600_000);
  }

  @Test
  void aGzipFileMustEndWithAWholeMember() throws IOException {
    byte[] first = gzip(CSV);
    byte[] second = gzip("logs,last,1,e,,\n");
    byte[] whole = Arrays.copyOf(first, first.length + second.length);
    System.arraycopy(second, 0, whole, first.length, second.length);
    assertThat(read("k.csv.gz", whole)).hasSize(3);

    for (int length = first.length + 1; length < whole.length; length++) {
      byte[] cut = Arrays.copyOf(whole, length);
      assertThatThrownBy(() -> read("k.csv.gz", cut), "cut at %d", length)
          .isInstanceOf(IOException.class);
    }
    whole[first.length] ^= 1;
    assertThatThrownBy(() -> read("k.csv.gz", whole))
        .hasMessageContainingAll("k.csv.gz", "damaged or cut short after byte " + first.length);
  }

  @Test
  void zerosMayEndAGzipFileOnlyIfMoreShowsItWhole() throws IOException {
    byte[] whole = gzip(CSV);
    byte[] export = gzip(export("a"));
    for (int zeros : List.of(1, 512, 200_000)) {
      byte[] padded = Arrays.copyOf(whole, whole.length + zeros);
      assertThatThrownBy(() -> read("k.csv.gz", padded)).hasMessageContaining("ends in zeros");
      assertThat(read("e.jsonl.gz", Arrays.copyOf(export, export.length + zeros))).hasSize(1);

      padded[padded.length - 1] = 1;
      assertThatThrownBy(() -> read("k.csv.gz", padded))
          .hasMessageContaining("damaged or cut short after byte " + whole.length);
    }
  }

  /** Some member's trailer or header then lies across the end of the buffer at every offset. */
  @Test
  void wholeGzipMembersAreReadWhereverTheBufferEnds() throws IOException {
    ByteArrayOutputStream members = new ByteArrayOutputStream();
    for (String text : List.of("one\n", "", "two\n", "")) {
      members.write(gzip(text));
    }
    for (int buffer = 1; buffer <= members.size(); buffer++) {
      var file = BoundedInputStream.builder().setByteArray(members.toByteArray()).get();
      try (StrictGzipStream in = new StrictGzipStream(file, buffer)) {
        assertThat(in.readAllBytes()).asString(UTF_8).isEqualTo("one\ntwo\n");
      }
    }
  }

  @Test
  void openQuoteStopsTheImportAtItsLine() {
    for (int rows : List.of(1, 200_000)) {
      String text = "bucket,size,key\nlogs,1,\"open\n" + "logs,1,more\n".repeat(rows);
      assertThatThrownBy(() -> read("k.csv", text.getBytes(UTF_8)))
          .hasMessageContainingAll("k.csv:2:", "quote");
    }
  }

  @Test
  void jsonLinesAreReadOneByOne() throws IOException {
    String text =
        """
        {"Bucket":"logs","key":"a,b é","size":"42","etag":"abc","storage_class":"GLACIER","modifiedMs":1740823200000}

        {"bucket":"logs","key":"cut
        {"bucket":"logs","key":"\\ud800","size":1}
        {"bucket":"logs","key":" c","size":0,"etag":"def","lastModified":"Sat, 01 Mar 2025 10:00:00 GMT","body":null}
        """;
    assertThat(read("k.jsonl", text.getBytes(UTF_8)))
        .containsExactly(ROWS.getFirst(), "logs| c|0|def||1740823200000");
    assertThat(notices)
        .extracting(notice -> notice.replaceAll(".*k.jsonl:([0-9]+):.*", "$1"))
        .containsExactly("3", "4");
  }

  @Test
  void aJsonFileThatIsEmptyOrAnArrayIsRefusedWhole() {
    String array = "[\n{\"bucket\":\"logs\",\"key\":\"a\",\"size\":1}\n]\n";
    assertThatThrownBy(() -> read("k.json", array.getBytes(UTF_8))).hasMessageContaining("array");
    assertThatThrownBy(() -> read("k.jsonl", "\n".getBytes(UTF_8))).hasMessageContaining("empty");
  }

  @Test
  void onlyInAnExportDoesAMissingClassMeanStandard() throws IOException {
    String row = "{\"bucket\":\"logs\",\"key\":\"a\",\"size\":1}\n";
    String start = "{\"format\":\"quarry-meta-export\",\"version\":1}\n";
    String end = "{\"end\":\"quarry-meta-export\",\"rows\":1}\n";
    assertThat(read("k.jsonl", row.getBytes(UTF_8))).containsExactly("logs|a|1|||0");
    assertThat(read("e.jsonl", (start + row + end).getBytes(UTF_8)))
        .containsExactly("logs|a|1||STANDARD|0");
  }

  @Test
  void exportThatLostLinesIsRefused() {
    String start = "{\"format\":\"quarry-meta-export\",\"version\":1}\n";
    String end = "{\"end\":\"quarry-meta-export\",\"rows\":1}\n";
    assertThatThrownBy(() -> read("e.jsonl", start.getBytes(UTF_8)))
        .hasMessageContaining("cut short");
    assertThatThrownBy(() -> read("e.jsonl", (start + end).getBytes(UTF_8)))
        .hasMessageContaining("but has 0");
    assertThatThrownBy(() -> read("e.jsonl", start.replace('1', '4').getBytes(UTF_8)))
        .hasMessageContaining("version");
  }

  @Test
  void inventoryGivesLatestVersionsUnderDecodedKeys() throws IOException {
    byte[] data =
        gzip(
            """
            "logs","d%3D1/a+b%2Bc","v2","true","false","42","2025-03-01T10:00:00.000Z"
            "logs","d%3D1/a+b%2Bc","v1","false","false","7","2025-03-02T10:00:00.000Z"
            "logs","gone","v3","true","true","","2025-03-01T10:00:00.000Z"
            """);
    Path file = Files.write(Files.createDirectory(dir.resolve("data")).resolve("1.csv.gz"), data);
    Files.createDirectory(dir.resolve("2025-03-03T01-00Z"));
    byte[] manifest =
        """
        {"fileFormat": "CSV", "files": [{"key": "logs/daily/data/1.csv.gz", "MD5checksum": "%s"}],
         "fileSchema": "Bucket, Key, VersionId, IsLatest, IsDeleteMarker, Size, LastModifiedDate"}
        """
            .formatted(DigestUtils.md5Hex(data))
            .getBytes(UTF_8);
    String name = "2025-03-03T01-00Z/manifest.json";
    assertThat(read(name, manifest))
        .containsExactly(
            "logs|d=1/a b+c|42|||1740823200000", "deleted logs|gone|0|||1740823200000");
    assertThat(notices).isEmpty();

    Path checksum = dir.resolve(name.replace(".json", ".checksum"));
    Files.writeString(checksum, DigestUtils.md5Hex("another manifest"));
    assertThatThrownBy(() -> read(name, manifest)).hasMessageContaining("manifest.checksum");
    Files.writeString(checksum, DigestUtils.md5Hex(manifest) + "\n");
    assertThat(read(name, manifest)).hasSize(2);

    Files.write(file, gzip(""));
    assertThatThrownBy(() -> read(name, manifest)).hasMessageContaining("MD5");
  }

  @Test
  void aManifestHasTheEarlierOfItsTimeAndTheGivenOne() throws IOException {
    String text =
        "{\"fileFormat\":\"CSV\",\"fileSchema\":\"Key,Size\",\"files\":[],\"creationTimestamp\":\"%s\"}";
    long statedMs = 1_740_823_200_000L;
    Path file = Files.writeString(dir.resolve("manifest.json"), text.formatted(statedMs));
    assertThat(Inventory.read(file, 0).asOfMs()).isEqualTo(statedMs);
    assertThat(Inventory.read(file, statedMs + 1).asOfMs()).isEqualTo(statedMs);
    assertThat(Inventory.read(file, statedMs - 1).asOfMs()).isEqualTo(statedMs - 1);

    for (Object time : List.of(statedMs / 1000, statedMs * 1000, "2025-03-01T10:00:00Z")) {
      assertThatThrownBy(() -> read("manifest.json", text.formatted(time).getBytes(UTF_8)))
          .hasMessageContaining("not in milliseconds");
    }
  }

  @Test
  void anEarlierGivenTimeDoesNotHideAManifestsRename() throws IOException {
    Path first = manifestOf("2025-03-02T10:00:00Z", "logs,a,2,2025-03-01T10:00:01Z");
    Path second = manifestOf("2025-03-03T10:00:00Z", "logs,a,1,2025-01-01T10:00:01Z");
    Instant given = Instant.parse("2025-02-01T10:00:00Z");

    assertThat(read(ImportOptions.DEFAULTS.withAge(given, false), first, second)).isEmpty();
    assertThat(notices).anyMatch(notice -> notice.contains("the file may be later still"));
  }

  private Path manifestOf(String time, String row) throws IOException {
    Path data = Files.writeString(Files.createTempFile(dir, "data", ".csv"), row);
    return Files.writeString(
        Files.createTempFile(dir, "manifest", ".json"),
        """
        {"fileFormat":"CSV","fileSchema":"Bucket,Key,Size,LastModifiedDate",
         "creationTimestamp":"%d","files":[{"key":"%s"}]}
        """
            .formatted(Instant.parse(time).toEpochMilli(), data.getFileName()));
  }

  @Test
  void anEncodingIsNotAppliedToAFileThatIsInUtf8() throws IOException {
    String rows = "bucket,key,size\nlogs,über,1\n";
    Path latin = Files.writeString(dir.resolve("latin.csv"), rows, ISO_8859_1);
    Path utf8 = Files.writeString(dir.resolve("utf8.csv"), rows);
    Path export = Files.writeString(dir.resolve("all.jsonl"), export("café"));
    ImportOptions options =
        new ImportOptions(null, null, ISO_8859_1, null, false, false, 0)
            .withMissingFields(true, "");

    assertThat(read(options, export, latin))
        .containsExactly("logs|café|1||STANDARD|0", "logs|über|1|||0");
    assertThatThrownBy(() -> read(options, latin, utf8))
        .hasMessageContaining("utf8.csv is valid UTF-8");
  }

  @Test
  void paddedColumnsGiveTheSameKeysOrARefusal() throws IOException {
    Random random = new Random(1);
    int refused = 0;
    for (int round = 0; round < 300; round++) {
      List<Integer> order = new ArrayList<>(List.of(0, 1, 2));
      Collections.shuffle(order, random);
      String mark = List.of(",", ";", "|", "\t").get(random.nextInt(4));
      String separator = " ".repeat(random.nextInt(2)) + mark + " ".repeat(random.nextInt(3));
      String cell = random.nextBoolean() ? "%s" : "%-7s";
      String end = random.nextBoolean() ? "\n" : mark + "\n";
      String text =
          Stream.of(List.of("bucket", "key", "size"), List.of("logs", "a.gz", "1"))
              .map(
                  row ->
                      order.stream()
                          .map(i -> cell.formatted(row.get(i)))
                          .collect(joining(separator, "", end)))
              .collect(joining());
      try {
        assertThat(read("k.csv", text.getBytes(UTF_8))).as(text).containsExactly("logs|a.gz|1|||0");
      } catch (IllegalArgumentException e) {
        assertThat(e).as(text).hasMessageContaining("padded");
        refused++;
      }
    }
    assertThat(refused).isBetween(1, 299);
  }

  @Test
  void quotesThatMayBelongToAKeyAreRefused() throws IOException {
    String header = "bucket\tkey\tsize\n" + "logs\tplain\t1\r\n".repeat(2000);
    for (String key : List.of("\"Heroes\"", "\"open\t1\nlogs\t12\"")) {
      assertThatThrownBy(() -> read("k.tsv", (header + "logs\t" + key + "\t1\n").getBytes(UTF_8)))
          .hasMessageContainingAll("k.tsv:2002:", "quotes around");
    }
    String needed = header + "logs\t\"a\"\"b\"\t1\nlogs\t\"c\td\"\t1\n\"logs\"\t\"e\"\t1\n";
    assertThat(read("k.tsv", needed.getBytes(UTF_8)))
        .contains("logs|a\"b|1|||0", "logs|c\td|1|||0", "logs|e|1|||0");
  }

  @Test
  void wordsForNothingAndTotalsInOtherWordsAreBadRows() throws IOException {
    String text =
        """
        bucket,key,size,etag,location
        logs,NULL,1,e,
        logs,a,1,\\N,
        logs,b,1,e,None
        logs,c,1,NULL,
        logs,Total geral,4,,
        logs,Итого,4,,
        logs,合計,4,,
        logs,Sum of size,4,,
        logs,a/ Total,4,,
        """;
    assertThat(read("k.csv", text.getBytes(UTF_8))).containsExactly("logs|NULL|1|e||0");
    assertThat(notices).hasSize(8);
  }

  @Test
  void aBareRowThatSumsFullerOnesIsALineOfTotals() throws IOException {
    String text =
        """
        bucket,key,size,etag,modifiedMs
        logs,a,1,e,
        logs,b,2,,5
        logs,Razem a-b,3,,
        logs,c,3,e,
        logs,d,6,,5
        logs,Razem c-d,9,,
        logs,Razem,12,,
        logs,e,13,,
        """;
    assertThat(read("k.csv", text.getBytes(UTF_8)))
        .hasSize(5)
        .noneMatch(row -> row.contains("Razem"));
    assertThat(notices).hasSize(3).allMatch(notice -> notice.contains("line of totals"));
  }

  @Test
  void aBareRowThatSumsManyIsALineOfTotals() throws IOException {
    StringBuilder text = new StringBuilder("bucket,key,size\n");
    for (int size = 1; size <= 10; size++) {
      text.append("logs,k%d,%d\n".formatted(size, size));
    }
    assertThat(read("k.csv", (text + "logs,Razem,55\n").getBytes(UTF_8))).hasSize(10);
    assertThat(notices).singleElement().asString().contains(":12:", "line of totals");
  }

  @Test
  void aLineOfTotalsInAnyWordsIsNotStored() throws IOException {
    String text = "bucket,key,size,etag\nlogs,a,1,e\nlogs,b,2,e\nlogs,Razem,4,\n";

    assertThat(read(ImportOptions.DEFAULTS, Files.writeString(dir.resolve("k.csv"), text)))
        .hasSize(2);
    assertThat(notices).singleElement().asString().contains("k.csv:4", "--without-etags");
  }

  @Test
  void theWordsOfRAndSpreadsheetsForNothingAreBadRows() throws IOException {
    for (String word : List.of("NA", "N/A", "#N/A", "nan", "Null", "(null)", "undefined")) {
      assertThat(read("k.csv", ("bucket,key,size,etag\nlogs,a,1," + word).getBytes(UTF_8)))
          .as(word)
          .isEmpty();
    }
  }

  @Test
  void anObjectWithATimeMayBeNamedLikeASubtotal() throws IOException {
    String text =
        """
        bucket,key,size,modifiedMs
        logs,reports/2025 totals,1,5
        logs,Sum of All Fears.mp4,2,5
        logs,Total,3,5
        """;
    assertThat(read("k.csv", text.getBytes(UTF_8)))
        .containsExactly("logs|reports/2025 totals|1|||5", "logs|Sum of All Fears.mp4|2|||5");
  }

  @Test
  void aFileThatIsNoTextIsRefusedWithItsCause() {
    assertThatThrownBy(() -> read("k.csv", CSV.getBytes(UTF_16LE)))
        .hasMessageContaining("--encoding UTF-16LE");
    assertThatThrownBy(() -> read("k.csv", gzip(CSV))).hasMessageContaining("add .gz");
  }

  private static String export(String key) {
    return """
    {"format":"quarry-meta-export","version":1}
    {"bucket":"logs","key":"%s","size":1}
    {"end":"quarry-meta-export","rows":1}
    """
        .formatted(key);
  }

  private List<String> read(String name, byte[] content) throws IOException {
    return read(
        ImportOptions.DEFAULTS.withMissingFields(true, ""),
        Files.write(dir.resolve(name), content));
  }

  private List<String> read(ImportOptions options, Path... files) throws IOException {
    Observer observer =
        new Observer() {
          @Override
          public void onProgress(double fraction, long rows) {}

          @Override
          public void onNotice(String message) {
            notices.add(message);
          }
        };
    List<Input> inputs = Source.inputsOf(Source.resolveAll(List.of(files), options, observer));
    try (SortedInput sorted = new SortedInput(dir)) {
      InputReader.read(inputs, options, observer, sorted);
      Map<Place, String> winners = new TreeMap<>();
      sorted
          .keys()
          .next()
          .objects
          .forEach((bucket, keys) -> keys.forEach(key -> settle(bucket, key, winners)));
      return List.copyOf(winners.values());
    }
  }

  private void settle(String bucket, KeyRows key, Map<Place, String> winners) {
    Settlement settlement = Settlement.of(null, key, Settlement.Evidence.NONE, false);
    Settlement.Winner winner = settlement.winner();
    notices.addAll(settlement.others.notices());
    if (winner != null) {
      winners.put(winner.row().place(), line(bucket, winner.state()));
    }
  }

  private static String line(String bucket, KeyState state) {
    ObjectRecord record = state.record();
    return (state.deleted() ? "deleted %s|%s|%d|%s|%s|%d" : "%s|%s|%d|%s|%s|%d")
        .formatted(
            bucket,
            record.getKey().toStringUtf8(),
            record.getSize(),
            record.getEtag(),
            record.getStorageClass(),
            record.getModifiedMs());
  }

  private static byte[] gzip(String text) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream out = new GZIPOutputStream(bytes)) {
      out.write(text.getBytes(UTF_8));
    }
    return bytes.toByteArray();
  }
}
