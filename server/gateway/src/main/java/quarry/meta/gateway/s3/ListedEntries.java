package quarry.meta.gateway.s3;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.ByteBuilder;
import quarry.meta.gateway.http.ListedPage;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.VersionIds;
import quarry.meta.protocol.wire.ObjectRecord;
import quarry.meta.protocol.wire.VersionPage;

/** A page's objects and common prefixes as XML. It lasts until its thread writes the next page. */
final class ListedEntries {
  /** The parts of an object's markup that depend on the request. */
  static final class Template {
    static final Template OBJECTS = new Template("");
    static final Template OBJECTS_WITH_OWNER = new Template(Xml.OWNER);

    /** An id, and perhaps a space and a display name. Neither needs escaping. */
    private static final Pattern OWNER =
        Pattern.compile("([\\w$:@.+-]{1,128})(?: ([\\w $:@.+-]{1,128}))?");

    private final byte[] opening;
    private final int timeAt;
    private final byte[] keyToEtag;
    private final byte[] keyToSizeWithoutEtag;

    /** Has room for the digits of an MD5. */
    private final byte[] keyToSize;

    private final byte[] closing;
    private final byte[] standardClosing;

    /** Returns null unless the setting names an owner. */
    static @Nullable Template ownedBy(String setting) {
      Matcher owner = OWNER.matcher(setting.strip());
      if (!owner.matches()) {
        return null;
      }
      String name =
          owner.group(2) == null ? "" : "<DisplayName>" + owner.group(2) + "</DisplayName>";
      return new Template("<Owner><ID>" + owner.group(1) + "</ID>" + name + "</Owner>");
    }

    private Template(String owner) {
      opening = ascii("<Contents><Key>");
      String beforeTime = "</Key><LastModified>";
      String beforeEtag = beforeTime + Dates.IsoWriter.FORM + "</LastModified><ETag>&quot;";
      timeAt = beforeTime.length();
      keyToEtag = ascii(beforeEtag);
      keyToSizeWithoutEtag = ascii(beforeTime + Dates.IsoWriter.FORM + "</LastModified><Size>");
      keyToSize = ascii(beforeEtag + "0".repeat(ListedPage.MD5_DIGITS) + AFTER_ETAG);
      String end = owner + "</Contents>";
      closing = ascii(end);
      standardClosing =
          ascii("</Size><StorageClass>" + StorageClasses.STANDARD + AFTER_CLASS + end);
    }
  }

  private static final String AFTER_ETAG = "&quot;</ETag><Size>";
  private static final String AFTER_CLASS = "</StorageClass>";
  private static final byte[] AFTER_SIZE = ascii("</Size><StorageClass>");
  private static final byte[] BEFORE_PREFIX = ascii("<CommonPrefixes><Prefix>");
  private static final byte[] AFTER_PREFIX = ascii("</Prefix></CommonPrefixes>");

  private static final FastThreadLocal<ByteBuilder> OBJECTS = ByteBuilder.forEachThread();
  private static final FastThreadLocal<ByteBuilder> PREFIXES = ByteBuilder.forEachThread();

  final ByteBuilder objects = OBJECTS.get().clear();
  final ByteBuilder prefixes = PREFIXES.get().clear();

  private final Dates.IsoWriter times = new Dates.IsoWriter();
  private final Template template;
  private final boolean urlEncoded;
  private final boolean showsRestores;
  private final boolean areRestoresRecorded;

  /** Whether restores are shown, and an object is of a class that can be restored. */
  boolean mayHaveRestores;

  /** Whether the page does not tell the restore status of such an object. */
  boolean lacksRestore;

  ListedEntries(
      Template template, boolean urlEncoded, boolean showsRestores, boolean areRestoresRecorded) {
    this.areRestoresRecorded = areRestoresRecorded;
    this.showsRestores = showsRestores;
    this.template = template;
    this.urlEncoded = urlEncoded;
  }

  /** Writes all of the page's entries, and returns how many there were. */
  int write(ListedPage page) {
    int count = 0;
    for (; page.next(); count++) {
      if (page.isPrefix()) {
        writeName(page.name, prefixes.add(BEFORE_PREFIX));
        prefixes.add(AFTER_PREFIX);
      } else {
        writeObject(page, objects);
      }
    }
    return count;
  }

