package quarry.meta.gateway.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigInteger;
import java.util.Map;
import java.util.TreeMap;
import quarry.meta.protocol.BucketConfigFields;
import quarry.meta.protocol.wire.BucketConfig;
import quarry.meta.protocol.wire.BucketRecord;

/** Writes a bucket's fields into an open JSON object. What was never set is left out. */
final class BucketFields {
  private BucketFields() {}

  static void write(JsonGenerator out, BucketRecord bucket) throws IOException {
    out.writeStringField("name", bucket.getName());
    out.writeNumberField("createdMs", bucket.getCreatedMs());
    out.writeBooleanField("complete", bucket.getComplete());
    if (bucket.getProved()) {
      out.writeBooleanField("proved", true);
    }
    if (bucket.getId() != 0) {
      out.writeNumberField("id", bucket.getId());
    }
    if (bucket.hasTotals()) {
      out.writeNumberField("objects", bucket.getTotals().getObjects());
      out.writeNumberField("bytes", new BigInteger(1, bucket.getTotals().getBytes().toByteArray()));
    }
    write(out, bucket.getConfig());
    if (bucket.getObjectModel()) {
      out.writeBooleanField("objectModel", true);
    }
    if (bucket.getSettingsCount() > 0) {
      out.writeObjectFieldStart("settings");
      for (Map.Entry<String, ByteString> setting :
          new TreeMap<>(bucket.getSettingsMap()).entrySet()) {
        out.writeBinaryField(setting.getKey(), setting.getValue().toByteArray());
      }
      out.writeEndObject();
    }
  }

  /** As a change has it, in a field of its own. */
  static void write(JsonGenerator out, String name, BucketConfig config) throws IOException {
    out.writeObjectFieldStart(name);
    out.writeNumberField("id", config.getId());
    write(out, config);
    out.writeEndObject();
  }

  private static void write(JsonGenerator out, BucketConfig config) throws IOException {
    for (Map.Entry<String, Object> field : BucketConfigFields.of(config).entrySet()) {
      out.writePOJOField(field.getKey(), field.getValue());
    }
  }
}
