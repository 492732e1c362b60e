package quarry.meta.gateway.json;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.LongConsumer;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.protocol.VersionIds;

/**
 * Reads one JSON object strictly. No value is coerced, and a field that nobody asked for is an
 * error: a misspelt {@code ifAbsent} must not become a plain put. A null counts as absent.
 */
final class Fields {
  private final JsonNode object;

  /** What to put before a field's name in an error, such as {@code ops[3].}. */
  private final String path;

  private final Set<String> known = new LinkedHashSet<>();

  private Fields(JsonNode object, String path) {
    this.object = object;
    this.path = path;
  }

  /** Applies a reader to a request's body, and refuses any field that the reader left. */
  static <T> T read(JsonNode body, Function<Fields, T> reader) {
    return read(body, "", reader);
  }

  private static <T> T read(JsonNode node, String name, Function<Fields, T> reader) {
    if (!node.isObject()) {
      throw wrong(name.isEmpty() ? "the body" : name, "a JSON object");
    }
    Fields fields = new Fields(node, name.isEmpty() ? "" : name + '.');
    T result = reader.apply(fields);
    for (Map.Entry<String, JsonNode> field : node.properties()) {
      if (!fields.known.contains(field.getKey())) {
        throw Refusal.invalidArgument(
            "unknown field " + fields.path + field.getKey() + "; the fields are " + fields.known);
      }
    }
    return result;
  }

  boolean has(String name) {
    known.add(name);
    return object.hasNonNull(name);
  }

  /** Whether one object in an array has a field. */
  boolean hasAt(String array, int position, String name) {
    return object.path(array).path(position).hasNonNull(name);
  }

  String text(String name) {
    return asText(required(name), path + name);
  }

  String textOrEmpty(String name) {
    return has(name) ? text(name) : "";
  }

  ByteString utf8(String name) {
    return ByteString.copyFromUtf8(text(name));
  }

  ByteString utf8OrEmpty(String name) {
    return ByteString.copyFromUtf8(textOrEmpty(name));
  }

  ByteString base64(String name) {
    return decode(text(name), name);
  }

  ByteString base64OrEmpty(String name) {
    return decode(textOrEmpty(name), name);
  }

  Map<String, ByteString> base64MapOrEmpty(String name) {
    Map<String, ByteString> map = new LinkedHashMap<>();
    textMapOrEmpty(name).forEach((key, text) -> map.put(key, decode(text, name + '.' + key)));
    return map;
  }

  private ByteString decode(String base64, String name) {
    try {
      return ByteString.copyFrom(Base64.getDecoder().decode(base64));
    } catch (IllegalArgumentException e) {
      throw wrong(name(name), "base64");
    }
  }

  /** Reads a 64-bit id. It travels as hex, because many JSON readers round large numbers. */
  long id(String name) {
    String hex = text(name);
    if (hex.length() != 16
        || !hex.chars().allMatch(HexFormat::isHexDigit)
        || HexFormat.fromHexDigitsToLong(hex) == 0) {
      throw wrong(name(name), "the 16 hex digits that the node gave");
    }
    return HexFormat.fromHexDigitsToLong(hex);
  }

  /** Passes on a version's id, if the field is there. */
  void versionId(String name, LongConsumer id) {
    if (has(name)) {
      String text = text(name);
      try {
        id.accept(VersionIds.parse(text));
      } catch (IllegalArgumentException e) {
        throw wrong(name(name), "an id that a write or list-versions gave, or \"null\"");
      }
    }
  }

  long number(String name) {
    return numberFrom(0, name);
  }

  long numberFrom(long least, String name) {
    JsonNode value = required(name);
    if (!value.isIntegralNumber() || !value.canConvertToLong() || value.longValue() < least) {
      throw wrong(name(name), "a whole number from " + least + " to " + Long.MAX_VALUE);
    }
    return value.longValue();
  }

  long numberOrZero(String name) {
    return has(name) ? number(name) : 0;
  }

  /** Reads an upper bound. The node clamps every bound, so a huge one need not be exact. */
  int boundOrZero(String name) {
    return (int) Math.min(numberOrZero(name), Integer.MAX_VALUE);
  }

  boolean flag(String name) {
    if (has(name) && !object.get(name).isBoolean()) {
      throw wrong(name(name), "true or false");
    }
    return object.path(name).booleanValue();
  }

  List<String> texts(String name) {
    return array(name, Fields::asText);
  }

  <T> List<T> objects(String name, Function<Fields, T> reader) {
    return array(name, (element, label) -> read(element, label, reader));
  }

  Map<String, String> textMapOrEmpty(String name) {
    if (has(name) && !object.get(name).isObject()) {
      throw wrong(name(name), "a JSON object");
    }
    Map<String, String> map = new LinkedHashMap<>();
    for (Map.Entry<String, JsonNode> entry : object.path(name).properties()) {
      String key = wellFormed(entry.getKey(), name(name));
      map.put(key, asText(entry.getValue(), name(name) + '.' + key));
    }
    return map;
  }

  /** Returns a field's full name, for an error. */
  String name(String field) {
    return path + field;
  }

  private <T> List<T> array(String name, BiFunction<JsonNode, String, T> reader) {
    JsonNode array = required(name);
    if (!array.isArray()) {
      throw wrong(name(name), "an array");
    }
    List<T> elements = new ArrayList<>();
    for (JsonNode element : array) {
      elements.add(reader.apply(element, name(name) + '[' + elements.size() + ']'));
    }
    return elements;
  }

  private JsonNode required(String name) {
    if (!has(name)) {
      throw Refusal.invalidArgument(name(name) + " is required");
    }
    return object.get(name);
  }

  private static String asText(JsonNode value, String name) {
    if (!value.isTextual()) {
      throw wrong(name, "a string");
    }
    return wellFormed(value.textValue(), name);
  }

  /** Encoding would turn a lone surrogate into {@code ?}, which names another key. */
  private static String wellFormed(String text, String name) {
    for (int i = 0; i < text.length(); ) {
      int codePoint = text.codePointAt(i);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw wrong(name, "Unicode text, with no lone surrogate");
      }
      i += Character.charCount(codePoint);
    }
    return text;
  }

  static Refusal wrong(String name, String expected) {
    return Refusal.invalidArgument(name + " must be " + expected);
  }
}
