package quarry.meta.namespace.cache;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.Test;
import quarry.meta.namespace.codec.Effect;
import quarry.meta.namespace.codec.Keys;
import quarry.meta.namespace.codec.RowKey;

class RowCacheTest {
  private static final ByteString NAME = ByteString.copyFromUtf8("name");
  private static final RowKey BUCKET = new RowKey(Keys.bucket(NAME));
  private static final RowKey OBJECT = new RowKey(Keys.object(NAME, NAME));
  private static final byte[] OLD = {1};
  private static final byte[] NEW = {2};

  private final RowCache cache = new RowCache(64 << 20, 0);

  @Test
  void whileOnlyBucketsAreKeptNoObjectIsAndBucketsStayExact() {
    cache.fill(OBJECT, OLD, 1);
    cache.keepBucketsOnly(true, 1);
    cache.fill(OBJECT, OLD, 1);
    cache.fill(BUCKET, OLD, 1);

    cache.apply(List.of(new Effect(OBJECT, OLD, NEW), new Effect(BUCKET, OLD, NEW)), 2, 1);

    assertThat(cache.get(OBJECT, 2)).isNull();
    assertThat(cache.get(BUCKET, 2)).isEqualTo(NEW);
  }

  @Test
  void anObjectReadBeforeAChangeThatWasSkippedIsNotKeptAfterwards() {
    cache.keepBucketsOnly(true, 1);
    cache.apply(List.of(new Effect(OBJECT, OLD, NEW)), 2, 1);
    cache.keepBucketsOnly(false, 2);

    cache.fill(OBJECT, OLD, 1);
    assertThat(cache.get(OBJECT, 2)).isNull();

    cache.fill(OBJECT, NEW, 2);
    assertThat(cache.get(OBJECT, 2)).isEqualTo(NEW);
  }
}
