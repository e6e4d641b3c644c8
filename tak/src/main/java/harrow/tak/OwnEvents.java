package harrow.tak;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.StringWriter;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.UUID;
import javax.xml.stream.XMLOutputFactory;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamWriter;

/** The events that the server itself says to its clients. */
final class OwnEvents {
  private static final XMLOutputFactory XML = XMLOutputFactory.newDefaultFactory();
  private static final String SERVER = "Harrow";
  private static final String UNKNOWN = "9999999";

  /** It is long, since this machine's clock may be behind its clients'. */
  private static final Duration LIFETIME = Duration.ofDays(1);

  private interface Detail {
    void write(XMLStreamWriter out) throws XMLStreamException;
  }

  private OwnEvents() {}

  static String pong() {
    return event(now(), "takPong", "t-x-c-t-r", _ -> {});
  }

  static String deletion(String uid) {
    String xml =
        event(
            now(),
            UUID.randomUUID().toString(),
            "t-x-d-d",
            out -> {
              empty(out, "link", "uid", uid, "relation", "none", "type", "none");
              empty(out, "__forcedelete");
            });
    // The writer leaves these as they are, and a reader would take them for spaces.
    return xml.replace("\t", "&#9;").replace("\n", "&#10;").replace("\r", "&#13;");
  }

  /** A line of chat from the server. Only the connections that are given it see it. */
  static String notice(String text) {
    return notice(text, now(), UUID.randomUUID().toString());
  }

  /** The same words of the same time are the same line, which a client shows only once. */
  static String notice(String text, Instant at) {
    return notice(text, at, UUID.nameUUIDFromBytes((at + text).getBytes(UTF_8)).toString());
  }

  private static String notice(String text, Instant at, String id) {
    return event(
        at,
        String.join(".", "GeoChat", SERVER, Cot.ALL_CHAT, id),
        "b-t-f",
        out -> {
          start(
              out,
              "__chat",
              "id",
              Cot.ALL_CHAT,
              "chatroom",
              Cot.ALL_CHAT,
              "messageId",
              id,
              "senderCallsign",
              SERVER,
              "parent",
              "RootContactGroup",
              "groupOwner",
              "false");
          empty(out, "chatgrp", "id", Cot.ALL_CHAT, "uid0", SERVER, "uid1", Cot.ALL_CHAT);
          out.writeEndElement();
          empty(out, "link", "uid", SERVER, "relation", "p-p", "type", "a-f-G");
          start(out, "remarks", "source", SERVER, "to", Cot.ALL_CHAT, "time", at.toString());
          out.writeCharacters(text);
          out.writeEndElement();
        });
  }

  private static String event(Instant now, String uid, String type, Detail detail) {
    StringWriter text = new StringWriter();
    try {
      XMLStreamWriter out = XML.createXMLStreamWriter(text);
      start(out, "event", "version", "2.0", "uid", uid, "type", type, "how", "h-g-i-g-o");
      attributes(
          out,
          "time",
          now.toString(),
          "start",
          now.toString(),
          "stale",
          now.plus(LIFETIME).toString());
      empty(out, "point", "lat", "0", "lon", "0", "hae", UNKNOWN, "ce", UNKNOWN, "le", UNKNOWN);
      start(out, "detail");
      detail.write(out);
      out.writeEndDocument();
      out.flush();
    } catch (XMLStreamException e) {
      throw new IllegalStateException("writing to a string cannot fail", e);
    }
    return text.toString();
  }

  private static Instant now() {
    return Instant.now().truncatedTo(ChronoUnit.MILLIS);
  }

  private static void start(XMLStreamWriter out, String element, String... attributes)
      throws XMLStreamException {
    out.writeStartElement(element);
    attributes(out, attributes);
  }

  private static void empty(XMLStreamWriter out, String element, String... attributes)
      throws XMLStreamException {
    out.writeEmptyElement(element);
    attributes(out, attributes);
  }

  private static void attributes(XMLStreamWriter out, String... namesAndValues)
      throws XMLStreamException {
    for (int i = 0; i < namesAndValues.length; i += 2) {
      out.writeAttribute(namesAndValues[i], namesAndValues[i + 1]);
    }
  }
}
