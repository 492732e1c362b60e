package quarry.meta.protocol;

import static quarry.meta.protocol.FieldRules.known;
import static quarry.meta.protocol.FieldRules.require;

import org.jspecify.annotations.Nullable;
import quarry.meta.protocol.wire.Admin;
import quarry.meta.protocol.wire.ListBuckets;
import quarry.meta.protocol.wire.ListObjects;
import quarry.meta.protocol.wire.Put;
import quarry.meta.protocol.wire.Reply;
import quarry.meta.protocol.wire.Request;
import quarry.meta.protocol.wire.Scan;
import quarry.meta.protocol.wire.StatMany;

/**
 * Everything that can be said against a request without looking at data. A request that passes is
 * within {@link Limits}, and its indexes and sizes are not negative as Java numbers. Its 32-bit
 * wishes (page sizes, waits, leases, staleness) are unsigned, and for the handler to cap.
 */
public final class Validation {
  private Validation() {}

  /** Returns the error to reply with, or null if the request is valid. Any thread. */
  public static @Nullable Reply check(Request request) {
    try {
      envelope(known(request));
      operation(request);
      return null;
    } catch (InvalidRequest e) {
      return e.reply();
    }
  }

  /** Checks one put, for a caller that gathers many into a batch and must name the bad one. */
  public static @Nullable Reply check(String bucket, Put put) {
    try {
      FieldRules.bucket(bucket);
      WriteRules.put(put);
      return null;
    } catch (InvalidRequest e) {
      return e.reply();
    }
  }

  private static void envelope(Request request) throws InvalidRequest {
    require(request.getMinIndex() >= 0, "minIndex must be from 0 to 2^63 - 1");
    FieldRules.label("clusterId", request.getClusterId(), Limits.ID_BYTES);
    if (request.hasWrite() || request.hasOpenPin()) {
      FieldRules.label("caller", request.getCaller(), Limits.ID_BYTES);
      FieldRules.label("sender", request.getSender(), Limits.ID_BYTES);
      FieldRules.label("callerKeyId", request.getCallerKeyId(), Limits.ID_BYTES);
      FieldRules.label("callerSecret", request.getCallerSecret(), Limits.ID_BYTES);
    }
    if (request.hasDecideBy()) {
      known(request.getDecideBy());
    }
    if (request.getCallerBucketsCount() > 0) {
      try {
        BucketPatterns.check(request.getCallerBucketsList());
      } catch (IllegalArgumentException e) {
        throw new InvalidRequest(String.valueOf(e.getMessage()));
      }
    }
    if (request.hasWriteId()) {
      WriteRules.id(known(request.getWriteId()));
    }
  }

  private static void operation(Request request) throws InvalidRequest {
    switch (request.getOperationCase()) {
      case STAT -> {
        FieldRules.bucket(known(request.getStat()).getBucket());
        FieldRules.key("key", request.getStat().getKey());
      }
      case STAT_MANY -> statMany(known(request.getStatMany()));
      case STAT_BUCKET -> FieldRules.bucket(known(request.getStatBucket()).getBucket());
      case LIST_OBJECTS -> listObjects(known(request.getListObjects()));
      case LIST_BUCKETS -> listBuckets(known(request.getListBuckets()));
      case WRITE -> WriteRules.write(known(request.getWrite()));
      case SCAN -> scan(known(request.getScan()));
      case READ_CHANGES ->
          require(
              known(request.getReadChanges()).getAfterIndex() >= 0,
              "afterIndex must be from 0 to 2^63 - 1");
      case ADMIN -> admin(known(request.getAdmin()));
      case OPEN_PIN -> known(request.getOpenPin());
      case CLOSE_PIN -> known(request.getClosePin());
      case READ_INDEX -> known(request.getReadIndex());
      case GET_STATUS -> known(request.getGetStatus());
      case DISCOVER -> known(request.getDiscover());
      case OPERATION_NOT_SET ->
          throw new InvalidRequest("The request names no operation that this node knows");
    }
  }

  private static void statMany(StatMany stat) throws InvalidRequest {
    FieldRules.bucket(stat.getBucket());
    WriteRules.count("keys", stat.getKeysCount());
    for (int i = 0; i < stat.getKeysCount(); i++) {
      try {
        FieldRules.key("key", stat.getKeys(i));
      } catch (InvalidRequest e) {
        throw e.within("keys[" + i + "]");
      }
    }
  }

  private static void listObjects(ListObjects list) throws InvalidRequest {
    FieldRules.bucket(list.getBucket());
    FieldRules.utf8("prefix", list.getPrefix(), Limits.LIST_TERM_BYTES);
    FieldRules.utf8("delimiter", list.getDelimiter(), Limits.LIST_TERM_BYTES);
    FieldRules.utf8("startAfter", list.getStartAfter(), Limits.LIST_TERM_BYTES);
    FieldRules.label("continuationToken", list.getContinuationToken(), Limits.TOKEN_BYTES);
  }

  private static void listBuckets(ListBuckets list) throws InvalidRequest {
    FieldRules.label("prefix", list.getPrefix(), Limits.LIST_TERM_BYTES);
    FieldRules.label("startAfter", list.getStartAfter(), Limits.LIST_TERM_BYTES);
  }

  private static void scan(Scan scan) throws InvalidRequest {
    FieldRules.length("from", scan.getFrom().size(), Limits.TOKEN_BYTES);
    FieldRules.length("to", scan.getTo().size(), Limits.TOKEN_BYTES);
  }

  private static void admin(Admin admin) throws InvalidRequest {
    switch (admin.getActionCase()) {
      case ADD_VOTER -> {
        nodeId(known(admin.getAddVoter()).getId());
        try {
          Addresses.parse(admin.getAddVoter().getAddress());
        } catch (IllegalArgumentException e) {
          throw new InvalidRequest(String.valueOf(e.getMessage()));
        }
      }
      case REMOVE_VOTER -> nodeId(admin.getRemoveVoter());
      case TRANSFER_LEADER ->
          FieldRules.label("The voter's id", admin.getTransferLeader(), Limits.ID_BYTES);
      case ADD_STORAGE_CLASS -> storageClass(admin.getAddStorageClass());
      case REMOVE_STORAGE_CLASS -> storageClass(admin.getRemoveStorageClass());
      case RESET_TIME -> known(admin.getResetTime());
      case UPGRADE -> require(admin.getUpgrade() > 0, "The format level must be at least 1");
      case ROTATE_SECRET -> known(admin.getRotateSecret());
      case ACTION_NOT_SET -> throw new InvalidRequest("The request names no known admin action");
      default -> {}
    }
  }

  private static void storageClass(String name) throws InvalidRequest {
    require(!name.isEmpty(), "The storage class is empty");
    FieldRules.label("The storage class", name, Limits.STORAGE_CLASS_BYTES);
  }

  private static void nodeId(String id) throws InvalidRequest {
    require(!id.isEmpty(), "The voter's id is empty");
    FieldRules.label("The voter's id", id, Limits.ID_BYTES);
  }
}