  /**
   * Digits are written over the copied markup. Copying digits that are fresh stalls a processor.
   */
  private void writeObject(ListedPage page, ByteBuilder out) {
    writeName(page.name, out.add(template.opening));
    int keyEnd = out.length();
    if (page.hasUsualLabel()) {
      page.fillMd5(out.add(template.keyToSize).array(), keyEnd + template.keyToEtag.length);
      out.addDecimal(page.size()).add(template.standardClosing);
    } else {
      ListedPage.Span etag = page.etag();
      if (etag.length() == 0) {
        // A client would send an empty etag to Quarry in If-Match.
        out.add(template.keyToSizeWithoutEtag);
      } else {
        writeLabel(etag, out.add(template.keyToEtag));
        out.add(AFTER_ETAG);
      }
      out.addDecimal(page.size());
      writeLabel(page.storageClass(), out.add(AFTER_SIZE));
      out.add(AFTER_CLASS);
      if (showsRestores && RestoreStatus.mayHaveOne(page.storageClass().copy().toStringUtf8())) {
        ObjectRecord record = page.record();
        mayHaveRestores = true;
        lacksRestore |= record == null || !RestoreStatus.write(record, areRestoresRecorded, out);
      }
      out.add(template.closing);
    }
    times.fill(out.array(), keyEnd + template.timeAt, page.modifiedMs());
  }

  void write(VersionPage page) {
    page.getVersionsList().forEach(version -> writeVersion(version, objects));
    for (ByteString prefix : page.getPrefixesList()) {
      writeName(prefix, prefixes.add(BEFORE_PREFIX));
      prefixes.add(AFTER_PREFIX);
    }
  }

  private void writeVersion(ObjectRecord version, ByteBuilder out) {
    boolean isMarker = version.getDeleteMarker();
    writeName(version.getKey(), out.add(isMarker ? "<DeleteMarker><Key>" : "<Version><Key>"));
    out.add("</Key><VersionId>").add(VersionIds.format(version.getVersionId()));
    out.add(version.getLatest() ? "</VersionId><IsLatest>true" : "</VersionId><IsLatest>false");
    int timeAt = out.add("</IsLatest><LastModified>").length();
    out.add(Dates.IsoWriter.FORM + "</LastModified>");
    times.fill(out.array(), timeAt, version.getModifiedMs());
    if (isMarker) {
      out.add(Xml.OWNER + "</DeleteMarker>");
      return;
    } else if (version.getEtag().isEmpty()) {
      out.add("<Size>");
    } else {
      writeLabel(version.getEtag(), out.add("<ETag>&quot;"));
      out.add(AFTER_ETAG);
    }
    String storageClass = StorageClasses.of(version);
    writeLabel(storageClass, out.addDecimal(version.getSize()).add(AFTER_SIZE));
    out.add(AFTER_CLASS);
    if (showsRestores && RestoreStatus.mayHaveOne(storageClass)) {
      RestoreStatus.write(version, areRestoresRecorded, out);
    }
    out.add(Xml.OWNER + "</Version>");
  }

  private void writeName(ByteString name, ByteBuilder out) {
    writeName(name.toByteArray(), 0, name.size(), out);
  }

  private static void writeLabel(String text, ByteBuilder out) {
    byte[] utf8 = text.getBytes(UTF_8);
    XmlText.appendLabel(utf8, 0, utf8.length, out);
  }

  private void writeName(ListedPage.Span name, ByteBuilder out) {
    writeName(name.bytes(), name.offset(), name.length(), out);
  }

  private void writeName(byte[] bytes, int offset, int length, ByteBuilder out) {
    if (urlEncoded) {
      // This leaves nothing to escape.
      PercentCoding.encodePath(bytes, offset, length, out);
    } else {
      XmlText.append(bytes, offset, length, out);
    }
  }

  private static void writeLabel(ListedPage.Span text, ByteBuilder out) {
    XmlText.appendLabel(text.bytes(), text.offset(), text.length(), out);
  }

  private static byte[] ascii(String markup) {
    return markup.getBytes(US_ASCII);
  }
}
