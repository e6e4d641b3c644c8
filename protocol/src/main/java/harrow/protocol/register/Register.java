package harrow.protocol.register;

import harrow.crypto.Credential;
import harrow.crypto.Hash;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.CredentialName;
import harrow.protocol.station.Station;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Who belongs to one group, as far as this node knows: the latest registration of each device (G4),
 * and the sightings that none covers yet (G6). Only enrolled devices can sign, so the authority
 * bounds its size. It outlasts the node's memberships, and its runs.
 */
final class Register {
  /** What came of offering a registration. */
  enum Verdict {
    NEW,
    KNOWN,
    FORGED,
    LACKS_CREDENTIAL,
    /** It may be offered again in a moment. */
    TOO_SOON
  }

  /**
   * Who belongs, and is not in some view.
   *
   * @param hasUnnamed a view listed others besides, but nothing shows that they exist
   * @param unsigned those of the names that are known only from a sighting
   * @param belonging how many belong in all, with the unnamed and those in the view
   */
  record Absent(List<String> names, boolean hasUnnamed, List<String> unsigned, int belonging) {
    static final Absent NOBODY = new Absent(List.of(), false, List.of(), 0);

    boolean hasUnsigned() {
      return hasUnnamed || !unsigned.isEmpty();
    }
  }

  /** Sightings without a credential, which a member can invent. One is enough to raise a doubt. */
  private static final int MAX_UNPROVED = 32;

  /** Each change costs every member a frame, a signature check and a write to its disk. */
  private static final int CHANGES_IN_PERIOD = 3;

  private static final long PERIOD_US = 3 * Agenda.SECOND;

  private static final int DIGEST_BYTES = 16;

  final String group;
  final JoinTimes joinTimes;
  final HeldTimes heldTimes;
  private final Station station;
  private final Map<String, Registration> signed = new LinkedHashMap<>();
  private final Map<String, Sighting> sighted = new LinkedHashMap<>();
  private Map<String, Integer> changesInPeriod = new HashMap<>();
  private long periodUs = Agenda.LONG_AGO;
  private @Nullable Consumer<String> listener;

  private final Discrepancies discrepancies = new Discrepancies();

  /** How many devices belong. */
  private int belonging;

  private byte @Nullable [] digest;
  private long version;

  Register(Station station, String group) {
    this.station = station;
    this.group = group;
    joinTimes = new JoinTimes(station);
    heldTimes = new HeldTimes(station);
  }

  /** A membership hears the name of each device whose registration changes. Null ends that. */
  void listen(@Nullable Consumer<String> membership) {
    listener = membership;
  }

  boolean hasMembership() {
    return listener != null;
  }

  Verdict offer(Registration offered) {
    Registration held = signed.get(offered.device());
    if ((held != null && !offered.isLaterThan(held)) || isRevoked(offered.credential())) {
      return Verdict.KNOWN;
    }
    Credential holder = station.credentials.find(offered.proof());
    if (holder == null) {
      return Verdict.LACKS_CREDENTIAL;
    }
    if (hasChangedTooOften(offered.device())
        || (offered.isLapse() && !isVoid(offered.credential()))) {
      return Verdict.TOO_SOON;
    }
    if (!(offered.isLapse()
        ? endsGrant(holder, offered.credential())
        : offered.isSignedBy(holder, group))) {
      return Verdict.FORGED;
    }
    if (held != null) {
      changesInPeriod.merge(offered.device(), 1, Integer::sum);
    }
    put(offered);
    return Verdict.NEW;
  }

  /** Takes one that has been checked, signed here, or read from this node's own disk. */
  void put(Registration registration) {
    String device = registration.device();
    boolean belonged = belongs(device);
    signed.put(device, registration);
    station.credentials.noteInUse(registration.credential());
    heldTimes.onArrived(registration);
    sighted.computeIfPresent(device, (_, seen) -> seen.isCoveredBy(registration) ? null : seen);
    digest = null;
    onChanged(device, belonged);
    if (listener != null) {
      listener.accept(device);
    }
  }

