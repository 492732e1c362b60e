package quarry.meta.namespace;

import java.util.NavigableMap;
import java.util.TreeMap;
import quarry.meta.protocol.wire.Batch;
import quarry.meta.protocol.wire.BatchOp;
import quarry.meta.protocol.wire.Delete;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Rename;
import quarry.meta.protocol.wire.Write;

/** One bucket as a sorted map from key to etag, written for clarity. Keys are ASCII. */
final class Model {
  final TreeMap<String, String> objects = new TreeMap<>();
  boolean exists;

  Model copy() {
    Model copy = new Model();
    copy.objects.putAll(objects);
    copy.exists = exists;
    return copy;
  }

  ErrorCode write(Write write) {
    if (write.hasCreateBucket()) {
      boolean existed = exists;
      exists = true;
      return existed ? ErrorCode.BUCKET_ALREADY_EXISTS : ErrorCode.OK;
    }
    if (!exists) {
      return ErrorCode.NO_SUCH_BUCKET;
    }
    return switch (write.getKindCase()) {
      case PUT -> put(write.getPut());
      case DELETE -> delete(write.getDelete());
      case RENAME -> rename(write.getRename());
      case BATCH -> batch(write.getBatch());
      default -> {
        exists = !objects.isEmpty();
        yield exists ? ErrorCode.BUCKET_NOT_EMPTY : ErrorCode.OK;
      }
    };
  }

  /** Returns every entry of a listing, as {@code key=etag} or {@code [prefix]}, by name. */
  NavigableMap<String, String> list(String prefix, String delimiter, String startAfter) {
    TreeMap<String, String> entries = new TreeMap<>();
    objects.forEach(
        (key, etag) -> {
          int at = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, prefix.length());
          String name = at < 0 ? key : key.substring(0, at + delimiter.length());
          if (key.startsWith(prefix)) {
            entries.put(name, at < 0 ? key + "=" + etag : "[" + name + "]");
          }
        });
    return entries.tailMap(startAfter, false);
  }

  private ErrorCode put(Put put) {
    String key = put.getRecord().getKey().toStringUtf8();
    if (put.getIfAbsent() && objects.containsKey(key)) {
      return ErrorCode.PRECONDITION_FAILED;
    }
    ErrorCode error = put.hasIfMatch() ? match(key, put.getIfMatch()) : ErrorCode.OK;
    if (error == ErrorCode.OK) {
      objects.put(key, put.getRecord().getEtag());
    }
    return error;
  }

  private ErrorCode delete(Delete delete) {
    String key = delete.getKey().toStringUtf8();
    ErrorCode error = delete.hasIfMatch() ? match(key, delete.getIfMatch()) : ErrorCode.OK;
    if (error == ErrorCode.OK) {
      objects.remove(key);
    }
    return error;
  }

  private ErrorCode rename(Rename rename) {
    String from = rename.getKey().toStringUtf8();
    String to = rename.getTo().toStringUtf8();
    if (!objects.containsKey(from)) {
      return ErrorCode.NO_SUCH_KEY;
    }
    if (rename.getIfAbsent() && objects.containsKey(to)) {
      return ErrorCode.PRECONDITION_FAILED;
    }
    objects.put(to, objects.remove(from));
    return ErrorCode.OK;
  }

  private ErrorCode batch(Batch batch) {
    Model trial = copy();
    for (BatchOp op : batch.getOpsList()) {
      ErrorCode error = op.hasPut() ? trial.put(op.getPut()) : trial.delete(op.getDelete());
      if (error != ErrorCode.OK) {
        return error;
      }
    }
    objects.clear();
    objects.putAll(trial.objects);
    return ErrorCode.OK;
  }

  private ErrorCode match(String key, String etag) {
    if (!objects.containsKey(key)) {
      return ErrorCode.NO_SUCH_KEY;
    }
    return etag.equals(objects.get(key)) ? ErrorCode.OK : ErrorCode.PRECONDITION_FAILED;
  }
}
