package quarry.meta.storage.state;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import quarry.meta.storage.DamagedDataException;
import quarry.meta.storage.StoredFile;
import quarry.meta.storage.UnusableFolderException;
import quarry.meta.storage.format.VoterRecord;

/** The identity, pointer, voter state and mark share one parser. */
class StateFuzzTest {
  private static final StoredFile<VoterRecord> FORMAT =
      new StoredFile<>("QVOT", VoterRecord.parser());

  @FuzzTest
  void anyBytesWithAGoodChecksumGiveAMessageOrAClearError(byte[] bytes) throws IOException {
    ByteBuffer file = ByteBuffer.allocate(bytes.length + 4).put(bytes);
    file.putInt(StoredFile.checksum(ByteBuffer.wrap(bytes))).flip();
    try {
      VoterRecord record = FORMAT.decode(file, "voter");
      assertThat(FORMAT.decode(FORMAT.encode(record), "voter")).isEqualTo(record);
    } catch (DamagedDataException | UnusableFolderException e) {
      assertThat(e).hasMessageStartingWith("voter ");
    }
  }

  @FuzzTest
  void aMarkWithoutAGoodChecksumIsAbsent(byte[] bytes) throws IOException {
    byte[] spoiled = Arrays.copyOf(bytes, 128);
    int length = spoiled[0];
    if (length >= 4) {
      int checksum = StoredFile.checksum(ByteBuffer.wrap(spoiled, 1, length - 4));
      ByteBuffer.wrap(spoiled).putInt(1 + length - 4, checksum + 1);
    }
    assertThat(StartMark.decode(spoiled)).isNull();
  }
}
