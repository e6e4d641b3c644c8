package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Counter;
import harrow.protocol.frame.LoadFrame.Busy;
import harrow.protocol.frame.LoadFrame.Placing;
import harrow.protocol.link.Link;
import harrow.protocol.roster.Fan;
import harrow.protocol.roster.Loads;
import harrow.protocol.roster.Loyalty;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Roster;
import harrow.protocol.roster.Shape;
import harrow.protocol.station.Occupancy;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Tells a group's members what they need, beside the roster, to work out its ideal shape (T13): how
 * wide the root wants it, whether by way of a {@link Hub}, and how busy their site's forwarders
 * are. Those tell their head, which tells the site. All that outlasts views, and a group whose
 * machines are at ease sends nothing.
 */
public final class Balancer {
  /** A head gathers news for this long, so that loads which change together move nobody. */
  private static final long PERIOD_US = SECOND;

  /** The time constant by which a move is forgotten. */
  private static final long MOVES_MEMORY_US = 120 * SECOND;

  private final Station station;
  private final Tree tree;
  private final ParentSelector selector;
  private final Heaviness heaviness;
  private final Hub hub = new Hub();
  private final Map<String, Integer> news = new HashMap<>();
  private Roster roster = Roster.EMPTY;
  private @Nullable Shape shape;
  private List<Member> forwarders = List.of();
  private long view;
  private Fan fan = Fan.WIDE;
  private boolean byHub;

  /** What this member has told this view's root of its site, if it is the hub's head. */
  private int toldRoot;

  private Loads loads = Loads.NONE;

  /** The same for the site from which this member hangs, if that is another. */
  private Loads above = Loads.NONE;

  /** Whether the ideal parent has yet to be worked out from those. */
  private boolean stale;

  private @Nullable Member ideal;

  /** How busy this machine last was, and whether that has made it take its copy from another. */
  private int percent = Occupancy.AT_EASE;

  private boolean relieved;
  private double moves;
  private long choseUs;
  private long slackUs = LONG_AGO;
  private long spokeUs = LONG_AGO;

  Balancer(Station station, Tree tree, ParentSelector selector) {
    this.station = station;
    this.tree = tree;
    this.selector = selector;
    heaviness = new Heaviness(station);
  }

  /** Returns the ideal parent in a new view, which is null at its root. */
  @Nullable Member reshape(long newView, Roster newRoster, Shape newShape) {
    view = newView;
    roster = newRoster;
    shape = newShape;
    forwarders = newShape.forwarders(fan);
    heaviness.onView();
    toldRoot = 0;
    return chooseIn(newShape);
  }

  /**
   * The open view has carried so many messages, of that weight in all.
   *
   * @param hasSlack whether all its uplinks are known to be wide (A10)
   */
  public void poll(long messages, long weight, boolean hasSlack) {
    if (shape == null) {
      return;
    }
    slackUs = hasSlack ? station.nowUs() : slackUs;
    int before = percent;
    percent = station.occupancy.percent();
    stale |= percent != before && mayNeedRelief();
    Fan wanted = heaviness.fanAfter(fan, messages, weight, hasSlack);
    if (tree.isRoot() && wanted != fan) {
      adopt(shape, wanted, loads);
    }
    if (station.nowUs() - spokeUs >= PERIOD_US) {
      speak(shape);
    }
    if (tree.isRoot()) {
      byHub = hub.isWanted(station.nowUs(), byHub, loads.mean()) && hasLatelyHadSlack();
    } else if (toldRoot != loads.mean() && (byHub || Hub.isOfInterest(above.mean()))) {
      speakForHub(shape);
    }
    if (stale) {
      reconsider(shape);
    }
    for (Tree.Child child : tree.children()) {
      tell(child);
    }
    if (tree.parent() instanceof Tree.Edge parent && !parent.knowsPlacing && parent.view == view) {
      askIfPlaced(parent);
    }
  }

  /**
   * A parent takes a new child to be wide and at ease, and so says nothing if it is too. One that
   * comes with other beliefs must say so, or it would keep them.
   */
  private void askIfPlaced(Tree.Edge parent) {
    parent.knowsPlacing = true;
    if (fan != Fan.WIDE || byHub || !(isInSite(parent.link) ? loads : above).equals(Loads.NONE)) {
      new Placing(tree.group(), view, fan, byHub, List.of()).sendTo(parent.link);
    }
  }

  private void speak(Shape current) {
    Member me = current.me();
    boolean misjudged = percent != loads.percentOf(me) && forwarders.contains(me);
    if (parentInSite() instanceof Link parent) {
      if (misjudged) {
        spokeUs = station.nowUs();
        new Busy(tree.group(), view, roster.indexOf(me), percent).sendTo(parent);
      }
    } else if (forwarders.size() > 1 && (misjudged || !news.isEmpty())) {
      spokeUs = station.nowUs();
      news.put(me.name(), percent);
      Map<String, Integer> percents = new HashMap<>();
      for (Member each : forwarders) {
        percents.put(each.name(), news.getOrDefault(each.name(), loads.percentOf(each)));
      }
      news.clear();
      boolean atEase = percents.values().stream().allMatch(each -> each <= Occupancy.AT_EASE);
      adopt(current, fan, atEase ? Loads.NONE : new Loads(percents));
    }
  }

