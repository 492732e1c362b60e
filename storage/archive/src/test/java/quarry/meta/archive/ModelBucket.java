package quarry.meta.archive;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.commons.codec.digest.DigestUtils;
import org.apache.commons.io.function.IOConsumer;
import org.apache.commons.io.function.IORunnable;
import org.jspecify.annotations.Nullable;
import quarry.meta.remote.RemoteBucket;
import quarry.meta.remote.Retries;

/** A bucket in memory. As in S3, equal contents have equal ETags. */
final class ModelBucket implements RemoteBucket {
  private static final int PAGE_KEYS = 5;

  final NavigableMap<String, ByteString> objects = new ConcurrentSkipListMap<>();
  final AtomicInteger gets = new AtomicInteger();

  /** Runs before and after each write takes effect. */
  IORunnable aroundWrite = () -> {};

  IOConsumer<String> beforeRead = _ -> {};
  IOConsumer<String> beforeUpload = _ -> {};
  boolean ignoresConditions;

  @Override
  public String name() {
    return "vault";
  }

  @Override
  public Contents get(String key) throws IOException {
    beforeRead.accept(key);
    gets.incrementAndGet();
    ByteString bytes = objects.get(key);
    if (bytes == null) {
      throw new NoSuchFileException(key);
    }
    return new Contents(bytes, etagOf(bytes));
  }

  @Override
  public InputStream stream(String key) throws IOException {
    return get(key).bytes().newInput();
  }

  @Override
  public Optional<String> putIf(String key, ByteString bytes, @Nullable String etag)
      throws IOException {
    aroundWrite.run();
    ByteString old = objects.get(key);
    if (!ignoresConditions && !Objects.equals(etag, old == null ? null : etagOf(old))) {
      return Optional.empty();
    }
    objects.put(key, bytes);
    aroundWrite.run();
    return Optional.of(etagOf(bytes));
  }

  @Override
  public void upload(String key, Path file, Duration patience) throws IOException {
    beforeUpload.accept(key);
    ByteString bytes = ByteString.copyFrom(Files.readAllBytes(file));
    Retries.within(patience, () -> putIf(key, bytes, null));
  }

  @Override
  public void delete(String key) throws IOException {
    aroundWrite.run();
    objects.remove(key);
  }

  @Override
  public Page list(String prefix, @Nullable String next) {
    List<String> keys =
        objects.keySet().stream()
            .filter(key -> key.startsWith(prefix))
            .map(key -> prefix + key.substring(prefix.length()).replaceFirst("/.*", "/"))
            .distinct()
            .filter(key -> next == null || key.compareTo(next) > 0)
            .limit(PAGE_KEYS)
            .toList();
    return new Page(keys, keys.size() == PAGE_KEYS ? keys.getLast() : null);
  }

  private static String etagOf(ByteString bytes) {
    return DigestUtils.md5Hex(bytes.toByteArray());
  }
}
