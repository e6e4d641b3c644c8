package harrow.protocol;

import harrow.crypto.Credential;
import harrow.protocol.frame.DeviceFrame.Widened;
import harrow.protocol.frame.Frame;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.service.Service;
import harrow.protocol.station.Station;
import harrow.protocol.wire.MalformedException;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * G11: a running node takes a wider credential. Later handshakes carry it, and this shows it to the
 * peers that have a session already, but for relays (S18).
 */
final class Widening implements Service {
  private final Station station;
  private final Links links;
  private final Set<Link> told = new HashSet<>();
  private @Nullable Widened news;

  Widening(Station station, Links links) {
    this.station = station;
    this.links = links;
  }

  /** Throws {@link IllegalArgumentException}, with the reason, unless it widens the one in use. */
  void take(Credential wider) {
    station.credentials.widenOwn(wider);
    links.present(wider);
    news = new Widened(wider.encode());
    told.clear();
    // At once, so that it is ahead of the first frames of any group that it grants.
    poll();
  }

  @Override
  public void poll() {
    if (news != null) {
      links.all().forEach(this::onAnswer);
    }
  }

  @Override
  public void onAnswer(Link link) {
    if (news != null
        && link.hasSession()
        && !link.hasNoGrants()
        && !link.isDown()
        && told.add(link)) {
      news.sendTo(link);
    }
  }

  @Override
  public void onReset(Link link) {
    told.remove(link);
  }

  @Override
  public void onFrame(Link from, Frame frame) {
    if (frame instanceof Widened(byte[] encoded)
        && from.credential() instanceof Credential proved
        && proved.seemsFollowedBy(encoded)) {
      Credential shown = station.identity.authority().check(encoded).orElse(null);
      if (shown == null || !shown.widens(proved)) {
        // Each costs a signature check, so the rest of what the peer has queued is dropped.
        from.abandon();
        throw new MalformedException("not a wider credential of this peer");
      }
      station.credentials.add(shown);
      from.widen(shown);
    }
  }
}