  private void speakForHub(Shape current) {
    toldRoot = loads.mean();
    if (current.headsHub() && tree.parentLink() instanceof Link parent) {
      new Busy(tree.group(), view, roster.indexOf(current.me()), toldRoot).sendTo(parent);
    }
  }

  private boolean hasLatelyHadSlack() {
    return station.nowUs() - slackUs < Promised.HEAL_US;
  }

  private @Nullable Link parentInSite() {
    return tree.parentLink() instanceof Link parent && isInSite(parent) ? parent : null;
  }

  private boolean isInSite(Link link) {
    int place = roster.indexOf(link.name());
    return place >= 0 && Rank.sameSite(roster.get(place).rank(), tree.rank());
  }

  private void tell(Tree.Child child) {
    if (child.report == null || child.report.view() != view || child.link.isFlooded()) {
      return;
    }
    // On a thin uplink one parent must plan and pace all the far copies (O10).
    boolean mayMove = isInSite(child.link) || hasLatelyHadSlack();
    Loads theirs = mayMove ? loads : Loads.NONE;
    if (child.fan != fan || child.byHub != byHub || !Objects.equals(theirs, child.loads)) {
      child.fan = fan;
      child.byHub = byHub;
      child.loads = theirs;
      List<Placing.Share> shares = new ArrayList<>();
      for (Member each : theirs.percents().isEmpty() ? List.<Member>of() : forwarders) {
        shares.add(new Placing.Share(roster.indexOf(each), theirs.percentOf(each)));
      }
      new Placing(tree.group(), view, fan, byHub, shares).sendTo(child.link);
    }
  }

  /** The frame is from a member of the view that it names. */
  public void onBusy(Link from, Busy busy) {
    if (busy.view() != view || tree.child(from) == null || busy.place() >= roster.size()) {
      return;
    }
    Member subject = roster.get(busy.place());
    if (!isInSite(from) && !subject.name().equals(from.name())) {
      return;
    }
    if (parentInSite() instanceof Link parent) {
      if (!parent.isFlooded()) {
        busy.sendTo(parent);
      }
    } else if (Rank.sameSite(subject.rank(), tree.rank())) {
      news.put(subject.name(), busy.percent());
    } else {
      hub.onWord(busy.percent());
    }
  }

  /** Likewise. */
  public void onPlacing(Link from, Placing placing) {
    if (tree.child(from) instanceof Tree.Child child) {
      child.loads = null;
      return;
    }
    if (shape == null || placing.view() != view || !(tree.edge(from) instanceof Tree.Edge edge)) {
      return;
    }
    edge.knowsPlacing = true;
    Map<String, Integer> percents = new HashMap<>();
    for (Placing.Share share : placing.shares()) {
      if (share.place() < roster.size()) {
        percents.put(roster.get(share.place()).name(), share.percent());
      }
    }
    Loads told = new Loads(percents);
    byHub = placing.byHub();
    above = isInSite(from) ? above : told;
    adopt(shape, placing.fan(), isInSite(from) ? told : loads);
  }

  private void adopt(Shape current, Fan newFan, Loads newLoads) {
    forwarders = newFan == fan ? forwarders : current.forwarders(newFan);
    fan = newFan;
    loads = newLoads;
    stale = true;
  }

  private void reconsider(Shape current) {
    Member former = ideal;
    if (!Objects.equals(chooseIn(current), former)) {
      moves++;
      station.counters.count(Counter.CHILDREN_REDIRECTED);
      selector.prefer(ideal);
    }
  }

  private @Nullable Member chooseIn(Shape current) {
    stale = false;
    moves *= StrictMath.exp((double) (choseUs - station.nowUs()) / MOVES_MEMORY_US);
    choseUs = station.nowUs();
    Loads relevant = current.isHead() ? above : loads;
    Loyalty loyalty = new Loyalty(ideal, moves);
    Member relief = mayNeedRelief() ? current.relief(fan, loads, percent, loyalty) : null;
    relieved = relief != null;
    // Where all are at ease a move costs nothing, so the tree goes back to its best shape.
    loyalty = relevant.equals(Loads.NONE) ? Loyalty.NONE : loyalty;
    Member other = relief == null && byHub ? current.parentByHub(fan, relevant, loyalty) : relief;
    ideal = other != null ? other : current.parent(fan, relevant, loyalty);
    return ideal;
  }

  private boolean mayNeedRelief() {
    return percent > (relieved ? Occupancy.AT_EASE : Shape.FULL_PERCENT);
  }
}
