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
import harrow.protocol.station.Station;
import harrow.protocol.wire.Reader;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Keeps this device's own registration in one group in line with what its users asked (G4, G8). */
final class OwnRegistration {
  private enum Wish {
    NONE,
    JOIN,
    LEAVE
  }

  /** Two copies of one device that wish otherwise would outbid each other for ever. */
  private static final long CORRECTION_GAP_US = SECOND;

  /** While no member has noted a leave, peers are told again this often. One may have joined. */
  private static final long RETELL_US = 30 * SECOND;

  private static final int MAX_NOTED = 16;

  private static final List<byte[]> LEAVE_IS_OWED = List.of(new byte[] {1});
  private static final List<byte[]> NOTHING_IS_OWED = List.of(new byte[] {0});

  final Register register;
  private final Station station;
  private final Set<Link> told = new HashSet<>();
  private final Set<String> notedBy = new TreeSet<>();
  private Wish wish = Wish.NONE;
  private List<byte[]> records = List.of();
  private @Nullable Address reviewedAddress;
  private long correctedUs = Agenda.LONG_AGO;
  private long toldUs = Agenda.LONG_AGO;

  OwnRegistration(Station station, Register register) {
    this.station = station;
    this.register = register;
  }

  /**
   * A leave that no member has noted may yet have to outbid a join that this disk never held. Once
   * it is noted it stands by its number alone, or an old disk would undo every later join. A join
   * that the disk does hold outweighs the record, which may be stale.
   */
  void restore(byte[] record) {
    boolean isOwed = new Reader(record).flag() && !belongs();
    records = isOwed ? LEAVE_IS_OWED : NOTHING_IS_OWED;
    wish = isOwed && isGranted() ? Wish.LEAVE : Wish.NONE;
  }

  /** What the disk should keep. It is the same list until something has changed. */
  List<byte[]> records() {
    return records;
  }

  private void oweNothing() {
    records = records.isEmpty() ? records : NOTHING_IS_OWED;
  }

  private boolean isGranted() {
    return station.identityIn(register.group).credential().grants(register.group);
  }

  void join() {
    wish = Wish.JOIN;
    oweNothing();
    if (isAtOdds()) {
      sign();
    }
  }

  /** Returns the members that have said that they hold the leave. */
  List<String> leave() {
    boolean isNew = wish != Wish.LEAVE;
    wish = Wish.LEAVE;
    if (isNew) {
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
    if (isAtOdds() && station.agenda.due(correctedUs + CORRECTION_GAP_US)) {
      correctedUs = station.nowUs();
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

  private boolean isAtOdds() {
    return wish != Wish.NONE
        && !(held() instanceof Registration held && held.isJoin() == (wish == Wish.JOIN));
  }

  private void sign() {
    int last = held() instanceof Registration held ? held.serial() : 0;
    int serial = last + (Registration.isJoin(last) == (wish == Wish.JOIN) ? 2 : 1);
    if (serial > Member.MAX_SERIAL) {
      // Only a copy of this device's key could have used the numbers up.
      return;
    }
    Registration next =
        Registration.sign(signer(), register.group, station.contact(), serial, station.runKey.id());
    // A later credential of this name has the last word.
    if (!(register.find(next.device()) instanceof Registration latest
        && latest.isLaterThan(next))) {
      register.put(next);
      told.clear();
      notedBy.clear();
      records = next.isJoin() ? records : LEAVE_IS_OWED;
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

  private @Nullable Registration held() {
    return register.find(station.identity.name()) instanceof Registration latest
            && latest.credential().generation() == signer().credential().generation()
        ? latest
        : null;
  }

  /** What a view should list this device with. It is odd if the device belongs. */
  int serial() {
    int last = held() instanceof Registration held ? held.serial() : 0;
    return wish == Wish.JOIN ? last | 1 : last;
  }

  /** A leave that an earlier run saw noted does not count, since the disk may be an old one. */
  boolean isSureToHaveLeft() {
    return wish == Wish.LEAVE;
  }

  boolean belongs() {
    return !hasLeft()
        && register.find(station.identity.name()) instanceof Registration latest
        && latest.isJoin();
  }

  boolean hasLeft() {
    return wish == Wish.LEAVE || (wish == Wish.NONE && heldLeave() != null);
  }

  /** It may have been signed under an earlier credential, and is none the worse for that. */
  private @Nullable Registration heldLeave() {
    return register.find(station.identity.name()) instanceof Registration latest
            && !latest.isJoin()
            && latest.credential().generation() <= signer().credential().generation()
            && isGranted()
        ? latest
        : null;
  }

  /** A device that has left is in no tree, so it tells each peer that it talks to anyway (G8). */
  void announceLeave(Links links) {
    if (!(heldLeave() instanceof Registration leave)) {
      return;
    }
    if (notedBy.isEmpty() && station.nowUs() - toldUs >= RETELL_US) {
      told.clear();
    }
    told.removeIf(link -> !link.isInUse());
    for (Link link : List.copyOf(links.all())) {
      if (link.isInUse()
          && link.mayJoin(register.group)
          && !link.isDown()
          && !link.isFlooded()
          && told.add(link)) {
        toldUs = station.nowUs();
        new Resign(register.group, leave.encoded()).sendTo(link);
      }
    }
  }

  /** A member of the group holds that registration of this device. */
  void onNoted(Link member, Registration theirs) {
    if (!told.contains(member) || !theirs.device().equals(station.identity.name())) {
      return;
    }
    var _ = register.offer(theirs);
    review();
    if (heldLeave() instanceof Registration leave) {
      if (leave.isLaterThan(theirs)) {
        told.remove(member);
      } else if (notedBy.size() < MAX_NOTED) {
        notedBy.add(member.name());
        oweNothing();
      }
    }
  }

  void onReset(Link link) {
    told.remove(link);
  }
}
