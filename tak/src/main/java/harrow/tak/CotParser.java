package harrow.tak;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.tak.Cot.Kind;
import java.io.StringReader;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Objects;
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

  /** Callsigns that some clients write in a destination to mean everybody. */
  private static final Set<String> EVERYBODY = Set.of("All Streaming", Cot.ALL_CHAT);

  /** One that is stale from the start is still shown once, since that removes what it replaces. */
  private static final long MIN_LIFETIME_S = 1;

  private static final long MAX_LIFETIME_S = Duration.ofDays(366).toSeconds();

  private static final XMLInputFactory XML = XMLInputFactory.newDefaultFactory();

  static {
    XML.setProperty(XMLInputFactory.SUPPORT_DTD, false);
    XML.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
    // Plug-ins use prefixes that they never declare.
    XML.setProperty(XMLInputFactory.IS_NAMESPACE_AWARE, false);
  }

  private final XMLStreamReader reader;
  private boolean hasPoint;
  private boolean isArchived;
  private boolean isClientsOwn;
  private boolean isAddressed;
  private String linkedUid = "";

  private CotParser(XMLStreamReader reader) {
    this.reader = reader;
  }

  static Cot parse(byte[] bytes) throws Malformed {
    require(bytes.length <= Cot.MAX_BYTES, "it is too large");
    try {
      String text = UTF_8.newDecoder().decode(ByteBuffer.wrap(bytes)).toString();
      String xml = PROLOG.matcher(text).replaceFirst("").stripTrailing();
      // So there is no DTD, and no client takes it to end early.
      require(
          xml.startsWith("<event") && xml.indexOf(Cot.END) == xml.length() - Cot.END.length(),
          "it is not one event element");
      return new CotParser(XML.createXMLStreamReader(new StringReader(xml))).read(xml);
    } catch (CharacterCodingException _) {
      throw new Malformed("it is not UTF-8");
    } catch (XMLStreamException _) {
      throw new Malformed("it is not well-formed XML");
    } catch (DateTimeParseException _) {
      throw new Malformed("its time or stale is not a date");
    }
  }

  private Cot read(String xml) throws XMLStreamException, Malformed {
    reader.nextTag();
    require(reader.getLocalName().equals("event"), "it is not one event element");
    String uid = attribute("uid");
    String type = attribute("type");
    String how = attribute("how");
    Duration span =
        Duration.between(Instant.parse(attribute("time")), Instant.parse(attribute("stale")));
    while (reader.hasNext()) {
      if (reader.next() == XMLStreamConstants.START_ELEMENT) {
        note(reader.getLocalName());
      }
    }
    Kind kind = kindOf(type, how);
    require(!type.isEmpty(), "it has no type");
    require(hasPoint || kind == Kind.PING || kind == Kind.CONTROL, "it has no point");
    uid = kind == Kind.DELETION && !linkedUid.isEmpty() ? linkedUid : uid;
    require(!uid.isEmpty() && uid.length() <= Cot.MAX_UID_CHARS, "its uid is empty or too long");
    long lifetimeS = Math.clamp(span.plusMillis(999).toSeconds(), MIN_LIFETIME_S, MAX_LIFETIME_S);
    return new Cot(kind, uid, Duration.ofSeconds(lifetimeS), xml);
  }

  /** Where an element stands does not matter, so that none can hide an address. */
  private void note(String element) {
    switch (element) {
      case "point" -> hasPoint = true;
      case "archive" -> isArchived = true;
      case "contact" -> isClientsOwn |= !attribute("endpoint").isEmpty();
      case "link" -> linkedUid = linkedUid.isEmpty() ? attribute("uid") : linkedUid;
      case "dest" ->
          isAddressed |=
              reader.getAttributeCount() != 1 || !EVERYBODY.contains(attribute("callsign"));
      case "__chat", "chatgrp" ->
          isAddressed |= !isForAll(attribute("id")) || !isForAll(attribute("chatroom"));
      case "remarks" -> isAddressed |= !isForAll(attribute("to"));
      default -> {}
    }
  }

  private static boolean isForAll(String room) {
    return room.isEmpty() || EVERYBODY.contains(room);
  }

  private Kind kindOf(String type, String how) {
    if (type.equals("t-x-c-t")) {
      return Kind.PING;
    }
    // A refusal of a chat's receipt would be answered by another receipt.
    if (Stream.of("t-x-c-", "t-x-takp-", "t-b", "b-t-f-").anyMatch(type::startsWith)) {
      return Kind.CONTROL;
    }
    if (isAddressed) {
      return Kind.ADDRESSED;
    }
    if (type.equals("b-t-f")) {
      return Kind.CHAT;
    }
    if (type.equals("t-x-d-d")) {
      return Kind.DELETION;
    }
    boolean isTrack =
        type.startsWith("a-") && (isClientsOwn || (how.startsWith("m") && !isArchived));
    return isTrack || type.startsWith("b-m-p-s-p-i") ? Kind.POSITION : Kind.MARKER;
  }

  private String attribute(String name) {
    return Objects.requireNonNullElse(reader.getAttributeValue(null, name), "");
  }

  private static void require(boolean condition, String reason) throws Malformed {
    if (!condition) {
      throw new Malformed(reason);
    }
  }
}
