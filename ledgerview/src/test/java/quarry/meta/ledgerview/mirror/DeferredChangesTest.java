package quarry.meta.ledgerview.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ObjectRecord;

class DeferredChangesTest {
  @Test
  void anObjectAndTheUploadsOfItsKeyStayApart(@TempDir Path dir) {
    Change object = change(Change.Kind.OBJECT).setAfter(record(1, 5)).build();
    Change begun = change(Change.Kind.UPLOAD).setAfter(record(2, 0)).build();
    Change grown = begun.toBuilder().setBefore(record(2, 0)).setAfter(record(2, 7)).build();
    Change ended = change(Change.Kind.UPLOAD).setBefore(record(1, 5)).build();
    try (DeferredChanges deferred = new DeferredChanges(dir)) {
      List.of(begun, object, ended, grown, change(Change.Kind.PARTS_FREED).build())
          .forEach(deferred::add);

      assertThat(Stream.generate(deferred::next).takeWhile(Objects::nonNull))
          .containsExactlyInAnyOrder(object, ended, grown.toBuilder().clearBefore().build());
    }
  }

  private static Change.Builder change(Change.Kind kind) {
    return Change.newBuilder().setKind(kind).setBucket("logs").setKey(ByteString.copyFromUtf8("k"));
  }

  private static ObjectRecord record(long uploadId, long size) {
    return ObjectRecord.newBuilder().setUploadId(uploadId).setSize(size).build();
  }
}
