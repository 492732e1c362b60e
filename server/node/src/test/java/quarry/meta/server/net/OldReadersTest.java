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
import quarry.meta.protocol.wire.ReadChanges;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.requests.OutdatedCallers;

class OldReadersTest {
  @ParameterizedTest
  @CsvSource({"3, 1", "4, 0"})
  void aReaderThatVersioningWouldStopIsServedAndNamedForTheUpgrade(int programsLevel, int named) {
    OutdatedCallers seen = new OutdatedCallers(() -> 0);
    Request read = Request.newBuilder().setReadChanges(ReadChanges.getDefaultInstance()).build();
    List<Reply> replies = new ArrayList<>();

    new OldPrograms(() -> 3, seen)
        .marking(
            Hello.newBuilder().setNewestLevel(programsLevel).build(),
            "host",
            call -> call.finish(Replies.ok(1)))
        .handle(Call.of(read, replies::add));

    assertThat(replies).map(Reply::getError).containsExactly(ErrorCode.OK);
    assertThat(seen.list()).hasSize(named).allMatch(each -> each.getReason().contains("mirror"));
  }
}
