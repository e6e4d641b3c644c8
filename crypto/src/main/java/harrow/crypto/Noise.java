package harrow.crypto;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * One device's side of {@code Noise_IX_25519_AESGCM_SHA256}.
 *
 * <pre>
 *   -&gt; e, s
 *   &lt;- e, ee, se, s, es
 * </pre>
 *
 * The first message is in the clear and proves nothing. The responder knows that its static key and
 * payload are genuine once a transport message opens.
 */
public final class Noise {
  /** What the first message adds to its payload. */
  public static final int INITIATION_OVERHEAD_BYTES = 2 * Suite.KEY_BYTES;

  /** What the second message adds to its payload. */
  public static final int RESPONSE_OVERHEAD_BYTES = 2 * Suite.KEY_BYTES + 2 * Aead.TAG_BYTES;

  private static final int KEY = Suite.KEY_BYTES;

  /** The two directions of a finished handshake. */
  public record Keys(Secret sending, Secret receiving) {
    public void erase() {
      sending.erase();
      receiving.erase();
    }
  }

  /** A first message, parsed. Nothing in it is authentic yet. */
  public record Initiation(byte[] ephemeralKey, byte[] staticKey, byte[] payload) {
    public static Optional<Initiation> parse(byte[] message) {
      if (message.length < INITIATION_OVERHEAD_BYTES) {
        return Optional.empty();
      }
      return Optional.of(
          new Initiation(
              Arrays.copyOf(message, KEY),
              Arrays.copyOfRange(message, KEY, 2 * KEY),
              Arrays.copyOfRange(message, 2 * KEY, message.length)));
    }

    public byte[] encode() {
      return join(ephemeralKey, staticKey, payload);
    }
  }

  /** The responder's result: the second message, to send, and the keys. */
  public record Response(byte[] message, Keys keys) {}

  /** The initiator's result: whoever holds the static key's secret sent the payload. */
  public record Completion(byte[] staticKey, byte[] payload, Keys keys) {}

  private final Secret staticSecret;
  private final byte[] staticKey;
  private final byte[] prologue;

  public Noise(Identity identity, byte[] prologue) {
    this.staticSecret = identity.key().dhSecret();
    this.staticKey = identity.credential().dhKey();
    this.prologue = prologue.clone();
  }

  public Initiator initiate(byte[] payload, Entropy entropy) {
    return new Initiator(Secret.random(entropy), payload);
  }

  /** Empty if a key in the initiation has low order. */
  public Optional<Response> respond(Initiation initiation, byte[] payload, Entropy entropy) {
    NoiseState state = after(initiation);
    Secret ephemeral = Secret.random(entropy);
    try {
      byte[] ephemeralKey = ephemeral.blind();
      state.mixHash(ephemeralKey);
      if (!state.mixDh(ephemeral, initiation.ephemeralKey())
          || !state.mixDh(ephemeral, initiation.staticKey())) {
        return Optional.empty();
      }
      byte[] sealedKey = state.encryptAndHash(staticKey);
      if (!state.mixDh(staticSecret, initiation.ephemeralKey())) {
        return Optional.empty();
      }
      byte[] message = join(ephemeralKey, sealedKey, state.encryptAndHash(payload));
      Secret[] keys = state.split();
      return Optional.of(new Response(message, new Keys(keys[1], keys[0])));
    } finally {
      ephemeral.erase();
      state.erase();
    }
  }

  /** A handshake that waits for its second message. */
  public final class Initiator {
    private final Secret ephemeral;
    private final Initiation initiation;

    private Initiator(Secret ephemeral, byte[] payload) {
      this.ephemeral = ephemeral;
      this.initiation = new Initiation(ephemeral.blind(), staticKey, payload);
    }

    public byte[] message() {
      return initiation.encode();
    }

    /**
     * Empty if the response is not authentic, which leaves this ready for one that is. Call {@link
     * #erase} on accepting one: the same response twice would give the same keys twice.
     */
    public Optional<Completion> complete(byte[] response) {
      if (response.length < RESPONSE_OVERHEAD_BYTES) {
        return Optional.empty();
      }
      int payloadAt = 2 * KEY + Aead.TAG_BYTES;
      byte[] theirEphemeral = Arrays.copyOf(response, KEY);
      NoiseState state = after(initiation);
      try {
        state.mixHash(theirEphemeral);
        if (!state.mixDh(ephemeral, theirEphemeral) || !state.mixDh(staticSecret, theirEphemeral)) {
          return Optional.empty();
        }
        Optional<byte[]> theirStatic =
            state.decryptAndHash(Arrays.copyOfRange(response, KEY, payloadAt));
        if (theirStatic.isEmpty() || !state.mixDh(ephemeral, theirStatic.get())) {
          return Optional.empty();
        }
        Optional<byte[]> payload =
            state.decryptAndHash(Arrays.copyOfRange(response, payloadAt, response.length));
        if (payload.isEmpty()) {
          return Optional.empty();
        }
        Secret[] keys = state.split();
        return Optional.of(
            new Completion(theirStatic.get(), payload.get(), new Keys(keys[0], keys[1])));
      } finally {
        state.erase();
      }
    }

    public void erase() {
      ephemeral.erase();
    }
  }

  private NoiseState after(Initiation initiation) {
    NoiseState state = new NoiseState();
    state.mixHash(prologue);
    state.mixHash(initiation.ephemeralKey());
    state.mixHash(initiation.staticKey());
    state.mixHash(initiation.payload());
    return state;
  }

  private static byte[] join(byte[] a, byte[] b, byte[] c) {
    return ByteBuffer.allocate(a.length + b.length + c.length).put(a).put(b).put(c).array();
  }
}
