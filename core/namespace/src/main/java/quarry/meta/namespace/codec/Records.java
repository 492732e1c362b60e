package quarry.meta.namespace.codec;

import static com.google.protobuf.CodedOutputStream.computeBytesSize;
import static com.google.protobuf.CodedOutputStream.computeUInt64SizeNoTag;
import static java.nio.charset.StandardCharsets.UTF_8;
import static quarry.meta.protocol.rows.RecordHead.CLASSES;
import static quarry.meta.protocol.rows.RecordHead.CLASS_SHIFT;
import static quarry.meta.protocol.rows.RecordHead.ETAG_HEX;
import static quarry.meta.protocol.rows.RecordHead.ETAG_MD5;
import static quarry.meta.protocol.rows.RecordHead.HAS_ATTRIBUTES;
import static quarry.meta.protocol.rows.RecordHead.HAS_BODY;
import static quarry.meta.protocol.rows.RecordHead.MD5_BYTES;
import static quarry.meta.protocol.rows.RecordHead.OTHER_CLASS;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import java.util.Arrays;
import java.util.List;
import quarry.meta.protocol.Limits;
import quarry.meta.protocol.UsageWriter;
import quarry.meta.protocol.wire.BucketRecord;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.PackedEntry;

/**
 * The stored form of records. An object's is:
 *
 * <pre>
 * flags, version, modified, size      one byte and three varints
 * etag                                16 bytes for an MD5; else a length, then hex or text
 * storage class                       a length and text, unless the flags name it
 * location, metadata, content type,   if flagged: a length, then their protobuf fields
 * attributes, time of placing, version id
 * body                                if flagged: the rest
 * </pre>
 *
 * <p>A typical one takes 31 bytes, half its protobuf form. A bucket's is its creation time.
 */
public final class Records {
  static final List<byte[]> CLASS_BYTES =
      CLASSES.stream().map(name -> name.getBytes(UTF_8)).toList();

  private Records() {}

  public static byte[] encode(ObjectRecord record, long version, long modifiedMs) {
    byte[] hex = Hex.pack(record.getEtag());
    int etagFlag = hex == null ? 0 : hex.length == MD5_BYTES ? ETAG_MD5 : ETAG_HEX;
    int classNumber = classNumber(record.getStorageClass());
    boolean isDescribed =
        record.getUserMetadataCount() > 0
            || !record.getContentType().isEmpty()
            || record.getPlacedMs() != 0
            || record.getUploadId() != 0
            || record.getVersionId() != 0
            || record.getNullRank() != 0
            || record.getDeleteMarker()
            || !record.getAttributes().isEmpty();
    boolean hasAttributes = isDescribed || !record.getLocation().isEmpty();
    int flags = etagFlag | (hasAttributes ? HAS_ATTRIBUTES : 0) | (record.hasBody() ? HAS_BODY : 0);

    ByteWriter out = new ByteWriter(64 + record.getLocation().size() + record.getBody().size());
    out.u8(flags | classNumber << CLASS_SHIFT).varint(version).varint(modifiedMs);
    out.varint(record.getSize());
    byte[] etag = hex == null ? record.getEtag().getBytes(UTF_8) : hex;
    if (etagFlag != ETAG_MD5) {
      out.varint(etag.length);
    }
    out.raw(etag);
    if (classNumber == OTHER_CLASS) {
      out.varint(record.getStorageClassBytes().size()).raw(record.getStorageClassBytes());
    }
    if (hasAttributes && !isDescribed) {
      ByteString location = record.getLocation();
      out.varint(computeBytesSize(ObjectRecord.LOCATION_FIELD_NUMBER, location));
      out.fieldHeader(ObjectRecord.LOCATION_FIELD_NUMBER, location.size()).raw(location);
    } else if (hasAttributes) {
      byte[] attributes = attributes(record);
      out.varint(attributes.length).raw(attributes);
    }
    return out.raw(record.getBody()).toArray();
  }

  /**
   * Writes the fields of an {@link ObjectRecord}, except its key.
   *
   * @param full whether to include the location, content type, user metadata and body
   */
  public static void writeFields(byte[] stored, int length, boolean full, ByteWriter out) {
    writeFields(stored, 0, length, full, out);
  }

