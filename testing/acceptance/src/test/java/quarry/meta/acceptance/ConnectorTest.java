package quarry.meta.acceptance;

import static org.apache.hadoop.util.functional.RemoteIterators.toList;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.SoftAssertions.assertSoftly;
import static org.awaitility.Awaitility.await;
import static quarry.meta.acceptance.HadoopFiles.s3Reads;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.reflect.Method;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.EtagSource;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.PathFilter;
import org.apache.hadoop.fs.s3a.S3AFileSystem;
import org.apache.hadoop.fs.s3a.S3ListRequest;
import org.apache.hadoop.fs.s3a.S3ListResult;
import org.apache.hadoop.fs.statistics.DurationTrackerFactory;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.client.BucketUpdate;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The Hadoop connector gives stock S3A's answers, and leaves to S3A what it must not answer. */
@ExtendWith(SharedCluster.Extension.class)
@Tag("slow")
class ConnectorTest {
  private interface Question {
    @Nullable Object ask(FileSystem files, Path path) throws IOException;
  }

  private static final PathFilter SOME = path -> !path.getName().startsWith("a");

  @SuppressWarnings("deprecation") // Engines still call isFile and isDirectory.
  private static final Map<String, Question> QUESTIONS =
      Map.of(
          "getFileStatus", FileSystem::getFileStatus,
          "probes", (fs, path) -> List.of(fs.exists(path), fs.isFile(path), fs.isDirectory(path)),
          "listStatus", FileSystem::listStatus,
          "listStatusIterator", (fs, path) -> toList(fs.listStatusIterator(path)),
          "listLocatedStatus", (fs, path) -> toList(fs.listLocatedStatus(path)),
          "filtered", (fs, path) -> toList(((S3AFileSystem) fs).listLocatedStatus(path, SOME)),
          "listFiles", (fs, path) -> toList(fs.listFiles(path, false)),
          "recursive", (fs, path) -> toList(fs.listFiles(path, true)),
          "getContentSummary", FileSystem::getContentSummary);

  private static final Map<String, Question> GLOBS =
      Map.of("glob", FileSystem::globStatus, "filtered", (fs, path) -> fs.globStatus(path, SOME));

  private static final List<String> KEYS =
      List.of(
          """
          top|t/|t/_SUCCESS|t/d=1/|t/d=1/a.parquet|t/d=1/b c.parquet|t/d=2/a.parquet|t/d=2/sub/a|\
          t/d=10/aa|t/d=1.tmp|t/empty/|t/deep/er/empty/|t0|t-/x|both|both/inside|marked|marked/|\
          odd/a+b%20c&<d>|odd/é/😀|odd/\uFFFD|odd/q?#x|odd/st*r/[x]|odd/back\\slash|odd/ end |\
          odd/{a,b}|odd/.../x.|s3n/d_$folder$|s3n/d/f|s3n/only/e_$folder$|s3n/x_$folder$/f|\
          gap//x|gap/a//y|dot/./x|dot/a/.|dot/a/b\
          """
              .split("\\|"));

  private final SharedCluster cluster;
  private final String bucket;
  private final Configuration settings;

  ConnectorTest(SharedCluster cluster) {
    this.cluster = cluster;
    this.bucket = cluster.newBucket();
    String seeds = String.join(" , ", cluster.describe().addresses());
    this.settings = HadoopFiles.withConnector(HadoopFiles.s3a(cluster.describe()), seeds);
  }

  @Test
  void statusesAndListingsEqualThoseOfS3a() throws IOException {
    fill(KEYS);
    Stream<String> others = Stream.of("/", "/t/d", "/t/d=1/", "/top/under", "d=1", "/missing");
    Stream<String> ancestors =
        KEYS.stream()
            .flatMap(key -> Stream.iterate(new Path("/" + key), p -> !p.isRoot(), Path::getParent))
            .map(Path::toString);

    assertSameAnswers(QUESTIONS, Stream.concat(others, ancestors).distinct().toList());
  }

  @Test
  void globsEqualThoseOfS3a() throws IOException {
    fill(KEYS);
    String patterns =
        """
        / /* /*/* /*/*/* /*/*/*/* /t /t/ /missing /missing/* /top/* /t* /t/d=* /t/d=?/ /t/d=1*
        /t/d=*/*.parquet /t/d=*/a.parquet /t/*/sub /t/*/sub/* /t/*/a*a /t/d=[!1]/* /t/d=[0-9]/a*
        /t/{d=1,empty,none} /{t/d=1,both}/* /{t/x,t/y} /{top,t/_SUCCESS,top} /t/empty/* /t/**
        /odd/st\\*r/* /odd/st\\*r/\\[x\\] /odd/\\{* /odd/é/? /odd/*%20* /odd/a+* /both /marked/*
        /s3n/* /s3n/*/* /*/d_$folder$ /gap/*/* /dot/*/* /t/[a /t/{a d=*/a* {d=1/a*,d=2/s*} .
        """;

    assertSameAnswers(GLOBS, List.of(patterns.strip().split("\\s+")));
  }

