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
import harrow.protocol.wire.Writer;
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
    LEAVE,
    /** These two are from an earlier run, and so from a disk that may be an old one. */
    EARLIER_JOIN,
    EARLIER_LEAVE
  }

  /** Two copies of one device that wish otherwise would outbid each other for ever. */
  private static final long CORRECTION_GAP_US = SECOND;

  /** While no member has noted a leave, peers are told again this often. One may have joined. */
  private static final long RETELL_US = 30 * SECOND;

  private static final long LONGEST_RETELL_US = 3600 * SECOND;

  private static final int MAX_NOTED = 16;

  /**
   * What this device has yet to get across.
   *
   * @param leave whether that is a leave which no member has noted
   * @param tag that of its last leave (see {@link Serials})
   * @param isBlind whether it came from a disk that held no registration of this device
   * @param join whether that is a join which no member is known to have
   */
  private record Owed(boolean leave, int tag, boolean isBlind, boolean join) {
    static final Owed NOTHING = new Owed(false, Serials.NO_TAG, false, false);

    byte[] encode() {
      return new Writer(8).flag(leave).number(tag).flag(isBlind).flag(join).toBytes();
    }

    static Owed read(Reader in) {
      boolean leave = in.flag();
      return in.remaining() == 0
          ? new Owed(leave, Serials.NO_TAG, false, false)
          : new Owed(leave, in.upTo(Serials.NO_TAG), in.flag(), in.flag());
    }
  }

  final Register register;
  private final Station station;
  private final Set<Link> told = new HashSet<>();
  private final Set<String> notedBy = new TreeSet<>();
  private Wish wish = Wish.NONE;
  private Owed owed = Owed.NOTHING;
  private boolean knowsItsPast;
  private List<byte[]> records = List.of();
  private @Nullable Address reviewedAddress;
  private long correctedUs = Agenda.LONG_AGO;
  private long retellUs = RETELL_US;
  private long toldUs = Agenda.LONG_AGO;

  OwnRegistration(Station station, Register register) {
    this.station = station;
    this.register = register;
  }

  void restore(byte[] record) {
    owed = Owed.read(new Reader(record));
    records = List.of(record);
  }

  /** Any join that outnumbers this disk's leave may have followed it, so none is outbid. */
  void onCopied() {
    if (!owed.join) {
      owe(Owed.NOTHING);
    }
  }

  /**
   * A leave may yet have to outbid a join that this disk never held. Once it is noted, and unless
   * it was blind, it stands by its number alone, or an old disk would undo later joins. A join that
   * the disk does hold outweighs the record, which may be stale.
   */
  void onRestored() {
    knowsItsPast = register.find(station.identity.name()) != null;
    if (isGranted() && !belongs() && (owed.leave || (owed.isBlind && owed.tag != Serials.NO_TAG))) {
      wish = Wish.EARLIER_LEAVE;
    } else if (isGranted()
        && register.find(station.identity.name()) instanceof Registration last
        && last.isJoin()
        && last.credential().generation() < signer().credential().generation()
        && !signer().credential().follows(last.credential().generation())) {
      // The earlier credential may soon be revoked, as at a deputy's end, and its join with it.
      sign(true);
      owe(new Owed(false, Serials.NO_TAG, false, true));
    } else if (isGranted() && belongs() && owed.join && owed.isBlind) {
      wish = Wish.EARLIER_JOIN;
    }
  }

  /** What the disk should keep. It is the same list until something has changed. */
  List<byte[]> records() {
    return records;
  }

  private void owe(Owed next) {
    if (!next.equals(owed)) {
      owed = next;
      records = List.of(next.encode());
    }
  }

  private boolean isGranted() {
    return station.identityIn(register.group).credential().grants(register.group);
  }

  void join() {
    wish = Wish.JOIN;
    boolean isNews = owed.join || isAtOdds();
    owe(new Owed(false, Serials.NO_TAG, isNews && (owed.isBlind || !knowsItsPast), isNews));
    if (isAtOdds()) {
      sign();
    }
  }

  /** A member has compared its register with this one, and this device's join stands. */
  void onCaughtUp() {
    if (wish == Wish.JOIN && !isAtOdds()) {
      knowsItsPast = true;
      owe(Owed.NOTHING);
    }
  }

  private boolean wishesToJoin() {
    return wish == Wish.JOIN || wish == Wish.EARLIER_JOIN;
  }

  /** Returns the members that have said that they hold the leave. */
  List<String> leave() {
    boolean isNew = wish != Wish.LEAVE;
    wish = Wish.LEAVE;
    if (isNew) {
      register.joinTimes.onResigned();
      int tag =
          Serials.tagFor(
              station.runKey.id(), held() instanceof Registration held ? held.serial() : 0);
      owe(new Owed(true, tag, owed.isBlind || !knowsItsPast, false));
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
    if (wish == Wish.EARLIER_LEAVE
        && register.find(station.identity.name()) instanceof Registration latest
        && Serials.isJoinAfter(owed.tag, latest.serial())) {
      // This disk has been put back, and the device had joined again meanwhile.
      wish = Wish.NONE;
      owe(Owed.NOTHING);
    }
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
        && !(held() instanceof Registration held && held.isJoin() == wishesToJoin());
  }

  private void sign() {
    sign(wishesToJoin());
  }

  private void sign(boolean joins) {
    // The numbers go on under a new credential, so that they still show whether a leave lies
    // between.
    int last =
        held() instanceof Registration held
            ? held.serial()
            : register.find(station.identity.name()) instanceof Registration before
                    && before.credential().generation() < signer().credential().generation()
                ? before.serial()
                : 0;
    int serial = joins ? Serials.joinAfter(last) : Serials.leaveAfter(last, owed.tag);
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
      retellUs = RETELL_US;
      notedBy.clear();
      owe(joins ? owed : new Owed(true, owed.tag, owed.isBlind, false));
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
    return wish == Wish.LEAVE || (wish == Wish.EARLIER_LEAVE && owed.leave);
  }

  boolean belongs() {
    return !hasLeft()
        && register.find(station.identity.name()) instanceof Registration latest
        && latest.isJoin();
  }

  boolean hasLeft() {
    return wish == Wish.NONE ? heldLeave() != null : !wishesToJoin();
  }

  /** Whether it has a registration that no tree will carry. */
  boolean hasNews() {
    return hasLeft() || (owed.join && !register.hasMembership());
  }

  private @Nullable Registration news() {
    return hasLeft() ? heldLeave() : isGranted() ? held() : null;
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

  /** A device that is in no tree tells each peer that it talks to anyway (G8). */
  void announce(Links links) {
    if (!(news() instanceof Registration news)) {
      return;
    }
    if (notedBy.isEmpty() && !told.isEmpty() && station.nowUs() - toldUs >= retellUs) {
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

  /** A member of the group holds that registration of this device. */
  void onNoted(Link member, Registration theirs) {
    if (!told.contains(member) || !theirs.device().equals(station.identity.name())) {
      return;
    }
    var _ = register.offer(theirs);
    review();
    if (hasNews() && news() instanceof Registration news) {
      if (news.isLaterThan(theirs)) {
        told.remove(member);
      } else if (notedBy.size() < MAX_NOTED) {
        notedBy.add(member.name());
        owe(news.isJoin() ? Owed.NOTHING : new Owed(false, owed.tag, owed.isBlind, false));
      }
    }
  }

  void onReset(Link link) {
    told.remove(link);
  }
}
