package harrow.protocol.station;

import harrow.crypto.Credential;
import harrow.crypto.Identity;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The credentials that this node holds: its own, those that it was enrolled with, and those that it
 * has since been sent. All of its groups share them (G1).
 */
public final class Credentials {
  /** Two groups of the greatest size. Overflow drops the one that was used longest ago. */
  private static final int MAX_LEARNED = 8192;

  /** One that comes from the disk is checked when it is first used, which keeps the start quick. */
  private static final class Learned {
    final byte[] record;
    @Nullable Credential checked;

    Learned(byte[] record, @Nullable Credential checked) {
      this.record = record;
      this.checked = checked;
    }
  }

  private Identity identity;
  private final LinkedHashMap<CredentialName, Learned> learned =
      new LinkedHashMap<>(16, 0.75f, true);
  private long arrivals;

  Credentials(Identity identity) {
    this.identity = identity;
  }

  /** This device, with every credential that it has taken since it started (G11). */
  public Identity own() {
    return identity;
  }

  public void widenOwn(Credential wider) {
    identity = identity.widenedBy(wider);
  }

  /** Returns that credential, checked against the authority, or null if it is not held. */
  public @Nullable Credential find(String name, int generation, long credentialId) {
    return find(new CredentialName(name, generation, credentialId));
  }

  public @Nullable Credential find(CredentialName wanted) {
    if (learned.get(wanted) instanceof Learned held) {
      if (held.checked == null) {
        Reader in = new Reader(held.record);
        CredentialName.read(in);
        held.checked = identity.authority().check(in.peekRest()).filter(wanted::names).orElse(null);
      }
      if (held.checked != null) {
        return held.checked;
      }
      learned.remove(wanted);
    }
    for (Credential preloaded : identity.peers().issuedTo(wanted.device())) {
      if (wanted.names(preloaded)) {
        return preloaded;
      }
    }
    for (Credential wider : identity.wider()) {
      if (wanted.names(wider)) {
        return wider;
      }
    }
    return wanted.names(identity.credential()) ? identity.credential() : null;
  }

  public void add(Credential credential) {
    CredentialName name = CredentialName.of(credential);
    if (find(name) == null) {
      Writer out = new Writer(256);
      name.write(out);
      put(name, new Learned(out.raw(credential.encode()).toBytes(), credential));
      arrivals++;
    }
  }

  /** Takes one of an earlier run's {@link #records}. */
  public void restore(byte[] record) {
    put(CredentialName.read(new Reader(record)), new Learned(record, null));
  }

  private void put(CredentialName name, Learned credential) {
    learned.put(name, credential);
    if (learned.size() > MAX_LEARNED) {
      learned.pollFirstEntry();
    }
  }

  /** Of those that it has been sent, in this run or an earlier one. */
  public List<CredentialName> names() {
    return List.copyOf(learned.keySet());
  }

  /** What the disk should keep. */
  public List<byte[]> records() {
    return learned.values().stream().map(each -> each.record).toList();
  }

  /** Changes whenever {@link #find} may have an answer that it lacked before. */
  public long arrivals() {
    return arrivals;
  }
}
