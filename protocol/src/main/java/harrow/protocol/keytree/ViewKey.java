package harrow.protocol.keytree;

import harrow.crypto.Aead;
import harrow.crypto.Secret;
import harrow.protocol.api.Audit;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** What is kept of a view's key: its messages' cipher, its witness, and two one-way names (K5). */
public final class ViewKey {
  private static final byte[] NOTHING = {};
  private static final int KEY_ID_BYTES = 16;

  private final byte[] commitment;
  private final String keyId;
  private final Aead cipher;
  private final Witness witness;
  private final Audit.@Nullable Place place;

  /** The last counter of each lane that this member has sealed in. */
  private final Map<Integer, Long> counters = new HashMap<>();

  /** A key without a place in the tree has no audit. */
  ViewKey(Secret key, Audit.@Nullable Place place) {
    this.place = place;
    commitment = key.fingerprint("harrow commitment");
    keyId = HexFormat.of().formatHex(key.fingerprint("harrow key id"), 0, KEY_ID_BYTES);
    Secret messages = key.derive("harrow messages");
    cipher = new Aead(messages);
    messages.erase();
    witness = new Witness(key);
    key.erase();
  }

  public byte[] commitment() {
    return commitment.clone();
  }

  public String keyId() {
    return keyId;
  }

  /** The counter that the next {@link #seal} will use. Callers cannot choose it. */
  public long nextCounter(int lane) {
    return counters.getOrDefault(lane, 0L) + 1;
  }

  /** Uses up the next counter without sealing anything, and returns it. */
  public long skipCounter(int lane) {
    return counters.merge(lane, 1L, Long::sum);
  }

  /** The lane must be one that no other member seals in. */
  public byte[] seal(int lane, byte[] plain) {
    return seal(lane, skipCounter(lane), plain);
  }

  private byte[] seal(int lane, long counter, byte[] plain) {
    byte[] out = new byte[plain.length + Aead.TAG_BYTES];
    cipher.seal(lane, counter, NOTHING, 0, 0, plain, 0, plain.length, out, 0);
    return out;
  }

  /** K6. The specimen takes the counter 0, under which no message is sealed or accepted. */
  public @Nullable Audit audit(int myPlace) {
    return place == null
        ? null
        : new Audit(place, cipher.origin(), ByteBuffer.wrap(seal(myPlace, 0, NOTHING)).getLong());
  }

  public Optional<byte[]> open(int lane, long counter, byte[] in) {
    if (in.length < Aead.TAG_BYTES) {
      return Optional.empty();
    }
    byte[] plain = new byte[in.length - Aead.TAG_BYTES];
    boolean authentic = cipher.open(lane, counter, NOTHING, 0, 0, in, 0, in.length, plain, 0);
    return authentic ? Optional.of(plain) : Optional.empty();
  }

  public Witness witness() {
    return witness;
  }

  public void eraseCipher() {
    cipher.erase();
  }

  public void erase() {
    eraseCipher();
    witness.erase();
  }
}