  /** As {@link #writeFields}, for a whole record that lies between two positions. */
  public static void writeWhole(byte[] stored, int from, int to, ByteWriter out) {
    writeFields(stored, from, to, true, out);
  }

  private static void writeFields(byte[] stored, int from, int to, boolean full, ByteWriter out) {
    ByteReader in = new ByteReader(stored, to);
    in.skip(from);
    int flags = in.u8();
    in.copyVarint(out.varintTag(ObjectRecord.VERSION_FIELD_NUMBER));
    in.copyVarint(out.varintTag(ObjectRecord.MODIFIED_MS_FIELD_NUMBER));
    in.copyVarint(out.varintTag(ObjectRecord.SIZE_FIELD_NUMBER));
    int etagLength = etagLength(flags, in);
    writeEtag(flags, stored, in.skip(etagLength), etagLength, false, out);
    if (flags >>> CLASS_SHIFT != 0) {
      byte[] name = className(flags >>> CLASS_SHIFT, in);
      out.bytesField(ObjectRecord.STORAGE_CLASS_FIELD_NUMBER, name, 0, name.length);
    }
    if (!full && (flags & (HAS_ATTRIBUTES | HAS_BODY)) != 0) {
      out.varintTag(ObjectRecord.PARTIAL_FIELD_NUMBER).u8(1);
    }
    if (full && (flags & HAS_ATTRIBUTES) != 0) {
      int size = in.count();
      out.raw(stored, in.skip(size), size);
    }
    if (full && (flags & HAS_BODY) != 0) {
      out.bytesField(ObjectRecord.BODY_FIELD_NUMBER, stored, in.position(), in.remaining());
    }
  }

  static void writeEtag(
      int flags, byte[] stored, int at, int length, boolean packed, ByteWriter out) {
    if ((flags & (ETAG_MD5 | ETAG_HEX)) == 0) {
      out.bytesField(ObjectRecord.ETAG_FIELD_NUMBER, stored, at, length);
    } else if (packed) {
      out.bytesField(PackedEntry.HEX_ETAG_FIELD_NUMBER, stored, at, length);
    } else {
      out.fieldHeader(ObjectRecord.ETAG_FIELD_NUMBER, 2 * length);
      Hex.unpack(stored, at, length, out);
    }
  }

  /** Adds the object with this record, whose scan position is {@code key[from..to)}. */
  public static void writeUsage(
      byte[] stored, int length, byte[] key, int from, int to, UsageWriter out) {
    ByteReader in = new ByteReader(stored, length);
    int flags = in.u8();
    in.varint();
    in.varint();
    out.add(key, from, to, in.varint(), classAfterSize(flags, in));
  }

  public static String storageClass(byte[] stored, int length) {
    ByteReader in = new ByteReader(stored, length);
    int flags = in.u8();
    in.varint();
    in.varint();
    in.varint();
    return classAfterSize(flags, in);
  }

  /** Returns the protobuf form of the whole record, without a key. */
  public static ByteString toWire(byte[] stored) {
    ByteWriter out = new ByteWriter(stored.length + 48);
    writeFields(stored, stored.length, true, out);
    return out.finish();
  }

  /** Returns the whole record, without a key. */
  public static ObjectRecord decode(byte[] stored) {
    return parse(toWire(stored));
  }

