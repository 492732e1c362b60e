package quarry.meta.gateway.s3;

import java.io.StringReader;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.Utf8;

/** Reads a request's XML body, element by element. */
final class XmlBody {
  /** Reads the children of the root. */
  interface Reader<T> {
    T read(XmlBody xml) throws XMLStreamException;
  }

  private final XMLStreamReader stream;

  private XmlBody(XMLStreamReader stream) {
    this.stream = stream;
  }

  static <T> T parse(byte[] body, String root, Reader<T> reader) {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    // The JDK counts each &amp; toward these. Without a DTD, no entity is longer than its name.
    factory.setProperty("jdk.xml.maxGeneralEntitySizeLimit", 0);
    factory.setProperty("jdk.xml.totalEntitySizeLimit", 0);
    String text = Utf8.decode(body, body.length, "the body");
    try {
      XmlBody xml = new XmlBody(factory.createXMLStreamReader(new StringReader(text)));
      if (!xml.nextChild() || !xml.name().equals(root)) {
        throw malformed("the root must be <" + root + ">");
      }
      T result = reader.read(xml);
      while (xml.stream.hasNext()) {
        xml.stream.next(); // Throws if a second document follows.
      }
      return result;
    } catch (XMLStreamException e) {
      throw malformed(String.valueOf(e.getMessage()));
    }
  }

  /** Enters the current element's next child, or else leaves the element and returns false. */
  boolean nextChild() throws XMLStreamException {
    return stream.nextTag() == XMLStreamConstants.START_ELEMENT;
  }

  String name() {
    return stream.getLocalName();
  }

  /** Returns the current element's text, and leaves it. */
  String text() throws XMLStreamException {
    return stream.getElementText();
  }

  static Refusal malformed(String why) {
    return new Refusal(400, "MalformedXML", "the body is not valid: " + why);
  }
}
