package harrow.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.jspecify.annotations.Nullable;

/** Who may connect, by Mosquitto's rules and from a file in its format. */
public final class Passwords {
  /** Lets everyone in, whatever name and password they give. */
  public static final Passwords NONE = new Passwords(null, true);

  private static final int HASH_BYTES = 64;

  /** With no iterations, it is one SHA-512 of the password and then the salt. */
  private record Hash(int iterations, byte[] salt, byte[] expected) {
    boolean matches(byte[] password) {
      return MessageDigest.isEqual(expected, hash(password, salt, iterations));
    }
  }

  private final @Nullable Map<String, Hash> byUser;
  private final boolean anonymous;

  private Passwords(@Nullable Map<String, Hash> byUser, boolean anonymous) {
    this.byUser = byUser;
    this.anonymous = anonymous;
  }

  /**
   * Reads lines of {@code USER:PASSWORD}, plain or as {@code mosquitto_passwd} hashes them.
   *
   * @param anonymous whether a client that gives no name is let in too
   */
  public static Passwords read(Path file, boolean anonymous) throws IOException {
    Map<String, Hash> byUser = new HashMap<>();
    List<String> lines = Files.readAllLines(file, UTF_8);
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i).strip();
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      String[] fields = line.split(":", 2);
      try {
        require(fields.length == 2 && !fields[0].isEmpty() && !fields[1].isEmpty());
        require(byUser.put(fields[0], parse(fields[1])) == null);
      } catch (IllegalArgumentException _) {
        throw new IOException(
            "%s, line %d: each user needs one USER:PASSWORD, plain or hashed as $6$ or $7$"
                .formatted(file, i + 1));
      }
    }
    return new Passwords(byUser, anonymous);
  }

  /** Returns the name if the file has it, and otherwise an empty one. */
  String listed(@Nullable String user) {
    return user != null && byUser != null && byUser.containsKey(user) ? user : "";
  }

  boolean admit(@Nullable String user, byte @Nullable [] password) {
    if (byUser == null || user == null) {
      return anonymous;
    }
    Hash hash = byUser.get(user);
    return hash != null && password != null && hash.matches(password);
  }

  /** A hash of an unknown kind must not be taken for a plain password, which it would then be. */
  private static Hash parse(String text) {
    if (!text.startsWith("$")) {
      return new Hash(0, new byte[0], hash(text.getBytes(UTF_8), new byte[0], 0));
    }
    String[] parts = text.split("\\$", -1);
    boolean iterated = parts[1].equals("7");
    require(iterated ? parts.length == 5 : parts[1].equals("6") && parts.length == 4);
    int iterations = iterated ? Integer.parseInt(parts[2]) : 0;
    byte[] salt = Base64.getDecoder().decode(parts[parts.length - 2]);
    byte[] expected = Base64.getDecoder().decode(parts[parts.length - 1]);
    require((!iterated || iterations > 0) && salt.length > 0 && expected.length == HASH_BYTES);
    return new Hash(iterations, salt, expected);
  }

  private static byte[] hash(byte[] password, byte[] salt, int iterations) {
    try {
      if (iterations == 0) {
        MessageDigest digest = MessageDigest.getInstance("SHA-512");
        digest.update(password);
        return digest.digest(salt);
      }
      char[] chars = new String(password, UTF_8).toCharArray();
      return SecretKeyFactory.getInstance("PBKDF2WithHmacSHA512")
          .generateSecret(new PBEKeySpec(chars, salt, iterations, Byte.SIZE * HASH_BYTES))
          .getEncoded();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(e);
    }
  }

  private static void require(boolean sound) {
    if (!sound) {
      throw new IllegalArgumentException();
    }
  }
}
