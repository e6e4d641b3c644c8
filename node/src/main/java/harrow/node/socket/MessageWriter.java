package harrow.node.socket;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import harrow.store.kept.LivePost;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Writes deliveries and stable outcomes, which are nearly all events. What a view's have in common
 * is encoded once.
 */
final class MessageWriter {
  private static final byte[] FROM = encode(",\"from\":");
  private static final byte[] PROVED = encode(",\"proved\":true");
  private static final byte[] PRESUMED = encode(",\"presumed\":true");
  private static final byte[] UNPROVED = encode(",\"proved\":false");
  private static final byte[] TEXT = encode(",\"text\":");
  private static final byte[] DATA = encode(",\"data\":");
  private static final byte[] DATE = encode(",\"date_ms\":");
  private static final byte[] SURE_DATE = encode(",\"sure_date_ms\":");
  private static final byte[] EARLIEST_DATE = encode(",\"earliest_date_ms\":");
  private static final byte[] END = encode("}\n");

  /** Overflow forgets them all. */
  private static final int MAX_GROUPS = 1024;

  /** The parts of these lines that depend only on the group and the view. */
  private static final class Pieces {
    final String view;
    final byte[] messageToSeq;
    final byte[] outcomeToRef;
    final byte[] stableToSeq;

    Pieces(String group, String view) {
      this.view = view;
      String groupField = ",\"group\":" + quoted(group);
      String toSeq = ",\"view\":" + quoted(view) + ",\"seq\":";
      messageToSeq = encode("{\"event\":\"message\"" + groupField + toSeq);
      outcomeToRef = encode("{\"event\":\"outcome\"" + groupField + ",\"ref\":");
      stableToSeq = encode(",\"result\":\"stable\"" + toSeq);
    }

    private static String quoted(String text) {
      return '"' + new String(JsonStringEncoder.getInstance().quoteAsString(text)) + '"';
    }
  }

  private final LineWriter line;
  private final Map<String, Pieces> byGroup = new HashMap<>();

  MessageWriter(LineWriter line) {
    this.line = line;
  }

  void write(Event.Message message, long clockMs) throws IOException {
    line.write(pieces(message.group(), message.view()).messageToSeq);
    line.number(message.seq());
    line.write(FROM);
    line.string(message.from());
    line.write(message.proved() ? PROVED : UNPROVED);
    Payload payload = message.payload();
    if (payload.presumed()) {
      line.write(PRESUMED);
    }
    if (payload.stored()) {
      stored(message, clockMs);
    } else if (payload.text()) {
      line.write(TEXT);
      line.text(payload.bytes());
    } else {
      line.write(DATA);
      line.data(payload.bytes());
    }
    if (message.dateMs().isPresent()) {
      line.write(DATE);
      line.number(message.dateMs().getAsLong());
    }
    if (message.sureDateMs().isPresent()) {
      line.write(SURE_DATE);
      line.number(message.sureDateMs().getAsLong());
    }
    if (message.earliestDateMs().isPresent()) {
      line.write(EARLIEST_DATE);
      line.number(message.earliestDateMs().getAsLong());
    }
    line.write(END);
  }

  void write(String group, String ref, Result.Stable stable) throws IOException {
    Pieces pieces = pieces(group, stable.view());
    line.write(pieces.outcomeToRef);
    line.string(ref);
    line.write(pieces.stableToSeq);
    line.number(stable.seq());
    line.write(END);
  }

  private void stored(Event.Message message, long clockMs) throws IOException {
    if (LivePost.isIn(message.payload())) {
      KeptWriter.live(line.json, message, clockMs);
    } else {
      StoreWriter.live(line.json, message.payload(), clockMs);
    }
    line.json.flush();
  }

  private Pieces pieces(String group, String view) {
    Pieces pieces = byGroup.get(group);
    if (pieces == null || !pieces.view.equals(view)) {
      pieces = new Pieces(group, view);
      if (byGroup.size() >= MAX_GROUPS) {
        byGroup.clear();
      }
      byGroup.put(group, pieces);
    }
    return pieces;
  }

  private static byte[] encode(String json) {
    return json.getBytes(UTF_8);
  }
}
