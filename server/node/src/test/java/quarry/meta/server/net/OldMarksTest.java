package quarry.meta.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import quarry.meta.protocol.Replies;
import quarry.meta.protocol.call.Call;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Hello;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.requests.OutdatedCallers;

class OldMarksTest {
  @ParameterizedTest
  @CsvSource({
    "3, 3, true, OK",
    "3, 4, false, OK",
    "3, 4, true, INVALID_ARGUMENT",
    "4, 4, true, OK"
  })
  void aStoreFromBeforeTheContractMakesNoMarkedBucketAtLevelFour(
      int programsLevel, int clustersLevel, boolean marks, ErrorCode expected) {
    Request.Builder create = Request.newBuilder();
    create.getWriteBuilder().getCreateBucketBuilder().getInitialBuilder().setComplete(marks);
    List<Reply> replies = new ArrayList<>();

    new OldPrograms(() -> clustersLevel, new OutdatedCallers(() -> 0))
        .marking(
            Hello.newBuilder().setNewestLevel(programsLevel).build(),
            "host",
            call -> call.finish(Replies.ok(1)))
        .handle(Call.of(create.build(), replies::add));

    assertThat(replies).map(Reply::getError).containsExactly(expected);
  }
}
