package harrow.protocol.api;

import java.util.List;
import java.util.Map;

/**
 * A snapshot for people and monitors.
 *
 * @param counters running totals, by the lower-case name of their {@link Counter}
 */
public record Status(
    List<Group> groups, List<Peer> peers, List<String> revoked, Map<String, Long> counters) {
  /**
   * One membership.
   *
   * @param view empty until the first is installed, like the key id
   * @param phase joining, open, rekeying or leaving
   * @param missing names that were in an earlier view and did not leave politely
   * @param waitingFor names whose answer a rekey is waiting for at this node
   * @param unlisted names that keep taking part here without coming into a view (V13)
   */
  public record Group(
      String group,
      String phase,
      String view,
      String keyId,
      List<String> members,
      List<String> missing,
      int heldSends,
      List<String> waitingFor,
      List<String> unlisted) {}

  /** Another node. Its name and site are empty until it has proved them. */
  public record Peer(
      String name,
      String site,
      Address address,
      Reach reach,
      long roundTripUs,
      List<String> grants) {}

  /** What is known of the way to a peer. */
  public enum Reach {
    UP,
    /** Not asked lately. */
    IDLE,
    /** Being asked now. */
    PROBING,
    NO_ANSWER,
    /** We hear it, but it does not hear us. */
    ONE_WAY,
    OTHER_AUTHORITY,
    REVOKED
  }
}
