package harrow.protocol.overlay;

import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.TreeFrame;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Detach;
import harrow.protocol.frame.TreeFrame.Lead;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Channel;
import harrow.protocol.link.Link;
import harrow.protocol.roster.Fan;
import harrow.protocol.roster.Loads;
import harrow.protocol.roster.Rank;
import harrow.protocol.stability.AckSender;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One member's edges in its group's tree. They outlive views, and change without one. A member may
 * hang from a backup beside its parent, so that a move breaks nothing (T3).
 */
public final class Tree {
  /** An edge to a parent or a backup. */
  public static final class Edge {
    public final Link link;
    final long sinceUs;
    Place place;
    @Nullable Lead lead;

    /** When the root was last known to be at the other end of its way. */
    long rootSeenUs = Agenda.LONG_AGO;

    boolean declined;

    /** Whether it knows what this member believes of the tree's shape (T13). */
    boolean knowsPlacing;

    /** Whether it has been told that this site would make a better root (T17). */
    boolean knowsWeAreCentral;

    /** The view that it is known to be in, or 0. */
    public long view;

    /** How many of that view's messages it is known to hold. */
    public long held;

    public @Nullable Report reported;
    public @Nullable AckSender acks;

    private Edge(Link link, Place place, long sinceUs) {
      this.link = link;
      this.place = place;
      this.sinceUs = sinceUs;
    }

    /** It has called in vain: it forgets our report, and its view is not one to move into. */
    public void declined() {
      reported = null;
      declined = true;
    }

    /**
     * Whether it was taken unasked (T8), has claimed no place, and may yet say that it is absent.
     */
    public boolean isOnTrial(long nowUs) {
      return lead == null && !place.sure() && nowUs - sinceUs < 2 * MAX_ROUND_TRIP_US;
    }

    /** An empty run says only how far it takes us to be. */
    public void hasSent(Ordered run) {
      if (run.view() == view && !run.entries().isEmpty()) {
        held = Math.max(held, run.first() - 1 + run.entries().size());
      }
    }

    public boolean mayBeCutOffFrom(long rank) {
      return lead != null && (place.depthOf(rank) < 0 || !place.sure());
    }

    Offer asOffer() {
      return new Offer(link, place, false, sinceUs, rootSeenUs);
    }
  }

  /** An edge to a child. */
  public static final class Child {
    public final Link link;
    public @Nullable Report report;

    /** As it last reported. It outlasts the report, since the tree outlasts a view. */
    public int height;

    /** The attempt that it has answered over this edge, unless it has reported since. */
    public long answered;

    /** The view that it takes us to be in, from a lead or an install. */
    public long toldView;

    /** Whether it has been told all that is new. */
    public boolean led;

    /** What it has been told of the tree's shape (T13). */
    Fan fan = Fan.WIDE;

    boolean byHub;

    /** Null if it has said that it goes by what another parent told it. */
    @Nullable Loads loads = Loads.NONE;

    /** How near it says that another site is to its own (T17). */
    long nearestUs = Long.MAX_VALUE;

    /** When it last said that it was starved (L20). */
    long starvedUs = Agenda.LONG_AGO;

    private long longerSinceUs = Agenda.NEVER;

    private Child(Link link) {
      this.link = link;
    }

    /**
     * Its round trip, queues aside. A standing queue looks like a longer route, and a longer span
     * quickens every beat in the tree, which would keep that queue full. So on a congested link a
     * rise must last before it counts.
     */
    private long roundTripUs(long nowUs, long spanUs) {
      long leastUs = link.isMeasured() ? link.minRttUs() : 0;
      boolean doubtful =
          Span.exceeds(leastUs, spanUs) && Span.exceeds(spanUs, 0) && link.isCongested();
      longerSinceUs = doubtful ? Math.min(longerSinceUs, nowUs) : Agenda.NEVER;
      return doubtful && nowUs - longerSinceUs < Promised.HEAL_US ? spanUs : leastUs;
    }
  }

  /** Nobody is waited for as if further away than this: the deadlines could not be met anyway. */
  private static final long MAX_ROUND_TRIP_US = Promised.LONGEST_RTT_US * 5 / 4;

  private final Station station;
  private final String group;
  private long rank;
  private boolean best = true;

  private final List<Child> children = new ArrayList<>();
  private final Span span = new Span();
  private @Nullable Edge parent;
  private @Nullable Edge backup;
  private Place place;
  private boolean searching;
  private boolean rerouted;
  private long route;
  private int childChanges;

