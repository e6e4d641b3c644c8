package harrow.protocol.register;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.crypto.Identity;
import harrow.protocol.api.Address;
import harrow.protocol.frame.DeviceFrame.Resign;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Member;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.CredentialName;
import harrow.protocol.station.Station;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Keeps this device's own registration in one group in line with what its users asked (G4, G8). A
 * request of this run outbids whatever the device is shown. One of an earlier run may come from an
 * old disk, so it outbids only a registration that is proved to be older.
 */
final class OwnRegistration {
  /** What has been asked in this run. */
  private enum Wish {
    NONE,
    JOIN,
    LEAVE
  }

  /** Two copies of one device that wish otherwise would outbid each other for ever. */
  private static final long CORRECTION_GAP_US = SECOND;

  /** While no member has noted a leave, peers are told again this often. One may have joined. */
  private static final long RETELL_US = 30 * SECOND;

  private static final long LONGEST_RETELL_US = 3600 * SECOND;

  private static final int MAX_NOTED = 16;

  final Register register;
  private final Station station;
  private final LastMembership last;
  private final Set<Link> told = new HashSet<>();
  private final Set<String> notedBy = new TreeSet<>();
  private Wish wish = Wish.NONE;

  /** A join is forgotten once a member has it. A leave is not, since that member may be behind. */
  private @Nullable LastRequest request;

  /** The registration that the disk held at the start, or that this run signed last. */
  private @Nullable Registration signed;

  private @Nullable Registration announced;
  private boolean hasCorrected;
  private boolean hasWarned;
  private List<byte[]> records = List.of();
  private @Nullable Address reviewedAddress;
  private long correctedUs = Agenda.LONG_AGO;
  private long retellUs = RETELL_US;
  private long toldUs = Agenda.LONG_AGO;

  OwnRegistration(Station station, Register register, LastMembership last) {
    this.station = station;
    this.register = register;
    this.last = last;
  }

  void restore(byte[] record) {
    request = LastRequest.decode(record);
    records = List.of(record);
  }

  void onRestored() {
    signed = register.find(station.identity.name());
    if (isOverruled() && request instanceof LastRequest earlier) {
      // An earlier run has given way already, or the record is stale.
      remember(earlier.undated());
    }
    if (latest() instanceof Registration join
        && join.isJoin()
        && join.credential().generation() < signer().credential().generation()
        && !signer().credential().follows(join.credential().generation())) {
      // The earlier credential may soon be revoked, as at a deputy's end, and its join with it.
      sign(Serials.joinAfter(join.serial()));
      remember(new LastRequest(true, 0, 0));
    }
  }

  /** What the disk should keep. It is the same list until something has changed. */
  List<byte[]> records() {
    return records;
  }

  private void remember(@Nullable LastRequest next) {
    if (!Objects.equals(next, request)) {
      request = next;
      records = List.of(LastRequest.encode(next));
    }
  }

  /** Returns whether it is a new one. */
  private boolean wish(Wish next) {
    if (wish == next) {
      return false;
    }
    wish = next;
    hasCorrected = false;
    remember(LastRequest.now(next == Wish.JOIN, station));
    return true;
  }

  void join() {
    if (wish(Wish.JOIN) && isAtOdds()) {
      sign();
    }
  }

  /** A member has compared its register with this one, and this device's join stands. */
  void onCaughtUp() {
    if (wish == Wish.JOIN && !isAtOdds()) {
      remember(null);
    }
  }

  /** Returns the members that have said that they hold the leave. */
  List<String> leave() {
    if (wish(Wish.LEAVE)) {
      register.joinTimes.onResigned();
      sign();
    } else if (notedBy.isEmpty()) {
      told.clear();
    }
    return List.copyOf(notedBy);
  }

  /**
   * Signs again if a peer has shown a higher serial number of its own, or if the node has moved.
   */
  void review() {
    if (isOverruled() && request instanceof LastRequest undated && !undated.isDated(station)) {
      warn(undated);
    }
    if (isAtOdds() && station.agenda.due(correctedUs + CORRECTION_GAP_US)) {
      correctedUs = station.nowUs();
      hasCorrected = true;
      sign();
    }
    Address address = station.contact().address();
    if (wish == Wish.JOIN && !address.isWildcard() && !address.equals(reviewedAddress)) {
      reviewedAddress = address;
      if (held() instanceof Registration held && !held.contact().address().equals(address)) {
        sign();
      }
    }
  }

  /**
   * One that this disk had lost is signed over once even if it agrees. Otherwise it would pass for
   * older than a request between the two, which some other old disk may still hold.
   */
  private boolean isAtOdds() {
    return wish != Wish.NONE
        && !(held() instanceof Registration held
            && held.isJoin() == (wish == Wish.JOIN)
            && (held.equals(signed) || hasCorrected));
  }

  /**
   * Whether an earlier run's request has met its opposite, with a higher number. It is kept until
   * the next request, so that every status says so.
   */
  boolean isOverruled() {
    return wish == Wish.NONE
        && request != null
        && latest() instanceof Registration latest
        && latest.isJoin() != request.joins();
  }

  private void warn(LastRequest overruled) {
    if (!hasWarned) {
      hasWarned = true;
      station.effects.overruled(register.group, overruled.joins());
    }
  }

