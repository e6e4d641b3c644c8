package harrow.protocol.register;

import static harrow.protocol.wire.MalformedException.require;
import static java.util.Comparator.comparingInt;
import static java.util.function.BinaryOperator.maxBy;

import harrow.crypto.Credential;
import harrow.crypto.Revocation;
import harrow.protocol.frame.DeviceFrame.Challenge;
import harrow.protocol.frame.DeviceFrame.Noted;
import harrow.protocol.frame.DeviceFrame.Resign;
import harrow.protocol.frame.DeviceFrame.Since;
import harrow.protocol.frame.DeviceFrame.StillGone;
import harrow.protocol.frame.Frame;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Roster;
import harrow.protocol.service.Service;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.CredentialName;
import harrow.protocol.station.Station;
import harrow.protocol.wire.MalformedException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Holds a node's registers, and keeps them and its credentials from one run to the next (G7). */
public final class Registrar implements Service {
  /** Twice as many as a node can be in. Overflow forgets the one that it left longest ago. */
  private static final int MAX_REGISTERS = 2048;

  /** For one neighbour, over all groups. Overflow is dropped, and leaves the list incomplete. */
  private static final int MAX_WAITING = 2 * Roster.MAX_MEMBERS;

  private static final long ANNOUNCE_GAP_US = 250 * Agenda.MS;
  private static final String CREDENTIALS = "credentials";
  private static final String SIGNED = "signed";
  private static final String SIGHTED = "sighted";
  private static final String OWED = "owed";
  private static final String ENDED = "ended";
  private static final String UNFINISHED = "unfinished";
  private static final String DOUBTS = "doubts";
  private static final String SINCE = "since";
  private static final String HELD = "held";
  private static final String UPTIME = "uptime";
  private static final String OTHER_VERSIONS = "other-versions";
  private static final List<String> OF_A_GROUP =
      List.of(SIGNED, SIGHTED, OWED, ENDED, UNFINISHED, DOUBTS, SINCE, HELD);

  /** One group's register, and the version of it that the disk has been given. */
  private final class Kept {
    final Register register;
    final OwnRegistration own;
    final Disputes disputes;
    final CrossCheck crossCheck;
    final Unfinished unfinished;
    final ForgottenJoin forgotten;
    final LastMembership last = new LastMembership(station.agenda);

    /** The devices that were last told that their leave stands here. */
    final Set<String> toldOfLeave = new TreeSet<>();

    boolean hadJoined;
    long savedVersion;
    long savedJoinTimes;
    List<byte[]> savedOwed = List.of();
    List<byte[]> savedEnd = List.of();
    List<byte[]> savedUnfinished = List.of();

    Kept(String group) {
      register = new Register(station, group);
      disputes = new Disputes(station, links, register);
      crossCheck = new CrossCheck(station, links, Registrar.this, register);
      own = new OwnRegistration(station, register, last);
      unfinished = new Unfinished(register);
      forgotten = new ForgottenJoin(station, group, startedUs);
    }
  }

  public final CredentialExchange exchange;
  final Pacer pacer;
  final OtherVersions otherVersions;
  private final Station station;
  private final Links links;
  private final String authority;
  private final long startedUs;
  private final Uptimes uptimes;
  private final LinkedHashMap<String, Kept> byGroup = new LinkedHashMap<>();
  private final Map<String, List<byte[]>> tables;
  private final Consumer<Map<String, List<byte[]>>> disk;
  private boolean mayHaveLapses;
  private long arrivalsSaved;
  private long otherVersionsSaved;
  private long announcedUs = Agenda.LONG_AGO;

  public Registrar(
      Station station,
      Links links,
      CredentialExchange exchange,
      Map<String, List<byte[]>> saved,
      Consumer<Map<String, List<byte[]>>> disk) {
    this.station = station;
    this.links = links;
    this.exchange = exchange;
    this.disk = disk;
    startedUs = station.nowUs();
    pacer = new Pacer(station.agenda, links);
    authority = station.identity.authority().fingerprint().substring(0, 8);
    tables = new LinkedHashMap<>(saved);
    restore(CREDENTIALS, station.credentials::restore);
    otherVersions = new OtherVersions(station, links);
    restore(OTHER_VERSIONS, otherVersions::restore);
    uptimes = new Uptimes(station);
    restore(UPTIME, uptimes::restore);
    for (String table : saved.keySet()) {
      String group = table.substring(table.lastIndexOf('/') + 1);
      if (OF_A_GROUP.stream().anyMatch(kind -> table.equals(table(kind, group)))) {
        byGroup.computeIfAbsent(group, this::restored);
      }
    }
  }

