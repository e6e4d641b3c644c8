package harrow.protocol;

import static harrow.protocol.station.Agenda.NEVER;

import harrow.crypto.Credential;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.crypto.Names;
import harrow.protocol.api.Address;
import harrow.protocol.api.Boot;
import harrow.protocol.api.Bulk;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Protocol;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.api.Status;
import harrow.protocol.bulk.BulkLinks;
import harrow.protocol.congestion.UplinkRate;
import harrow.protocol.directory.Directory;
import harrow.protocol.directory.Discovery;
import harrow.protocol.directory.Knocker;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.link.Probes;
import harrow.protocol.membership.Group;
import harrow.protocol.membership.Observer;
import harrow.protocol.metered.SiteWatch;
import harrow.protocol.register.CredentialExchange;
import harrow.protocol.register.Registrar;
import harrow.protocol.revocation.Vetter;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.List;

/**
 * A node's protocol. It puts the parts together and takes requests. {@link PollCycle} polls the
 * parts.
 */
public final class Engine implements Protocol {
  /**
   * What a node is told.
   *
   * @param site empty if it has none
   * @param signedGroups patterns of the groups in which every message must be signed by its sender
   * @param unresolved how many more peers it was given, by names whose addresses are not known yet
   * @param uplink what the operator has declared of the site's uplink, if anything
   * @param relay whether it passes on other devices' datagrams, and joins no group
   * @param metered whether the operator pays for each byte that crosses the site's uplink
   * @param showsGrants whether a device without a pass may show its credential to relays
   */
  public record Settings(
      Identity identity,
      Address listen,
      String site,
      List<Address> seeds,
      List<String> signedGroups,
      int unresolved,
      UplinkRate uplink,
      boolean relay,
      boolean metered,
      Boot boot,
      boolean showsGrants) {
    public Settings(
        Identity identity,
        Address listen,
        String site,
        List<Address> seeds,
        List<String> signedGroups,
        int unresolved,
        UplinkRate uplink,
        boolean relay,
        boolean metered) {
      this(
          identity,
          listen,
          site,
          seeds,
          signedGroups,
          unresolved,
          uplink,
          relay,
          metered,
          Boot.UNKNOWN,
          false);
    }

    public Settings(
        Identity identity,
        Address listen,
        String site,
        List<Address> seeds,
        List<String> signedGroups,
        int unresolved,
        UplinkRate uplink) {
      this(identity, listen, site, seeds, signedGroups, unresolved, uplink, false, false);
    }

    public Settings(
        Identity identity,
        Address listen,
        String site,
        List<Address> seeds,
        List<String> signedGroups,
        int unresolved) {
      this(identity, listen, site, seeds, signedGroups, unresolved, UplinkRate.UNKNOWN);
    }

    public Settings(
        Identity identity,
        Address listen,
        String site,
        List<Address> seeds,
        List<String> signedGroups) {
      this(identity, listen, site, seeds, signedGroups, 0);
    }

    public Settings asRelay(boolean on) {
      return new Settings(
          identity,
          listen,
          site,
          seeds,
          signedGroups,
          unresolved,
          uplink,
          on,
          metered,
          boot,
          showsGrants);
    }

    public Settings asMetered(boolean on) {
      return new Settings(
          identity,
          listen,
          site,
          seeds,
          signedGroups,
          unresolved,
          uplink,
          relay,
          on,
          boot,
          showsGrants);
    }

    public Settings during(Boot present) {
      return new Settings(
          identity,
          listen,
          site,
          seeds,
          signedGroups,
          unresolved,
          uplink,
          relay,
          metered,
          present,
          showsGrants);
    }

    public Settings showingGrants(boolean on) {
      return new Settings(
          identity,
          listen,
          site,
          seeds,
          signedGroups,
          unresolved,
          uplink,
          relay,
          metered,
          boot,
          on);
    }
  }