  private void sign() {
    // The numbers go on under a new credential, so that they still show whether a leave lies
    // between.
    int serial = latest() instanceof Registration latest ? latest.serial() : 0;
    sign(wish == Wish.JOIN ? Serials.joinAfter(serial) : Serials.leaveAfter(serial));
  }

  private void sign(int serial) {
    if (serial > Member.MAX_SERIAL) {
      // Only a copy of this device's key could have used the numbers up.
      return;
    }
    Registration next =
        Registration.sign(
            signer(),
            register.group,
            station.contact(),
            serial,
            station.runKey.id(),
            last.lastJoin());
    // A later credential of this name has the last word.
    if (!(register.find(next.device()) instanceof Registration latest
        && latest.isLaterThan(next))) {
      register.put(next);
      signed = next;
      notedBy.clear();
    }
  }

  /** A restored disk may lack the wider credential under which this device last signed (G11). */
  private Identity signer() {
    Identity own = station.identityIn(register.group);
    return register.find(own.name()) instanceof Registration latest
            && latest.credential().generation() > own.credential().generation()
            && station.credentials.find(latest.credential()) instanceof Credential later
        ? own.under(later)
        : own;
  }

  /** The later credential under which this device last signed, while it cannot for lack of that. */
  @Nullable CredentialName lackedCredential() {
    return register.find(station.identity.name()) instanceof Registration latest
            && latest.credential().generation() > signer().credential().generation()
        ? latest.credential()
        : null;
  }

  private @Nullable Registration held() {
    return register.find(station.identity.name()) instanceof Registration latest
            && latest.credential().generation() == signer().credential().generation()
        ? latest
        : null;
  }

  /** What a view should list this device with. It is odd if the device belongs. */
  int serial() {
    int serial = held() instanceof Registration held ? held.serial() : 0;
    return wish == Wish.JOIN ? serial | 1 : serial;
  }

  /** An earlier run's leave does not count, since the disk may be an old one. */
  boolean isSureToHaveLeft() {
    return wish == Wish.LEAVE;
  }

  boolean belongs() {
    return !hasLeft()
        && register.find(station.identity.name()) instanceof Registration latest
        && latest.isJoin();
  }

  /** A lapse is no request of its users' (G16). */
  boolean hasLeft() {
    return wish == Wish.NONE
        ? latest() instanceof Registration latest && !latest.isJoin() && !latest.isLapse()
        : wish == Wish.LEAVE;
  }

  /** Whether it has a registration that no tree will carry, or needs to know that one's age. */
  boolean hasNews() {
    return hasLeft()
        || (request != null
            && (isOverruled()
                ? !hasWarned || request.isDated(station)
                : !register.hasMembership()));
  }

  /** It may have been signed under an earlier credential, and is none the worse for that. */
  private @Nullable Registration latest() {
    return register.find(station.identity.name()) instanceof Registration latest
            && latest.credential().generation() <= signer().credential().generation()
            && station.identityIn(register.group).credential().grants(register.group)
        ? latest
        : null;
  }

  /** Null while it waits to be corrected. */
  private @Nullable Registration news() {
    return isAtOdds() ? null : latest();
  }

  /** A device that is in no tree tells each peer that it talks to anyway (G8). */
  void announce(Links links) {
    if (!(news() instanceof Registration news)) {
      return;
    }
    if (!news.equals(announced)) {
      announced = news;
      told.clear();
      retellUs = RETELL_US;
    } else if (notedBy.isEmpty() && !told.isEmpty() && station.nowUs() - toldUs >= retellUs) {
      told.clear();
      // Nobody may ever use a group that this device once joined alone.
      retellUs = news.isJoin() ? Math.min(4 * retellUs, LONGEST_RETELL_US) : RETELL_US;
    }
    told.removeIf(link -> !link.isInUse());
    for (Link link : List.copyOf(links.all())) {
      if (link.isInUse()
          && link.mayJoin(register.group)
          && !link.isDown()
          && !link.isFlooded()
          && told.add(link)) {
        toldUs = station.nowUs();
        new Resign(register.group, news.encoded()).sendTo(link);
      }
    }
  }

  /** A member of the group has held that registration of this device for at least so long. */
  void onNoted(Link member, Registration theirs, long heldUs) {
    if (!told.contains(member) || !theirs.device().equals(station.identity.name())) {
      return;
    }
    var _ = register.offer(theirs);
    review();
    if (!hasNews() || !(news() instanceof Registration news)) {
      return;
    }
    if (news.isLaterThan(theirs)) {
      told.remove(member);
    } else if (!isOverruled()) {
      onHeldBy(member, news);
    } else if (request instanceof LastRequest earlier && !theirs.isLaterThan(news)) {
      if (earlier.isYoungerThan(heldUs, station)) {
        // The lowest number that will do loses to any later registration that this member lacks.
        sign(earlier.joins() ? Serials.joinAfter(news.serial()) : news.serial() + 1);
      } else {
        onHeldBy(member, news);
        warn(earlier);
      }
    }
  }

  private void onHeldBy(Link member, Registration news) {
    if (notedBy.size() < MAX_NOTED) {
      notedBy.add(member.name());
    }
    if (news.isJoin() && !isOverruled()) {
      remember(null);
    }
  }

  void onReset(Link link) {
    told.remove(link);
  }
}
