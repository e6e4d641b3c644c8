package harrow.node.socket;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.SerializableString;
import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.core.io.SerializedString;
import harrow.protocol.api.Event;
import harrow.protocol.kept.LivePost;
import java.io.IOException;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;

/** Writes deliveries, which are nearly all events. What a view's have in common is encoded once. */
final class MessageWriter {
  private static final SerializableString FROM = new SerializedString(",\"from\":");
  private static final SerializableString PROVED = new SerializedString(",\"proved\":true");
  private static final SerializableString UNPROVED = new SerializedString(",\"proved\":false");
  private static final SerializableString TEXT = new SerializedString(",\"text\":");
  private static final SerializableString DATA = new SerializedString(",\"data\":");
  private static final SerializableString DATE = new SerializedString(",\"date_ms\":");
  private static final SerializableString SURE_DATE = new SerializedString(",\"sure_date_ms\":");
  private static final SerializableString END = new SerializedString("}\n");

  /** Overflow forgets them all. */
  private static final int MAX_OPENINGS = 1024;

  private record Opening(String view, SerializableString text) {}

  private final JsonGenerator json;
  private final Map<String, Opening> byGroup = new HashMap<>();

  /** The generator must put nothing between values at its root. */
  MessageWriter(JsonGenerator json) {
    this.json = json;
  }

  void write(Event.Message message) throws IOException {
    json.writeRaw(opening(message.group(), message.view()));
    json.writeNumber(message.seq());
    json.writeRaw(FROM);
    json.writeString(message.from());
    json.writeRaw(message.proved() ? PROVED : UNPROVED);
    byte[] bytes = message.payload().bytes();
    if (LivePost.isIn(message.payload())) {
      KeptWriter.live(json, message);
    } else if (message.payload().stored()) {
      StoreWriter.live(json, message.payload());
    } else if (message.payload().text()) {
      json.writeRaw(TEXT);
      // Decoded, not copied: a member that calls other bytes text must not break our clients' JSON.
      json.writeString(new String(bytes, UTF_8));
    } else {
      json.writeRaw(DATA);
      byte[] base64 = Base64.getEncoder().encode(bytes);
      json.writeRawUTF8String(base64, 0, base64.length);
    }
    if (message.dateMs().isPresent()) {
      json.writeRaw(DATE);
      json.writeNumber(message.dateMs().getAsLong());
    }
    if (message.sureDateMs().isPresent()) {
      json.writeRaw(SURE_DATE);
      json.writeNumber(message.sureDateMs().getAsLong());
    }
    json.writeRaw(END);
    json.flush();
  }

  private SerializableString opening(String group, String view) {
    Opening opening = byGroup.get(group);
    if (opening == null || !opening.view.equals(view)) {
      StringBuilder text = new StringBuilder("{\"event\":\"message\",\"group\":\"");
      JsonStringEncoder.getInstance().quoteAsString(group, text);
      JsonStringEncoder.getInstance().quoteAsString(view, text.append("\",\"view\":\""));
      opening = new Opening(view, new SerializedString(text.append("\",\"seq\":").toString()));
      if (byGroup.size() >= MAX_OPENINGS) {
        byGroup.clear();
      }
      byGroup.put(group, opening);
    }
    return opening.text;
  }
}
