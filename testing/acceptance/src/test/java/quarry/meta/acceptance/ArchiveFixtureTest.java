package quarry.meta.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.archive.Archive;
import quarry.meta.archive.ArchivedNamespace;

/** Reads an archive that an earlier build wrote, beside its cluster's own export at the end. */
class ArchiveFixtureTest {
  @TempDir Path temp;

  @Test
  void anArchiveOfVersionOneIsWholeAndGivesItsStartAndItsEnd() throws IOException {
    FixtureTest.unzip(Path.of("src/test/fixtures/archive-1.zip"), temp);
    Path folder = temp.resolve("archive");
    Archive archive = Archive.open(folder);
    Cli.PLAIN.ok("archive", folder, "--verify");

    List<String> live = Files.readAllLines(temp.resolve("live.jsonl"));
    assertThat(export("end.jsonl").stream().skip(1))
        .containsExactlyElementsOf(live.subList(1, live.size()));
    assertThat(String.join("\n", export("start.jsonl", "--index=" + archive.start().index())))
        .contains("\"key\":\"old\"", "\"key\":\"gone\"", "\"body\":\"aGVsbG8=\"")
        .doesNotContain("empty", "\"key\":\"new\"");
    try (ArchivedNamespace end = archive.namespaceAt(archive.end().index(), temp)) {
      assertThat(end.settings()).containsKey("storage-class/TAPE");
    }
  }

  private List<String> export(String name, String... options) throws IOException {
    List<Object> words =
        new ArrayList<>(
            List.of("export", temp.resolve(name), "--archive", temp.resolve("archive")));
    words.addAll(List.of(options));
    Cli.PLAIN.ok(words.toArray());
    return Files.readAllLines(temp.resolve(name));
  }
}