  /** What the last poll had to say of the view. */
  private Lead told;

  public Tree(Station station, String group, long rank) {
    this.station = station;
    this.group = group;
    this.rank = rank;
    place = new Place(List.of(rank), true);
    told = new Lead(group, place, 0, false, 0, 0, 0);
  }

  /** A member's rank changes with its site, and may be the best of its view. */
  public void rerank(long newRank, boolean nowBest) {
    best = nowBest;
    if (newRank != rank) {
      rank = newRank;
      replace();
    }
  }

  /** Hangs from a backup, in place of any other. Until it says more, its place is as offered. */
  void attach(Offer offer) {
    dropBackup();
    Place assumed = offer.place().sure() ? offer.place() : new Place(List.of(offer.root()), false);
    backup = new Edge(offer.link(), assumed, station.nowUs());
    backup.rootSeenUs = offer.rootSeenUs();
    new Attach(group).sendTo(offer.link());
    station.agenda.soon();
  }

  /** Makes the backup the parent. */
  public void promote() {
    if (parent != null) {
      new Detach(group).sendTo(parent.link);
    }
    succeed();
  }

  void dropBackup() {
    if (backup != null) {
      new Detach(group).sendTo(backup.link);
      backup = null;
    }
  }

  private void succeed() {
    parent = backup;
    backup = null;
    rerouted = true;
    searching = parent == null;
    replace();
  }

  /** Takes a parent's word on its place. Returns false if we cannot hang from there (T4). */
  public boolean led(Edge edge, Lead lead) {
    // Below a parent that is in no doubt, a move would make the loop that this would open.
    boolean needed = edge == parent || (parent != null && parent.link.isSuspect());
    Place theirs = needed ? lead.place().without(rank) : lead.place();
    // When ranks change, the best member alone starts a new tree. Many at once would make loops.
    boolean stays = !best && edge.lead != null && theirs.sure() && theirs.isLoopFree(rank);
    if (!stays && !theirs.canCarry(rank)) {
      return false;
    }
    boolean sameRoute =
        edge.lead != null && edge.lead.route() == lead.route() && edge.view == lead.view();
    if (edge.lead != null && edge.view != lead.view()) {
      // It has installed a view, and forgotten what we said: that we are frozen out, perhaps.
      edge.reported = null;
    }
    edge.lead = lead;
    edge.rootSeenUs = station.nowUs() - edge.link.minRttUs() / 2 - lead.ageMs() * Agenda.MS;
    edge.declined = false;
    edge.place = theirs;
    edge.held = Math.max(lead.held(), edge.view == lead.view() ? edge.held : 0);
    edge.view = lead.view();
    if (edge == parent) {
      rerouted |= !sameRoute;
      span.adopt(lead.spanUs());

      replace();
    }
    return true;
  }

  /** Whether this member outranks all the others of its view. */
  public boolean isBest() {
    return best;
  }

  /** Whether a change of ranks has left the best member below a worse root (T4). */
  public boolean outranksItsRoot() {
    return best && parent != null && parent.lead != null && parent.place.root() > rank;
  }

  public void addChild(Link link) {
    removeChild(link);
    children.add(new Child(link));
  }

  public boolean removeChild(Link link) {
    childChanges++;
    return children.remove(child(link));
  }

  /** Rises whenever a child may have come or gone. */
  public int childChanges() {
    return childChanges;
  }

  /** Forgets a parent or backup that is gone. A backup takes its parent's place. */
  public void removeEdge(Link link) {
    if (isBackup(link)) {
      backup = null;
    } else if (isParent(link)) {
      succeed();
    }
  }

  void endSearch() {
    searching = false;
  }

  /**
   * Watches the edges and tells the children what has changed.
   *
   * @return whether the way to the root has changed since the last poll
   */
  public boolean poll(long view, boolean open, long held) {
    long longestUs = parent == null || parent.lead == null ? 0 : parent.lead.spanUs();
    for (Link link : neighbours()) {
      link.watch(span.us());
      if (!open) {
        link.expect();
      }
    }
    for (Child child : children) {
      longestUs = Math.max(longestUs, child.roundTripUs(station.nowUs(), span.us()));
      if (child.link.peerLevel().isStarved()) {
        child.starvedUs = station.nowUs();
      }
    }
    boolean respanned = span.follow(station.nowUs(), longestUs, open && isSure());
    if (respanned || rerouted || place.sure() != isSure()) {
      replace();
    }
    boolean changed = rerouted;
    route += changed ? 1 : 0;
    rerouted = false;
    told = new Lead(group, place, view, open, held, route, (int) span.us());
    tellChildren();
    return changed;
  }

