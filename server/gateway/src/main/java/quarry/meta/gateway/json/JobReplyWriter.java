package quarry.meta.gateway.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Map;
import quarry.meta.gateway.http.ListedPage;
import quarry.meta.protocol.SplitMessage;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.Pin;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.StatResults;
import quarry.meta.protocol.wire.SummaryPage;

/** Writes the reply to a {@link JobCall}, with only what S3 shows of an object. */
public final class JobReplyWriter {
  /** Knows what the store's HEAD of an object tells every caller. */
  public interface Heads {
    /** Returns the fields that a stat has beyond a listing's. */
    Map<String, String> shownOf(ObjectRecord record);
  }

  private final JsonGenerator out;
  private final JsonReplyWriter parts;
  private final Heads heads;

  JobReplyWriter(JsonGenerator out, Heads heads) {
    this.out = out;
    this.parts = new JsonReplyWriter(out);
    this.heads = heads;
  }

  void write(Request request, ByteString body) throws IOException {
    switch (request.getOperationCase()) {
      case STAT -> {
        out.writeFieldName("object");
        stat(request.getStat().getKey(), ObjectRecord.parseFrom(body));
      }
      case STAT_MANY ->
          parts.recordsOrNulls(
              "objects",
              request.getStatMany().getKeysList(),
              SplitMessage.of(body, StatResults.RESULTS_FIELD_NUMBER).parts(),
              this::stat);
      case LIST_OBJECTS -> parts.page(ListedPage.of(body), this::listed);
      case SUMMARIZE -> parts.summary(SummaryPage.parseFrom(body));
      case OPEN_PIN -> parts.pinAndRanges(Pin.parseFrom(body));
      default -> {} // The index says it all.
    }
  }

  private void stat(ByteString key, ObjectRecord record) throws IOException {
    out.writeStartObject();
    parts.s3Fields(key, record);
    for (Map.Entry<String, String> field : heads.shownOf(record).entrySet()) {
      out.writeStringField(field.getKey(), field.getValue());
    }
    out.writeEndObject();
  }

  private void listed(ListedPage page) throws IOException {
    out.writeStartObject();
    parts.s3Fields(page);
    out.writeEndObject();
  }
}
