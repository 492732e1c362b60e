package quarry.meta.faults.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.Indexed;
import quarry.meta.faults.history.Step;

/** An interface on which the caller does its own retrying. */
interface HttpApi extends Api {
  /** A write that any thread may send, any number of times. */
  interface Prepared {
    Indexed<Written> sendTo(String node);
  }

  /** Every attempt carries the id, if there is one. */
  Prepared prepare(String bucket, List<Step> steps, boolean returnPrevious, @Nullable String id);
}
