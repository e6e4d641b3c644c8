package harrow.protocol.ordering;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Hash;
import harrow.protocol.api.Event;
import harrow.protocol.roster.Roster;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;

/**
 * What this member has seen of forgeries, and has yet to tell its group (A7). It makes an objection
 * in each view that lists somebody who is not proved to have heard it, and tags nothing there until
 * it has come back. So whoever keeps it from a member can have none of that member's sends
 * confirmed by this one either.
 */
public final class Objections {
  /** Twice as many as can have sends waiting for a proof (A5). Overflow forgets the oldest. */
  private static final int MAX_VIEWS = 8;

  /** The last is to the view as a whole. Those of all views together fit one entry. */
  private static final int MAX_FOR_A_VIEW = 16;

  private static final int MAX_HELD = MAX_VIEWS * MAX_FOR_A_VIEW;

  /** The seq is that of a forged message, or 0 for the view's order as a whole. */
  record Objection(String view, long seq) {}

  /** The objections to one view. */
  private static final class Dispute {
    final List<Objection> objections = new ArrayList<>(1);

    /** Hashes of that view's members who are not proved to have heard them all. */
    long[] audience = {};
  }

  private final LinkedHashMap<String, Dispute> disputes = new LinkedHashMap<>();

  /** Of those that are due in the installed view: the unsent, and all that have not come back. */
  private final List<Objection> unsent = new ArrayList<>(0);

  private final List<Objection> unheard = new ArrayList<>(0);

  /** The position at which the last of them came back, or 0 if none waits for its proof. */
  private long heardAt;

  private boolean withheldLately;

  /** What the clients have been told. Overflow only lets them be told twice. */
  private final LinkedHashSet<Event.Forgery> told = new LinkedHashSet<>();

  /** Objects to the installed view, which has those members. */
  void raise(String view, Roster roster, long seq) {
    Dispute dispute = disputes.computeIfAbsent(view, _ -> new Dispute());
    Objection objection =
        new Objection(view, dispute.objections.size() < MAX_FOR_A_VIEW - 1 ? seq : 0);
    if (!dispute.objections.contains(objection)) {
      dispute.objections.add(objection);
      dispute.audience = hashesOf(roster);
      unsent.add(objection);
      unheard.add(objection);
    }
    if (disputes.size() > MAX_VIEWS) {
      List<Objection> oldest = disputes.pollFirstEntry().getValue().objections;
      unsent.removeAll(oldest);
      unheard.removeAll(oldest);
    }
  }

  void onInstalled(Roster roster) {
    unsent.clear();
    for (Dispute dispute : disputes.values()) {
      if (outside(roster, dispute.audience).length < dispute.audience.length) {
        unsent.addAll(dispute.objections);
      }
    }
    unheard.clear();
    unheard.addAll(unsent);
    heardAt = 0;
  }

  boolean withholdsTags() {
    return !unheard.isEmpty();
  }

  boolean hasUnsent() {
    return !unsent.isEmpty();
  }

  byte[] takeUnsent() {
    byte[] bytes =
        new Writer(64)
            .list(
                unsent, (each, out) -> out.raw(HexFormat.of().parseHex(each.view)).number(each.seq))
            .toBytes();
    unsent.clear();
    return bytes;
  }

  static List<Objection> decode(byte[] bytes) {
    return new Reader(bytes)
        .list(
            MAX_HELD,
            in -> new Objection(HexFormat.of().formatHex(in.raw(View.LABEL_BYTES)), in.number()));
  }

  /** These of our own have come back at that position of the installed view. */
  void onHeard(List<Objection> heard, long position) {
    unheard.removeAll(heard);
    heardAt = position;
  }

  /** The members of the installed view are proved to have delivered up to that position. */
  void onProved(Roster roster, long position) {
    if (heardAt > 0 && position >= heardAt && unheard.isEmpty()) {
      heardAt = 0;
      disputes.values().forEach(dispute -> dispute.audience = outside(roster, dispute.audience));
      disputes.values().removeIf(dispute -> dispute.audience.length == 0);
    }
  }

  /** Whether the clients have yet to be told of that objection, which may be made in many views. */
  boolean isNews(Event.Forgery forgery) {
    boolean news = told.add(forgery);
    if (told.size() > MAX_HELD) {
      told.removeFirst();
    }
    withheldLately |= news;
    return news;
  }

  /**
   * Whether a new objection has come since this was last asked. Entries before it may lack a tag.
   */
  boolean takeWithheld() {
    boolean was = withheldLately;
    withheldLately = false;
    return was;
  }

  /** They take little room, and a liar cannot get itself listed under another's. */
  private static long[] hashesOf(Roster roster) {
    return roster.members().stream()
        .mapToLong(
            member -> new Reader(Hash.of("audience", member.toString().getBytes(UTF_8))).id())
        .sorted()
        .toArray();
  }

  private static long[] outside(Roster roster, long[] audience) {
    long[] listed = hashesOf(roster);
    return Arrays.stream(audience).filter(each -> Arrays.binarySearch(listed, each) < 0).toArray();
  }
}