  /** Another authority's groups may have the same names, and the node may go back to it. */
  private String table(String kind, String group) {
    return kind + "/" + authority + "/" + group;
  }

  private Kept restored(String group) {
    Kept kept = new Kept(group);
    restore(table(SIGHTED, group), record -> kept.register.put(Sighting.parse(record)));
    restore(table(SIGNED, group), record -> kept.register.put(new Registration(record)));
    var _ = kept.register.dropRevoked();
    kept.hadJoined =
        kept.register.find(station.identity.name()) != null
            || kept.register.belongs(station.identity.name());
    if (kept.register.knows(station.identity.name())) {
      kept.last.presume();
    }
    if (kept.register.belongs(station.identity.name())) {
      kept.register.joinTimes.presumeOld();
    }
    restore(
        table(SINCE, group),
        record -> kept.register.joinTimes.restore(record, kept.register::belongs, uptimes));
    restore(
        table(HELD, group),
        record -> kept.register.heldTimes.restore(record, kept.register::find, uptimes));
    restore(table(ENDED, group), kept.last::restore);
    restore(table(OWED, group), kept.own::restore);
    kept.own.onRestored();
    restore(table(UNFINISHED, group), kept.unfinished::restoreCounts);
    tables.remove(table(UNFINISHED, group));
    restore(table(DOUBTS, group), kept.unfinished::restore);
    if (kept.register.registrations().size() > 1) {
      kept.crossCheck.onRestored();
    }
    return kept;
  }

  private void restore(String table, Consumer<byte[]> reader) {
    for (byte[] record : tables.getOrDefault(table, List.of())) {
      try {
        reader.accept(record);
      } catch (MalformedException _) {
        // Peers supply what a damaged record held.
      }
    }
  }

  /** From now on this device belongs to the group. */
  public void join(String group) {
    open(group).join();
    lastMembership(group).onBelonging();
  }

  /** It no longer does. Returns some members of the group that have noted that so far. */
  public List<String> leave(String group) {
    announcedUs = Agenda.LONG_AGO;
    return open(group).leave();
  }

  public boolean belongs(String group) {
    return byGroup.get(group) instanceof Kept kept && kept.own.belongs();
  }

  public boolean hasLeft(String group) {
    return byGroup.get(group) instanceof Kept kept && kept.own.hasLeft();
  }

  /** The groups in which an earlier run's join or leave has given way to its opposite (G8). */
  public List<String> overruled() {
    return byGroup.values().stream()
        .filter(kept -> kept.own.isOverruled())
        .map(kept -> kept.register.group)
        .sorted()
        .toList();
  }

  OwnRegistration open(String group) {
    return use(group).own;
  }

  public LastMembership lastMembership(String group) {
    return use(group).last;
  }

  /** See {@link harrow.protocol.api.Protocol#wasInEarlierRun}. */
  public boolean wasInEarlierRun(String group, boolean passing) {
    return byGroup.get(group) instanceof Kept kept
        && (kept.forgotten.isShown()
            || (passing ? kept.last.hadVisitor() : kept.hadJoined || kept.last.hadBelonged()));
  }

  /** See {@link harrow.protocol.api.Protocol#askAboutEarlierRuns}. */
  public void askAboutEarlierRuns(String group) {
    ForgottenJoin forgotten = use(group).forgotten;
    forgotten.ask();
    // The store's first messages are only a few round trips away (H11).
    forgotten.poll(links);
    station.agenda.soon();
  }

  Unfinished unfinished(String group) {
    return use(group).unfinished;
  }

  Disputes disputes(String group) {
    return use(group).disputes;
  }

