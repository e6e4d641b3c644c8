package harrow.protocol;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.crypto.Names;
import harrow.protocol.api.Address;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.api.Status;
import harrow.protocol.congestion.UplinkController;
import harrow.protocol.directory.Directory;
import harrow.protocol.directory.Knocker;
import harrow.protocol.directory.OutageGossip;
import harrow.protocol.directory.OwnAddress;
import harrow.protocol.directory.SiteFinder;
import harrow.protocol.directory.UplinkGossip;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.NodeFrame;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.link.Probes;
import harrow.protocol.link.Urgency;
import harrow.protocol.membership.Group;
import harrow.protocol.membership.Observer;
import harrow.protocol.revocation.Briefing;
import harrow.protocol.revocation.RevocationExchange;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Revocations;
import harrow.protocol.station.Station;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A node's protocol: its links, its directory and its groups, and the traffic between them. */
public final class Engine implements Protocol {
  /**
   * What a node is told.
   *
   * @param site empty if it has none
   * @param signedGroups patterns of the groups in which every message must be signed by its sender
   * @param unresolved how many more peers it was given, by names whose addresses are not known yet
   */
  public record Settings(
      Identity identity,
      Address listen,
      String site,
      List<Address> seeds,
      List<String> signedGroups,
      int unresolved) {
    public Settings(
        Identity identity,
        Address listen,
        String site,
        List<Address> seeds,
        List<String> signedGroups) {
      this(identity, listen, site, seeds, signedGroups, 0);
    }
  }

  /** Overflow is refused. */
  private static final int MAX_GROUPS = 1024;

  private static final int PEERS_REMEMBERED = 12;

  /** Those that were only introduced (D7) are remembered while there are fewer than this. */
  private static final int PEERS_WANTED = 4;

  private static final int PEERS_GREETED = 6;
  private static final long REMEMBER_GAP_US = 10 * SECOND;

  private final Settings settings;
  private final Observer observer;
  private final Station station;
  private final Links links;
  private final RevocationExchange revocations;
  private final Briefing briefing;
  private final OwnAddress ownAddress;
  private final SiteFinder siteFinder;
  private final UplinkGossip uplinkGossip;
  private final OutageGossip outageGossip;
  private final Directory directory;
  private final List<Group> groups = new ArrayList<>();

  /** The view that each group last took messages for. It only saves a search. */
  private final Map<Long, Group> byView = new HashMap<>();

  /** Statements on the disk that do not verify. The node may go back to their authority. */
  private final List<byte[]> foreign = new ArrayList<>();

  private final Probes probes;
  private final boolean knowsPeers;
  private boolean hurried;
  private Memory memory;
  private long rememberedUs;

  public Engine(Settings settings, Memory memory, Entropy entropy, Effects effects, long nowUs) {
    this(settings, memory, entropy, effects, Observer.NONE, nowUs);
  }

  public Engine(
      Settings settings,
      Memory memory,
      Entropy entropy,
      Effects effects,
      Observer observer,
      long nowUs) {
    this.observer = observer;
    this.settings = settings;
    this.memory = memory;
    Contact contact = new Contact(settings.identity.name(), settings.site, settings.listen);
    station = new Station(settings.identity, contact, entropy, effects, nowUs);
    for (byte[] statement : memory.revocations()) {
      if (station.revocations.offer(statement) == Revocations.Verdict.FORGED) {
        foreign.add(statement);
      }
    }
    station.revocations.saved();
    Dispatch dispatch = new Dispatch();
    links = new Links(station, dispatch);
    probes = new Probes(links);
    revocations = new RevocationExchange(station, links, this::enforceRevocations, dispatch::act);
    ownAddress = new OwnAddress(station);
    siteFinder = new SiteFinder(station, links);
    uplinkGossip = new UplinkGossip(station, links);
    outageGossip = new OutageGossip(station, links);
    Set<Address> peers = new LinkedHashSet<>(settings.seeds);
    peers.addAll(memory.peers().subList(0, Math.min(PEERS_REMEMBERED, memory.peers().size())));
    peers.remove(settings.listen);
    knowsPeers = !peers.isEmpty();
    // One that it remembers may be where a name last led.
    List<Address> given =
        peers.stream()
            .filter(peer -> settings.unresolved > 0 || settings.seeds.contains(peer))
            .toList();
    briefing =
        new Briefing(
            station,
            links,
            revocations,
            given,
            settings.unresolved,
            () -> groups.forEach(this::greetPeers));
    directory =
        new Directory(
            station, links, List.copyOf(peers), !memory.names().isEmpty(), this::introduce);
    rememberedUs = nowUs - REMEMBER_GAP_US / 2;
  }

