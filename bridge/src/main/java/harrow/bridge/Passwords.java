package harrow.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.jspecify.annotations.Nullable;

/** Who may connect, by Mosquitto's rules and from a file in its format. */
public final class Passwords {
  /** Lets everyone in, whatever name and password they give. */
  public static final Passwords NONE = new Passwords(null, true);

  private static final int HASH_BYTES = 64;

  /** White space, with the no-break and zero-width kinds that pasting and joining files leave. */
  private static final Pattern MARGIN =
      Pattern.compile("^[\\s\\p{Z}\\p{Cf}]+|[\\s\\p{Z}\\p{Cf}]+$");

  private static final Pattern HASH =
      Pattern.compile(
          "\\$(6|7\\$(?<rounds>[1-9]\\d{0,8}))"
              + "\\$(?<salt>[A-Za-z0-9+/]+=*)\\$(?<hash>[A-Za-z0-9+/]{86}(==)?)");

  /** The forms of crypt(3) and of LDAP, even in quotes or behind something else. */
  private static final Pattern LIKE_A_HASH =
      Pattern.compile("^\\$|\\$[\\w-]+\\$.+\\$.{16}|\\{(S?SHA\\d*|S?MD5|CRYPT)}");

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
   * Reads lines of {@code USER:PASSWORD}, plain or as {@code mosquitto_passwd} hashes them. Spaces
   * around either field are ignored.
   *
   * @param file where the text came from, for messages
   * @param anonymous whether a client that gives no name is let in too
   */
  public static Passwords parse(Path file, String text, boolean anonymous) throws IOException {
    Map<String, Hash> byUser = new HashMap<>();
    List<String> lines = text.lines().map(Passwords::trim).toList();
    for (int i = 0; i < lines.size(); i++) {
      String line = lines.get(i);
      if (line.isEmpty() || line.startsWith("#")) {
        continue;
      }
      try {
        List<String> fields = Stream.of(line.split(":", 2)).map(Passwords::trim).toList();
        require(fields.size() == 2 && !fields.contains(""), "it is not USER:PASSWORD");
        require(
            byUser.put(fields.getFirst(), hashOf(fields.getLast())) == null,
            "its user is on an earlier line too");
      } catch (IllegalArgumentException e) {
        throw new IOException("%s, line %d: %s".formatted(file, i + 1, e.getMessage()), e);
      }
    }
    return new Passwords(byUser, anonymous);
  }

  private static String trim(String text) {
    return MARGIN.matcher(text).replaceAll("");
  }

  public boolean admitNobody() {
    return byUser != null && byUser.isEmpty() && !anonymous;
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

  /** A hash that cannot be read must not be taken for a plain password, which it would then be. */
  private static Hash hashOf(String text) {
    if (!LIKE_A_HASH.matcher(text).find()) {
      return new Hash(0, new byte[0], hash(text.getBytes(UTF_8), new byte[0], 0));
    }
    Matcher parts = HASH.matcher(text);
    require(
        parts.matches(),
        "its password looks like a hash, but is not just one whole $6$ or $7$ of mosquitto_passwd");
    return new Hash(
        parts.group("rounds") == null ? 0 : Integer.parseInt(parts.group("rounds")),
        Base64.getDecoder().decode(parts.group("salt")),
        Base64.getDecoder().decode(parts.group("hash")));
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

  private static void require(boolean sound, String otherwise) {
    if (!sound) {
      throw new IllegalArgumentException(otherwise);
    }
  }
}
