package quarry.meta.namespace;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import quarry.meta.namespace.codec.MalformedException;
import quarry.meta.protocol.ChangeKinds;
import quarry.meta.protocol.wire.Change;
import quarry.meta.protocol.wire.ChangePage;
import quarry.meta.protocol.wire.Request;

/** Stands in for a reader of the change stream. */
public final class LoggedChanges {
  private LoggedChanges() {}

  /** Returns one payload's changes, of which there may be none. */
  public static List<Change> of(ByteString payload) {
    Request.Builder read = Request.newBuilder();
    read.getReadChangesBuilder().setObjectModel(true).addAllKnownKinds(ChangeKinds.OF_FOURTH_LEVEL);
    Changes page = new Changes(2 * payload.size(), ChangeFilter.of(read.build()), false);
    page.add(1, 0, payload);
    try {
      return ChangePage.parseFrom(page.finish()).getEntriesList().stream()
          .flatMap(entry -> entry.getChangesList().stream())
          .toList();
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("a logged change is invalid: " + e.getMessage());
    }
  }
}
