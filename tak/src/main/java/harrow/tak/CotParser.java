package harrow.tak;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.client.Payload;
import harrow.tak.Cot.Kind;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** Checks one event, from a client or from a member, and works out its kind. */
final class CotParser {
  /** The bytes are not one event. */
  static final class Malformed extends Exception {
    private static final long serialVersionUID = 1;

    Malformed(String reason) {
      super(reason);
    }
  }

  private static final Pattern PROLOG = Pattern.compile("\\A[\\s\\uFEFF]*+(<\\?xml[^>]*+>\\s*+)?");

  /** One that is stale from the start is still shown once, since that removes what it replaces. */
  private static final long MIN_LIFETIME_S = 1;

  /** pytak keeps its connection alive with deletions of these, which name no target. */
  private static final Set<String> KEEP_ALIVES = Set.of("takPing", "takPong");

  private static final XMLInputFactory LENIENT = factory(false);

  private final XMLStreamReader reader;
  private final Prefixes prefixes = new Prefixes();
  private final Address address = new Address();
  private boolean hasPoint;
  private boolean isArchived;
  private boolean isClientsOwn;
  private boolean isEmergency;
  private String linkedUid = "";

  private CotParser(XMLStreamReader reader) {
    this.reader = reader;
  }

  static XMLInputFactory factory(boolean knowsNamespaces) {
    XMLInputFactory factory = XMLInputFactory.newDefaultFactory();
    factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
    factory.setProperty(XMLInputFactory.IS_NAMESPACE_AWARE, knowsNamespaces);
    return factory;
  }

  /** Other programs may use the group too, and what they send must not spoil a client's stream. */
  static Optional<Cot> find(Payload payload, Set<Kind> kinds) {
    try {
      return Optional.of(parse(payload.bytes())).filter(event -> kinds.contains(event.kind()));
    } catch (Malformed _) {
      return Optional.empty();
    }
  }

  static Cot parse(byte[] bytes) throws Malformed {
    require(bytes.length <= Cot.MAX_BYTES, "it is too large");
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      String xml = PROLOG.matcher(text).replaceFirst("").stripTrailing();
      // So there is no DTD, and no client takes it to end early.
      require(
          xml.startsWith(Cot.START)
              && (xml.contains(Cot.END)
                  ? xml.indexOf(Cot.END) == xml.length() - Cot.END.length()
                  : xml.endsWith("/>")),
          "it is not one event element");
      return new CotParser(LENIENT.createXMLStreamReader(new StringReader(xml))).read(xml);
    } catch (CharacterCodingException _) {
      throw new Malformed("it is not UTF-8");
    } catch (XMLStreamException _) {
      throw new Malformed("it is not well-formed XML");
    } catch (DateTimeException _) {
      throw new Malformed("its time or stale is not a date");
    }
  }

  private Cot read(String xml) throws XMLStreamException, Malformed {
    reader.nextTag();
    require(reader.getLocalName().equals("event"), "it is not one event element");
    Map<String, String> root = attributes(true);
    Instant time = Instant.parse(root.getOrDefault("time", ""));
    Duration span = Duration.between(time, Instant.parse(root.getOrDefault("stale", "")));
    while (reader.hasNext()) {
      if (reader.next() == XMLStreamConstants.START_ELEMENT) {
        note(reader.getLocalName(), attributes(false));
      }
    }
    String type = root.getOrDefault("type", "");
    String uid = root.getOrDefault("uid", "");
    Kind kind = kindOf(uid, type, root.getOrDefault("how", ""));
    require(!type.isEmpty(), "it has no type");
    require(hasPoint || kind == Kind.PING || kind == Kind.CONTROL, "it has no point");
    uid = kind == Kind.DELETION && !linkedUid.isEmpty() ? linkedUid : uid;
    require(!uid.isEmpty() && uid.length() <= Cot.MAX_UID_CHARS, "its uid is empty or too long");

    String shown = prefixes.mend(xml);
    if (kind == Kind.ALERT) {
      // ATAK sends it once, stale after 10 s, and leaves it to the server to keep it standing.
      span = Cot.MAX_LIFETIME;
      shown = RootTag.withStale(shown, time.plus(span));
    }
    long lifetimeS =
        Math.clamp(span.plusMillis(999).toSeconds(), MIN_LIFETIME_S, Cot.MAX_LIFETIME.toSeconds());
    Xml written = new Xml(xml);
    return new Cot(
        kind,
        uid,
        Duration.ofSeconds(lifetimeS),
        written,
        shown.equals(xml) ? written : new Xml(shown));
  }

  private void note(String element, Map<String, String> attributes) throws Malformed {
    prefixes.note(element, false);
    address.note(element, attributes);
    switch (element) {
      case "point" -> hasPoint = true;
      case "archive" -> isArchived = true;
      case "emergency" -> isEmergency = true;
      case "contact" -> isClientsOwn |= !attributes.getOrDefault("endpoint", "").isEmpty();
      case "link" ->
          linkedUid = linkedUid.isEmpty() ? attributes.getOrDefault("uid", "") : linkedUid;
      default -> {}
    }
  }

  private Kind kindOf(String uid, String type, String how) {
    if (type.equals("t-x-c-t")) {
      return Kind.PING;
    }
    boolean deletes = type.equals("t-x-d-d");
    // A refusal of a chat's receipt would be answered by another receipt.
    if (Stream.of("t-x-c-", "t-x-takp-", "t-b", "b-t-f-").anyMatch(type::startsWith)
        || (deletes && linkedUid.isEmpty() && KEEP_ALIVES.contains(uid))) {
      return Kind.CONTROL;
    }
    if (address.isForSome(uid)) {
      return Kind.ADDRESSED;
    }
    if (type.equals("b-t-f")) {
      return Kind.CHAT;
    }
    if (deletes) {
      return Kind.DELETION;
    }
    if (type.startsWith("b-a-o") || (type.startsWith("b-a") && isEmergency)) {
      return Kind.ALERT;
    }
    boolean isTrack =
        type.startsWith("a-") && (isClientsOwn || (how.startsWith("m") && !isArchived));
    return isTrack || type.startsWith("b-m-p-s-p-i") ? Kind.POSITION : Kind.MARKER;
  }

  /** By their whole names, since the reader's own search would take {@code x:to} for {@code to}. */
  private Map<String, String> attributes(boolean isRoot) throws Malformed {
    Map<String, String> all = new HashMap<>();
    for (int i = 0; i < reader.getAttributeCount(); i++) {
      String prefix = reader.getAttributePrefix(i);
      String name =
          (prefix == null || prefix.isEmpty() ? "" : prefix + ":")
              + reader.getAttributeLocalName(i);
      prefixes.note(name, isRoot);
      all.put(name, reader.getAttributeValue(i));
    }
    return all;
  }

  static void require(boolean condition, String reason) throws Malformed {
    if (!condition) {
      throw new Malformed(reason);
    }
  }
}
