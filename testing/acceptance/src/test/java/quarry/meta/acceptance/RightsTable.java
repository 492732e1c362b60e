package quarry.meta.acceptance;

import com.google.protobuf.TextFormat;
import java.util.List;
import java.util.stream.Stream;
import quarry.meta.protocol.wire.Request;
import quarry.meta.security.Role;

/** Every operation, the least role that may ask it, and what its JSON form is. */
final class RightsTable {
  /** The buckets of the limited credentials. Every other name has "hidden" in it. */
  static final List<String> PATTERNS = List.of("acme-*", "shared");

  static final String OWN = "acme-logs";
  static final String OTHER = "shared-hidden";

  /** A kind of credential. */
  record Caller(String name, Role role, List<String> buckets) {}

  static final List<Caller> CALLERS =
      List.of(
          new Caller("reader", Role.READ, List.of()),
          new Caller("writer", Role.WRITE, List.of()),
          new Caller("admin", Role.ADMIN, List.of()),
          new Caller("listener", Role.LISTENER, List.of()),
          new Caller("voter-1", Role.VOTER, List.of()),
          new Caller("limited-reader", Role.READ, PATTERNS),
          new Caller("limited-writer", Role.WRITE, PATTERNS));

  /**
   * One operation. In both forms BUCKET stands for a bucket's name. None changes an object.
   *
   * @param json the name of the JSON operation, a space and its body; empty if there is none
   */
  record Row(Role least, String wire, String json) {
    Request request(String bucket) {
      try {
        return TextFormat.parse(wire.replace("BUCKET", bucket), Request.class);
      } catch (TextFormat.ParseException e) {
        throw new AssertionError(wire, e);
      }
    }

    String jsonName() {
      return json.substring(0, Math.max(0, json.indexOf(' ')));
    }

    String jsonBody(String bucket) {
      return json.substring(json.indexOf(' ')).replace('\'', '"').replace("BUCKET", bucket);
    }

    boolean isOpenTo(Caller caller, String bucket) {
      boolean byRole =
          switch (least) {
            case READ -> true;
            case WRITE -> caller.role() != Role.READ;
            default -> caller.role() == Role.ADMIN;
          };
      boolean withinLimits =
          wire.contains("BUCKET")
              ? bucket.equals(OWN)
                  && Stream.of("complete: true", "owner:", "quota_", "reserve_")
                      .noneMatch(wire::contains)
              : !wire.contains("full_entries");
      return byRole && (caller.buckets().isEmpty() || withinLimits);
    }

    @Override
    public String toString() {
      return wire;
    }
  }