  private final Settings settings;
  private final Observer observer;
  private final Station station;
  private final Persistence persistence;
  private final Dispatcher dispatcher;
  private final Links links;
  private final Groups groups;
  private final Directory directory;
  private final FormerMembers formerMembers;
  private final Probes probes;
  private final BulkLinks bulk;
  private final Registrar registrar;
  private final Widening widening;
  private final Vetter vetter;
  private final PollCycle polls;
  private final boolean knowsPeers;
  private final long startedUs;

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
    Contact contact = new Contact(settings.identity.name(), settings.site, settings.listen);
    station = new Station(settings.identity, contact, entropy, effects, nowUs);
    station.isRelay = settings.relay;
    station.isMetered = settings.metered;
    station.showsGrants = settings.showsGrants;
    station.boot = settings.boot;
    persistence = new Persistence(station, settings.seeds, memory);
    List<Address> peers = persistence.peersBut(settings.listen);
    startedUs = nowUs;
    knowsPeers = !peers.isEmpty() || settings.unresolved > 0;
    // One that it remembers may be where a name last led.
    List<Address> given =
        peers.stream()
            .filter(peer -> settings.unresolved > 0 || settings.seeds.contains(peer))
            .toList();
    dispatcher = new Dispatcher(station, given, settings.unresolved, this::remember);
    links = dispatcher.links;
    UplinkRate presumed = settings.relay ? UplinkRate.OF_A_RELAY : persistence.uplinkRate();
    links.budget().controller.expect(settings.uplink.isKnown() ? settings.uplink : presumed);
    groups = dispatcher.groups;
    probes = new Probes(links);
    formerMembers =
        new FormerMembers(station, links, groups, peers, memory.members(), persistence::keep);
    directory =
        new Directory(
            station,
            links,
            settings.seeds,
            peers,
            !memory.names().isEmpty(),
            groups::introduce,
            groups::noteClaim);

