package quarry.meta.simulation.check;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.List;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.ListParts;
import quarry.meta.protocol.wire.Part;
import quarry.meta.protocol.wire.PartPage;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.UploadPage;
import quarry.meta.simulation.world.Violation;

/** A listing of uploads, or of an object's parts, is the model's at its index. */
final class ExactParts {
  private ExactParts() {}

  static void check(ServedRead read, History history) {
    Request request = read.request();
    if (read.reply().getError() != ErrorCode.OK
        || !(request.hasListParts() || request.hasListUploads())) {
      return;
    }
    History.Contents contents = history.contentsAt(read.reply().getIndex());
    ListParts list = request.getListParts();
    List<String> expected =
        request.hasListParts()
            ? contents.uploads().partsOf(contents.get(list.getBucket(), list.getKey())).stream()
                .map(ExactParts::describe)
                .toList()
            : contents
                .uploads()
                .in(request.getListUploads().getBucket())
                .map(upload -> upload.id() + ": " + upload.bytes())
                .toList();
    List<String> told = told(request, read.reply().getBody());
    Violation.unless(
        told.equals(expected),
        ModelUploads.NAME,
        () -> "%s answered %s with %s, and not %s".formatted(read.node(), request, told, expected));
  }

  private static List<String> told(Request request, ByteString body) {
    try {
      return request.hasListParts()
          ? PartPage.parseFrom(body).getPartsList().stream().map(ExactParts::describe).toList()
          : UploadPage.parseFrom(body).getUploadsList().stream()
              .map(upload -> upload.getUploadId() + ": " + upload.getSize())
              .toList();
    } catch (InvalidProtocolBufferException e) {
      throw new IllegalStateException(e);
    }
  }

  private static String describe(Part part) {
    return part.getNumber() + ": " + part.getSize() + " at " + part.getLocation().toStringUtf8();
  }
}
