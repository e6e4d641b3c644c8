package harrow.protocol.station;

import harrow.crypto.Credential;
import java.util.LinkedHashMap;
import org.jspecify.annotations.Nullable;

/** The credentials that this node holds, its own among them. All of its groups share them. */
public final class Credentials {
  /** Four groups of the greatest size. Overflow drops the one that was used longest ago. */
  private static final int MAX_HELD = 16_384;

  private record Key(String name, int generation, long id) {}

  private final LinkedHashMap<Key, Credential> held = new LinkedHashMap<>(16, 0.75f, true);
  private long arrivals;

  /** Returns that credential, checked against the authority, or null if it is not held. */
  public @Nullable Credential find(String name, int generation, long credentialId) {
    return held.get(new Key(name, generation, credentialId));
  }

  public void add(Credential credential) {
    Key key = new Key(credential.name(), credential.generation(), credential.shortId());
    if (held.putIfAbsent(key, credential) == null) {
      arrivals++;
      if (held.size() > MAX_HELD) {
        held.pollFirstEntry();
      }
    }
  }

  /** Changes whenever {@link #find} may have an answer that it lacked before. */
  public long arrivals() {
    return arrivals;
  }
}
