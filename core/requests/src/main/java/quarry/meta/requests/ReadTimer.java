package quarry.meta.requests;

import java.util.function.Consumer;
import quarry.meta.protocol.wire.Reply;

/** Times one read from its arrival. Its reply passes through this, on any thread. */
public interface ReadTimer extends Consumer<Reply> {

  /** The read has stopped waiting for its check. */
  void onFresh();
}
