package harrow.protocol.station;

import harrow.crypto.Authority;
import harrow.crypto.Revocation;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;

/** The newest revocation known for each name. Only the authority can make it grow. */
public final class Revocations {
  /** What came of offering a statement. */
  public enum Verdict {
    NEW,
    KNOWN,
    FORGED
  }

  private final Authority authority;
  private final Map<String, Revocation> byName = new TreeMap<>();
  private final Set<ByteBuffer> checkedBefore = new HashSet<>();
  private boolean saved = true;

  Revocations(Authority authority) {
    this.authority = authority;
  }

  public Verdict offer(byte[] statement) {
    // Every link repeats the whole list, so spare the signature check where we can.
    if (checkedBefore.contains(ByteBuffer.wrap(statement))) {
      return Verdict.KNOWN;
    }
    Optional<Revocation> checked = authority.checkRevocation(statement);
    if (checked.isEmpty()) {
      return Verdict.FORGED;
    }
    Revocation revocation = checked.get();
    checkedBefore.add(ByteBuffer.wrap(revocation.encode()));
    if (covers(revocation.name(), revocation.generation())) {
      return Verdict.KNOWN;
    }
    byName.put(revocation.name(), revocation);
    saved = false;
    return Verdict.NEW;
  }

  public boolean covers(String name, int generation) {
    Revocation revocation = byName.get(name);
    return revocation != null && generation <= revocation.generation();
  }

  public List<byte[]> statements() {
    return byName.values().stream().map(Revocation::encode).toList();
  }

  public List<String> names() {
    return List.copyOf(byName.keySet());
  }

  /** Whether nothing has been learned since {@link #saved}. */
  public boolean isSaved() {
    return saved;
  }

  public void saved() {
    saved = true;
  }

  public boolean isEmpty() {
    return byName.isEmpty();
  }
}