  @Test
  void longListingsEqualThoseOfS3a() throws IOException {
    fill(
        IntStream.range(0, 9000)
            .mapToObj(i -> (i % 30 == 0 ? "t/%04d/f" : "t/%04d").formatted(i))
            .toList());

    assertSameAnswers(QUESTIONS, List.of("/t", "/"));
    assertSameAnswers(GLOBS, List.of("/t/*", "/t/*/f", "/t/*0/*"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "t//x",
        "t/a/./x",
        "t/b/../x",
        "t/b/c/..",
        "t/b/c/.",
        "t/b//",
        "t/b_$folder$",
        "t/.../$"
      })
  void oneOddKeyCountsAsInS3a(String key) throws IOException {
    fill(List.of("t/a/f", key, "t/z/f"));

    assertSameAnswers(Map.of("summary", FileSystem::getContentSummary), List.of("/t", "/"));
  }

  @Test
  void anEmptyBucketHasARoot() throws IOException {
    fill(List.of());

    assertSameAnswers(QUESTIONS, List.of("/"));
    assertSameAnswers(GLOBS, List.of("/", "/*"));
  }

  @Test
  void everyCallChecksTheMark() throws IOException {
    fill(List.of("t/a"));
    List<Question> questions = new ArrayList<>(QUESTIONS.values());
    questions.add((files, path) -> files.globStatus(new Path(path, "*")));
    Path table = new Path("/t");
    for (Question question : questions) {
      mark(true);
      try (S3AFileSystem files = HadoopFiles.open(bucket, settings)) {
        String answer = answer(question, files, table);
        assertThat(s3Reads(files)).isZero();

        mark(false);

        assertThat(answer(question, files, table)).isEqualTo(answer);
        assertThat(s3Reads(files)).isPositive();
      }
    }
  }

  @Test
  void anOpenFileSystemNoticesANewMark() throws IOException {
    try (S3AFileSystem files = HadoopFiles.open(bucket, settings)) {
      assertThat(usesS3(files)).isTrue();

      mark(true);

      await().atMost(MixedCluster.PATIENCE).until(() -> !usesS3(files));
    }
  }

  @Test
  void anIdleFileSystemNoticesANewMark() throws IOException {
    List<S3AFileSystem> opened = new ArrayList<>();
    try {
      while (opened.size() < 6) {
        opened.add(HadoopFiles.open(bucket, settings));
        assertThat(usesS3(opened.getLast())).isTrue();
      }

      mark(true);

      // Each is asked only once, so no call of its own can have prompted a check.
      var idle = opened.iterator();
      await()
          .pollInterval(Duration.ofSeconds(5))
          .atMost(Duration.ofMinutes(2))
          .until(() -> !usesS3(idle.next()));
    } finally {
      for (S3AFileSystem files : opened) {
        files.close();
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "fs.s3a.quarry.seeds, ''",
    "fs.s3a.quarry.endpoint, https://another.test",
    "fs.s3a.change.detection.source, versionid",
    "fs.s3a.session.token, token",
    "fs.s3a.encryption.algorithm, SSE-C"
  })
  void someJobsStayOnPlainS3a(String name, String value) throws IOException {
    mark(true);
    settings.set(name, value);
    if (value.equals("SSE-C")) {
      settings.set("fs.s3a.encryption.key", "A".repeat(43) + "=");
    }
    try (S3AFileSystem files = HadoopFiles.open(bucket, settings)) {
      assertThat(usesS3(files)).isTrue();
    }
  }

  @Test
  void aBucketWithItsOwnEndpointNeedsItsOwnSeeds() throws IOException {
    mark(true);
    String own = "fs.s3a.bucket." + bucket;
    settings.set(own + ".endpoint", cluster.describe().listeners().getLast().s3());
    try (S3AFileSystem files = HadoopFiles.open(bucket, settings)) {
      assertThat(usesS3(files)).isTrue();
      try (S3AFileSystem second = HadoopFiles.open(bucket, files.getConf())) {
        assertThat(usesS3(second)).isTrue();
      }
    }
    settings.set(own + ".quarry.seeds", settings.get("fs.s3a.quarry.seeds"));
    try (S3AFileSystem files = HadoopFiles.open(bucket, settings)) {
      assertThat(usesS3(files)).isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"seeds, no-port", "credentials, /no/such/folder", "retry.time, soon"})
  void aBadSettingIsNamed(String name, String value) {
    settings.set("fs.s3a.quarry." + name, value);

    assertThatThrownBy(() -> HadoopFiles.open(bucket, settings))
        .isInstanceOf(IOException.class)
        .hasMessageContainingAll("fs.s3a.quarry.", value);
  }

  @Test
  void closingOneFileSystemLeavesTheOthersOpen() throws IOException {
    mark(true);
    try (S3AFileSystem files = HadoopFiles.open(bucket, settings)) {
      S3AFileSystem closed = HadoopFiles.open(bucket, settings);
      closed.close();
      closed.close();

      assertThat(usesS3(files)).isFalse();
      assertThatThrownBy(() -> usesS3(closed)).hasMessageContaining("closed");
    }
  }

  @Test
  void anInterruptEndsACall() throws IOException {
    mark(true);
    try (S3AFileSystem files = HadoopFiles.open(bucket, settings)) {
      Thread.currentThread().interrupt();

      assertThatThrownBy(() -> usesS3(files)).isInstanceOf(InterruptedIOException.class);
      assertThat(Thread.interrupted()).isTrue();
    }
  }

  private void fill(List<String> keys) {
    HadoopFiles.fill(cluster.client(), bucket, keys);
  }

  private void mark(boolean complete) {
    cluster.client().updateBucket(bucket, BucketUpdate.of().complete(complete).proved());
  }

  private static boolean usesS3(S3AFileSystem files) throws IOException {
    long before = s3Reads(files);
    files.listStatus(new Path("/"));
    return s3Reads(files) > before;
  }

  private void assertSameAnswers(Map<String, Question> questions, List<String> paths)
      throws IOException {
    try (S3AFileSystem stock = HadoopFiles.open(bucket, HadoopFiles.s3a(cluster.describe()));
        S3AFileSystem connector = HadoopFiles.open(bucket, settings)) {
      stock.setWorkingDirectory(new Path("/t"));
      connector.setWorkingDirectory(new Path("/t"));
      assertSoftly(
          softly -> {
            for (String path : paths) {
              questions.forEach(
                  (name, question) ->
                      softly
                          .assertThat(answer(question, connector, new Path(path)))
                          .as("%s of %s", name, path)
                          .isEqualTo(answer(question, stock, new Path(path))));
            }
          });
      assertThat(s3Reads(stock)).isPositive();
      assertThat(s3Reads(connector)).isZero();
    }
  }

  private static String answer(Question question, FileSystem files, Path path) {
    try {
      return describe(question.ask(files, path));
    } catch (IOException e) {
      return e.getClass().getName();
    }
  }

  private static String describe(@Nullable Object answer) {
    return switch (answer) {
      case Object[] array -> describe(Arrays.asList(array));
      case List<?> list -> list.stream().map(ConnectorTest::describe).toList().toString();
      case FileStatus status ->
          Arrays.asList(
                  status.getClass().getSimpleName(),
                  status.getPath().toUri(),
                  // S3A dates a directory at the moment that it is asked.
                  status.isDirectory() ? "directory" : status.getModificationTime(),
                  status.getLen(),
                  status.getBlockSize(),
                  status.getOwner(),
                  status.getPermission(),
                  ((EtagSource) status).getEtag(),
                  status instanceof LocatedFileStatus at ? describe(at.getBlockLocations()) : "")
              + "\n";
      case null, default -> String.valueOf(answer);
    };
  }

  /** Makes the request that Delta does, with delta.enableFastS3AListFrom, for its VACUUM. */
  @ParameterizedTest
  @CsvSource({"'', ''", "'', 0", "t, t/"})
  void deltasOwnListingShowsNothingOfASubdirectory(String directory, String startAfter)
      throws ReflectiveOperationException, IOException {
    String prefix = directory.isEmpty() ? "" : directory + "/";
    try (S3AFileSystem files = HadoopFiles.open(bucket, settings)) {
      files.create(new Path("/" + prefix + "part-0")).close();
      files.create(new Path("/" + prefix + "_delta_log/0.json")).close();
      var request =
          ListObjectsV2Request.builder().bucket(bucket).prefix(directory).startAfter(startAfter);
      Method list =
          files
              .getClass()
              .getDeclaredMethod("listObjects", S3ListRequest.class, DurationTrackerFactory.class);
      list.setAccessible(true);

      var page = (S3ListResult) list.invoke(files, S3ListRequest.v2(request.build()), null);

      assertThat(page.getS3Objects()).map(S3Object::key).containsExactly(prefix + "part-0");
    }
  }
}
