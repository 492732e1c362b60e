package quarry.meta.gateway.s3;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.util.concurrent.FastThreadLocal;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import quarry.meta.gateway.http.ByteBuilder;
import quarry.meta.gateway.http.ListedPage;
import quarry.meta.protocol.StorageClasses;
import quarry.meta.protocol.wire.ObjectRecord;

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
        writeText(etag, out.add(template.keyToEtag));
        out.add(AFTER_ETAG);
      }
      out.addDecimal(page.size());
      writeText(page.storageClass(), out.add(AFTER_SIZE));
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

  private void writeName(ListedPage.Span name, ByteBuilder out) {
    if (urlEncoded) {
      // This leaves nothing to escape.
      PercentCoding.encodePath(name.bytes(), name.offset(), name.length(), out);
    } else {
      writeText(name, out);
    }
  }

  private static void writeText(ListedPage.Span text, ByteBuilder out) {
    XmlText.append(text.bytes(), text.offset(), text.length(), out);
  }

  private static byte[] ascii(String markup) {
    return markup.getBytes(US_ASCII);
  }
}
