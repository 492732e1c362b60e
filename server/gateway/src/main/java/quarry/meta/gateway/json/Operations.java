package quarry.meta.gateway.json;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.protocol.Writes;
import quarry.meta.protocol.wire.Admin;
import quarry.meta.protocol.wire.ClosePin;
import quarry.meta.protocol.wire.DeleteBucket;
import quarry.meta.protocol.wire.NodeAddress;
import quarry.meta.protocol.wire.PageForm;
import quarry.meta.protocol.wire.ReadIndex;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.ResetTime;
import quarry.meta.protocol.wire.Write;
import quarry.meta.protocol.wire.WriteSource;

/** The operations under {@code /v1/}, and how each one's fields become a native request. */
final class Operations {
  private static final Map<String, BiConsumer<Fields, Request.Builder>> BY_NAME = new TreeMap<>();
  private static final Set<String> WRITES = new HashSet<>();

  static {
    write("create-bucket", (in, out) -> out.setCreateBucket(WriteRequests.createBucket(in)));
    write("delete-bucket", (in, out) -> out.setDeleteBucket(DeleteBucket.getDefaultInstance()));
    write("update-bucket", (in, out) -> out.setUpdateBucket(WriteRequests.updateBucket(in)));
    objectWrite("put", (in, out) -> out.setPut(WriteRequests.put(in)));
    objectWrite("delete", (in, out) -> out.setDelete(WriteRequests.delete(in)));
    objectWrite("rename", (in, out) -> out.setRename(WriteRequests.rename(in)));
    objectWrite("copy", (in, out) -> WriteRequests.copy(in, out));
    write("patch", (in, out) -> out.setPatch(WriteRequests.patch(in)));
    objectWrite("batch", (in, out) -> out.setBatch(WriteRequests.batch(in, out.getBucket())));

    write("begin-upload", (in, out) -> out.setBeginUpload(UploadRequests.begin(in)));
    write("put-part", (in, out) -> out.setPutPart(UploadRequests.putPart(in)));
    write("complete-upload", (in, out) -> out.setCompleteUpload(UploadRequests.complete(in)));
    write("abort-upload", (in, out) -> out.setAbortUpload(UploadRequests.abort(in)));
    read("list-uploads", (in, out) -> out.setListUploads(UploadRequests.listUploads(in)));
    read("list-parts", (in, out) -> out.setListParts(UploadRequests.listParts(in)));
    read("stat", ReadRequests::stat);
    read("list-versions", (in, out) -> out.setListVersions(ReadRequests.listVersions(in)));
    read("stat-many", (in, out) -> out.setStatMany(ReadRequests.statMany(in)));
    read(
        "list",
        (in, out) -> out.setListObjects(ReadRequests.list(in)).setPageForm(PageForm.GROUPED_PAGE));
    read("summarize", (in, out) -> out.setSummarize(ReadRequests.summarize(in)));
    read("list-buckets", (in, out) -> out.setListBuckets(ReadRequests.listBuckets(in)));
    read("stat-bucket", (in, out) -> out.setStatBucket(ReadRequests.statBucket(in)));
    read("read-index", (in, out) -> out.setReadIndex(ReadIndex.getDefaultInstance()));
    read("birth-token", (in, out) -> out.setReadIndex(ReadIndex.newBuilder().setBirthToken(true)));
    read("open-pin", (in, out) -> out.setOpenPin(ReadRequests.openPin(in)));
    read("close-pin", (in, out) -> out.setClosePin(ClosePin.newBuilder().setPinId(in.id("pin"))));
    read("scan", (in, out) -> out.setScan(ReadRequests.scan(in)));
    read("changes", (in, out) -> ReadRequests.changes(in, out));

    admin(
        "add-voter",
        (in, out) ->
            out.setAddVoter(
                    NodeAddress.newBuilder().setId(in.text("id")).setAddress(in.text("address")))
                .setNoOldImages(in.flag("noOldImages")));
    admin("add-storage-class", (in, out) -> out.setAddStorageClass(in.text("name")));
    admin("remove-storage-class", (in, out) -> out.setRemoveStorageClass(in.text("name")));
    admin(
        "reset-time",
        (in, out) -> out.setResetTime(ResetTime.newBuilder().setWereRight(in.flag("wereRight"))));
    admin("remove-voter", (in, out) -> out.setRemoveVoter(in.text("id")));
    admin("transfer-leader", (in, out) -> out.setTransferLeader(in.textOrEmpty("id")));
  }

  private Operations() {}

  /** Returns the reader of an operation's body, or refuses an unknown name. */
  static Function<Fields, Request> reader(String name) {
    BiConsumer<Fields, Request.Builder> operation = BY_NAME.get(name);
    if (operation == null) {
      throw new Refusal(404, "UnknownOperation", "POST /v1/ takes one of " + BY_NAME.keySet());
    }
    return in -> {
      Request.Builder request = Request.newBuilder();
      request.setClusterId(in.textOrEmpty("clusterId"));
      if (in.has("historyId")) {
        request.setHistoryId(in.id("historyId"));
      }
      operation.accept(in, request);
      WriteRequests.markPutsWithoutAttributes(in, request);
      KindNames.markCallerWithoutVersions(in, request);
      if (Writes.looksLikeImport(request.getWrite())) {
        request.setWriteSource(WriteSource.FROM_CLIENT);
      }
      if (!request.hasAdmin() && !request.hasReadChanges()) {
        SessionField.read(in, request);
      }
      return request.build();
    };
  }

  private static void read(String name, BiConsumer<Fields, Request.Builder> operation) {
    BY_NAME.put(
        name,
        (in, request) -> {
          operation.accept(in, request);
          request.setMinIndex(in.numberOrZero("minIndex"));
          if (in.has("maxStalenessMs")) {
            request.setMaxStalenessMs(in.boundOrZero("maxStalenessMs"));
          }
        });
  }

  static boolean isWrite(String name) {
    return WRITES.contains(name);
  }

  private static void write(String name, BiConsumer<Fields, Write.Builder> operation) {
    WRITES.add(name);
    BY_NAME.put(
        name,
        (in, request) ->
            operation.accept(in, request.getWriteBuilder().setBucket(in.text("bucket"))));
  }

  private static void objectWrite(String name, BiConsumer<Fields, Write.Builder> operation) {
    write(
        name,
        operation.andThen(
            (in, out) ->
                out.setReturnPrevious(in.flag("returnPrevious"))
                    .setObjectModel(in.flag("objectModel"))));
  }

  private static void admin(String name, BiConsumer<Fields, Admin.Builder> operation) {
    BY_NAME.put(name, (in, request) -> operation.accept(in, request.getAdminBuilder()));
  }
}