  @Override
  public void receive(long nowUs, Address from, byte[] datagram, int length) {
    moveTo(nowUs);
    if (Knocker.isKnock(datagram, length)) {
      directory.onKnock(from, datagram);
    } else {
      links.receive(from, datagram, length);
    }
    station.agenda.cameAt(NEVER);
  }

  @Override
  public void join(long nowUs, String name) {
    moveTo(nowUs);
    if (!settings.identity.credential().grants(Names.checkGroup(name))) {
      throw new IllegalArgumentException(
          "this node was not granted the group "
              + name
              + "; its credential grants "
              + settings.identity.credential().grants());
    }
    if (find(name) != null || groups.size() >= MAX_GROUPS) {
      throw new IllegalArgumentException(
          "this node is in " + (find(name) != null ? name + " already" : "too many groups"));
    }
    boolean signed = settings.signedGroups.stream().anyMatch(glob -> Names.matches(glob, name));
    Group group =
        new Group(station, links, name, signed, knowsPeers || !links.all().isEmpty(), observer);
    groups.add(group);
    onGroupsChanged();
    greetPeers(group);
  }

  private void greetPeers(Group group) {
    links.all().stream()
        .filter(link -> link.isLively() && link.mayJoin(group.name()))
        .limit(PEERS_GREETED)
        .toList()
        .forEach(group::greet);
    station.agenda.soon();
  }

  @Override
  public void leave(long nowUs, String name, String reason) {
    moveTo(nowUs);
    Group group = find(name);
    if (group != null) {
      group.leave(reason);
      station.agenda.urgent();
    }
  }

  @Override
  public void endLeavesBy(long deadlineUs) {
    groups.forEach(group -> group.endLeaveBy(deadlineUs));
  }

  @Override
  public void send(long nowUs, String name, Send send) {
    moveTo(nowUs);
    Group group = find(name);
    if (group == null) {
      station.effects.emit(
          new Event.Outcome(name, send.token(), new Result.Refused("join the group first")));
    } else {
      group.send(send);
      station.agenda.soon();
    }
  }

  @Override
  public void withdraw(long nowUs, String name, long client) {
    moveTo(nowUs);
    Group group = find(name);
    if (group != null) {
      group.withdraw(client);
      station.agenda.soon();
    }
  }

  @Override
  public void throttle(long nowUs, String name, boolean on) {
    moveTo(nowUs);
    Group group = find(name);
    if (group != null) {
      group.throttle(on);
      station.agenda.soon();
    }
  }

  @Override
  public void revoke(long nowUs, byte[] statement) {
    moveTo(nowUs);
    if (!revocations.learn(List.of(statement), null)) {
      throw new IllegalArgumentException(
          "that is not a revocation signed by this node's authority");
    }
    revocations.askForReceipts();
  }

  @Override
  public void probe(long nowUs, Address address) {
    moveTo(nowUs);
    probes.request(address);
    // A member that has moved is named in the view by where it is now.
    if (links.at(address) instanceof Link link && !link.isLively()) {
      groups.stream()
          .flatMap(group -> group.members().stream())
          .filter(member -> member.name().equals(link.name()))
          .forEach(member -> links.to(member.contact()));
    }
  }

  @Override
  public boolean seek(long nowUs, Address... peer) {
    moveTo(nowUs);
    List<Address> addresses = List.of(peer);
    if (!settings.seeds.containsAll(addresses)) {
      briefing.onResolved(addresses);
    }
    return directory.seek(addresses);
  }

  @Override
  public long advance(long nowUs) {
    moveTo(nowUs);
    if (station.agenda.beginPoll()) {
      if (station.checks.refill() || station.clientsWereFull || links.budget().room() <= 0) {
        // Each group in turn has the first call on what is scarce.
        station.clientsWereFull = false;
        Collections.rotate(groups, 1);
      } else if (station.linksWereFull && groups.size() > 1) {
        // By lot: room comes with a peer's receipts, whose beat could always favour one group.
        Collections.rotate(groups, station.pick(groups.size()));
      }
      station.linksWereFull = false;
      links.judge();
      revocations.poll();
      briefing.poll();
      ownAddress.poll();
      directory.poll();
      uplinkGossip.poll();
      outageGossip.poll();
      hurried = links.isStirred();
      for (int i = 0; i < groups.size(); i++) {
        Group group = groups.get(i);
        boolean lives = links.actFor(group.name(), group::poll);
        hurried |= group.isChanging();
        directory.stand(group.name(), lives && group.isRoot() && station.isBriefed());
        if (!lives) {
          groups.remove(i--);
          byView.values().remove(group);
          onGroupsChanged();
        }
      }
      station.backlogs.endPoll(groups.size());
      station.tails.endPoll(groups.size());
      station.rosters.endPoll(groups.size());
      probes.poll();
      if (nowUs - rememberedUs >= REMEMBER_GAP_US) {
        remember();
      }
      long sentBefore = station.counters.get(Counter.PACKETS_SENT);
      links.flush();
      if (!hurried) {
        station.agenda.restAfter(station.counters.get(Counter.PACKETS_SENT) - sentBefore);
      }
    }
    return station.agenda.wakeUs();
  }

