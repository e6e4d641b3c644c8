package harrow.protocol;

import harrow.crypto.Credential;
import harrow.protocol.frame.DeviceFrame.Widened;
import harrow.protocol.frame.Frame;
import harrow.protocol.link.EarlierGrants;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.service.Service;
import harrow.protocol.station.Station;
import harrow.protocol.wire.MalformedException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * G11: a running node takes a wider credential. Later handshakes carry it, and this shows it to the
 * peers that have a session already, but for relays (S18). It shows the node's earlier credentials
 * likewise (G17).
 */
final class Widening implements Service {
  private final Station station;
  private final Links links;
  private final Set<Link> told = new HashSet<>();
  private List<Widened> news;

  Widening(Station station, Links links) {
    this.station = station;
    this.links = links;
    news = earlier().toList();
  }

  private Stream<Widened> earlier() {
    return station.identity.earlier().stream().map(each -> new Widened(each.encode()));
  }

  /** Throws {@link IllegalArgumentException}, with the reason, unless it widens the one in use. */
  void take(Credential wider) {
    station.credentials.widenOwn(wider);
    links.present(wider);
    news = Stream.concat(Stream.of(new Widened(wider.encode())), earlier()).toList();
    told.clear();
    // At once, so that it is ahead of the first frames of any group that it grants.
    poll();
  }

  @Override
  public void poll() {
    if (!news.isEmpty()) {
      links.all().forEach(this::onAnswer);
    }
  }

  @Override
  public void onAnswer(Link link) {
    if (!news.isEmpty()
        && link.hasSession()
        && !link.hasNoGrants()
        && !link.isDown()
        && told.add(link)) {
      news.forEach(each -> each.sendTo(link));
    }
  }

  @Override
  public void onReset(Link link) {
    told.remove(link);
  }

  @Override
  public void onFrame(Link from, Frame frame) {
    if (!(frame instanceof Widened(byte[] encoded))
        || !(from.credential() instanceof Credential proved)) {
      return;
    }
    if (proved.seemsFollowedBy(encoded)) {
      from.widen(check(from, encoded, shown -> shown.widens(proved)));
    } else if (Credential.generationIn(encoded).orElse(null) instanceof Integer generation
        && generation <= proved.generation()
        && !Arrays.equals(encoded, proved.encode())
        && !from.hasNoGrants()
        && !station.revocations.covers(proved.name(), generation)
        && EarlierGrants.lacks(from, generation)) {
      EarlierGrants.add(from, check(from, encoded, proved::mayReplace));
    }
  }

  private Credential check(Link from, byte[] encoded, Predicate<Credential> isPeers) {
    Credential shown = station.identity.authority().check(encoded).orElse(null);
    if (shown == null || !isPeers.test(shown)) {
      // Each costs a signature check, so the rest of what the peer has queued is dropped.
      from.abandon();
      throw new MalformedException("not a wider or an earlier credential of this peer");
    }
    station.credentials.add(shown);
    return shown;
  }
}