  void put(Sighting sighting) {
    String device = sighting.credential().device();
    if (!(sighted.get(device) instanceof Sighting held
        && Arrays.equals(held.encoded(), sighting.encoded()))) {
      boolean belonged = belongs(device);
      sighted.put(device, sighting);
      onChanged(device, belonged);
    }
  }

  private void onChanged(String device, boolean belonged) {
    version++;
    belonging += Boolean.compare(belongs(device), belonged);
    discrepancies.add(device);
    joinTimes.onChanged(device, latestJoin(device));
  }

  /** Takes note of a view's members, and returns the same as {@link #witness(List)}. */
  List<Member> witness(Roster view) {
    BitSet places = new BitSet();
    for (String device : discrepancies.with(view)) {
      int place = view.indexOf(device);
      if (place >= 0) {
        places.set(place);
      }
    }
    return witness(view.select(places));
  }

  /** A view lists these. Returns those that must be offered again, for want of a credential. */
  List<Member> witness(List<Member> members) {
    return witness(members, MAX_UNPROVED);
  }

  /** This is the last chance for those that {@link #witness} returned, since they are now lost. */
  void witnessLost(List<Member> members) {
    var _ = witness(members, 2 * MAX_UNPROVED);
  }

  private List<Member> witness(List<Member> members, int mostUnproved) {
    List<Member> news = new ArrayList<>(members);
    news.removeIf(this::isKnownAsListed);
    if (news.isEmpty()) {
      return List.of();
    }

    long room = mostUnproved - sighted.values().stream().filter(this::isUnproved).count();
    List<Member> postponed = new ArrayList<>();
    for (Member member : news) {
      if (sightingOf(member) instanceof Sighting sighting && !isRevoked(sighting.credential())) {
        if (station.credentials.find(sighting.credential()) != null
            || (sighting.isJoin() && room-- > 0)) {
          put(sighting);
        } else {
          postponed.add(member);
        }
      }
    }
    return postponed;
  }

  /** Whether the latest word on that device is the join that it is listed with. */
  private boolean isKnownAsListed(Member member) {
    Registration held = signed.get(member.name());
    if (sighted.get(member.name()) instanceof Sighting seen) {
      return (held == null || held.isJoin())
          && seen.serial() == member.serial()
          && seen.credential().equals(member.credential());
    }
    return held != null
        && held.serial() == member.serial()
        && held.credential().generation() == member.generation();
  }

  /** Null if it would add nothing. A listing is unsigned, so it can never end a belonging. */
  private @Nullable Sighting sightingOf(Member member) {
    Registration held = signed.get(member.name());
    boolean seenBefore = sighted.containsKey(member.name());
    if (!Registration.isJoin(member.serial())) {
      return held == null && !seenBefore ? Sighting.of(member.credential(), 0) : null;
    }

    if (seenBefore && station.credentials.find(member.credential()) == null) {
      return null;
    }
    int serial = member.serial();
    if (held != null
        && !held.isJoin()
        && held.credential().generation() == member.generation()
        && !held.isLeaveBy(member.origin().run())) {
      // It has joined again with an old disk, and has yet to learn how far its numbers had come.
      serial = Math.max(serial, held.serial() + 1);
    }
    Sighting sighting = Sighting.of(member.credential(), serial);
    if (sighted.get(member.name()) instanceof Sighting seen
        && seen.isJoin()
        && !isUnproved(seen)
        && seen.isLaterThan(sighting)) {
      // An old leave could cover the lower number.
      return null;
    }
    return held == null || seenBefore || !sighting.isCoveredBy(held) ? sighting : null;
  }