  /** Tells the children of a move at once, so that they do not take a call for the old root's. */
  public void tellChildren() {
    for (Child child : children) {
      if (!child.led && !child.link.isFlooded()) {
        child.led = true;
        child.toldView = told.view();
        new Lead(
                group,
                place,
                told.view(),
                told.open(),
                told.held(),
                route,
                (int) span.us(),
                ageMs())
            .sendTo(child.link);
      }
    }
  }

  /** When the root was last known to be at the other end of this member's way. */
  long rootSeenUs() {
    if (parent == null) {
      return station.nowUs();
    }
    boolean isRoot = parent.lead != null && parent.place.path().size() == 1;
    return Math.max(parent.rootSeenUs, isRoot ? parent.link.answeredUs() : Agenda.LONG_AGO);
  }

  /** A call has come from the parent, so the root was there as long ago as that way takes. */
  public void onCalled() {
    if (parent != null) {
      List<Long> path = place.path();
      long sentUs = station.nowUs();
      for (int i = 1; i < path.size(); i++) {
        sentUs -= Rank.sameSite(path.get(i - 1), path.get(i)) ? 0 : span.us() / 2;
      }
      parent.rootSeenUs = Math.max(parent.rootSeenUs, sentUs);
    }
  }

  int ageMs() {
    return Math.clamp((station.nowUs() - rootSeenUs()) / Agenda.MS, 0, TreeFrame.MAX_AGE_MS);
  }

  /** Whether the member at that place of that view hangs below this one, or may. */
  boolean mayHaveBelow(long view, int place) {
    return children.stream()
        .anyMatch(child ->
            !(child.report instanceof Report report)
                || report.view() != view
                || report.covered().cardinality() < report.size()
                || report.covered().get(place));
  }

  /** Whether nothing on the way to the root is in doubt. */
  public boolean isSure() {
    return parent == null ? !searching : parent.place.sure() && !parent.link.isSuspect();
  }

  private void replace() {
    place =
        parent == null ? new Place(List.of(rank), isSure()) : parent.place.below(rank, isSure());
    for (Child child : children) {
      child.led = false;
    }
    station.agenda.soon();
  }

  public Place place() {
    return place;
  }

  String group() {
    return group;
  }

  long rank() {
    return rank;
  }

  /** Whether this member heads its tree, and has stopped looking for the parent that it lost. */
  public boolean isRoot() {
    return parent == null && !searching;
  }

  public boolean isSearching() {
    return searching;
  }

  public @Nullable Edge parent() {
    return parent;
  }

  public @Nullable Edge backup() {
    return backup;
  }

  public @Nullable Link parentLink() {
    return parent == null ? null : parent.link;
  }

  /** The parent, if it is in that view, and so of use to its senders. */
  public @Nullable Link parentIn(long view) {
    return parent != null && parent.view == view ? parent.link : null;
  }

  public boolean isParent(Channel link) {
    return parent != null && parent.link == link;
  }

  public boolean isBackup(Channel link) {
    return backup != null && backup.link == link;
  }

  public @Nullable Edge edge(Channel link) {
    return isParent(link) ? parent : isBackup(link) ? backup : null;
  }

  public List<Child> children() {
    return children;
  }

  /** How many levels hang below this member, as its children last reported. */
  public int height() {
    int height = 0;
    for (Child child : children) {
      height = Math.max(height, child.height + 1);
    }
    return height;
  }

  public @Nullable Child child(Channel link) {
    for (Child child : children) {
      if (child.link == link) {
        return child;
      }
    }
    return null;
  }

  /** The links of all edges. */
  public List<Link> neighbours() {
    List<Link> links = new ArrayList<>();
    if (parent != null) {
      links.add(parent.link);
    }
    if (backup != null) {
      links.add(backup.link);
    }
    for (Child child : children) {
      links.add(child.link);
    }
    return links;
  }

  /** The longest round trip known in the tree, queues aside. */
  public long spanUs() {
    return span.us();
  }

  /** The round trip to reckon with: that of the slowest edge known in the tree, queues and all. */
  public long roundTripUs() {
    long slowestUs = Math.max(span.us() * 5 / 4, parent == null ? 0 : parent.link.longRttUs());
    for (Child child : children) {
      slowestUs = Math.max(slowestUs, child.link.longRttUs());
    }
    return Math.min(slowestUs, MAX_ROUND_TRIP_US);
  }
}
