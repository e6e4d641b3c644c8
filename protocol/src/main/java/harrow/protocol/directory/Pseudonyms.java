package harrow.protocol.directory;

import static java.nio.charset.StandardCharsets.US_ASCII;

import harrow.crypto.Aead;
import harrow.crypto.FleetKey;
import harrow.crypto.Names;
import harrow.crypto.OneTimeKey;
import harrow.crypto.Secret;
import harrow.protocol.api.Address;
import harrow.protocol.frame.NodeFrame.SharedKey;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.session.TokenBucket;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Station;
import harrow.protocol.wire.MalformedException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps the names of groups from relays (D11). A relay matches claims by a pseudonym, which is the
 * name encrypted under the fleet key with a synthetic IV, so that every device makes the same one.
 */
final class Pseudonyms {
  private static final int IV_BYTES = 10;
  private static final int BYTES = IV_BYTES + Names.MAX_BYTES + Aead.TAG_BYTES;

  /** In base64. No group has so long a name. */
  private static final int LENGTH = BYTES / 3 * 4;

  private final Station station;
  private final Links links;

  /** Those that have been given the fleet key in their present streams. */
  private final Set<Link> given = new HashSet<>();

  /** Those that have offered it. Each offer takes a signature to check, so a peer has only one. */
  private final Set<Link> offered = new HashSet<>();

  /** The dials that a relay can cause by what it says of others. */
  private final TokenBucket meetings = new TokenBucket(32, 8);

  Pseudonyms(Station station, Links links) {
    this.station = station;
    this.links = links;
  }

  /** What that peer is told in place of a group's name. */
  String nameFor(Link to, String group) {
    if (!to.hasNoGrants() || !(links.fleetKey() instanceof FleetKey key) || isPseudonym(group)) {
      return group;
    }
    byte[] padded = Arrays.copyOf(group.getBytes(US_ASCII), Names.MAX_BYTES);
    byte[] iv = Arrays.copyOf(key.tag("harrow pseudonym iv", padded), IV_BYTES);
    ByteBuffer both =
        ByteBuffer.allocate(BYTES).put(iv).put(OneTimeKey.seal(keyFor(key, iv), iv, padded));
    return Base64.getEncoder().encodeToString(both.array());
  }

  /**
   * The group that a peer means. A plain name from a relay means none, or the relay could try out
   * names and see which draw a referral.
   */
  Optional<String> meantBy(Link from, String said) {
    if (!from.hasNoGrants() || !(links.fleetKey() instanceof FleetKey key)) {
      return Optional.of(said);
    } else if (!isPseudonym(said)) {
      return Optional.empty();
    }
    try {
      byte[] both = Base64.getDecoder().decode(said);
      byte[] iv = Arrays.copyOf(both, IV_BYTES);
      return OneTimeKey.open(keyFor(key, iv), iv, Arrays.copyOfRange(both, IV_BYTES, both.length))
          .map(padded -> new String(padded, US_ASCII).trim());
    } catch (IllegalArgumentException notBase64) {
      throw new MalformedException("not a pseudonym");
    }
  }

  /**
   * If only one of this device and a claimant behind a relay has the key, they meet to share it.
   */
  void onClaim(Link from, String said, String claimant) {
    if (from.hasNoGrants()
        && isPseudonym(said) == (links.fleetKey() == null)
        && links.relays().isAnyUp()
        && !claimant.equals(station.contact().name())) {
      Contact byRelay = new Contact(claimant, "", Address.UNKNOWN);
      if (links.hasRoomFor(byRelay) && meetings.take(station.nowUs())) {
        links.to(byRelay).probe();
      }
    }
  }

  void onAnswer(Link link) {
    if (Links.wantsFleetKey(link) && links.fleetKey() instanceof FleetKey key && given.add(link)) {
      new SharedKey(key.encode()).sendTo(link);
    }
  }

  void onReset(Link link) {
    given.remove(link);
  }

  /** Returns whether the key is news. */
  boolean onKey(Link from, SharedKey shared) {
    if (links.fleetKey() != null
        || station.identity.credential().grants().isEmpty()
        || !offered.add(from)) {
      return false;
    }
    links.learn(
        FleetKey.check(station.identity.authority(), shared.encoded())
            .orElseThrow(() -> new MalformedException("a false fleet key")));
    List.copyOf(links.all()).stream()
        .filter(link -> link.hasSession() && !link.isDown())
        .forEach(this::onAnswer);
    return true;
  }

  private static boolean isPseudonym(String said) {
    return said.length() == LENGTH;
  }

  private static Secret keyFor(FleetKey key, byte[] iv) {
    return Secret.of(key.tag("harrow pseudonym key", iv));
  }
}