  CrossCheck crossCheck(String group) {
    return use(group).crossCheck;
  }

  private Kept use(String group) {
    Kept kept = byGroup.remove(group);
    if (byGroup.size() >= MAX_REGISTERS) {
      forgetOldest();
    }
    kept = kept != null ? kept : new Kept(group);
    byGroup.put(group, kept);
    return kept;
  }

  private void forgetOldest() {
    for (Kept kept : byGroup.values()) {
      if (!kept.register.hasMembership()) {
        String group = kept.register.group;
        byGroup.remove(group);
        OF_A_GROUP.forEach(kind -> tables.remove(table(kind, group)));
        return;
      }
    }
  }

  /** How much of what one neighbour has sent may wait to be checked, in one group. */
  int mostWaiting() {
    long memberships =
        byGroup.values().stream().filter(kept -> kept.register.hasMembership()).count();
    return MAX_WAITING / (int) Math.max(1, memberships);
  }

  @Override
  public void onFrame(Link from, Frame frame) {
    if (frame instanceof Resign resign) {
      onResign(from, resign);
    } else if (frame instanceof Noted noted && byGroup.get(noted.group()) instanceof Kept kept) {
      kept.own.onNoted(from, new Registration(noted.registration()), noted.heldMs() * Agenda.MS);
    } else if (frame instanceof Challenge challenge) {
      onChallenge(from, challenge);
    } else if (frame instanceof StillGone gone && byGroup.get(gone.group()) instanceof Kept kept) {
      kept.disputes.onStillGone(from, gone.nonce());
    } else if (frame instanceof Since since && byGroup.get(since.group()) instanceof Kept kept) {
      onSince(from, kept, since);
    }
  }

  private void onSince(Link from, Kept kept, Since since) {
    if (!from.mayJoin(since.group())) {
      return;
    }
    if (since.isAnswer()) {
      if (kept.forgotten.onAnswer(since.knownMs())) {
        kept.register.joinTimes.onForgotten(since.knownMs());
      }
    } else if (!from.isFlooded()) {
      long knownMs = kept.register.joinTimes.ageUs(from.name()) / Agenda.MS;
      new Since(since.group(), true, knownMs).sendTo(from);
    }
  }

  private void onChallenge(Link from, Challenge challenge) {
    if (from.mayJoin(challenge.group())
        && byGroup.get(challenge.group()) instanceof Kept kept
        && kept.own.isSureToHaveLeft()
        && !from.isFlooded()) {
      new StillGone(challenge.group(), challenge.nonce()).sendTo(from);
    }
  }

  private void onResign(Link from, Resign resign) {
    Registration leave = new Registration(resign.registration());
    require(from.mayJoin(resign.group()) && leave.device().equals(from.name()), "another's leave");
    if (byGroup.get(resign.group()) instanceof Kept kept) {
      require(kept.register.offer(leave) != Register.Verdict.FORGED, "a false leave");
      if (tellWhatStands(kept, from)) {
        kept.disputes.challenge(from);
      }
    }
  }

  /** Returns whether that peer has been told of its own registration. */
  private boolean tellWhatStands(Kept kept, Link device) {
    Register register = kept.register;
    if (!register.hasMembership()
        || !(register.find(device.name()) instanceof Registration held)
        || device.isFlooded()) {
      return false;
    }
    long heldMs = register.heldTimes.ageUs(device.name()) / Agenda.MS;
    new Noted(register.group, held.encoded(), heldMs).sendTo(device);
    var _ =
        held.isJoin()
            ? kept.toldOfLeave.remove(device.name())
            : kept.toldOfLeave.add(device.name());
    return true;
  }

  /** A leave from an old disk can lose to a join that this node learns of only later (G8). */
  private void takeBackNotes(Kept kept) {
    for (String device : List.copyOf(kept.toldOfLeave)) {
      if (kept.register.find(device) instanceof Registration held
          && held.isJoin()
          && links.find(device) instanceof Link link
          && link.isInUse()) {
        var _ = tellWhatStands(kept, link);
      }
    }
  }

