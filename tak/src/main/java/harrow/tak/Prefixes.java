package harrow.tak;

import static harrow.tak.CotParser.require;

import harrow.tak.CotParser.Malformed;
import java.io.StringReader;
import java.util.HashSet;
import java.util.Set;
import java.util.TreeSet;
import javax.xml.XMLConstants;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/**
 * The namespace prefixes in one event. Plug-ins use some that they never declare, at which a strict
 * reader stops, so those are declared before any client is given the event.
 */
final class Prefixes {
  /** So that the declarations stay small beside the event. */
  private static final int MAX_CHARS = 1024;

  private static final int MAX_PREFIXES = 32;

  private static final XMLInputFactory STRICT = CotParser.factory(true);

  private final Set<String> used = new TreeSet<>();
  private final Set<String> declaredAtRoot = new HashSet<>();
  private boolean hasNamespaces;

  /** Takes the whole name of an element or an attribute. */
  void note(String name, boolean isAtRoot) throws Malformed {
    int colon = name.indexOf(':');
    hasNamespaces |= colon >= 0 || name.equals(XMLConstants.XMLNS_ATTRIBUTE);
    if (colon < 0) {
      return;
    }
    require(
        colon > 0 && colon < name.length() - 1 && colon == name.lastIndexOf(':'),
        "a name has a misplaced colon");
    String prefix = name.substring(0, colon);
    if (!prefix.equals(XMLConstants.XMLNS_ATTRIBUTE)
        && !prefix.equals(XMLConstants.XML_NS_PREFIX)) {
      used.add(prefix);
    } else if (isAtRoot && prefix.equals(XMLConstants.XMLNS_ATTRIBUTE)) {
      declaredAtRoot.add(name.substring(colon + 1));
    }
  }

  /** Returns the event as a strict reader takes it. */
  String mend(String xml) throws Malformed {
    if (!hasNamespaces || isStrict(xml)) {
      return xml;
    }
    used.removeAll(declaredAtRoot);
    require(
        used.size() <= MAX_PREFIXES && String.join("", used).length() <= MAX_CHARS,
        "it has too many undeclared prefixes");
    String mended = RootTag.declaring(xml, used);
    require(isStrict(mended), "it misuses XML namespaces");
    return mended;
  }

  private static boolean isStrict(String xml) {
    try {
      XMLStreamReader reader = STRICT.createXMLStreamReader(new StringReader(xml));
      while (reader.hasNext()) {
        reader.next();
      }
      return true;
    } catch (XMLStreamException _) {
      return false;
    }
  }
}
