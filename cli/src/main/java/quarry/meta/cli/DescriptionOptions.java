package quarry.meta.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import quarry.meta.client.PutOp;

/** What a new object has besides its data. */
final class DescriptionOptions {
  @Option(names = "--storage-class", paramLabel = "CLASS", description = "Default: STANDARD.")
  private String storageClass = "";

  @Option(names = "--content-type", paramLabel = "TYPE", description = "Its media type.")
  private String contentType = "";

  @Option(names = "--meta", paramLabel = "NAME=VALUE", description = "User metadata. Repeatable.")
  private Map<String, String> metadata = new LinkedHashMap<>();

  @Option(
      names = "--attributes",
      paramLabel = "FILE",
      description = "Store this file's bytes for Quarry, such as tags, up to 4 KiB.")
  private @Nullable Path attributesFile;

  PutOp addTo(PutOp bare) throws IOException {
    PutOp put = bare.storageClass(storageClass).contentType(contentType);
    for (Map.Entry<String, String> entry : metadata.entrySet()) {
      put = put.metadata(entry.getKey(), entry.getValue());
    }
    return attributesFile == null ? put : put.attributes(SmallFiles.attributes(attributesFile));
  }
}
