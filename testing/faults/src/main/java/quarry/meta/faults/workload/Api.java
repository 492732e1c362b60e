package quarry.meta.faults.workload;

import java.util.List;
import org.jspecify.annotations.Nullable;
import quarry.meta.client.Indexed;
import quarry.meta.client.QuarryException;
import quarry.meta.faults.history.Freshness;
import quarry.meta.faults.history.Item;
import quarry.meta.faults.history.Listed;
import quarry.meta.faults.history.Query;
import quarry.meta.faults.history.Step;

/** One session over one of the product's interfaces. Calls throw {@link QuarryException}. */
interface Api {
  /** A page, and the token for the next. */
  record Page(Listed listed, String token) {}

  /** A write's version and, if it asked and was told, the records that it displaced. */
  record Written(long version, @Nullable List<Item> displaced) {}

  /** Sends later reads to one node, or with an empty address to any. */
  void readFrom(String address);

  /** The nearest write that this interface can express. Callers make it next. */
  default List<Step> narrowSteps(List<Step> steps) {
    return steps;
  }

  default List<String> narrowKeys(List<String> keys) {
    return keys;
  }

  default Freshness narrow(Freshness freshness) {
    return freshness;
  }

  Indexed<Written> write(String bucket, List<Step> steps, boolean returnPrevious);

  /** Returns the objects that exist. */
  Indexed<List<Item>> stat(String bucket, List<String> keys, Freshness freshness);

  /** With a token, the query's {@code after} is not sent. */
  Indexed<Page> list(Query query, String token, Freshness freshness);
}
