package quarry.meta.faults.workload;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import quarry.meta.client.Indexed;
import quarry.meta.client.QuarryException;
import quarry.meta.faults.history.Event;
import quarry.meta.faults.history.Freshness;
import quarry.meta.protocol.ChangeKinds;
import quarry.meta.protocol.FourthLevelFields;
import quarry.meta.protocol.wire.ErrorCode;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Request.OperationCase;

/**
 * Makes every kind of read at one node in turn, for the index of its answer alone; other actors
 * check contents. Native reads come from the schema, so a new one is made without being named here.
 */
final class Tour implements Actor {
  private static final Set<OperationCase> NOT_READS =
      Set.of(
          OperationCase.WRITE,
          OperationCase.GET_STATUS,
          OperationCase.DISCOVER,
          OperationCase.ADMIN,
          OperationCase.BOOTSTRAP,
          OperationCase.OPERATION_NOT_SET);

  /** Small pages, and pins that end at once. */
  private static final Set<String> SET_TO_ONE = Set.of("max_keys", "max_bytes", "lease_ms");

  private static final List<String> ALL_KINDS =
      List.of(
          "put",
          "delete",
          "create-bucket",
          "update-bucket",
          "delete-bucket",
          "upload",
          "parts-freed",
          "old-version");

  private final Caller caller;
  private final List<Function<Freshness, Long>> reads;
  private final RandomGenerator random;
  private int next;

  private Tour(Caller caller, List<Function<Freshness, Long>> reads, RandomGenerator random) {
    this.caller = caller;
    this.reads = reads;
    this.random = random;
  }

  /**
   * All but stats and lists of parts, whose key may be missing, and which other actors make.
   *
   * @param upgraded whether the cluster is at the newest format level, and so must serve every read
   */
  static Tour of(
      Caller caller,
      NativeApi api,
      boolean upgraded,
      String bucket,
      Witness witness,
      RandomGenerator random) {
    return new Tour(
        caller,
        Stream.of(OperationCase.values())
            .filter(operation -> !NOT_READS.contains(operation))
            .filter(operation -> operation != OperationCase.STAT)
            .filter(operation -> operation != OperationCase.STAT_MANY)
            .filter(operation -> operation != OperationCase.LIST_PARTS)
            .<Function<Freshness, Long>>map(
                operation ->
                    freshness ->
                        send(
                            api, upgraded, request(operation, bucket, witness.cursor()), freshness))
            .toList(),
        random);
  }

  /** The JSON reads that workers do not make, less those that need a pin. */
  static Tour of(
      Caller caller,
      JsonApi api,
      boolean upgraded,
      String bucket,
      Witness witness,
      RandomGenerator random) {
    return new Tour(
        caller,
        List.of(
            freshness -> api.send("stat-bucket", Map.of("bucket", bucket), freshness),
            freshness -> api.send("list-buckets", Map.of(), freshness),
            freshness -> api.send("read-index", Map.of(), freshness),
            freshness -> api.send("open-pin", Map.of("leaseMs", 1), freshness),
            freshness -> api.send("close-pin", Map.of("pin", "0000000000000001"), freshness),
            freshness ->
                api.send(
                    "changes",
                    Map.of(
                        "afterIndex",
                        witness.cursor(),
                        "trustIndex",
                        true,
                        "maxBytes",
                        1,
                        "objectModel",
                        true,
                        // Release 0.5.0 takes no knownKinds, and this bucket keeps no versions.
                        upgraded ? "knownKinds" : "bucket",
                        upgraded ? ALL_KINDS : bucket),
                    freshness)),
        random);
  }

  @Override
  public void step() {
    Function<Freshness, Long> read = reads.get(next);
    next = (next + 1) % reads.size();
    Freshness freshness = Worker.anyFreshness(random);
    caller.record(
        () -> new Indexed<>(read.apply(freshness), true),
        false,
        (call, _) -> new Event.Stat(call, freshness, "", List.of(), List.of()));
  }

  /** Before the upgrade, a read that needs it gives its turn to the simplest read. */
  private static long send(
      NativeApi api, boolean upgraded, Request.Builder read, Freshness freshness) {
    try {
      return api.send(read, freshness).getIndex();
    } catch (QuarryException e) {
      if (read.hasStatVersion() && e.code() == ErrorCode.NO_SUCH_KEY) {
        return e.index();
      } else if (upgraded
          || e.code() != ErrorCode.UPGRADE_REQUIRED
          || FourthLevelFields.refusalOf(read.build()) == null) {
        throw e;
      }
      return api.send(request(OperationCase.READ_INDEX, "", 0), freshness).getIndex();
    }
  }

  private static Request.Builder request(OperationCase operation, String bucket, long cursor) {
    Request.Builder request = Request.newBuilder();
    FieldDescriptor field = Request.getDescriptor().findFieldByNumber(operation.getNumber());
    Message.Builder read = request.newBuilderForField(field);
    for (FieldDescriptor part : field.getMessageType().getFields()) {
      if (part.getName().equals("bucket")) {
        read.setField(part, bucket);
      } else if (part.getName().equals("after_index")) {
        read.setField(part, cursor);
      } else if (part.getName().equals("object_model")) {
        read.setField(part, true);
      } else if (part.getName().equals("key")) {
        read.setField(part, ByteString.copyFromUtf8("absent"));
      } else if (part.getName().equals("known_kinds")) {
        ChangeKinds.OF_FOURTH_LEVEL.forEach(
            kind -> read.addRepeatedField(part, kind.getValueDescriptor()));
      } else if (SET_TO_ONE.contains(part.getName())) {
        read.setField(part, 1);
      }
    }
    return request.setField(field, read.build());
  }
}
