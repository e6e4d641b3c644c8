package harrow.crypto;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.text.Normalizer;
import java.util.Arrays;
import java.util.Optional;
import org.bouncycastle.crypto.generators.Argon2BytesGenerator;
import org.bouncycastle.crypto.params.Argon2Parameters;

/** Locks a key at rest: a version, a salt, and the key under AES-GCM with a key from Argon2id. */
public final class Passphrase {
  /** Is asked only if the key turns out to be locked. */
  public interface Source {
    Passphrase ask() throws IOException;
  }

  private static final byte VERSION = 1;
  private static final int HEAD_BYTES = 1 + 16;
  private static final int SEALED_BYTES = Secret.BYTES + Aead.TAG_BYTES;

  private final byte[] words;

  /** Keyboards differ in how they write an accent, so it counts the same either way. */
  public Passphrase(String typed) {
    words = Normalizer.normalize(typed.strip(), Normalizer.Form.NFKC).getBytes(UTF_8);
    if (words.length == 0) {
      throw new IllegalArgumentException("the passphrase is empty");
    }
  }

  static boolean isWellFormed(byte[] locked) {
    return locked.length == HEAD_BYTES + SEALED_BYTES && locked[0] == VERSION;
  }

  byte[] lock(Secret key) {
    byte[] locked = new byte[HEAD_BYTES + SEALED_BYTES];
    Entropy.system().fill(locked);
    locked[0] = VERSION;
    cipher(locked)
        .seal(0, 0, locked, 0, HEAD_BYTES, key.bytes(), 0, Secret.BYTES, locked, HEAD_BYTES);
    return locked;
  }

  Optional<Secret> unlock(byte[] locked) {
    byte[] key = new byte[Secret.BYTES];
    return cipher(locked)
            .open(0, 0, locked, 0, HEAD_BYTES, locked, HEAD_BYTES, SEALED_BYTES, key, 0)
        ? Optional.of(new Secret(key))
        : Optional.empty();
  }

  /** The costs are RFC 9106's second recommendation. The salt is new, so the key is used once. */
  private Aead cipher(byte[] locked) {
    Argon2BytesGenerator argon = new Argon2BytesGenerator();
    argon.init(
        new Argon2Parameters.Builder(Argon2Parameters.ARGON2_id)
            .withSalt(Arrays.copyOfRange(locked, 1, HEAD_BYTES))
            .withMemoryAsKB(64 << 10)
            .withIterations(3)
            .withParallelism(4)
            .build());
    byte[] key = new byte[Secret.BYTES];
    argon.generateBytes(words, key);
    return new Aead(new Secret(key));
  }
}