  /** Takes another member's sighting, which can only add to who belongs (G13). */
  Verdict offer(Sighting offered) {
    String device = offered.credential().device();
    if (isRevoked(offered.credential())
        || (signed.get(device) instanceof Registration held && offered.isCoveredBy(held))
        || (sighted.get(device) instanceof Sighting seen
            && seen.isJoin()
            && !isUnproved(seen)
            && !offered.isLaterThan(seen))) {
      return Verdict.KNOWN;
    }
    if (!(station.credentials.find(offered.credential()) instanceof Credential holder)) {
      return Verdict.LACKS_CREDENTIAL;
    }
    if (!offered.isJoin() || !holder.grants(group)) {
      return Verdict.FORGED;
    }
    if (hasChangedTooOften(device)) {
      return Verdict.TOO_SOON;
    }
    if (sighted.containsKey(device)) {
      changesInPeriod.merge(device, 1, Integer::sum);
    }
    put(offered);
    return Verdict.NEW;
  }

  private boolean hasChangedTooOften(String device) {
    if (station.nowUs() - periodUs >= PERIOD_US) {
      periodUs = station.nowUs();
      changesInPeriod = new HashMap<>();
    }
    return changesInPeriod.getOrDefault(device, 0) >= CHANGES_IN_PERIOD;
  }

  /** The short form of what shows that a device belongs, or null if nothing does. */
  @Nullable Sighting brief(String device) {
    if (sighted.get(device) instanceof Sighting seen && stands(seen) && !isUnproved(seen)) {
      return seen;
    }
    return signedJoin(device);
  }

  private @Nullable Sighting latestJoin(String device) {
    return sighted.get(device) instanceof Sighting seen && stands(seen) ? seen : signedJoin(device);
  }

  private @Nullable Sighting signedJoin(String device) {
    return signed.get(device) instanceof Registration held && held.isJoin()
        ? Sighting.of(held.credential(), held.serial())
        : null;
  }

  /** The device has said that it does not belong, since the last view that listed it (G9). */
  void disown(Credential device) {
    if (sighted.get(device.name()) instanceof Sighting seen
        && seen.credential().generation() <= device.generation()) {
      put(Sighting.of(seen.credential(), 0));
    }
  }

  private boolean isUnproved(Sighting sighting) {
    return sighting.isJoin() && station.credentials.find(sighting.credential()) == null;
  }

  /** Returns whether the revoked device was here. It may then have invented the unproved. */
  boolean onRevocation() {
    boolean wasHere = dropRevoked();
    if (wasHere) {
      // They are overwritten rather than removed, since the disk only ever adds records.
      sighted.values().stream()
          .filter(this::isUnproved)
          .toList()
          .forEach(seen -> put(Sighting.of(seen.credential(), 0)));
    }
    return wasHere;
  }

  /** Returns whether there were any. */
  boolean dropRevoked() {
    boolean found = dropRevoked(signed, Registration::credential);
    found |= dropRevoked(sighted, Sighting::credential);
    if (found) {
      joinTimes
          .read()
          .others()
          .keySet()
          .forEach(each -> joinTimes.onChanged(each, latestJoin(each)));
      digest = null;
      version++;
    }
    return found;
  }

  private <T> boolean dropRevoked(Map<String, T> held, Function<T, CredentialName> credential) {
    List<CredentialName> revoked =
        held.values().stream().map(credential).filter(this::isRevoked).toList();
    for (CredentialName each : revoked) {
      boolean belonged = belongs(each.device());
      held.remove(each.device());
      if (!signed.containsKey(each.device())) {
        heldTimes.forget(each.device());
      }
      belonging += Boolean.compare(belongs(each.device()), belonged);
      discrepancies.add(each.device());
    }
    return !revoked.isEmpty();
  }

  /** A device that was issued again before its deputy's end still belongs, though it may be off. */
  private boolean isRevoked(CredentialName credential) {
    return station.revocations.isLost(credential.device(), credential.generation());
  }

  private boolean isVoid(CredentialName credential) {
    return station.revocations.covers(credential.device(), credential.generation());
  }

  /** G16: that is the latest credential of a device whose earlier ones may have been revoked. */
  void onSuccessor(Credential latest) {
    if (latestJoin(latest.name()) instanceof Sighting join
        && isVoid(join.credential())
        && endsGrant(latest, join.credential())) {
      put(Registration.lapseOf(join.credential(), CredentialName.of(latest)));
    }
  }

