package harrow.hunt;

import static harrow.hunt.World.GROUP;

import harrow.node.clients.KeptNotice;
import harrow.node.clients.KeptRequest;
import harrow.node.clients.Request;
import harrow.node.clients.StoreRequest;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.store.Draft;
import harrow.store.kept.Attachment;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** The client that sends a device's kept messages, files and values. */
final class Sender extends Client {
  /** Longer than any run. */
  static final int LONG_S = 24 * 3600;

  private final Map<String, byte[]> uploads = new HashMap<>();

  Sender(Machine machine) {
    super(machine);
  }

  void keep(String label, int bytes, Priority priority, int keepS, String key) {
    note(new Fact.Keep(label, priority, keepS, key, false));
    ask(new KeptRequest.Keep(send(label, Payloads.of(label, bytes), priority), keepS, key, null));
  }

  void sendPlain(int bytes) {
    handle(new Request.Send(GROUP, PLAIN, Payloads.of(PLAIN, bytes), 2000, 0, Priority.NORMAL, ""));
  }

  void put(String label, Draft draft, Priority priority) {
    note(new Fact.Put(label, draft.key()));
    ask(new StoreRequest.Put(send(label, draft.payload(), priority), draft, "", null));
  }

  void sendFile(String label, int bytes) {
    note(new Fact.Keep(label, Priority.NORMAL, LONG_S, "", true));
    uploads.put(label, Payloads.of(label, bytes).bytes());
    upload(label, 0);
  }

  @Override
  void hear(String ref, KeptNotice.News news) {
    if (news instanceof KeptNotice.Saved saved) {
      note(new Fact.Saved(ref, saved.id().text()));
    } else if (news instanceof KeptNotice.Uploaded(long bytes)) {
      upload(ref, (int) bytes);
    }
  }

  private void upload(String label, int offset) {
    byte[] file = uploads.get(label);
    if (offset < file.length) {
      int end = Math.min(file.length, offset + 3 * Attachment.PART_BYTES);
      Payload part = new Payload(Arrays.copyOfRange(file, offset, end), false);
      askSoon(new KeptRequest.Upload(send(label, part, Priority.NORMAL), label, offset, LONG_S));
    } else {
      var whole = new KeptRequest.File(label, label, file.length, sha256(file));
      var caption = send(label, Payloads.of(label, 0), Priority.NORMAL);
      askSoon(new KeptRequest.Keep(caption, LONG_S, "", whole));
    }
  }

  private static Request.Send send(String label, Payload payload, Priority priority) {
    return new Request.Send(GROUP, label, payload, Request.Send.DEFAULT_HOLD_MS, 0, priority, "");
  }

  private static byte[] sha256(byte[] bytes) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(bytes);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