  static final List<Row> ROWS =
      List.of(
          read("stat {bucket: 'BUCKET' key: 'k'}", "stat {'bucket': 'BUCKET', 'key': 'k'}"),
          read(
              "stat_many {bucket: 'BUCKET' keys: 'k'}",
              "stat-many {'bucket': 'BUCKET', 'keys': ['k']}"),
          read("stat_bucket {bucket: 'BUCKET'}", "stat-bucket {'bucket': 'BUCKET'}"),
          read("list_objects {bucket: 'BUCKET'}", "list {'bucket': 'BUCKET'}"),
          read("read_tombstones {bucket: 'BUCKET' keys: 'k'}", ""),
          read("read_key_ranges {}", ""),
          read("list_buckets {}", "list-buckets {}"),
          read("open_pin {ranges: 8 lease_ms: 1}", "open-pin {'ranges': 8, 'leaseMs': 1}"),
          read(
              "open_pin {ranges: 8 lease_ms: 1 bucket: 'BUCKET'}",
              "open-pin {'ranges': 8, 'leaseMs': 1, 'bucket': 'BUCKET'}"),
          read("summarize {bucket: 'BUCKET'}", "summarize {'bucket': 'BUCKET'}"),
          read(
              "list_objects {bucket: 'BUCKET' glob: '*'}",
              "list {'bucket': 'BUCKET', 'glob': '*'}"),
          read("close_pin {pin_id: 1}", "close-pin {'pin': '0000000000000001'}"),
          read("scan {}", "scan {'pin': '0000000000000001'}"),
          read("scan {usage_only: true}", ""),
          read("scan {} caller_buckets: 'shared-*'", ""),
          read("read_changes {}", "changes {'objectModel': true, 'afterIndex': 0}"),
          // Once the table has begun an upload, only these two get any changes.
          read("read_changes {object_model: true}", ""),
          read("read_changes {object_model: true bucket: 'BUCKET'}", ""),
          read("read_changes {full_entries: true}", ""),
          read(
              "read_changes {bucket: 'BUCKET'}",
              "changes {'objectModel': true, 'afterIndex': 0, 'bucket': 'BUCKET'}"),
          read("read_index {}", "read-index {}"),
          read("read_index {birth_token: true}", "birth-token {}"),
          read("get_status {tree: true}", ""),
          read("discover {}", ""),
          write(
              "put {record {key: 'k' etag: 'e'}}",
              "put {'bucket': 'BUCKET', 'key': 'k', 'size': 1, 'etag': 'e'}"),
          write("delete {key: 'x'}", "delete {'bucket': 'BUCKET', 'key': 'x'}"),
          write("rename {key: 'x' to: 'y'}", "rename {'bucket': 'BUCKET', 'key': 'x', 'to': 'y'}"),
          write(
              "batch {ops {delete {key: 'x'}}}",
              "batch {'bucket': 'BUCKET', 'ops': [{'op': 'delete', 'key': 'x'}]}"),
          write("create_bucket {}", "create-bucket {'bucket': 'BUCKET'}"),
          write(
              "update_bucket {complete: true}",
              "update-bucket {'bucket': 'BUCKET', 'complete': true}"),
          write(
              "update_bucket {complete: false}",
              "update-bucket {'bucket': 'BUCKET', 'complete': false}"),
          write("update_bucket {owner: ''}", ""),
          write("update_bucket {reserve_version_ids: 1}", ""),
          write("update_bucket {quota_bytes: -1}", ""),
          write("create_bucket {initial {quota_objects: -1}}", ""),
          write(
              "copy {from_bucket: '" + OWN + "' key: 'x' to: 'y'}",
              "copy {'bucket': '" + OWN + "', 'key': 'x', 'toBucket': 'BUCKET', 'to': 'y'}"),
          write("patch {key: 'x'}", "patch {'bucket': 'BUCKET', 'key': 'x', 'attributes': ''}"),
          new Row(
              Role.WRITE,
              "write {bucket: '" + OWN + "' batch {ops {bucket: 'BUCKET' delete {key: 'x'}}}}",
              ""),
          new Row(
              Role.WRITE,
              "write {bucket: 'BUCKET' batch {ops {bucket: '"
                  + OWN
                  + "' check {key: 'x' if_absent: true}}}}",
              ""),
          new Row(
              Role.WRITE,
              "write {bucket: '" + OWN + "' copy {from_bucket: 'BUCKET' key: 'x' to: 'y'}}",
              "copy {'bucket': 'BUCKET', 'key': 'x', 'toBucket': '" + OWN + "', 'to': 'y'}"),
          write(
              "begin_upload {record {key: 'x'}}",
              "begin-upload {'bucket': 'BUCKET', 'key': 'x', 'storageClass': 'STANDARD'}"),
          write(
              "put_part {key: 'x' upload_id: 1 part {number: 1}}",
              "put-part {'bucket': 'BUCKET', 'key': 'x', 'uploadId': '1', 'partNumber': 1, 'size':"
                  + " 1, 'etag': 'e'}"),
          write(
              "complete_upload {key: 'x' upload_id: 1 parts {number: 1}}",
              "complete-upload {'bucket': 'BUCKET', 'key': 'x', 'uploadId': '1', 'etag': 'e',"
                  + " 'parts': [{'partNumber': 1, 'etag': 'e'}]}"),
          write(
              "abort_upload {key: 'x' upload_id: 1}",
              "abort-upload {'bucket': 'BUCKET', 'key': 'x', 'uploadId': '1'}"),
          read("list_versions {bucket: 'BUCKET'}", "list-versions {'bucket': 'BUCKET'}"),
          read(
              "stat_version {bucket: 'BUCKET' key: 'k'}",
              "stat {'bucket': 'BUCKET', 'key': 'k', 'versionId': 'null'}"),
          read("list_uploads {bucket: 'BUCKET'}", "list-uploads {'bucket': 'BUCKET'}"),
          read(
              "list_parts {bucket: 'BUCKET' key: 'k'}",
              "list-parts {'bucket': 'BUCKET', 'key': 'k'}"),
          write("begin_migration {}", ""),
          write("finish_migration {}", ""),
          write("delete_bucket {}", "delete-bucket {'bucket': 'BUCKET'}"),
          new Row(Role.WRITE, "write {open_session {}}", ""),
          new Row(Role.WRITE, "write {close_session {}}", ""),
          new Row(Role.ADMIN, "bootstrap {}", ""),
          admin("add_voter {}", "add-voter {'id': '', 'address': ''}"),
          admin("remove_voter: ''", "remove-voter {'id': ''}"),
          admin("transfer_leader: 'nobody'", "transfer-leader {'id': 'nobody'}"),
          admin("revocations: 'unsigned'", ""),
          admin("rotate_secret {}", ""),
          admin("upgrade: 0", ""),
          admin("add_storage_class: ''", "add-storage-class {'name': ''}"),
          admin("remove_storage_class: ''", "remove-storage-class {'name': ''}"),
          admin("reset_time {}", "reset-time {}"));

  private RightsTable() {}

  private static Row read(String wire, String json) {
    return new Row(Role.READ, wire, json);
  }

  private static Row write(String kind, String json) {
    return new Row(Role.WRITE, "write {bucket: 'BUCKET' " + kind + "}", json);
  }

  private static Row admin(String action, String json) {
    return new Row(Role.ADMIN, "admin {" + action + "}", json);
  }
}
