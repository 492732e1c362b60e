package quarry.meta.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import quarry.meta.faults.history.Call;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Event.BucketCall.Action;
import quarry.meta.protocol.wire.ErrorCode;

/** A call is its action and its outcome. One that ends with "&" overlaps the next. */
class OrderedBucketsTest {
  private final Story story = new Story();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OK, PUT OK, DELETE BUCKET_NOT_EMPTY, LIST OK key, REMOVE OK, DELETE OK",
        "CREATE OK, MARK OK, PUT OK, READ_IF_MARKED OK key, UNMARK OK",
        "CREATE OK, MARK OK, UNMARK OK &, READ_IF_MARKED OK, READ_IF_MARKED PRECONDITION_FAILED",
        "CREATE OK, MARK OK, DELETE OK, CREATE OK, READ_IF_MARKED PRECONDITION_FAILED",
        "CREATE OK, PUT NO_SUCH_BUCKET &, DELETE OK, LIST NO_SUCH_BUCKET",
        "CREATE OK, PUT OUTCOME_UNKNOWN, DELETE OK, CREATE OK, LIST OK key",
        "CREATE OK, DELETE OUTCOME_UNKNOWN, CREATE BUCKET_ALREADY_EXISTS"
      })
  void possibleOrdersPass(String calls) throws IOException {
    tell(calls);
    assertThat(story.broken()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE OK, PUT OK &, DELETE OK",
        "CREATE OK, READ_IF_MARKED OK",
        "CREATE OK, MARK OK, READ_IF_MARKED PRECONDITION_FAILED",
        "CREATE OK, MARK OK, UNMARK OK, READ_IF_MARKED OK",
        "CREATE OK, MARK OK, DELETE OK, CREATE OK, READ_IF_MARKED OK",
        "CREATE OK, MARK OK, PUT OK, READ_IF_MARKED OK",
        "CREATE OK, DELETE OK, MARK OK",
        "CREATE OK, CREATE OK",
        "CREATE OK, DELETE OK, LIST OK",
        "CREATE OK, PUT NO_SUCH_BUCKET, DELETE OK",
        "CREATE OK, PUT OK, LIST OK",
        "CREATE OK, PUT UNAVAILABLE, LIST OK key",
        "CREATE OK, LIST OK key, PUT OUTCOME_UNKNOWN",
        "CREATE OK, DELETE OUTCOME_UNKNOWN, CREATE OK, LIST NO_SUCH_BUCKET",
        "CREATE OK, DELETE INVALID_ARGUMENT"
      })
  void impossibleOnesAreFound(String calls) throws IOException {
    tell(calls);
    assertThat(story.broken()).containsExactly("buckets");
  }

  private void tell(String calls) {
    for (String text : calls.split(", ", -1)) {
      String[] words = text.split(" ", -1);
      story.concurrent = text.endsWith("&");
      Call call = story.call(ErrorCode.valueOf(words[1]), 0);
      story.add(new Event.BucketCall(call, "race", Action.valueOf(words[0]), text.endsWith("key")));
    }
  }
}
