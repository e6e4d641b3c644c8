package harrow.protocol.keytree;

import harrow.crypto.Secret;

/** For tests of what is sealed under a view's key. */
public final class ViewKeys {
  private ViewKeys() {}

  /** Each call gives one more member's copy of the same key. */
  public static ViewKey copy() {
    return new ViewKey(Secret.of(new byte[Secret.BYTES]), null);
  }
}
