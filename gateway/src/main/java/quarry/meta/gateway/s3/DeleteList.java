package quarry.meta.gateway.s3;

import java.io.StringReader;
import java.util.LinkedHashSet;
import java.util.Set;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import quarry.meta.gateway.http.Refusal;
import quarry.meta.gateway.http.Utf8;

/**
 * The body of DeleteObjects.
 *
 * @param keys the distinct keys, in the order given
 * @param quiet whether the reply should leave them out
 */
record DeleteList(Set<String> keys, boolean quiet) {
  static DeleteList parse(byte[] body) {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    String text = Utf8.decode(body, body.length, "the body");
    try {
      return read(factory.createXMLStreamReader(new StringReader(text)));
    } catch (XMLStreamException e) {
      throw malformed(String.valueOf(e.getMessage()));
    }
  }

  private static DeleteList read(XMLStreamReader xml) throws XMLStreamException {
    if (!nextChild(xml) || !xml.getLocalName().equals("Delete")) {
      throw malformed("the root must be <Delete>");
    }
    Set<String> keys = new LinkedHashSet<>();
    boolean quiet = false;
    while (nextChild(xml)) {
      switch (xml.getLocalName()) {
        case "Object" -> keys.add(readKey(xml));
        case "Quiet" -> quiet = Boolean.parseBoolean(xml.getElementText().trim());
        default -> throw malformed("unexpected <" + xml.getLocalName() + ">");
      }
    }
    while (xml.hasNext()) {
      xml.next(); // Throws if a second document follows.
    }
    if (keys.isEmpty()) {
      throw malformed("it names no object");
    }
    return new DeleteList(keys, quiet);
  }

  private static String readKey(XMLStreamReader xml) throws XMLStreamException {
    String key = null;
    while (nextChild(xml)) {
      if (!xml.getLocalName().equals("Key")) {
        throw Refusal.notImplemented(xml.getLocalName() + " in DeleteObjects");
      }
      if (key != null) {
        throw malformed("an <Object> has two keys");
      }
      key = xml.getElementText();
    }
    if (key == null) {
      throw malformed("an <Object> has no <Key>");
    }
    return key;
  }

  private static boolean nextChild(XMLStreamReader xml) throws XMLStreamException {
    return xml.nextTag() == XMLStreamConstants.START_ELEMENT;
  }

  private static Refusal malformed(String why) {
    return new Refusal(400, "MalformedXML", "the body is not a valid delete list: " + why);
  }
}
