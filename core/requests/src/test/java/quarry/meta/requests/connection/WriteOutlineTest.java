package quarry.meta.requests.connection;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import org.junit.jupiter.api.Test;
import quarry.meta.protocol.wire.Request;

class WriteOutlineTest {
  @Test
  void unknownFieldsInAWriteIdTakeNoMemory() throws IOException {
    ByteString.Output id = ByteString.newOutput();
    CodedOutputStream fields = CodedOutputStream.newInstance(id);
    for (int number = 100; number < 200_000; number++) {
      fields.writeUInt64(number, 1);
    }
    fields.flush();
    byte[] frame = new byte[CodedOutputStream.computeBytesSize(4, id.toByteString())];
    CodedOutputStream.newInstance(frame)
        .writeBytes(Request.WRITE_ID_FIELD_NUMBER, id.toByteString());
    assertThat(WriteOutline.of(frame, frame.length)).isNull();
    var thread = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    long before = thread.getCurrentThreadAllocatedBytes();

    assertThat(WriteOutline.of(frame, frame.length)).isNull();

    assertThat(thread.getCurrentThreadAllocatedBytes() - before).isLessThan(frame.length);
  }
}
