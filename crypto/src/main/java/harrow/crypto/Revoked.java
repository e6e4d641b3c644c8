package harrow.crypto;

import java.util.Map;

/**
 * How far a name is revoked. The authority, the node and the fleet all ask this.
 *
 * @param upTo the last generation that is void
 */
public record Revoked(int upTo) {
  public static final Revoked NOT = new Revoked(-1);
  public static final Revoked FOR_EVER = new Revoked(Revocation.FOR_EVER);

  /** From a node's list of the last void generation of each revoked name. */
  public static Revoked of(Map<String, Integer> upTo, String name) {
    return upTo.get(name) instanceof Integer last ? new Revoked(last) : NOT;
  }

  /** Whether the name's credential of that generation is void. */
  public boolean covers(int generation) {
    return generation <= upTo;
  }

  /**
   * Whether every credential that a device of that name could have is void. After a deputy's end,
   * or an earlier version's revocation, a device may be running with a later one.
   */
  public boolean coversAll() {
    return covers(Revocation.FOR_EVER);
  }
}
