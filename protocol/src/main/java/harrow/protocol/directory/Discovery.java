package harrow.protocol.directory;

import harrow.protocol.frame.Frame;
import harrow.protocol.frame.NodeFrame;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.link.Relays;
import harrow.protocol.service.Service;
import harrow.protocol.station.Station;

/** What a node finds out for itself: its address, its site, and who else is there (D1 to D10). */
public final class Discovery implements Service {
  private final Directory directory;
  private final Relays relays;
  private final OwnAddress ownAddress;
  private final Proximity proximity;
  private final SiteFinder siteFinder;
  private final UplinkGossip uplinkGossip;
  private final OutageGossip outageGossip;

  public Discovery(Station station, Links links, Directory directory) {
    this.directory = directory;
    relays = links.relays();
    ownAddress = new OwnAddress(station);
    siteFinder = new SiteFinder(station, links);
    proximity = new Proximity(station, links, siteFinder);
    uplinkGossip = new UplinkGossip(station, links);
    outageGossip = new OutageGossip(station, links);
  }

  @Override
  public void poll() {
    relays.poll();
    ownAddress.poll();
    proximity.poll();
    siteFinder.poll();
    directory.poll();
    uplinkGossip.poll();
    outageGossip.poll();
  }

  @Override
  public void onFrame(Link from, Frame frame) {
    switch (frame) {
      case NodeFrame.Preamble preamble -> {
        ownAddress.onSeenAt(from, preamble.seenAt());
        relays.onSeenAt(from, preamble.seenAt());
      }
      case NodeFrame.Beacon beacon -> directory.onBeacon(from, beacon);
      case NodeFrame.Introduction others -> directory.onIntroduction(from, others);
      case NodeFrame.Claim claim -> directory.receive(from, claim);
      case NodeFrame.Referral referral -> directory.receive(from, referral);
      case NodeFrame.SharedKey key -> directory.receive(from, key);
      case NodeFrame.Nearness nearness -> proximity.onVote(from, nearness.vote());
      case NodeFrame.SiteName name -> siteFinder.onName(from, name);
      case NodeFrame.UplinkNews news -> uplinkGossip.onNews(from, news);
      case NodeFrame.OutageNews news -> outageGossip.onNews(from, news);
      default -> {}
    }
  }

  @Override
  public void onAnswer(Link link) {
    proximity.onAnswer();
    directory.onAnswer(link);
  }

  @Override
  public void onReset(Link link) {
    proximity.onReset(link);
    directory.onReset(link);
  }

  @Override
  public void onDistance(Link link) {
    siteFinder.onDistance(link);
    uplinkGossip.onDistance(link);
    outageGossip.onDistance(link);
  }

  @Override
  public void onMoved(Link link) {
    directory.onMoved(link);
  }

  @Override
  public void onRevocation() {
    directory.onRevocation();
    proximity.onRevocation();
    uplinkGossip.onRevocation();
    ownAddress.review();
  }

  @Override
  public void onGroupsChanged() {
    ownAddress.review();
  }
}