  @Override
  public boolean canWait() {
    return !hurried && station.agenda.isTicking();
  }

  @Override
  public void heldUp(long nowUs, long forUs) {
    station.agenda.heldUp(nowUs, forUs);
  }

  @Override
  public void waited(long nowUs, long forUs) {
    heldUp(nowUs, forUs);
    station.agenda.cameAt(nowUs - forUs);
  }

  @Override
  public int pressure() {
    return station.agenda.pressure();
  }

  @Override
  public Status status(long nowUs) {
    moveTo(nowUs);
    UplinkController uplink = links.budget().controller;
    return new Status(
        new Status.Site(station.contact().site(), (long) uplink.capacity(), uplink.isLimited()),
        groups.stream().map(Group::status).toList(),
        Stream.concat(
                links.status().stream().filter(peer -> !hasMoved(peer) && !isSpare(peer)),
                probes.aliases().stream())
            .toList(),
        station.revocations.names(),
        station.revocations.generations(),
        reissued(),
        revocations.informed(),
        station.counters.snapshot());
  }

  /** Whether it is only another address of a name whose peer answers. */
  private boolean isSpare(Status.Peer peer) {
    return peer.name().isEmpty()
        && peer.reach() == Status.Reach.NO_ANSWER
        && directory.isSpare(peer.address());
  }

  /** Whether it is only the remembered address of a peer that has since been met at another. */
  private boolean hasMoved(Status.Peer peer) {
    return peer.name().isEmpty()
        && peer.reach() == Status.Reach.NO_ANSWER
        && !settings.seeds.contains(peer.address())
        && memory.names().get(peer.address()) instanceof String name
        && links.find(name) instanceof Link link
        && link.credential() != null
        && !link.contact().address().equals(peer.address());
  }

  /** A replacement, or else a device that an authority with an old ledger failed to revoke. */
  private Map<String, Integer> reissued() {
    Map<String, Integer> latest = new TreeMap<>();
    latest.put(station.identity.name(), station.identity.credential().generation());
    for (Link link : links.all()) {
      if (link.credential() instanceof Credential proved) {
        latest.merge(proved.name(), proved.generation(), Math::max);
      }
    }
    for (Group group : groups) {
      group.members().forEach(each -> latest.merge(each.name(), each.generation(), Math::max));
    }
    latest.keySet().retainAll(new HashSet<>(station.revocations.names()));
    latest.entrySet().removeIf(each -> station.revocations.covers(each.getKey(), each.getValue()));
    return latest;
  }

  private void moveTo(long nowUs) {
    station.agenda.moveTo(nowUs);
  }

  private void onGroupsChanged() {
    links.setGroups(groups.stream().map(Group::name).toList());
    ownAddress.review();
  }

  private @Nullable Group find(String name) {
    for (Group group : groups) {
      if (group.name().equals(name)) {
        return group;
      }
    }
    return null;
  }

  private void noteClaim(String name, Contact claimant) {
    if (find(name) instanceof Group group) {
      group.onClaim(claimant.name());
    }
  }

  private void introduce(String name, Contact rival) {
    noteClaim(name, rival);
    Group group = find(name);
    if (group != null && rival.name().equals(station.contact().name())) {
      group.onTwin(rival);
    } else if (group != null && !group.lists(rival.name()) && links.hasRoomFor(rival)) {
      group.greet(links.to(rival));
    }
  }

  /** Keeps the peers that are up, and behind them the old ones, which may be back by next time. */
  private void remember() {
    rememberedUs = station.nowUs();
    Set<Address> peers = new LinkedHashSet<>();
    links.all().stream()
        .filter(Link::isLively)
        .forEach(link -> peers.add(link.contact().address()));
    peers.addAll(memory.peers());
    settings.seeds.forEach(peers::remove);
    directory
        .reserves()
        .map(Contact::address)
        .filter(address -> !settings.seeds.contains(address))
        .takeWhile(_ -> peers.size() < PEERS_WANTED)
        .forEach(peers::add);
    List<Address> kept = peers.stream().limit(PEERS_REMEMBERED).toList();
    Map<Address, String> names = new HashMap<>(memory.names());
    directory.reserves().forEach(contact -> names.putIfAbsent(contact.address(), contact.name()));
    links.all().stream()
        .filter(Link::isLively)
        .forEach(link -> names.put(link.contact().address(), link.name()));
    names
        .keySet()
        .removeIf(address -> !kept.contains(address) && !settings.seeds.contains(address));
    List<byte[]> statements = new ArrayList<>(station.revocations.statements());
    statements.addAll(foreign);
    Memory latest = new Memory(kept, statements, names);
    if (!memory.peers().containsAll(kept)
        || !memory.names().equals(names)
        || !station.revocations.isSaved()) {
      memory = latest;
      station.revocations.saved();
      station.effects.remember(latest);
    }
  }

