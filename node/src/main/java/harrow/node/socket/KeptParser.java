package harrow.node.socket;

import static harrow.node.socket.RequestParser.require;

import harrow.node.clients.KeptRequest;
import harrow.node.clients.Request;
import harrow.store.Tokens;
import harrow.store.kept.Attachment;
import harrow.store.kept.Body;
import harrow.store.kept.Cursor;
import harrow.store.kept.MessageId;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Makes the requests for kept messages from the fields of a line, or throws {@link
 * IllegalArgumentException}.
 */
record KeptParser(RequestParser line) {
  private static final int MAX_UPLOAD_NAME_BYTES = 256;
  private static final int MAX_CONSUMER_BYTES = 256;

  KeptRequest keep(Request.Send send) {
    String key = line.field("key") == null ? "" : line.label("key", Body.MAX_KEY_BYTES);
    boolean hasFile = line.field("upload") != null;
    require(key.isEmpty() || !hasFile, "a file cannot have a 'key'");
    String once = line.field("once") == null ? "" : line.label("once", Tokens.MAX_BYTES);
    return new KeptRequest.Keep(send, keepS(), key, hasFile ? file() : null, once);
  }

  private KeptRequest.File file() {
    String sha256 = line.string("sha256");
    require(sha256.matches("[0-9a-fA-F]{64}"), "'sha256' has 64 hexadecimal digits");
    return new KeptRequest.File(
        line.label("upload", MAX_UPLOAD_NAME_BYTES),
        line.label("name", Attachment.MAX_NAME_BYTES),
        line.count("bytes", -1),
        HexFormat.of().parseHex(sha256));
  }

  KeptRequest upload(Request.Send send) {
    return new KeptRequest.Upload(
        send, line.label("upload", MAX_UPLOAD_NAME_BYTES), line.count("offset", 0), keepS());
  }

  KeptRequest download() {
    return new KeptRequest.Download(line.group(), ref(), id(), line.count("part", 0));
  }

  KeptRequest log() {
    return new KeptRequest.Log(line.group(), ref());
  }

  KeptRequest follow() {
    return new KeptRequest.Follow(line.group(), ref(), after());
  }

  @Nullable Cursor after() {
    return line.field("after") == null ? null : Cursor.parse(line.string("after"));
  }

  KeptRequest receipts() {
    return new KeptRequest.Receipts(line.group(), ref(), id(), line.flag("follow"));
  }

  KeptRequest ack() {
    boolean hasId = line.field("id") != null;
    require(hasId || line.field("cursor") != null, "an ack has an 'id', or a gap's 'cursor'");
    return new KeptRequest.Ack(
        line.group(),
        ref(),
        line.field("consumer") == null ? null : consumer(),
        hasId ? id() : null,
        hasId ? null : Cursor.parse(line.string("cursor")));
  }

  /** It is empty if the line names none. */
  String consumer() {
    return line.field("consumer") == null ? "" : line.label("consumer", MAX_CONSUMER_BYTES);
  }

  KeptRequest cancel() {
    return new KeptRequest.Cancel(line.group(), ref());
  }

  private String ref() {
    return line.field("ref") == null ? "" : line.ref();
  }

  private MessageId id() {
    return MessageId.parse(line.string("id"));
  }

  private int keepS() {
    if (line.field("keep_s") instanceof Number seconds
        && seconds.doubleValue() >= 1
        && seconds.doubleValue() <= Body.MAX_KEEP_S) {
      return seconds.intValue();
    }
    throw new IllegalArgumentException(
        "'keep_s' must be a whole number from 1 to " + Body.MAX_KEEP_S + ", which is 366 days");
  }
}
