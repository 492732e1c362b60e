package quarry.meta.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import quarry.meta.bench.data.Dataset;
import quarry.meta.bench.data.Layout;
import quarry.meta.listenerstore.RunStore;
import quarry.meta.listenerstore.io.DiskFolder;
import quarry.meta.listenerstore.run.StoreLimits;
import quarry.meta.namespace.store.Row;
import quarry.meta.namespace.store.StoreView;
import quarry.meta.storage.bulk.StoreBuilder;
import quarry.meta.storage.runs.Ageing;
import quarry.meta.storage.runs.NewRuns;
import quarry.meta.storage.runs.RunOptions;

class DatasetRowsTest {
  private static final int KEYS = 200_000;
  private static final StoreLimits LIMITS = StoreLimits.DEFAULT.dividedBy(256);

  @ParameterizedTest
  @EnumSource(names = {"LAKE", "HASHED"})
  void ageingFillsUpperLevelsAndChangesNoRow(Layout layout, @TempDir Path dir) throws IOException {
    DatasetRows source = new DatasetRows(new Dataset(layout, KEYS), true);
    Path fresh = Files.createDirectory(dir.resolve("fresh"));
    Path aged = Files.createDirectory(dir.resolve("aged"));
    StoreBuilder.build(source, List.of(new NewRuns(fresh, LIMITS), new NewRuns(aged, LIMITS)));

    Ageing.apply(source, aged, new RunOptions(0, LIMITS));

    List<Row> rewritten = source.rewrites().flatMap(List::stream).toList();
    assertThat(rewritten.size()).isBetween(KEYS / 10, KEYS / 7);
    try (RunStore before = RunStore.openReadOnly(new DiskFolder(fresh));
        RunStore after = RunStore.openReadOnly(new DiskFolder(aged));
        StoreView expected = before.view();
        StoreView found = after.view()) {
      assertThat((double) after.usage().liveBytes() / before.usage().liveBytes())
          .isBetween(1.03, 1.3);
      List<Row> changed = new ArrayList<>(rewritten);
      changed.removeIf(
          row ->
              Arrays.equals(expected.get(row.key()), row.value())
                  && Arrays.equals(found.get(row.key()), row.value()));
      assertThat(changed).isEmpty();
    }
  }
}