  /** R2: hangs up on the revoked, and ends the views that list them. */
  private void enforceRevocations() {
    remember();
    links.expelRevoked();
    directory.onRevocation();
    uplinkGossip.onRevocation();
    ownAddress.review();
    groups.forEach(Group::onRevocation);
    station.agenda.urgent();
  }

  private final class Dispatch implements Links.Listener {
    @Override
    public void onFrame(Link link, Reader bytes) {
      if (!revocations.holdsBack(link, bytes)) {
        act(link, bytes);
        briefing.onFrame(link);
      }
    }

    @Override
    public @Nullable String groupOf(byte[] frame) {
      return Codec.groupOf(frame);
    }

    private void act(Link link, Reader bytes) {
      station.agenda.soon();
      try {
        Frame frame = Codec.decode(bytes);
        if (frame instanceof StreamFrame stream) {
          onStreamFrame(link, stream);
        } else if (frame instanceof Frame.ForGroup named) {
          MalformedException.require(link.mayJoin(named.group()), "not granted");
          onGroupFrame(link, named);
        } else if (frame instanceof NodeFrame node) {
          onNodeFrame(link, node);
        }
      } catch (MalformedException e) {
        station.counters.count(Counter.FRAMES_REJECTED);
      }
    }

    private void onStreamFrame(Link link, StreamFrame frame) {
      Group likely = byView.get(frame.view());
      if (likely != null && offer(likely, link, frame)) {
        return;
      }
      for (Group group : groups) {
        if (offer(group, link, frame)) {
          byView.values().remove(group);
          byView.put(frame.view(), group);
          return;
        }
      }
      if (frame instanceof StreamFrame.Ordered run) {
        groups.forEach(group -> group.keepEarly(link, run));
      }
    }

    private boolean offer(Group group, Link link, StreamFrame frame) {
      return links.actFor(group.name(), () -> group.receive(link, frame));
    }

    private void onGroupFrame(Link link, Frame.ForGroup frame) {
      Group group = find(frame.group());
      if (group == null || !station.isBriefed()) {
        Group.turnAway(link, frame);
        return;
      }
      if (frame.urgency() == Urgency.URGENT) {
        station.agenda.urgent();
      }
      links.actFor(
          group.name(),
          () -> {
            group.receive(link, frame);
            return true;
          });
    }

    private void onNodeFrame(Link link, NodeFrame frame) {
      switch (frame) {
        case NodeFrame.Preamble preamble -> {
          ownAddress.onSeenAt(link, preamble.seenAt());
          revocations.onPreamble(link, preamble);
        }
        case NodeFrame.Compare compare -> revocations.onCompare(link, compare);
        case NodeFrame.Revoked revoked -> revocations.onRevoked(link, revoked);
        case NodeFrame.Beacon beacon -> directory.onBeacon(link, beacon);
        case NodeFrame.Introduction others -> directory.onIntroduction(link, others);
        case NodeFrame.SiteName name -> siteFinder.onName(link, name);
        case NodeFrame.UplinkNews news -> uplinkGossip.onNews(link, news);
        case NodeFrame.OutageNews news -> outageGossip.onNews(link, news);
        case NodeFrame.Claim claim -> {
          directory.onClaim(link, claim);
          noteClaim(claim.group(), claim.claimant());
        }
        case NodeFrame.Referral referral -> directory.onReferral(link, referral);
      }
    }

    @Override
    public void onReset(Link link) {
      revocations.onReset(link);
      directory.onReset(link);
      groups.forEach(group -> group.onReset(link));
    }

    @Override
    public void onAnswer(Link link) {
      directory.onAnswer(link);
      groups.forEach(group -> group.onAnswer(link));
    }

    @Override
    public void onDistance(Link link) {
      siteFinder.onDistance(link);
      uplinkGossip.onDistance(link);
      outageGossip.onDistance(link);
    }

    @Override
    public void onDelay(Address dialled) {
      briefing.onDelay(dialled);
    }

    @Override
    public long heldBytes(Link link) {
      return revocations.heldBytes(link);
    }

    @Override
    public void onMoved(Link link) {
      // In the lane of the first, which may still be queued with the old address.
      link.send(preamble(link), Urgency.ROUTINE);
      directory.onMoved(link);
    }

    @Override
    public byte[] preamble(Link link) {
      return Codec.encode(revocations.preambleFor(link));
    }
  }
}
