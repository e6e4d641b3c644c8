package harrow.node.clients;

import harrow.store.kept.Cursor;
import harrow.store.kept.MessageId;
import org.jspecify.annotations.Nullable;

/** What a client asks about kept messages. */
public sealed interface KeptRequest extends StoreRequest {
  String ref();

  /** A client's word for the file that it has handed over under that name. */
  record File(String upload, String name, long bytes, byte[] sha256) {}

  /**
   * A send that is to be kept.
   *
   * @param key empty if it replaces nothing
   * @param once the token by which a repeat of it is known, or empty
   */
  record Keep(Request.Send send, int keepS, String key, @Nullable File file, String once)
      implements KeptRequest {
    public Keep(Request.Send send, int keepS, String key, @Nullable File file) {
      this(send, keepS, key, file, "");
    }

    @Override
    public String group() {
      return send.group();
    }

    @Override
    public String ref() {
      return send.ref();
    }
  }

  /** The next bytes of a file, which are the send's payload. */
  record Upload(Request.Send send, String upload, long offset, int keepS) implements KeptRequest {
    @Override
    public String group() {
      return send.group();
    }

    @Override
    public String ref() {
      return send.ref();
    }
  }

  record Download(String group, String ref, MessageId id, long part) implements KeptRequest {}

  record Log(String group, String ref) implements KeptRequest {}

  record Follow(String group, String ref, @Nullable Cursor after) implements KeptRequest {}

  record Receipts(String group, String ref, MessageId id, boolean follow) implements KeptRequest {}

  /**
   * A consumer's word that it has had a message, or the gap with that cursor.
   *
   * @param consumer null for the one that the client has joined as
   */
  record Ack(
      String group,
      String ref,
      @Nullable String consumer,
      @Nullable MessageId id,
      @Nullable Cursor gap)
      implements KeptRequest {}

  /** Ends the answers to an earlier request with that ref. */
  record Cancel(String group, String ref) implements KeptRequest {}
}
