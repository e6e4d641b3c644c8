package harrow.protocol.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A snapshot for people and monitors.
 *
 * @param givenPeers the addresses of the peers that its settings name
 * @param twins names under which two devices have lately been seen running
 * @param revokedUpTo for revoked names, the last generation that is void
 * @param reissued for revoked names, the latest generation seen here that no revocation covers
 * @param informed peers that have confirmed that they hold every revocation handed to this node
 * @param counters running totals, by the lower-case name of their {@link Counter}
 * @param overruled groups in which its last join or leave, of an earlier run, has not taken effect
 */
public record Status(
    Site site,
    List<Group> groups,
    List<Peer> peers,
    List<Address> givenPeers,
    List<String> twins,
    List<String> revoked,
    Map<String, Integer> revokedUpTo,
    Map<String, Integer> reissued,
    List<String> informed,
    Map<String, Long> counters,
    List<String> overruled) {
  /**
   * Where this node is.
   *
   * @param name its label, or the name that it and its neighbours have found for their site
   * @param uplinkRate the most bytes a second that the site's uplink has been seen to carry
   * @param congested whether that is thought to be all that it carries
   */
  public record Site(String name, long uplinkRate, boolean congested) {}

  /**
   * One membership.
   *
   * @param view empty until the first is installed, like the key id
   * @param phase joining, open, rekeying or leaving
   * @param heldBecause what is holding sends back, in words; empty if none is held
   * @param waitingFor names whose answer a rekey is waiting for at this node
   * @param unlisted names that keep taking part here without coming into a view (V13)
   * @param bottleneck null unless its messages are late (O18)
   * @param addresses where the view says that each name is, though there may be no link to it
   */
  public record Group(
      String group,
      String phase,
      String view,
      String keyId,
      List<String> members,
      Absence absence,
      int heldSends,
      String heldBecause,
      List<String> waitingFor,
      List<String> unlisted,
      @Nullable Bottleneck bottleneck,
      Map<String, Address> addresses) {
    public List<String> missing() {
      return absence.missing();
    }
  }

  /**
   * How a view differs from those who belong to its group (G6).
   *
   * @param missing the devices that belong, and are not in the view
   * @param complete whether the members of the view say that they know of no more
   * @param passing the devices that are in the view, and do not belong
   * @param unconfirmed those of the missing that belong only on another member's word
   */
  public record Absence(
      List<String> missing, boolean complete, List<String> passing, List<String> unconfirmed) {
    public static final Absence UNKNOWN = new Absence(List.of(), false, List.of());

    public Absence(List<String> missing, boolean complete, List<String> passing) {
      this(missing, complete, passing, List.of());
    }
  }

  /**
   * Another node. Its name and site label are empty until it has proved them.
   *
   * @param packetBytes the largest datagram that the path to it is known to carry
   */
  public record Peer(
      String name,
      String site,
      Address address,
      Reach reach,
      long roundTripUs,
      int packetBytes,
      List<String> grants,
      Way way) {
    /** One that no packet has been exchanged with. */
    public Peer(
        String name,
        String site,
        Address address,
        Reach reach,
        long roundTripUs,
        int packetBytes,
        List<String> grants) {
      this(name, site, address, reach, roundTripUs, packetBytes, grants, Way.UNUSED);
    }
  }

  /**
   * How packets go to a peer.
   *
   * @param through the name of the relay that passes them on, or nothing
   * @param tcp whether they leave this node over TCP
   * @param toRelay whether the peer is itself a relay
   * @param bytesPerDay both ways and with IP headers, at the rate of the last few minutes
   * @param local whether they stay within the site, and so cross no uplink
   */
  public record Way(String through, boolean tcp, boolean toRelay, long bytesPerDay, boolean local) {
    public static final Way UNUSED = new Way("", false, false, 0, false);
  }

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
    /** It speaks another version of the wire protocol. */
    OTHER_VERSION,
    REVOKED,
    /** It is a relay or may be one, and this device has no pass to keep its grants from it. */
    NEEDS_PASS,
    /** It says that this node is revoked. */
    REFUSES_US,
    /** It says that another running device has this node's name. */
    NAME_IN_USE,
    /** Its name belongs to another key. */
    SECOND_KEY,
    /** It says that this node's name belongs to another key. */
    NAME_TAKEN
  }
}
