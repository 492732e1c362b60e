package quarry.meta.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.backup.BackupSource;
import quarry.meta.files.DurableFiles;
import quarry.meta.protocol.wire.BucketObjects;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.Versioning;

class ExportFileTest {
  private static final BucketRecord BUCKET = BucketRecord.newBuilder().setName("logs").build();
  private static final ObjectRecord PLAIN =
      ObjectRecord.newBuilder().setKey(ByteString.copyFromUtf8("k")).setContentType("a/b").build();

  /** Only a bucket with versioning has these, and that decides the export's version. */
  private static final Set<String> FIELDS_OF_VERSIONS =
      Set.of("version_id", "null_rank", "delete_marker", "latest");

  private static final Observer SILENT =
      new Observer() {
        @Override
        public void onProgress(double fraction, long rows) {}

        @Override
        public void onNotice(String message) {}
      };

  @TempDir Path folder;

  static Stream<FieldDescriptor> fieldsOfLevelThree() {
    return ObjectRecord.getDescriptor().getFields().stream()
        .filter(field -> !FIELDS_OF_VERSIONS.contains(field.getName()))
        .filter(
            field -> field.getNumber() != ObjectRecord.BODY_OMITTED_FIELD_NUMBER) // Never stored.
        .filter(field -> field.getNumber() > ObjectRecord.PARTIAL_FIELD_NUMBER);
  }

  @ParameterizedTest
  @MethodSource("fieldsOfLevelThree")
  void aFieldOfLevelThreeTakesAVersionThatOlderImportsRefuse(FieldDescriptor field)
      throws IOException {
    Object value =
        switch (field.getJavaType()) {
          case INT -> 1;
          case LONG -> 1L;
          case BYTE_STRING -> PLAIN.getKey();
          default -> List.of(Part.getDefaultInstance());
        };

    assertThat(export(BUCKET, PLAIN.toBuilder().setField(field, value).build()))
        .startsWith("{\"format\":\"quarry-meta-export\",\"version\":2,")
        .hasLineCount(4);
  }

  @ParameterizedTest
  @EnumSource(names = {"VERSIONING_ENABLED", "VERSIONING_SUSPENDED"})
  void aBucketWithVersioningTakesAVersionThatEveryEarlierImportRefuses(Versioning versioning)
      throws IOException {
    BucketRecord.Builder bucket = BUCKET.toBuilder();
    bucket.getConfigBuilder().setVersioning(versioning);

    for (ObjectRecord object : List.of(PLAIN, PLAIN.toBuilder().setVersionId(1).build())) {
      assertThat(export(bucket.build(), object))
          .startsWith("{\"format\":\"quarry-meta-export\",\"version\":3,")
          .hasLineCount(4);
    }
  }

  @Test
  void aBucketsOwnerIsOfLevelThreeButNothingOfLevelTwoIs() throws IOException {
    BucketRecord.Builder owned = BUCKET.toBuilder();
    owned.getConfigBuilder().setOwner("ann");

    assertThat(export(owned.build(), PLAIN)).contains("\"version\":2,");
    assertThat(export(BUCKET, PLAIN)).contains("\"version\":1,");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4, 5, 8, 9})
  void aByteThatTheDiskGotWrongFailsTheExport(int position) throws IOException {
    DurableFiles wrong =
        new DurableFiles() {
          @Override
          public void sync(Path file, FileChannel channel) throws IOException {
            channel.write(ByteBuffer.allocate(1), position);
          }
        };
    try (ExportFile file = new ExportFile(Files.createFile(folder.resolve("f")), 5, wrong)) {
      file.append("rest".getBytes(UTF_8));

      assertThatThrownBy(() -> file.finish("start".getBytes(UTF_8)))
          .hasMessageContaining("does not read back");
    }
  }

  @Test
  void aBucketsSettingsComeBackFromTheDisk() throws IOException {
    BucketRecord other = BUCKET.toBuilder().setName("other").build();
    BucketRecord settings = BUCKET.toBuilder().putSettings("policy", PLAIN.getKey()).build();
    try (BucketSpool spool = new BucketSpool(folder, List.of(BUCKET, other))) {
      spool.add(settings);
      spool.add(other.toBuilder().putSettings("cors", PLAIN.getKey()).build());
      spool.add(BUCKET.toBuilder().setObjectModel(true).build());

      assertThat(spool.whole(BUCKET)).isEqualTo(settings.toBuilder().setObjectModel(true).build());
      assertThat(spool.whole(other).getSettingsMap()).containsOnlyKeys("cors");
    }
  }

  private String export(BucketRecord bucket, ObjectRecord object) throws IOException {
    Path file = folder.resolve("all.jsonl.gz");
    Exporter.export(new OneObject(List.of(bucket), object), file, true, SILENT);
    try (InputStream text = new GZIPInputStream(Files.newInputStream(file))) {
      return new String(text.readAllBytes(), UTF_8);
    }
  }

  private record OneObject(List<BucketRecord> buckets, ObjectRecord object)
      implements BackupSource {
    @Override
    public Optional<String> token() {
      return Optional.empty();
    }

    @Override
    public String clusterId() {
      return "cluster";
    }

    @Override
    public long index() {
      return 7;
    }

    @Override
    public boolean isWhole() {
      return false;
    }

    @Override
    public long loggedObjects() {
      return 1;
    }

    @Override
    public OptionalLong loggedDigest() {
      return OptionalLong.empty();
    }

    @Override
    public SortedMap<String, ByteString> settings() {
      return new TreeMap<>();
    }

    @Override
    public int ranges() {
      return 1;
    }

    @Override
    public void scan(int range, Runs runs) throws IOException {
      runs.accept(BucketObjects.newBuilder().setBucket("logs").addObjects(object).build());
    }
  }
}
