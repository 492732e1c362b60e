package quarry.meta.cli;

import com.google.protobuf.ByteString;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quarry.meta.protocol.BirthTokens;
import quarry.meta.protocol.wire.BirthToken;

/** Where the data of an object or a part lies, and whether that blob is new. */
final class LocationOptions {
  @Option(names = "--location", description = "Where Quarry keeps the data.")
  private String location = "";

  @Option(
      names = "--birth-token",
      paramLabel = "TOKEN",
      description =
          "Call the location new, with what birth-token printed before the first attempt.")
  private @Nullable String birthToken;

  ByteString location() {
    return ByteString.copyFromUtf8(location);
  }

  Optional<BirthToken> birth() {
    return Optional.ofNullable(birthToken).map(BirthTokens::parse);
  }
}
