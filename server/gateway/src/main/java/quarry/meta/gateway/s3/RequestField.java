package quarry.meta.gateway.s3;

import static quarry.meta.gateway.s3.Operation.ABORT_UPLOAD;
import static quarry.meta.gateway.s3.Operation.COMPLETE_UPLOAD;
import static quarry.meta.gateway.s3.Operation.COPY_OBJECT;
import static quarry.meta.gateway.s3.Operation.COPY_PART;
import static quarry.meta.gateway.s3.Operation.CREATE_BUCKET;
import static quarry.meta.gateway.s3.Operation.CREATE_UPLOAD;
import static quarry.meta.gateway.s3.Operation.DELETE_OBJECT;
import static quarry.meta.gateway.s3.Operation.DELETE_OBJECTS;
import static quarry.meta.gateway.s3.Operation.GET_LOCATION;
import static quarry.meta.gateway.s3.Operation.GET_OBJECT;
import static quarry.meta.gateway.s3.Operation.GET_VERSIONING;
import static quarry.meta.gateway.s3.Operation.HEAD_BUCKET;
import static quarry.meta.gateway.s3.Operation.HEAD_OBJECT;
import static quarry.meta.gateway.s3.Operation.LIST_BUCKETS;
import static quarry.meta.gateway.s3.Operation.LIST_OBJECTS;
import static quarry.meta.gateway.s3.Operation.LIST_OBJECTS_V2;
import static quarry.meta.gateway.s3.Operation.LIST_PARTS;
import static quarry.meta.gateway.s3.Operation.LIST_UPLOADS;
import static quarry.meta.gateway.s3.Operation.LIST_VERSIONS;
import static quarry.meta.gateway.s3.Operation.PUT_OBJECT;
import static quarry.meta.gateway.s3.Operation.PUT_VERSIONING;
import static quarry.meta.gateway.s3.Operation.UPLOAD_PART;

import io.netty.handler.codec.DefaultHeadersImpl;
import io.netty.handler.codec.UnsupportedValueConverter;
import io.netty.util.AsciiString;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.protocol.Texts;

/**
 * Every header and parameter that a request may have, and the operations that take it.
 *
 * <p>Whatever this table does not allow is refused: every other parameter, every other {@code
 * x-amz-} header, and a row's header on another operation. Ignoring one can run another operation,
 * as {@code ?tagging} on a DELETE would delete the object. Headers outside the table, such as
 * {@code User-Agent}, mean nothing to S3. Operations see a request only through these rows.
 */
enum RequestField {
  // What selects an operation.
  DELETE(parameter("delete", DELETE_OBJECTS).only("")),
  LIST_TYPE(parameter("list-type", LIST_OBJECTS_V2)),
  VERSIONS(parameter("versions", LIST_VERSIONS).only("")),
  UPLOADS(parameter("uploads", LIST_UPLOADS, CREATE_UPLOAD).only("")),
  UPLOAD_ID(
      parameter("uploadId", LIST_PARTS, UPLOAD_PART, COPY_PART, COMPLETE_UPLOAD, ABORT_UPLOAD)),
  LOCATION(parameter("location", GET_LOCATION).only("")),
  VERSIONING(parameter("versioning", GET_VERSIONING, PUT_VERSIONING).only("")),

  // Listings.
  PREFIX(
      parameter(
          "prefix", LIST_UPLOADS, LIST_OBJECTS, LIST_OBJECTS_V2, LIST_VERSIONS, LIST_BUCKETS)),
  DELIMITER(parameter("delimiter", LIST_UPLOADS, LIST_OBJECTS, LIST_OBJECTS_V2, LIST_VERSIONS)),
  ENCODING_TYPE(
      parameter("encoding-type", LIST_UPLOADS, LIST_OBJECTS, LIST_OBJECTS_V2, LIST_VERSIONS)),
  MAX_KEYS(parameter("max-keys", LIST_OBJECTS, LIST_OBJECTS_V2, LIST_VERSIONS)),
  MARKER(parameter("marker", LIST_OBJECTS)),
  START_AFTER(parameter("start-after", LIST_OBJECTS_V2)),
  FETCH_OWNER(parameter("fetch-owner", LIST_OBJECTS_V2).only("true", "false")),
  CONTINUATION_TOKEN(parameter("continuation-token", LIST_OBJECTS_V2, LIST_BUCKETS)),
  KEY_MARKER(parameter("key-marker", LIST_UPLOADS, LIST_VERSIONS)),
  VERSION_ID_MARKER(parameter("version-id-marker", LIST_VERSIONS)),
  UPLOAD_ID_MARKER(parameter("upload-id-marker", LIST_UPLOADS)),
  MAX_UPLOADS(parameter("max-uploads", LIST_UPLOADS)),
  PART_NUMBER_MARKER(parameter("part-number-marker", LIST_PARTS)),
  MAX_PARTS(parameter("max-parts", LIST_PARTS)),
  MAX_BUCKETS(parameter("max-buckets", LIST_BUCKETS)),