  /** Leaves out the body and the user metadata, which parsed can take 50 times its bytes. */
  public static ObjectRecord decodeWithoutMetadata(byte[] stored) {
    ByteWriter out = new ByteWriter(0);
    writeFields(stored, stored.length, false, out);
    if (hasFlaggedFields(stored)) {
      ByteReader in = skipHead(new ByteReader(stored));
      for (int bytes = in.count(), end = in.position() + bytes; in.position() < end; ) {
        int start = in.position();
        int tag = (int) in.varint();
        long value = in.varint();
        if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
          in.skip((int) value);
        }
        if (WireFormat.getTagFieldNumber(tag) != ObjectRecord.USER_METADATA_FIELD_NUMBER) {
          out.raw(stored, start, in.position() - start);
        }
      }
    }
    return parse(out.finish());
  }

  private static ObjectRecord parse(ByteString wire) {
    try {
      return ObjectRecord.parseFrom(wire);
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedException("a stored record is invalid: " + e.getMessage());
    }
  }

  public static long uploadId(byte[] stored) {
    return flaggedNumber(stored, stored.length, ObjectRecord.UPLOAD_ID_FIELD_NUMBER);
  }

  public static long version(byte[] stored) {
    ByteReader in = new ByteReader(stored);
    in.u8();
    return in.varint();
  }

  public static long modifiedMs(byte[] stored) {
    ByteReader in = new ByteReader(stored);
    in.u8();
    in.varint();
    return in.varint();
  }

  public static long size(byte[] stored) {
    ByteReader in = new ByteReader(stored);
    in.u8();
    in.varint();
    in.varint();
    return in.varint();
  }

  /** Returns how long an inline body this object can have had, in a record that has lost it. */
  public static int mostBodyBytes(byte[] stored) {
    long size = size(stored);
    return Long.compareUnsigned(size, Limits.INLINE_BODY_BYTES) <= 0 ? (int) size : 0;
  }

  /** Returns a copy of an object's record with another version and time. */
  public static byte[] restamp(byte[] stored, long version, long modifiedMs) {
    ByteReader in = new ByteReader(stored);
    int flags = in.u8();
    in.varint();
    in.varint();
    int length =
        1 + computeUInt64SizeNoTag(version) + computeUInt64SizeNoTag(modifiedMs) + in.remaining();
    byte[] stamped = new byte[length];
    stamped[0] = (byte) flags;
    int at = ByteWriter.putVarint(stamped, ByteWriter.putVarint(stamped, 1, version), modifiedMs);
    System.arraycopy(stored, in.position(), stamped, at, in.remaining());
    return stamped;
  }

  /** Whether it has a location, parts, metadata, a content type or attributes. */
  public static boolean hasFlaggedFields(byte[] stored) {
    return (stored[0] & HAS_ATTRIBUTES) != 0;
  }

  /** Returns the location, which may be empty. It is the first of the flagged fields. */
  public static ByteString location(byte[] stored) {
    if (!hasFlaggedFields(stored)) {
      return ByteString.EMPTY;
    }
    ByteReader in = skipHead(new ByteReader(stored));
    if (in.count() == 0 || in.varint() >>> 3 != ObjectRecord.LOCATION_FIELD_NUMBER) {
      return ByteString.EMPTY;
    }
    int length = in.count();
    return UnsafeByteOperations.unsafeWrap(stored, in.skip(length), length);
  }

  public static long versionId(byte[] stored) {
    return flaggedNumber(stored, stored.length, ObjectRecord.VERSION_ID_FIELD_NUMBER);
  }

  public static boolean isMarker(byte[] stored) {
    return isMarker(stored, stored.length);
  }

  public static boolean isMarker(byte[] stored, int length) {
    return flaggedNumber(stored, length, ObjectRecord.DELETE_MARKER_FIELD_NUMBER) != 0;
  }

  /** See {@link VersionIds#rank}. */
  public static long rank(byte[] stored, int length) {
    long rank = flaggedNumber(stored, length, ObjectRecord.VERSION_ID_FIELD_NUMBER);
    rank = rank != 0 ? rank : flaggedNumber(stored, length, ObjectRecord.NULL_RANK_FIELD_NUMBER);
    return rank != 0 ? rank : version(stored);
  }

  /** As {@link #writeFields}, but always with the id or the rank. Returns the rank. */
  public static long writeVersion(byte[] stored, int length, boolean full, ByteWriter out) {
    writeFields(stored, length, full, out);
    long id = flaggedNumber(stored, length, ObjectRecord.VERSION_ID_FIELD_NUMBER);
    long rank = id != 0 ? id : rank(stored, length);
    if (id == 0 || !full) {
      out.varintField(
          id == 0 ? ObjectRecord.NULL_RANK_FIELD_NUMBER : ObjectRecord.VERSION_ID_FIELD_NUMBER,
          rank);
    }
    if (!full) {
      out.varintField(
          ObjectRecord.DELETE_MARKER_FIELD_NUMBER,
          flaggedNumber(stored, length, ObjectRecord.DELETE_MARKER_FIELD_NUMBER));
    }
    return rank;
  }

  /** Returns the record with this id and this null version's rank. It may be the same array. */
  public static byte[] withVersionId(byte[] stored, long id, long nullRank) {
    if (versionId(stored) == id
        && flaggedNumber(stored, stored.length, ObjectRecord.NULL_RANK_FIELD_NUMBER) == nullRank) {
      return stored;
    }
    ObjectRecord record = decode(stored).toBuilder().setVersionId(id).setNullRank(nullRank).build();
    return encode(record, record.getVersion(), record.getModifiedMs());
  }

  /** Returns one of the flagged fields that are numbers, or 0, without parsing the others. */
  private static long flaggedNumber(byte[] stored, int length, int field) {
    if (!hasFlaggedFields(stored)) {
      return 0;
    }
    ByteReader in = new ByteReader(stored, length);
    for (int bytes = skipHead(in).count(), end = in.position() + bytes; in.position() < end; ) {
      int tag = (int) in.varint();
      long value = in.varint();
      if (WireFormat.getTagFieldNumber(tag) == field) {
        return value;
      } else if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
        in.skip((int) value);
      }
    }
    return 0;
  }

  /** Moves from a record's start past its storage class. */
  private static ByteReader skipHead(ByteReader in) {
    int flags = in.u8();
    in.varint();
    in.varint();
    in.varint();
    in.skip(etagLength(flags, in));
    if (flags >>> CLASS_SHIFT == OTHER_CLASS) {
      in.skip(in.count());
    }
    return in;
  }

  public static boolean hasBody(byte[] stored) {
    return (stored[0] & HAS_BODY) != 0;
  }

  public static byte[] withoutBody(byte[] stored) {
    if (!hasBody(stored)) {
      return stored;
    }
    byte[] cut = Arrays.copyOf(stored, lengthWithoutBody(stored));
    cut[0] = (byte) (cut[0] & ~HAS_BODY);
    return cut;
  }

  public static int lengthWithoutBody(byte[] stored) {
    if (!hasBody(stored)) {
      return stored.length;
    }
    ByteReader in = skipHead(new ByteReader(stored));
    if (hasFlaggedFields(stored)) {
      in.skip(in.count());
    }
    return in.position();
  }

  public static byte[] encodeBucket(long createdMs) {
    return new ByteWriter(16).varint(createdMs).toArray();
  }

  public static BucketRecord decodeBucket(ByteString name, byte[] stored, int length) {
    long createdMs = new ByteReader(stored, length).varint();
    return BucketRecord.newBuilder().setNameBytes(name).setCreatedMs(createdMs).build();
  }

  private static String classAfterSize(int flags, ByteReader in) {
    in.skip(etagLength(flags, in));
    int number = flags >>> CLASS_SHIFT;
    return number < CLASSES.size() ? CLASSES.get(number) : new String(className(number, in), UTF_8);
  }

  private static int etagLength(int flags, ByteReader in) {
    return (flags & ETAG_MD5) != 0 ? MD5_BYTES : in.count();
  }

  private static int classNumber(String name) {
    int number = name.isEmpty() ? 0 : CLASSES.indexOf(name);
    return number < 0 ? OTHER_CLASS : number;
  }

  private static byte[] className(int number, ByteReader in) {
    if (number == OTHER_CLASS) {
      return in.raw(in.count());
    }
    if (number >= CLASS_BYTES.size()) {
      throw new MalformedException("unknown storage class number " + number);
    }
    return CLASS_BYTES.get(number);
  }

  private static byte[] attributes(ObjectRecord record) {
    return ObjectRecord.newBuilder()
        .setLocation(record.getLocation())
        .addAllUserMetadata(record.getUserMetadataList())
        .setContentType(record.getContentType())
        .setAttributes(record.getAttributes())
        .setPlacedMs(record.getPlacedMs())
        .setUploadId(record.getUploadId())
        .setPartCount(record.getUploadId() == 0 ? 0 : record.getPartCount())
        .setVersionId(record.getVersionId())
        .setNullRank(record.getNullRank())
        .setDeleteMarker(record.getDeleteMarker())
        .build()
        .toByteArray();
  }
}
