package harrow.crypto;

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

  static Suite choose() {
    if ("java".equals(System.getProperty("harrow.crypto"))) {
      return new JavaSuite();
    }
    return SodiumSuite.load().orElseGet(JavaSuite::new);
  }
}
