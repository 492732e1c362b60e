package quarry.meta.ledgerview;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.ledgerview.view.CustomView;
import quarry.meta.ledgerview.view.StoredObject;
import quarry.meta.ledgerview.view.View;

/** The hash of a user's code, which is compiled here as the manual says. */
class CustomViewTest {
  private static final String SOURCE =
      """
      import quarry.meta.ledgerview.view.*;

      public class Mine implements View {
        public Table table() {
          return Table.perObject("mine", Column.number("n"));
        }

        public void map(StoredObject object, Rows rows) {
          rows.emit(Helper.scale(object.size()) + 10);
        }
      }

      class Helper {
        static long scale(long size) { return size * 20; }
      }

      class Unused { int n = 30; }
      """;

  @TempDir Path folder;

  @Test
  void theDefinitionChangesWithTheViewsCodeOrItsHelpersAndWithNothingElse() throws IOException {
    String first = compile(SOURCE).definition();
    assertThat(compile(SOURCE.replace("30", "31")).definition()).isEqualTo(first);
    assertThat(compile(SOURCE.replace("10", "11")).definition()).isNotEqualTo(first);
    assertThat(compile(SOURCE.replace("20", "21")).definition()).isNotEqualTo(first);
  }

  @Test
  void aViewRunsTheCodeThatWasHashedThoughItsFilesChangeLater() throws IOException {
    View view = compile(SOURCE);
    compile(SOURCE.replace("20", "21"));
    List<Object> emitted = new ArrayList<>();
    view.map(
        StoredObject.usage("b", ByteString.EMPTY, 1, "STANDARD"), cells -> emitted.add(cells[0]));
    assertThat(emitted).containsExactly(30L);
  }

  private View compile(String source) throws IOException {
    Path file = Files.writeString(folder.resolve("Mine.java"), source);
    assertThat(ToolProvider.getSystemJavaCompiler().run(null, null, null, file.toString()))
        .isZero();
    return CustomView.load("Mine", List.of(folder));
  }
}
