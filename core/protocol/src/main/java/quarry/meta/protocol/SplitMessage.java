package quarry.meta.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A message in wire form, with the values of one field taken out. User metadata takes twenty times
 * its size once it is parsed, so a message with many records is parsed one part at a time.
 *
 * @param parts the values of the field, in order. They share the message's bytes
 * @param rest the message without that field
 */
public record SplitMessage(List<ByteString> parts, ByteString rest) {
  /** Takes the number of a field whose values are messages, text or bytes. */
  public static SplitMessage of(ByteString message, int field) throws IOException {
    List<ByteString> parts = new ArrayList<>();
    ByteString rest = ByteString.EMPTY;
    CodedInputStream in = message.newCodedInput();
    int restFrom = 0;
    for (int at = 0, tag; (tag = in.readTag()) != 0; at = in.getTotalBytesRead()) {
      if (tag == (field << 3 | WireFormat.WIRETYPE_LENGTH_DELIMITED)) {
        int length = in.readRawVarint32();
        in.skipRawBytes(length);
        rest = rest.concat(message.substring(restFrom, at));
        restFrom = in.getTotalBytesRead();
        parts.add(message.substring(restFrom - length, restFrom));
      } else {
        in.skipField(tag);
      }
    }
    return new SplitMessage(parts, rest.concat(message.substring(restFrom)));
  }
}
