package harrow.protocol.overlay;

import harrow.protocol.frame.TreeFrame.Lead;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.UplinkClass;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Starvation;
import harrow.protocol.station.Station;
import java.util.Comparator;
import java.util.stream.IntStream;

/**
 * The rank for which a member stands if it has no label, and joined under pressure (T1). It is slow
 * to find its site, and its former ranks linger in greetings. It would also be a slow root, just
 * when more views are due. So it takes over only a group that is silent.
 */
public final class Candidacy {
  /** The worst of so many names nearly always ranks below every real site. */
  private static final int NAMES_TRIED = 256;

  private final Station station;
  private final Tree tree;
  private boolean provisional;

  public Candidacy(Station station, Tree tree) {
    this.station = station;
    this.tree = tree;
  }

  /** Until a view lists it, a member's rank follows what it learns of its site. */
  public void rankAsJoiner(UplinkClass uplink) {
    long rank = rankOf(station.contact(), uplink);
    boolean unfit =
        !station.knowsItsSite()
            || (station.label().isEmpty() && Starvation.isShownBy(station.agenda.pressure()));
    provisional = unfit || (provisional && !(wouldDisplace(rank) && hangsFromASilentView()));
    tree.rerank(provisional ? Rank.provisional(rank) : rank, true);
  }

  /**
   * How to be listed in the next view. One that would displace the root stands aside: it gives its
   * site another name, which ranks last. Its neighbours choose the same.
   */
  public Contact listedAs(Contact contact, UplinkClass uplink) {
    if (!provisional || !wouldDisplace(rankOf(contact, uplink))) {
      return contact;
    }
    long site = Rank.ofNode(contact.site());
    return IntStream.range(0, NAMES_TRIED)
        .mapToObj(i -> contact.inSite("~" + Long.toString(site + i, Character.MAX_RADIX)))
        .max(Comparator.comparingLong(aside -> rankOf(aside, uplink)))
        // A better class of uplink is meant to move the root.
        .filter(aside -> !wouldDisplace(rankOf(aside, uplink)))
        .orElse(contact);
  }

  private long rankOf(Contact contact, UplinkClass uplink) {
    return Rank.behind(uplink, Rank.of(tree.group(), contact));
  }

  private boolean wouldDisplace(long rank) {
    long root = tree.place().root();
    return tree.parent() != null && !Rank.isProvisional(root) && rank < root;
  }

  private boolean hangsFromASilentView() {
    return tree.parent() instanceof Tree.Edge parent
        && parent.lead instanceof Lead lead
        && lead.view() != 0
        && lead.held() == 0;
  }
}
