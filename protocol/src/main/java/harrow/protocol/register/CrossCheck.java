package harrow.protocol.register;

import harrow.crypto.Hash;
import harrow.protocol.frame.RegisterFrame.Inquiry;
import harrow.protocol.frame.RegisterFrame.Updates;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.register.Pacer.Share;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Station;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Lets a node that began with an empty register check who is missing with members other than its
 * neighbours (G10), since a neighbour could have withheld names. It dials nobody.
 */
final class CrossCheck {
  /** One of them may be the thief, further up the tree. */
  private static final int WITNESSES = 2;

  /** About a packet. */
  private static final int BATCH = 6;

  /** An inquiry and its usual answer, with the packets that carry them. */
  private static final int INQUIRY_BYTES = 200;

  private enum Answer {
    UNASKED,
    AWAITED,
    COMING,
    WHOLE
  }

  private static final class Witness {
    final Inbox inbox;
    Answer answer = Answer.UNASKED;

    Witness(Inbox inbox) {
      this.inbox = inbox;
    }
  }

  private final Station station;
  private final Links links;
  private final Registrar registrar;
  private final Register register;
  private final Set<String> checkedWith = new HashSet<>();
  private boolean isNeeded = true;

  // The rest is of one view, and has an entry for each of its members at most.
  private Roster roster = Roster.EMPTY;
  private boolean hasChosen;
  private final Map<Link, Witness> witnesses = new LinkedHashMap<>();
  private final Set<String> inquirers = new HashSet<>();
  private final Map<Link, Iterator<String>> owed = new LinkedHashMap<>();

  CrossCheck(Station station, Links links, Registrar registrar, Register register) {
    this.station = station;
    this.links = links;
    this.registrar = registrar;
    this.register = register;
  }

  /** The register has come from this node's own disk. */
  void onRestored() {
    isNeeded = false;
  }

  void onView(Roster next) {
    roster = next;
    hasChosen = false;
    witnesses.clear();
    inquirers.clear();
    owed.clear();
  }

  /** The link has been reset, or has become an edge of the tree. */
  void forget(Link link) {
    witnesses.remove(link);
    owed.remove(link);
  }

  /** Once in a view. The oldest links come first, and so the peers that the node was given. */
  void chooseWitnesses(Set<Link> neighbours) {
    if (!isNeeded || hasChosen) {
      return;
    }
    hasChosen = true;
    for (Link link : List.copyOf(links.all())) {

      if (checkedWith.size() + witnesses.size() < WITNESSES
          && link.hasSession()
          && !link.isDown()
          && roster.indexOf(link.name()) >= 0
          && !neighbours.contains(link)
          && !checkedWith.contains(link.name())) {
        witnesses.put(link, new Witness(new Inbox(station, registrar, register, link)));
      }
    }
  }

  void onInquiry(Link from, Inquiry inquiry, List<String> absent) {
    if (inquiry.roster() == roster.id()
        && roster.indexOf(from.name()) >= 0
        && inquirers.add(from.name())) {
      owed.put(
          from, (inquiry.absent() == digestOf(absent) ? List.<String>of() : absent).iterator());
    }
  }

  void onUpdates(Link from, Updates updates) {
    // One that was a neighbour until now may still say that it is not done, which answers nothing.
    if (witnesses.get(from) instanceof Witness witness
        && (updates.done()
            || (witness.answer != Answer.UNASKED && !updates.registrations().isEmpty()))) {
      witness.inbox.addAll(updates.registrations());
      witness.answer = updates.done() ? Answer.WHOLE : Answer.COMING;
    }
  }

  /** Whether a member has begun to name devices, and has not finished. */
  boolean mayKnowMore() {
    return witnesses.values().stream()
        .anyMatch(witness -> witness.answer == Answer.COMING || witness.answer == Answer.WHOLE);
  }

  boolean isIdle() {
    return witnesses.isEmpty() && owed.isEmpty();
  }

  void poll(boolean isCalm, List<String> absent) {
    if (isIdle()) {
      return;
    }

    witnesses.forEach((link, witness) -> {
      if (witness.answer == Answer.UNASKED && isCalm && hasRoom(link)) {
        witness.answer = Answer.AWAITED;
        new Inquiry(register.group, roster.id(), digestOf(absent)).sendTo(link);
        charge(link, INQUIRY_BYTES);
      }
      witness.inbox.drain(roster, _ -> {});
      if (witness.answer == Answer.WHOLE && !witness.inbox.mayConcernAbsent(roster)) {
        checkedWith.add(link.name());
      }
    });
    witnesses.keySet().removeIf(link -> checkedWith.contains(link.name()));
    isNeeded &= checkedWith.size() < WITNESSES;
    owed.entrySet().removeIf(each -> isCalm && serve(each.getKey(), each.getValue()));
  }

  /** Returns whether all has been sent. */
  private boolean serve(Link link, Iterator<String> devices) {
    if (!hasRoom(link)) {
      return false;
    }
    List<byte[]> batch = new ArrayList<>();
    while (devices.hasNext() && batch.size() < BATCH) {
      if (register.find(devices.next()) instanceof Registration registration) {
        batch.add(registration.encoded());
      }
    }
    new Updates(register.group, !devices.hasNext(), batch).sendTo(link);
    charge(link, INQUIRY_BYTES + batch.stream().mapToInt(each -> each.length).sum());
    if (devices.hasNext()) {
      station.agenda.soon();
    }
    return !devices.hasNext();
  }

  private boolean hasRoom(Link link) {
    return link.isFar() ? registrar.pacer.allows(link, Share.MODEST) : !link.isFlooded();
  }

  private void charge(Link link, int bytes) {
    if (link.isFar()) {
      registrar.pacer.onSent(link, bytes);
    }
  }

  private static long digestOf(List<String> names) {
    byte[] encoded = new Writer(64).list(names, (name, out) -> out.text(name)).toBytes();
    return new Reader(Hash.of("harrow absent", encoded)).id();
  }
}
