package quarry.meta.transfer;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import quarry.meta.protocol.wire.Part;

/** An object's parts, as the field {@code parts} of an export's line has them. */
final class PartLists {
  private static final String RULE =
      "parts must be a JSON array of objects with partNumber, size, etag and a location in Base64";

  private PartLists() {}

  static void write(JsonGenerator out, List<Part> parts) throws IOException {
    out.writeArrayFieldStart("parts");
    for (Part part : parts) {
      out.writeStartObject();
      out.writeNumberField("partNumber", part.getNumber());
      out.writeNumberField("size", part.getSize());
      out.writeStringField("etag", part.getEtag());
      out.writeBinaryField("location", part.getLocation().toByteArray());
      out.writeEndObject();
    }
    out.writeEndArray();
  }

  static List<Part> parse(String text) throws BadRow {
    try {
      JsonNode array = JsonRows.JSON.readTree(text);
      if (!array.isArray()) {
        throw new BadRow(RULE);
      }
      List<Part> parts = new ArrayList<>();
      for (JsonNode part : array) {
        parts.add(parse(part));
      }
      return parts;
    } catch (JsonProcessingException | IllegalArgumentException e) {
      throw new BadRow(RULE);
    }
  }

  private static Part parse(JsonNode part) throws BadRow {
    JsonNode size = part.path("size");
    if (!part.path("partNumber").isInt()
        || !(size.isInt() || size.isLong())
        || !part.path("etag").isTextual()
        || !part.path("location").isTextual()) {
      throw new BadRow(RULE);
    }
    return Part.newBuilder()
        .setNumber(part.get("partNumber").intValue())
        .setSize(size.longValue())
        .setEtag(part.get("etag").textValue())
        .setLocation(
            ByteString.copyFrom(Base64.getDecoder().decode(part.get("location").textValue())))
        .build();
  }
}
