package quarry.meta.bench.load;

import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import quarry.meta.bench.data.Records;
import quarry.meta.bench.data.Text;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.wire.Request;

/** Numbered keys under one prefix of the scratch bucket, written in the largest batches allowed. */
record ScratchKeys(String prefix) {
  String name(int key) {
    StringBuilder out = Text.decimal(new StringBuilder(prefix).append("part-"), key, 10);
    return Text.hex(out.append('-'), Text.hash(key, 0), 16).append(".parquet").toString();
  }

  Request putBatch(int batch) {
    return Requests.putAll(
        Subject.SCRATCH_BUCKET,
        keys(batch).mapToObj(key -> Records.create(name(key), key, Records.LOADED)).toList());
  }

  Request deleteBatch(int batch) {
    return deleteBatch(batch, key -> key);
  }

  Request deleteBatch(int batch, IntUnaryOperator order) {
    List<String> names = keys(batch).map(order).mapToObj(this::name).toList();
    return Requests.deleteAll(Subject.SCRATCH_BUCKET, names);
  }

  private static IntStream keys(int batch) {
    return IntStream.range(batch * Limits.BATCH_KEYS, (batch + 1) * Limits.BATCH_KEYS);
  }
}
