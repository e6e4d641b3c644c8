package harrow.protocol.overlay;

import harrow.protocol.frame.TreeFrame.Sighted;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Roster;
import harrow.protocol.session.TokenBucket;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.LinkedHashMap;

/**
 * Goes on trying the roots of other trees to which the directory has referred this one, and which
 * have not answered (T11). They are not among the missing, so nobody else would until the next
 * claim. The root has its members try too, in case only one of them can reach across.
 */
public final class Rivals {
  /** Overflow forgets the one heard of longest ago. */
  private static final int MAX_RIVALS = 4;

  /** Until the directory's next referral is overdue. */
  private static final long LIFE_US = 5 * Promised.HEAL_US / 2;

  private static final long ROOTS_GAP_US = Promised.HEAL_US / 4;
  private static final long MEMBERS_GAP_US = Promised.HEAL_US / 2;

  /** In a larger group each member tries less often. */
  private static final int TRIES_IN_GAP = 100;

  private static final class Rival {
    final Contact contact;
    long untilUs;
    long nextUs;
    long toldUs;
    boolean asked;

    Rival(Contact contact) {
      this.contact = contact;
    }
  }

  private final Station station;
  private final Links links;
  private final Tree tree;
  private final Offers offers;
  private final Scout scout;
  private final LinkedHashMap<String, Rival> byName = new LinkedHashMap<>();

  /** A parent can name any address as its twin's. */
  private final TokenBucket twinDials = new TokenBucket(MAX_RIVALS, 1);

  public Rivals(Station station, Links links, Tree tree, Offers offers, Scout scout) {
    this.station = station;
    this.links = links;
    this.tree = tree;
    this.offers = offers;
    this.scout = scout;
  }

  /** The root has just greeted it. */
  public void onReferral(Contact contact) {
    note(contact, ROOTS_GAP_US);
  }

  /** V18: no link can join the two, so the children dial it, and theirs go to one of them (L1). */
  public void onTwin(Contact twin) {
    tellChildren(twin);
  }

  /** The parent has passed it down. */
  public void onSighted(Contact contact, Roster roster) {
    if (tree.parentLink() instanceof Link parent && parent.name().equals(contact.name())) {
      if (twinDials.take(station.nowUs())) {
        links.guess(contact.address());
      }
      return;
    }
    // In turn by their places, and soonest in a small group.
    int place = Math.max(0, roster.indexOf(station.contact().name()));
    tellChildren(note(contact, MEMBERS_GAP_US * place / TRIES_IN_GAP));
  }

  private Rival note(Contact contact, long firstInUs) {
    Rival rival = byName.get(contact.name());
    if (rival == null || !rival.contact.equals(contact)) {
      rival = new Rival(contact);
      rival.nextUs = station.nowUs() + firstInUs;
      rival.toldUs = station.nowUs() - LIFE_US;
    }
    rival.untilUs = station.nowUs() + LIFE_US;
    byName.putLast(contact.name(), rival);
    if (byName.size() > MAX_RIVALS) {
      byName.pollFirstEntry();
    }
    return rival;
  }

  private void tellChildren(Rival rival) {
    if (station.nowUs() - rival.toldUs >= LIFE_US / 2) {
      rival.toldUs = station.nowUs();
      tellChildren(rival.contact);
    }
  }

  private void tellChildren(Contact contact) {
    Sighted news = new Sighted(tree.group(), contact, Rank.of(tree.group(), contact));
    tree.children().forEach(child -> news.sendTo(child.link));
  }

  /** It is running, and has been greeted or is now. */
  public void onAnswer(Link link) {
    if (byName.remove(link.name()) instanceof Rival rival
        && (rival.asked || !tree.isRoot())
        && link.mayJoin(tree.group())) {
      offers.greet(link);
    }
  }

  /** It has spoken of the group, so the usual ways to a merge are open. */
  public void onHeard(Link link) {
    byName.remove(link.name());
  }

  /** While a view with that roster is open. The group is polled often enough without an alarm. */
  public void poll(Roster roster) {
    if (byName.isEmpty()) {
      return;
    }
    byName
        .values()
        .removeIf(rival ->
            rival.untilUs < station.nowUs()
                || roster.indexOf(rival.contact.name()) >= 0
                || scout.seeks(rival.contact.name())
                || !links.hasRoomFor(rival.contact)
                || (tree.isRoot() && links.to(rival.contact).isLively()));
    for (Rival rival : byName.values()) {
      if (station.nowUs() >= rival.nextUs && links.mayCanvass()) {
        rival.nextUs = station.nowUs() + (tree.isRoot() ? ROOTS_GAP_US : gapUs(roster));
        rival.asked = true;
        Link link = links.to(rival.contact);
        if (tree.isRoot() && link.isSilent()) {
          tellChildren(rival);
        }
        link.probe();
      }
    }
  }

  private static long gapUs(Roster roster) {
    return MEMBERS_GAP_US * Math.max(roster.size(), TRIES_IN_GAP) / TRIES_IN_GAP;
  }
}