  private boolean endsGrant(Credential later, CredentialName earlier) {
    return later.generation() > earlier.generation() && !later.grants(group);
  }

  Absent absentFrom(Roster roster) {
    List<String> names = new ArrayList<>();
    List<String> unsigned = new ArrayList<>();
    boolean hasUnnamed = false;
    for (Iterator<String> rest = discrepancies.with(roster).iterator(); rest.hasNext(); ) {
      String device = rest.next();
      if (signed.get(device) instanceof Registration held
          && held.isJoin()
          && !isListed(held.credential(), roster)) {
        names.add(device);
      } else if (sighted.get(device) instanceof Sighting seen
          && stands(seen)
          && !isListed(seen.credential(), roster)) {
        if (isUnproved(seen)) {
          hasUnnamed = true;
        } else {
          names.add(device);
          unsigned.add(device);
        }
      } else if (agreesOn(device, roster)) {
        rest.remove();
      }
    }
    return new Absent(List.copyOf(names), hasUnnamed, unsigned, belonging);
  }

  /** Whether neither has news of that device for the other, whatever credentials come or go. */
  private boolean agreesOn(String device, Roster roster) {
    int place = roster.indexOf(device);
    if (place < 0) {
      return !belongs(device);
    }
    Member listed = roster.get(place);
    return isKnownAsListed(listed)
        && !(signed.get(device) instanceof Registration held
            && held.credential().generation() > listed.generation());
  }

  /** Lets go of the roster that it was last compared with. */
  void forgetView() {
    discrepancies.with(Roster.EMPTY).removeIf(device -> !belongs(device));
  }

  /** A device that held the name before it was issued again does not stand in for this one. */
  boolean isListed(CredentialName credential, Roster roster) {
    int place = roster.indexOf(credential.device());
    if (place < 0) {
      return false;
    }
    Member listed = roster.get(place);
    return listed.generation() >= credential.generation()
        || (station.credentials.find(credential) instanceof Credential later
            && station.credentials.find(listed.credential()) instanceof Credential earlier
            && later.isLaterOfSameDevice(earlier));
  }

  boolean belongs(String device) {
    return hasSignedJoin(device) || (sighted.get(device) instanceof Sighting seen && stands(seen));
  }

  private boolean hasSignedJoin(String device) {
    return signed.get(device) instanceof Registration held && held.isJoin();
  }

  private boolean stands(Sighting seen) {
    return seen.isJoin()
        && !(signed.get(seen.credential().device()) instanceof Registration held
            && seen.isCoveredBy(held));
  }

  Census census() {
    return Census.of(serials());
  }

  boolean covers(Census census) {
    return census.isCoveredBy(serials(), station.revocations.names());
  }

  private Map<String, Integer> serials() {
    Map<String, Integer> serials = new HashMap<>();
    signed.forEach((device, each) -> serials.put(device, each.serial()));
    sighted.values().stream()
        .filter(this::stands)
        .forEach(each -> serials.put(each.credential().device(), each.serial()));
    return serials;
  }

  /** Whether that device has ever joined, visited or left. */
  boolean knows(String device) {
    return signed.containsKey(device) || sighted.containsKey(device);
  }

  @Nullable Registration find(String device) {
    return signed.get(device);
  }

  Collection<Registration> registrations() {
    return signed.values();
  }

  Collection<Sighting> sightings() {
    return sighted.values();
  }

  /** The same at any two nodes that hold the same registrations. */
  byte[] digest() {
    if (digest == null) {
      digest = Arrays.copyOf(Hash.of("harrow register", fingerprints()), DIGEST_BYTES);
    }
    return digest;
  }

  byte[] fingerprints() {
    Writer out = new Writer(signed.size() * Long.BYTES);
    signed.values().stream().mapToLong(Registration::fingerprint).sorted().forEach(out::id);
    return out.toBytes();
  }

  /** Grows with every change. */
  long version() {
    return version;
  }
}