  // Conditions, and parts of objects.
  EXPECTED_OWNER(header("x-amz-expected-bucket-owner", Operation.values())),
  IF_MATCH(
      header(
          "if-match",
          HEAD_OBJECT,
          GET_OBJECT,
          PUT_OBJECT,
          COPY_OBJECT,
          DELETE_OBJECT,
          COMPLETE_UPLOAD)),
  IF_NONE_MATCH(
      header("if-none-match", HEAD_OBJECT, GET_OBJECT, PUT_OBJECT, COPY_OBJECT, COMPLETE_UPLOAD)),
  IF_MODIFIED_SINCE(header("if-modified-since", HEAD_OBJECT, GET_OBJECT)),
  IF_UNMODIFIED_SINCE(header("if-unmodified-since", HEAD_OBJECT, GET_OBJECT)),
  IF_RANGE(header("if-range", HEAD_OBJECT, GET_OBJECT)),
  RANGE(header("range", HEAD_OBJECT, GET_OBJECT)),
  PART_NUMBER(parameter("partNumber", HEAD_OBJECT, GET_OBJECT, UPLOAD_PART, COPY_PART)),
  OBJECT_SIZE(header("x-amz-mp-object-size", COMPLETE_UPLOAD)),
  VERSION_ID(parameter("versionId", HEAD_OBJECT, GET_OBJECT, DELETE_OBJECT)),

  // Headers that the caller wants in the reply.
  RESPONSE_CACHE_CONTROL(parameter("response-cache-control", HEAD_OBJECT, GET_OBJECT)),
  RESPONSE_CONTENT_DISPOSITION(parameter("response-content-disposition", HEAD_OBJECT, GET_OBJECT)),
  RESPONSE_CONTENT_ENCODING(parameter("response-content-encoding", HEAD_OBJECT, GET_OBJECT)),
  RESPONSE_CONTENT_LANGUAGE(parameter("response-content-language", HEAD_OBJECT, GET_OBJECT)),
  RESPONSE_CONTENT_TYPE(parameter("response-content-type", HEAD_OBJECT, GET_OBJECT)),
  RESPONSE_EXPIRES(parameter("response-expires", HEAD_OBJECT, GET_OBJECT)),

  // What a put stores. Clients give other requests a content type too, with or without a body.
  CONTENT_TYPE(header("content-type", Operation.values())),
  STORAGE_CLASS(header("x-amz-storage-class", PUT_OBJECT, COPY_OBJECT, CREATE_UPLOAD)),
  METADATA(header("x-amz-meta-*", PUT_OBJECT, COPY_OBJECT, CREATE_UPLOAD)),

  // What a copy reads.
  COPY_SOURCE(header("x-amz-copy-source", COPY_OBJECT, COPY_PART)),
  SOURCE_RANGE(header("x-amz-copy-source-range", COPY_PART)),
  SOURCE_IF_MATCH(header("x-amz-copy-source-if-match", COPY_OBJECT, COPY_PART)),
  SOURCE_IF_NONE_MATCH(header("x-amz-copy-source-if-none-match", COPY_OBJECT, COPY_PART)),
  SOURCE_IF_MODIFIED_SINCE(header("x-amz-copy-source-if-modified-since", COPY_OBJECT, COPY_PART)),
  SOURCE_IF_UNMODIFIED_SINCE(
      header("x-amz-copy-source-if-unmodified-since", COPY_OBJECT, COPY_PART)),
  METADATA_DIRECTIVE(header("x-amz-metadata-directive", COPY_OBJECT).only("COPY", "REPLACE")),

  // No object has annotations, and only attributes can hold tags. See ObjectCopy.
  TAGGING_DIRECTIVE(header("x-amz-tagging-directive", COPY_OBJECT).only("COPY", "REPLACE")),
  ANNOTATION_DIRECTIVE(
      header("x-amz-object-annotation-directive", COPY_OBJECT).only("COPY", "EXCLUDE")),

