package harrow.crypto;

import java.util.Optional;

/**
 * Chooses how this process computes the cipher suite: with libsodium where it loads, and otherwise,
 * or under {@code -Dharrow.crypto=java}, in Java. The two talk to each other.
 */
public final class Suites {
  private Suites() {}

  /** Which is in use. The first use of any cryptography pays for the choice, and so does this. */
  public static String active() {
    return Suite.ACTIVE.name();
  }

  /** Whether Java's is in use although nobody asked for it. */
  public static boolean isFallback() {
    return active().equals(JavaSuite.NAME) && !isJavaAskedFor();
  }

  /**
   * Makes one X25519 multiplication and throws it away, so that a caller can time the processor.
   */
  public static void exercise() {
    Suite.ACTIVE.x25519Base(new byte[Suite.KEY_BYTES]);
  }

  /** Says so if slower code stands in for libsodium's, although nobody asked for that. */
  public static Optional<String> slowness() {
    if (isFallback()) {
      return Optional.of(
          "libsodium did not load, so much slower Java code stands in: install libsodium");
    }
    return Optional.of(
            "libsodium has no AES-GCM here, so Java's stands in, at about three times the processor time:"
                + " the processor lacks AES instructions, or on arm64 libsodium is older than 1.0.19")
        .filter(_ -> active().equals(SodiumSuite.WITHOUT_AES));
  }

  private static boolean isJavaAskedFor() {
    return "java".equals(System.getProperty("harrow.crypto"));
  }

  static Suite choose() {
    return new MeteredSuite(implementation());
  }

  private static Suite implementation() {
    // Off by default, since Java is slower under a node's compiler: 39.5 microseconds against 0.8
    // to seal 1,400 bytes, and 87 against 36 for X25519. It gains no speed there, only that no
    // native cipher is loaded. Turn it on to compare the suites, or where libsodium loads but is
    // suspect. See journal/native-crypto.md.
    if (isJavaAskedFor()) {
      return new JavaSuite();
    }
    return SodiumSuite.load().orElseGet(JavaSuite::new);
  }
}
