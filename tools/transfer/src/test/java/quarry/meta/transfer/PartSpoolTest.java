package quarry.meta.transfer;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.namespace.codec.OtherRows;
import quarry.meta.namespace.codec.PartRows;
import quarry.meta.protocol.wire.Part;

class PartSpoolTest {
  @Test
  void noChangedByteOfTheFileIsExported(@TempDir Path temp) throws IOException {
    Path file = temp.resolve("parts");
    Part part = Part.newBuilder().setNumber(1).setSize(100).setEtag("etag").build();
    try (PartSpool spool = new PartSpool(FileChannel.open(file, CREATE_NEW, READ, WRITE))) {
      spool.add(OtherRows.toWire(PartRows.key(7, 1).bytes(), PartRows.encode(part, false)));
      assertThat(spool.partsOf(7)).extracting(Part::getEtag).containsExactly("etag");

      byte[] whole = Files.readAllBytes(file);
      for (int at = 0; at < whole.length; at++) {
        byte[] changed = whole.clone();
        changed[at] ^= 1;
        Files.write(file, changed);
        assertThatThrownBy(() -> spool.partsOf(7)).hasMessageContaining("fails its checksum");
      }
    }
  }
}