  // The body's framing and hashes. They are checked even where the body must be empty.
  CONTENT_SHA256(header(Signature.PAYLOAD_HEADER, Operation.values())),
  CONTENT_MD5(header("content-md5", Operation.values())),
  CHECKSUMS(header(BodyChecksum.HEADER_PREFIX + "*", Operation.values())),
  SDK_CHECKSUM_ALGORITHM(header("x-amz-sdk-checksum-algorithm", Operation.values())),
  CHECKSUM_ALGORITHM(header("x-amz-checksum-algorithm", Operation.values())),
  TRAILER(header("x-amz-trailer", Operation.values())),
  DECODED_LENGTH(header("x-amz-decoded-content-length", Operation.values())),
  CONTENT_ENCODING(
      header("content-encoding", Operation.values()).only("aws-chunked", "identity", "")),
  TRANSFER_ENCODING(header("transfer-encoding", Operation.values()).only("chunked", "identity")),

  // Settings with the values that ask for what happens here anyway.
  ACL(
      header("x-amz-acl", PUT_OBJECT, COPY_OBJECT, CREATE_UPLOAD, CREATE_BUCKET)
          .only("private", "bucket-owner-full-control", "")),
  OBJECT_OWNERSHIP(header("x-amz-object-ownership", CREATE_BUCKET).only("BucketOwnerEnforced")),
  OBJECT_LOCK(header("x-amz-bucket-object-lock-enabled", CREATE_BUCKET).only("false")),
  BUCKET_NAMESPACE(header("x-amz-bucket-namespace", CREATE_BUCKET).only("global")),
  BUCKET_REGION(parameter("bucket-region", LIST_BUCKETS).only(BucketReads.REGION)),
  CHECKSUM_TYPE(header("x-amz-checksum-type", PUT_OBJECT).only("FULL_OBJECT")),
  REQUEST_PAYER(header("x-amz-request-payer", Operation.values()).only("requester")),
  SECURITY_TOKEN(header("x-amz-security-token", Operation.values()).only("")),

  /** See {@link RestoreStatus}. */
  OPTIONAL_ATTRIBUTES(
      header("x-amz-optional-object-attributes", LIST_OBJECTS, LIST_OBJECTS_V2, LIST_VERSIONS)
          .only("RestoreStatus")),

  // These ask about what no object has: a stored checksum, a retention, a cached copy.
  CHECKSUM_MODE(header("x-amz-checksum-mode", HEAD_OBJECT, GET_OBJECT).only("ENABLED")),
  BYPASS_RETENTION(
      header("x-amz-bypass-governance-retention", DELETE_OBJECT, DELETE_OBJECTS)
          .only("true", "false")),
  CACHE_CONTROL(
      header(
          "cache-control",
          HEAD_OBJECT,
          GET_OBJECT,
          HEAD_BUCKET,
          LIST_OBJECTS,
          LIST_OBJECTS_V2,
          LIST_VERSIONS,
          LIST_BUCKETS,
          LIST_UPLOADS,
          LIST_PARTS,
          GET_LOCATION,
          GET_VERSIONING)),

  /** An SDK gives every attempt at one call the same id. */
  INVOCATION_ID(header("amz-sdk-invocation-id", Operation.values())),

  /** Numbers those attempts, as in {@code attempt=2; max=3}. */
  SDK_REQUEST(header("amz-sdk-request", Operation.values())),

  // What clients say about themselves. The date is the signature's.
  DATE(header("x-amz-date", Operation.values())),
  API_VERSION(header("x-amz-api-version", Operation.values())),
  USER_AGENT(header("x-amz-user-agent", Operation.values())),
  ACCEPTED_TRAILERS(header("x-amz-te", Operation.values())),
  OPERATION_HINT(parameter("x-id", Operation.values())),

  // HTTP's headers that no node takes, since they would be lost.
  CONTENT_DISPOSITION(header("content-disposition")),
  CONTENT_LANGUAGE(header("content-language")),
  CONTENT_RANGE(header("content-range")),
  EXPIRES(header("expires")),
  HTTP_TRAILER(header("trailer"));

  static final String S3_HEADER_PREFIX = "x-amz-";

