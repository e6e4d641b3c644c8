package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Protocol;
import harrow.protocol.congestion.UplinkRate;
import harrow.protocol.frame.LoadFrame;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.roster.Delegation;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Rank;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Promised;
import harrow.protocol.station.RelayLoad;
import harrow.protocol.station.Station;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Hands the children of a parent that is short of processor time to those of its near children that
 * have some to spare (T13). Their copies go with them, and so do their acknowledgements, their
 * sends and their part of each roll call.
 */
public final class Offloader {
  private static final long SAMPLE_US = 100 * MS;

  /** A group that relays fewer packets a second than this is not what fills a processor. */
  private static final int LEAST_PACKETS = 100;

  /** One that relays this many explains an overload by itself, and its backlog grows fast. */
  private static final int SURGE_PACKETS = 8000;

  /** How long children take to move, beyond their round trips, and the load to show it. */
  private static final long SETTLING_US = Promised.FADE_US;

  /** A child that has not moved cannot reach its delegate, and is left alone for this long. */
  private static final long RETRY_US = Promised.HEAL_US;

  /** Each level adds to every roll call, so none is added below this one. */
  private static final int MAX_DEPTH = 10;

  /** A parent with so few children saves little for the level that it adds. */
  private static final int FEW = 4;

  /**
   * Such a parent pushes nobody below this level. A send waits at each level four times, and where
   * all are busy they would hand their children on until the tree was a chain.
   */
  private static final int THRIFTY_DEPTH = 6;

  /** Loads that differ by no more than this are taken for the same. */
  private static final int ALIKE_PERCENT = 3;

  /** Twice as many as the widest parent needs for delegates. */
  private static final int MOST_ASKED = 14;

  private final Station station;
  private final Links links;
  private final Tree tree;
  private final ParentSelector selector;
  private Roster roster = Roster.EMPTY;
  private long view;
  private long sampledUs;
  private double sampledPackets;
  private long askedUs = LONG_AGO;
  private int awaitedAnswers;

  Offloader(Station station, Links links, Tree tree, ParentSelector selector) {
    this.station = station;
    this.links = links;
    this.tree = tree;
    this.selector = selector;
  }

  void reshape(long newView, Roster newRoster) {
    station.relayLoad.onUpheaval();
    view = newView;
    roster = newRoster;
    sampledUs = station.nowUs();
    sampledPackets = 0;
    awaitedAnswers = 0;
  }

  /** The open view has carried so many messages, of that weight in all. */
  public void poll(long messages, long weight) {
    selector.onCarried(messages);
    long nowUs = station.nowUs();
    if (tree.children().size() < 2 || nowUs - sampledUs < SAMPLE_US) {
      return;
    }
    double packets = messages + (double) weight / Protocol.MAX_DATAGRAM_BYTES;
    double relayed =
        tree.children().size() * (packets - sampledPackets) * SECOND / (nowUs - sampledUs);
    sampledUs = nowUs;
    sampledPackets = packets;
    if (awaitedAnswers > 0 && nowUs - askedUs > SETTLING_US / 2) {
      // Whoever is so slow to answer has no time to spare.
      shed();
    }
    RelayLoad load = station.relayLoad;
    if (!tree.isSure()) {
      load.onUpheaval();
    }
    boolean calm = load.sample();
    if (load.isAmongHeaviest(nowUs, relayed)
        && calm
        && relayed >= LEAST_PACKETS
        && needsRelief(load, relayed)
        && nowUs - askedUs > SETTLING_US + 3 * tree.spanUs()
        && tree.place().path().size() < MAX_DEPTH) {
      askedUs = nowUs;
      ask();
    }
  }

  private boolean needsRelief(RelayLoad load, double relayed) {
    return tree.children().size() > FEW
        ? load.isStrainedForLong() || (load.isOverloaded() && relayed >= SURGE_PACKETS)
        : load.isSaturatedForLong();
  }