    // The services, in the order in which they are called.
    vetter =
        dispatcher.add(
            new Vetter(
                station,
                links,
                dispatcher.revocations,
                directory::given,
                persistence::remembered,
                device -> groups.all().stream().anyMatch(group -> group.lists(device)),
                persistence::nameAt,
                directory::knock));
    widening = dispatcher.add(new Widening(station, links));
    dispatcher.add(new Discovery(station, links, directory));
    dispatcher.add(new SiteWatch(station, links));
    bulk = dispatcher.add(new BulkLinks(station, links, groups::find, this::belongsTo));
    CredentialExchange credentials = dispatcher.add(new CredentialExchange(station));
    registrar =
        dispatcher.add(
            new Registrar(station, links, credentials, memory.tables(), persistence::keep));
    polls = new PollCycle(station, dispatcher, directory, this::followGroups);
  }

  @Override
  public void receive(long nowUs, Address from, byte[] datagram, int length) {
    moveTo(nowUs);
    polls.onInput(length);
    if (Knocker.isKnock(datagram, length)) {
      directory.onKnock(from, datagram);
    } else {
      links.receive(from, datagram, length);
    }
    station.agenda.cameAt(NEVER);
  }

  @Override
  public void join(long nowUs, String name) {
    visit(nowUs, name);
    belong(nowUs, name);
  }

  @Override
  public void belong(long nowUs, String name) {
    moveTo(nowUs);
    registrar.join(name);
    station.agenda.soon();
  }

  @Override
  public List<String> resign(long nowUs, String name) {
    moveTo(nowUs);
    groups.requireGranted(name);
    List<String> notedBy = registrar.leave(name);
    registrar.save();
    station.agenda.soon();
    return notedBy;
  }

  @Override
  public void visit(long nowUs, String name) {
    if (settings.relay) {
      throw new IllegalArgumentException("this node is a relay, and a relay is in no group");
    }
    moveTo(nowUs);
    boolean signed = settings.signedGroups.stream().anyMatch(glob -> Names.matches(glob, name));
    boolean hasPeers = knowsPeers || !links.all().isEmpty() || mayYetBeDialled(nowUs);
    groups.join(
        name, () -> new Group(station, links, vetter, registrar, name, signed, hasPeers, observer));
  }

  /** Whoever answers a node's first knock (D9), or is still dialling it, takes a moment. */
  private boolean mayYetBeDialled(long nowUs) {
    return nowUs - startedUs < Promised.SPLIT_US && station.effects.mayBeFound();
  }

  @Override
  public void leave(long nowUs, String name, String reason) {
    moveTo(nowUs);
    Group group = groups.find(name);
    if (group != null) {
      group.leave(reason);
      station.agenda.urgent();
    }
  }

  @Override
  public void endLeavesBy(long deadlineUs) {
    groups.all().forEach(group -> group.endLeaveBy(deadlineUs));
  }

  @Override
  public void send(long nowUs, String name, Send send) {
    moveTo(nowUs);
    Group group = groups.find(name);
    if (group == null) {
      station.effects.emit(
          new Event.Outcome(name, send.token(), new Result.Refused("join the group first")));
    } else {
      group.send(send);
      polls.onInput(send.payload().bytes().length);
      station.agenda.output();
    }
  }

  @Override
  public void withdraw(long nowUs, String name, long client) {
    moveTo(nowUs);
    Group group = groups.find(name);
    if (group != null) {
      group.withdraw(client);
      station.agenda.soon();
    }
  }

  @Override
  public void retract(long nowUs, String name, long token) {
    moveTo(nowUs);
    if (groups.find(name) instanceof Group group) {
      group.retract(token);
      station.agenda.soon();
    }
  }

  @Override
  public void throttle(long nowUs, String name, boolean on) {
    moveTo(nowUs);
    Group group = groups.find(name);
    if (group != null) {
      group.throttle(on);
      station.agenda.soon();
    }
  }

  @Override
  public void revoke(long nowUs, byte[] statement) {
    moveTo(nowUs);
    if (!dispatcher.revocations.learn(List.of(statement), null)) {
      throw new IllegalArgumentException(
          "that is not a revocation signed by this node's authority");
    }
    dispatcher.revocations.askForReceipts();
  }

  @Override
  public void widen(long nowUs, Credential wider) {
    moveTo(nowUs);
    widening.take(wider);
  }

  @Override
  public void probe(long nowUs, long asker, Address address) {
    moveTo(nowUs);
    probes.request(asker, address);
    if (links.relays().isAnyUp()) {
      // A relay finds a member by its name, and not by its address.
      groups.all().stream()
          .flatMap(group -> group.members().stream())
          .filter(member -> member.contact().address().equals(address))
          .filter(member -> !member.name().equals(station.identity.name()))
          .forEach(member -> links.to(member.contact()));
    }
    // A member that has moved is named in the view by where it is now.
    if (links.at(address) instanceof Link link && !link.isLively()) {
      groups.all().stream()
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
      dispatcher.briefing.onResolved(addresses);
    }
    station.agenda.soon();
    return directory.seek(addresses);
  }

  @Override
  public void forget(Address former) {
    directory.forget(former);
  }

  @Override
  public long advance(long nowUs) {
    moveTo(nowUs);
    if (station.agenda.beginPoll()) {
      polls.poll();
    }
    return station.agenda.wakeUs();
  }

  /** The work that depends on what the groups have just done. */
  private void followGroups() {
    bulk.fillLinks();
    probes.poll();
    formerMembers.poll();
    registrar.save();
    if (persistence.isDue()) {
      remember();
    }
  }

  @Override
  public long restsUntilUs() {
    return polls.restsUntilUs();
  }

  @Override
  public void heldUp(long nowUs, long forUs) {
    station.agenda.heldUp(nowUs, forUs);
  }

  @Override
  public void waited(long nowUs, long forUs) {
    station.agenda.waited(nowUs, forUs);
    station.agenda.cameAt(nowUs - forUs);
  }

  @Override
  public int pressure() {
    return Math.min(station.agenda.shortage().code(), MOST_PRESSURE);
  }

  private boolean belongsTo(String group) {
    return registrar.belongs(group);
  }

  @Override
  public Bulk bulk() {
    return bulk;
  }

  @Override
  public Status.Absence absence(String group) {
    return groups.find(group) instanceof Group joined ? joined.absence() : Status.Absence.UNKNOWN;
  }

  @Override
  public boolean belongs(String group) {
    return registrar.belongs(group);
  }

  @Override
  public boolean hasLeft(String group) {
    return registrar.hasLeft(group);
  }

  @Override
  public boolean wasInEarlierRun(String group, boolean passing) {
    return registrar.wasInEarlierRun(group, passing);
  }

  @Override
  public void askAboutEarlierRuns(long nowUs, String group) {
    moveTo(nowUs);
    registrar.askAboutEarlierRuns(group);
  }

  @Override
  public void expectVisitor(String group, boolean expected) {
    registrar.lastMembership(group).expectVisitor(expected);
  }

  @Override
  public Status status(long nowUs) {
    return status(nowUs, true, true);
  }

  @Override
  public Status status(long nowUs, boolean withGroups, boolean withPeers) {
    moveTo(nowUs);
    return new StatusReport(station, links, groups, directory, probes, persistence)
        .gather(withGroups, withPeers, dispatcher.revocations.informed(), registrar.overruled());
  }

  private void moveTo(long nowUs) {
    station.agenda.moveTo(nowUs);
  }

  private void remember() {
    persistence.remember(links, directory);
  }

  Station station() {
    return station;
  }

  /** The way to the links and the groups, for a test that plays a device that was tampered with. */
  Dispatcher dispatcher() {
    return dispatcher;
  }
}