  /** What a store keeps with an object's user metadata, and sends back in each read. */
  static final List<RequestField> RECORDED_BY_STORE =
      List.of(CACHE_CONTROL, CONTENT_DISPOSITION, CONTENT_ENCODING, CONTENT_LANGUAGE, EXPIRES);

  /**
   * One row.
   *
   * @param name in lower case for a header; a final {@code *} stands for any ending
   * @param values the only ones allowed, in any case; empty for any
   */
  private record Rule(
      String name, boolean isHeader, Set<Operation> operations, List<String> values) {
    Rule only(String... allowed) {
      return new Rule(name, isHeader, operations, List.of(allowed));
    }
  }

  /** Finds a name in any case, by the hash that Netty has already taken of it. Never changed. */
  private static final DefaultHeadersImpl<CharSequence, RequestField> HEADERS =
      new DefaultHeadersImpl<>(
          AsciiString.CASE_INSENSITIVE_HASHER,
          UnsupportedValueConverter.instance(),
          name -> {},
          /* arraySizeHint= */ 128,
          field -> {});

  private static final Map<String, RequestField> PARAMETERS = new HashMap<>();

  static {
    for (RequestField field : values()) {
      if (field.rule.isHeader) {
        HEADERS.add(AsciiString.cached(field.rule.name), field);
      } else {
        PARAMETERS.put(field.rule.name, field);
      }
    }
  }

  @SuppressWarnings("ImmutableEnumChecker") // Its collections cannot be modified.
  private final Rule rule;

  RequestField(Rule rule) {
    this.rule = rule;
  }

  private static Rule header(String name, Operation... operations) {
    return new Rule(name, true, Set.of(operations), List.of());
  }

  private static Rule parameter(String name, Operation... operations) {
    return new Rule(name, false, Set.of(operations), List.of());
  }

  /** Returns a header's row, or null if it means nothing to S3. Refuses an unknown one of S3's. */
  static @Nullable RequestField ofHeader(CharSequence name) {
    RequestField field = HEADERS.get(name);
    if (field != null || !isS3Header(name)) {
      return field;
    } else if (startsWith(name, UserMetadata.PREFIX)) {
      return METADATA;
    } else if (startsWith(name, BodyChecksum.HEADER_PREFIX)) {
      return CHECKSUMS;
    }
    throw Refusal.notImplemented("the header " + name.toString().toLowerCase(Locale.ROOT));
  }

  static boolean isS3Header(CharSequence name) {
    return name.length() > 1 && name.charAt(1) == '-' && startsWith(name, S3_HEADER_PREFIX);
  }

  private static boolean startsWith(CharSequence headerName, String prefix) {
    return AsciiString.regionMatchesAscii(headerName, true, 0, prefix, 0, prefix.length());
  }

  static RequestField ofParameter(String name) {
    RequestField field = PARAMETERS.get(name);
    if (field == null) {
      throw Refusal.notImplemented("the parameter or subresource " + Texts.quote(name));
    }
    return field;
  }

  /** Refuses unless the operation takes this field with this value. */
  void check(Operation operation, String value) {
    if (!rule.operations.contains(operation)) {
      throw Refusal.notImplemented(this + " in " + operation);
    }
    if (!rule.values.isEmpty() && rule.values.stream().noneMatch(value::equalsIgnoreCase)) {
      // The value is not shown, since it may be a secret.
      throw Refusal.notImplemented("this value of " + this + "; it takes " + shownValues());
    }
  }

  /** Whether a store takes this field, with any value, though a node does not. */
  boolean isTakenByStore(Operation operation) {
    return this == CHECKSUM_TYPE
        ? operation == CREATE_UPLOAD || operation == COMPLETE_UPLOAD
        : RECORDED_BY_STORE.contains(this)
            && (operation == PUT_OBJECT || operation == COPY_OBJECT || operation == CREATE_UPLOAD);
  }

  private String shownValues() {
    return String.join(" or ", rule.values.stream().map(Texts::quote).toList());
  }

  /** Whether the row stands for every header that begins with its name. */
  boolean isFamily() {
    return this == METADATA || this == CHECKSUMS;
  }

  /** Whether HTTP lets a repeated header stand for a list of its values. */
  boolean isList() {
    return this == IF_MATCH
        || this == IF_NONE_MATCH
        || this == METADATA
        || this == CACHE_CONTROL
        || this == CONTENT_ENCODING
        || this == INVOCATION_ID;
  }

  /** Returns the name as it is sent. */
  @Override
  public String toString() {
    return rule.name;
  }
}