  @Override
  public void onRevocation() {
    mayHaveLapses = true;
    for (Kept kept : byGroup.values()) {
      kept.unfinished.checkAgain();
      if (kept.register.onRevocation()) {
        kept.unfinished.onRevocation();
      }
    }
  }

  @Override
  public void onReset(Link link) {
    byGroup.values().forEach(kept -> kept.own.onReset(link));
  }

  @Override
  public void poll() {
    if (station.nowUs() - announcedUs >= ANNOUNCE_GAP_US) {
      announcedUs = station.nowUs();
      otherVersions.poll();
      endLostGrants();
      for (Kept kept : byGroup.values()) {
        takeBackNotes(kept);
        kept.forgotten.poll(links);
        fetchOwnCredential(kept);
        if (kept.own.hasNews()) {
          kept.own.review();
          kept.own.announce(links);
        }
      }
    }
  }

  /** No neighbour sends a registration that this node has, so nothing else would bring it (G11). */
  private void fetchOwnCredential(Kept kept) {
    if (kept.own.lackedCredential() instanceof CredentialName lacked
        && !exchange.isOnItsWay(lacked)) {
      links.all().stream()
          .filter(link -> link.isInUse() && !link.isDown() && link.mayJoin(kept.register.group))
          .filter(link -> !exchange.hasAsked(link, lacked))
          .findFirst()
          .ifPresent(link -> exchange.fetch(lacked, link));
    }
  }

  private void endLostGrants() {
    if (!mayHaveLapses || station.revocations.isEmpty()) {
      return;
    }
    mayHaveLapses = false;
    Map<String, Integer> revoked = station.revocations.generations();
    Map<String, CredentialName> latest = new LinkedHashMap<>();
    for (CredentialName name : station.credentials.names()) {
      if (revoked.get(name.device()) instanceof Integer upTo && Revocation.supersedesOnly(upTo)) {
        latest.merge(name.device(), name, maxBy(comparingInt(CredentialName::generation)));
      }
    }
    for (CredentialName name : latest.values()) {
      if (station.credentials.find(name) instanceof Credential successor) {
        byGroup.values().forEach(kept -> kept.register.onSuccessor(successor));
      }
    }
  }

  /** Hands the disk whatever has changed. It runs at the end of every poll. */
  public void save() {
    boolean changed = arrivalsSaved != station.credentials.arrivals();
    if (changed) {
      arrivalsSaved = station.credentials.arrivals();
      tables.put(CREDENTIALS, station.credentials.records());
    }
    if (otherVersionsSaved != otherVersions.version()) {
      otherVersionsSaved = otherVersions.version();
      changed = true;
      tables.put(OTHER_VERSIONS, otherVersions.records());
    }
    for (Kept kept : byGroup.values()) {
      Register register = kept.register;
      if (!kept.savedOwed.equals(kept.own.records())
          || !kept.savedEnd.equals(kept.last.records())
          || !kept.savedUnfinished.equals(kept.unfinished.records())) {
        kept.savedUnfinished = kept.unfinished.records();
        kept.savedOwed = kept.own.records();
        kept.savedEnd = kept.last.records();
        changed = true;
        tables.put(table(OWED, register.group), kept.savedOwed);
        tables.put(table(ENDED, register.group), kept.savedEnd);
        tables.put(table(DOUBTS, register.group), kept.savedUnfinished);
      }
      if (kept.savedJoinTimes != register.joinTimes.version()) {
        kept.savedJoinTimes = register.joinTimes.version();
        changed = true;
        tables.put(table(SINCE, register.group), register.joinTimes.records());
      }
      if (kept.savedVersion != register.version()) {
        kept.savedVersion = register.version();
        changed = true;
        tables.put(
            table(SIGNED, register.group),
            register.registrations().stream().map(Registration::encoded).toList());
        tables.put(
            table(SIGHTED, register.group),
            register.sightings().stream().map(Sighting::encoded).toList());
        tables.put(table(HELD, register.group), register.heldTimes.records());
      }
    }
    if (changed || (uptimes.isDue() && !byGroup.isEmpty())) {
      tables.put(UPTIME, uptimes.take());
      mayHaveLapses = true;
      disk.accept(new LinkedHashMap<>(tables));
    }
  }
}