  /** Asks the best-ranked children of this site, since only they can take any of the others. */
  private void ask() {
    awaitedAnswers = 0;
    tree.children().forEach(child -> child.busyPercent = 100);
    movable()
        .forEach((member, child) -> {
          if (awaitedAnswers < MOST_ASKED
              && !child.link.isFar()
              && Rank.sameSite(member.rank(), tree.rank())) {
            awaitedAnswers++;
            new LoadFrame.AskLoad(tree.group()).sendTo(child.link);
          }
        });
  }

  public void onAsked(Link from) {
    if (tree.edge(from) != null) {
      new LoadFrame.Busy(tree.group(), station.load.busyPercent()).sendTo(from);
    }
  }

  public void onBusy(Link from, int percent) {
    if (awaitedAnswers > 0 && tree.child(from) instanceof Tree.Child child) {
      child.busyPercent = percent;
      if (--awaitedAnswers == 0) {
        shed();
      }
    }
  }

  private void shed() {
    awaitedAnswers = 0;
    SortedMap<Member, Tree.Child> movable = movable();
    // As leaves all have room, but those on slow or crowded machines are the busier half.
    int[] loads =
        movable.values().stream()
            .filter(this::hasRoom)
            .mapToInt(child -> child.busyPercent)
            .sorted()
            .toArray();
    List<Member> willing =
        movable.entrySet().stream()
            .filter(each -> hasRoom(each.getValue()))
            .filter(each ->
                each.getValue().busyPercent <= loads[(loads.length - 1) / 2] + ALIKE_PERCENT)
            .map(Map.Entry::getKey)
            .toList();
    Delegation delegation = new Delegation(movable.size(), willing);
    movable.forEach((member, child) -> {
      if (delegation.assign(member) instanceof Member delegate) {
        child.redirectedUs = station.nowUs();
        if (child.link.isFar()) {
          tree.keepSpanUntil(station.nowUs() + 2 * Redirection.LEASE_US);
        }
        new LoadFrame.Redirect(tree.group(), view, roster.indexOf(delegate)).sendTo(child.link);
      }
    });
    int moved = delegation.assigned();
    if (moved > 0) {
      station.counters.add(Counter.CHILDREN_REDIRECTED, moved);
      station.effects.offloaded(tree.group(), station.load.busyPercent(), movable.size(), moved);
    }
  }

  /** In a site that has just started all are busy, but some have far shorter cycles than others. */
  private boolean hasRoom(Tree.Child child) {
    var own = station.agenda.level();
    return child.busyPercent <= station.relayLoad.roomyPercent()
        || (child.busyPercent < 100
            && own.isStarved()
            && 4 * child.link.peerLevel().cycleUs() <= own.cycleUs());
  }

  private SortedMap<Member, Tree.Child> movable() {
    SortedMap<Member, Tree.Child> movable = new TreeMap<>();
    for (Tree.Child child : tree.children()) {
      int place = roster.indexOf(child.link.name());
      if (place >= 0 && isMovable(child)) {
        movable.put(roster.get(place), child);
      }
    }
    return movable;
  }

  private int deepestAfterMoving(Tree.Child child) {
    return tree.place().path().size() + 2 + child.height;
  }

  private boolean isMovable(Tree.Child child) {
    return child.report != null
        && child.report.view() == view
        && !child.link.isSuspect()
        && (tree.children().size() > FEW || deepestAfterMoving(child) <= THRIFTY_DEPTH)
        && station.nowUs() - child.redirectedUs > RETRY_US
        && !isLimitedByNetwork(child.link);
  }

  /**
   * Where the network is the limit, one parent must plan and pace the far copies (O8, O10). An
   * ample path that seems congested to an overloaded node shows that node's own delays.
   */
  private boolean isLimitedByNetwork(Link link) {
    // A known rate is half of what an uplink has been measured at (L18).
    double rate = Math.min(links.budget().uplinkRate().bytesPerSecond(), 2 * link.peerRate());
    return link.isCongested() && !new UplinkRate(rate, UplinkRate.Source.MEASURED).isAmple();
  }
}
