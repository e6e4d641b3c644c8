package harrow.client;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a node knows at one moment.
 *
 * @param site its label, or else the name that it and its neighbours have found, which begins with
 *     a tilde
 * @param version its build, such as {@code 0.2.0+3fa9c2d41b07}; empty if it is too old to say
 * @param runtime {@code native} if the node was compiled ahead of time, or else {@code jvm}
 * @param authority the fingerprint of the authority that enrolled it
 * @param grants patterns of the groups that it may join
 * @param givenPeers the addresses of the peers that its settings name
 * @param twins names under which two devices have lately been seen running
 * @param revoked names that it knows to be revoked
 * @param revokedUpTo for each of them, the last generation that is void
 * @param reissued those of them that it has seen with a later credential, which is valid, and that
 *     credential's generation
 * @param informed peers that have confirmed that they hold every revocation handed to it
 * @param overruled groups in which its last join or leave, of an earlier run, has not taken effect
 * @param troubles what is wrong on its own machine
 * @param fleetList the path of the list of the devices that it coordinates, or empty
 */
public record Status(
    String node,
    String site,
    Uplink uplink,
    String listen,
    String version,
    String runtime,
    String authority,
    List<String> grants,
    List<Group> groups,
    List<Peer> peers,
    List<String> givenPeers,
    List<String> twins,
    List<String> revoked,
    Map<String, Integer> revokedUpTo,
    Map<String, Integer> reissued,
    List<String> informed,
    Map<String, Long> counters,
    List<Disk> stores,
    List<String> overruled,
    List<Trouble> troubles,
    String fleetList) {
  /** One with nothing overruled, and no troubles. */
  public Status(
      String node,
      String site,
      Uplink uplink,
      String listen,
      String authority,
      List<String> grants,
      List<Group> groups,
      List<Peer> peers,
      List<String> givenPeers,
      List<String> twins,
      List<String> revoked,
      Map<String, Integer> revokedUpTo,
      Map<String, Integer> reissued,
      List<String> informed,
      Map<String, Long> counters,
      List<Disk> stores) {
    this(
        node,
        site,
        uplink,
        listen,
        "",
        "",
        authority,
        grants,
        groups,
        peers,
        givenPeers,
        twins,
        revoked,
        revokedUpTo,
        reissued,
        informed,
        counters,
        stores,
        List.of(),
        List.of(),
        "");
  }

  /**
   * Something on the node's machine that it runs in spite of.
   *
   * @param cause {@code cipher}, {@code buffer}, {@code firewall}, {@code send}, {@code listen},
   *     {@code metrics}, {@code state} or {@code settings}
   * @param peer the one address that it keeps the node from, or empty
   */
  public record Trouble(String cause, String peer, String text) {}

  /**
   * What the node's disk holds of one group.
   *
   * @param soleHolder whether some kept message of this node's own may be on no other disk
   * @param failure why the disk takes nothing, or empty
   * @param keepChatS how long the operator wants what people type to be kept, or 0
   */
  public record Disk(
      String group,
      long keptMessages,
      long keptBytes,
      long valueBytes,
      boolean soleHolder,
      String failure,
      long keepChatS) {}

  /** Returns whether the node knows that its own credential is void. */
  public boolean selfRevoked() {
    return revoked.contains(node) && !reissued.containsKey(node);
  }

  /**
   * Peers hang up on a revoked node without giving it the revocation, so this is only their word.
   */
  public boolean isSaidToBeRevoked() {
    return peers.stream().anyMatch(peer -> peer.reach().equals("refuses_us"));
  }

  /**
   * What the site's uplink is thought to carry.
   *
   * @param congested whether it was lately full; if not, it may carry much more
   */
  public record Uplink(long bitsPerS, boolean congested) {}

  /**
   * One of the node's memberships.
   *
   * @param phase {@code joining}, {@code open}, {@code rekeying} or {@code leaving}
   * @param missing the devices that belong to the group, and are not in the view
   * @param missingComplete whether the other members say that they have named all who belong. Until
   *     then, more may be missing.
   * @param passing the devices that are in the view, and do not belong to the group
   * @param heldBecause what is holding sends back, in words; empty if none is held
   * @param waitingFor names whose answer a rekey is waiting for
   * @param unlisted names that keep taking part in the group without coming into a view, and so may
   *     be holding it up
   * @param bottleneck null unless the group's messages are late
   * @param addresses where the view says that each name is, though there may be no link to it
   * @param unconfirmed those of the missing that belong only on another member's word
   */
  public record Group(
      String group,
      String phase,
      String view,
      String keyId,
      List<Member> members,
      List<String> missing,
      boolean missingComplete,
      List<String> passing,
      int heldSends,
      String heldBecause,
      List<String> waitingFor,
      List<String> unlisted,
      @Nullable Bottleneck bottleneck,
      Map<String, String> addresses,
      List<String> unconfirmed) {
    /** Of a group from which nobody is missing on another member's word alone. */
    public Group(
        String group,
        String phase,
        String view,
        String keyId,
        List<Member> members,
        List<String> missing,
        boolean missingComplete,
        List<String> passing,
        int heldSends,
        String heldBecause,
        List<String> waitingFor,
        List<String> unlisted,
        @Nullable Bottleneck bottleneck,
        Map<String, String> addresses) {
      this(
          group,
          phase,
          view,
          keyId,
          members,
          missing,
          missingComplete,
          passing,
          heldSends,
          heldBecause,
          waitingFor,
          unlisted,
          bottleneck,
          addresses,
          List.of());
    }
  }

  /**
   * What a group's late messages wait for.
   *
   * @param cause that node's {@code processor}, {@code client}, {@code uplink} or {@code link}
   * @param peer the other end of a link, and otherwise empty
   */
  public record Bottleneck(String cause, String node, String peer) {}

  /**
   * Another node. Its name, site and grants are empty until it has proved them.
   *
   * @param reach {@code up}, {@code idle}, {@code probing}, {@code no_answer}, {@code one_way},
   *     {@code other_authority}, {@code other_version}, {@code needs_pass}, {@code revoked}, {@code
   *     name_in_use}, {@code name_taken}, {@code second_key} or {@code refuses_us}
   * @param rttMs the round trip, or 0 if none has been measured
   * @param packetBytes the largest UDP payload that is known to reach it, or 0 if none is
   */
  public record Peer(
      String name,
      String site,
      String address,
      String reach,
      double rttMs,
      int packetBytes,
      List<String> grants,
      Way way) {
    /** One that no packet has been exchanged with. */
    public Peer(
        String name,
        String site,
        String address,
        String reach,
        double rttMs,
        int packetBytes,
        List<String> grants) {
      this(
          name,
          site,
          address,
          reach,
          rttMs,
          packetBytes,
          grants,
          new Way("", false, false, 0, false));
    }
  }

  /**
   * How packets go to a peer.
   *
   * @param through the name of the relay that passes them on, or empty if they go directly
   * @param tcp whether they leave this node over TCP, because UDP does not get through
   * @param toRelay whether the peer is itself a relay
   * @param bytesPerDay both ways and with IP headers, at the rate of the last few minutes
   * @param local whether they stay within the site, and so cross no uplink
   */
  public record Way(
      String through, boolean tcp, boolean toRelay, long bytesPerDay, boolean local) {}
}
