package quarry.meta.cli;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import quarry.meta.client.PutOp;
import quarry.meta.client.QuarryClient;
import quarry.meta.client.Session;
import quarry.meta.protocol.Limits;

@Command(description = "Record an object: its --size and --etag, or a small --body.")
final class PutCommand extends ClientCommand {
  @Parameters(paramLabel = "BUCKET/KEY", description = "The object.")
  private String target;

  @Option(names = "--size", paramLabel = "BYTES", description = "The object's size.")
  private @Nullable Long size;

  @Option(names = "--etag", description = "Its etag. With --body, the MD5 by default.")
  private @Nullable String etag;

  @Option(
      names = "--body",
      paramLabel = "FILE",
      description = "Store this file inline, up to 4 KiB.")
  private @Nullable Path bodyFile;

  @Mixin private LocationOptions data;

  @Mixin private DescriptionOptions description;

  @Option(names = "--if-absent", description = "Only if the key does not exist.")
  private boolean ifAbsent;

  @Mixin private ConditionOptions only;

  @Mixin private PreviousOption previous;

  @Override
  int run(QuarryClient client) throws IOException {
    ObjectPath path = ObjectPath.object(target);
    PutOp described = description.addTo(content(path.key()));
    PutOp put =
        data.birth()
            .map(birth -> described.newLocation(data.location(), birth))
            .orElseGet(() -> described.location(data.location()));
    put = only.ifExists ? put.ifExists() : put;
    put = ifAbsent ? put.ifAbsent() : put;
    put = only.addTo(put, PutOp::ifMatch, PutOp::ifVersion);
    previous.write(client, path.bucket(), put, output, "Put " + path, Session::put);
    return ExitCode.OK;
  }

  private PutOp content(String key) throws IOException {
    if (bodyFile == null) {
      if (size == null || etag == null) {
        throw new IllegalArgumentException("put needs --size and --etag, or --body");
      }
      return PutOp.of(key, size, etag);
    }
    ByteString body =
        SmallFiles.read(
            bodyFile,
            Limits.INLINE_BODY_BYTES,
            "keep it in Quarry, and give --size and --etag instead");
    return PutOp.of(
            key, size == null ? body.size() : size, etag == null ? md5(body.toByteArray()) : etag)
        .body(body);
  }

  private static String md5(byte[] body) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("MD5").digest(body));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("This JVM has no MD5; give --etag", e);
    }
  }
}
