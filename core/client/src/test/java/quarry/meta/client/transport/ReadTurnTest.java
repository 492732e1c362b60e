package quarry.meta.client.transport;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

class ReadTurnTest {
  private record Lane(boolean isTaking, int inFlight, int meanReplyBytes)
      implements ReadTurn.Lane {}

  @Test
  void shortRepliesShareALane() {
    assertEquals(256, readsInATurn(new Lane(false, 0, 130)));
    assertEquals(512, readsInATurn(new Lane(true, 0, 130)));
  }

  @Test
  void longRepliesEndATurnSooner() {
    assertEquals(8, readsInATurn(new Lane(false, 0, 8 << 10)));
    assertEquals(1, readsInATurn(new Lane(true, 0, 64 << 20)));
  }

  @Test
  void aTurnGoesToTheLeastBusyOtherLane() {
    Lane[] lanes = {withInFlight(0), withInFlight(90), withInFlight(3), withInFlight(40)};
    ReadTurn turn = new ReadTurn(0);
    assertEquals(0, turn.next(lanes));
    assertEquals(2, turn.next(lanes));
    assertEquals(0, turn.next(lanes));
  }

  @Test
  void equalLanesTakeTurns() {
    Lane[] lanes = {withInFlight(5), withInFlight(5), withInFlight(5)};
    ReadTurn turn = new ReadTurn(7);
    for (int read = 7; read < 14; read++) {
      assertEquals(read % 3, turn.next(lanes));
    }
  }

  private static Lane withInFlight(int calls) {
    return new Lane(false, calls, 1 << 20);
  }

  private static int readsInATurn(Lane lane) {
    Lane[] lanes = {lane, lane};
    ReadTurn turn = new ReadTurn(0);
    int reads = 0;
    while (reads < 10_000 && turn.next(lanes) == 0) {
      reads++;
    }
    return reads;
  }
}
