package harrow.protocol.bulk;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Revocation;
import harrow.protocol.api.Belonging;
import harrow.protocol.api.Bulk;
import harrow.protocol.api.Neighbour;
import harrow.protocol.bulk.Lanes.Lane;
import harrow.protocol.bulk.Piece.Topic;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.StoreFrame;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.membership.Group;
import harrow.protocol.roster.Member;
import harrow.protocol.service.Service;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The engine's part in the exchange: it knows who the neighbours are, and carries their pieces
 * (X5). A group that nobody has opened costs it nothing.
 */
public final class BulkLinks implements Service, Bulk {
  /** The tree can change within a view, so it is looked at this often while the node is awake. */
  private static final long REVIEW_US = 100 * MS;

  /**
   * In hundreds of groups each is looked at less often, so that all cost no more than a hundred.
   */
  private static final long REVIEW_US_FOR_GROUP = MS;

  /** A hostile peer could name groups without end, so a run takes its word for only so many. */
  private static final int MAX_FORGOTTEN_GROUPS = 64;

  private final class Opened {
    final Group group;
    final Map<Link, Lane> lanes = new LinkedHashMap<>();
    final Tunnels tunnels;
    final OutsideLinks outside;
    Set<String> detours = Set.of();
    @Nullable List<Neighbour> reported;
    List<Link> reportedBranches = List.of();
    long reportedView;
    long reviewedView;
    long reviewUs;

    Opened(Group group) {
      this.group = group;
      tunnels = new Tunnels(station, group, allLanes, lanes);
      outside = new OutsideLinks(station, allLanes, group.name());
    }

    long dueUs() {
      return Math.min(tunnels.dueUs(), outside.dueUs());
    }
  }

  private final Station station;
  private final Links links;
  private final Function<String, @Nullable Group> groups;
  private final Predicate<String> belongsTo;
  private final Lanes allLanes;
  private final Map<String, Opened> opened = new LinkedHashMap<>();

  /** The groups that this device belongs to and is not in, and whose members have called it. */
  private final Map<String, OutsideLinks> owed = new LinkedHashMap<>();

  /** Those of them to which it does not remember belonging. */
  private final Set<String> forgotten = new HashSet<>();

  /** The run in which each peer last answered. */
  private final Map<String, Long> runs = new HashMap<>();

  private final ClockChecks clocks = new ClockChecks();
  private @Nullable Listener listener;

  public BulkLinks(
      Station station,
      Links links,
      Function<String, @Nullable Group> groups,
      Predicate<String> belongsTo) {
    this.station = station;
    this.links = links;
    this.groups = groups;
    this.belongsTo = belongsTo;
    allLanes = new Lanes(station, links);
  }

  @Override
  public void listen(Listener listener) {
    this.listener = listener;
  }

  @Override
  public void open(String name) {
    if (!opened.containsKey(name) && groups.apply(name) instanceof Group group) {
      opened.put(name, new Opened(group));
      station.agenda.soon();
    }
  }

  @Override
  public boolean checkClock(String name, long wallUs) {
    return opened.containsKey(name)
        || !(groups.apply(name) instanceof Group group)
        || clocks.ask(group, wallUs);
  }

  @Override
  public void detour(String group, Set<String> members) {
    if (opened.get(group) instanceof Opened open) {
      open.detours = members;
      open.reviewUs = 0;
      station.agenda.soon();
    }
  }

  @Override
  public void send(String group, long neighbour, int topic, List<byte[]> pieces) {
    if (opened.get(group) instanceof Opened open) {
      open.lanes.values().stream()
          .filter(lane -> lane.neighbour.id() == neighbour)
          .forEach(lane -> lane.send(topic, pieces));
      open.tunnels.send(neighbour, pieces);
      open.outside.send(neighbour, topic, pieces);
    } else if (owed.get(group) instanceof OutsideLinks outside) {
      outside.send(neighbour, topic, pieces);
    }
  }

  @Override
  public long nowUs() {
    return station.nowUs();
  }

  @Override
  public Map<String, Integer> revoked() {
    return station.revocations.generations();
  }

  @Override
  public Map<String, Integer> lost() {
    return station.revocations.losses();
  }

  @Override
  public Map<String, Revocation> sparing() {
    return station.revocations.sparing();
  }

  @Override
  public Belonging belonging(String name) {
    return groups.apply(name) instanceof Group group ? group.belonging() : Belonging.UNKNOWN;
  }

  @Override
  public void onFrame(Link from, Frame frame) {
    if (!(frame instanceof StoreFrame(String name, byte[] piece))) {
      return;
    }
    require(from.mayJoin(name), "not granted");
    if (!(listener instanceof Listener store)) {
      return;
    }
    if (Piece.isOf(Topic.CLOCK, piece)) {
      if (groups.apply(name) != null
          && store.wallUs() != 0
          && clocks.onPiece(name, from, Piece.read(piece), store.wallUs())) {
        open(name);
      }
    } else if (!(groups.apply(name) instanceof Group group)) {
      if (Piece.isOf(Topic.OWED, piece) && mayBeOwed(name)) {
        owed.computeIfAbsent(name, _ -> new OutsideLinks(station, allLanes, name))
            .onOwed(from, store);
      }
      if (owed.get(name) instanceof OutsideLinks outside) {
        outside.onPiece(from, piece, store);
      }
    } else if (opened.get(name) instanceof Opened open
        && !open.lanes.containsKey(from)
        && !group.isInView(from)) {
      open.outside.onPiece(from, piece, store);
    } else if (!Piece.isOf(Topic.OWED, piece)) {
      onPiece(group, from, piece, store);
    }
  }

  /** An old or empty disk does not know that it belongs, and learns that only by joining. */
  private boolean mayBeOwed(String group) {
    return belongsTo.test(group)
        || forgotten.contains(group)
        || (station.identityIn(group).credential().grants(group)
            && forgotten.size() < MAX_FORGOTTEN_GROUPS
            && forgotten.add(group));
  }

  private void onPiece(Group group, Link from, byte[] piece, Listener store) {
    String name = group.name();
    Opened open = opened.get(name);
    if (Piece.isOf(Topic.PARTED, piece)) {
      if (open != null) {
        onParted(open, from);
      }
      return;
    }
    boolean isDetour = Piece.isOf(Topic.DETOUR, piece);
    if ((open == null || !open.lanes.containsKey(from)) && group.isInView(from)) {
      open = opened.computeIfAbsent(name, _ -> new Opened(group));
      Lane lane = laneTo(open, from);
      lane.guest = isDetour;
      // Unless it is in the tree, the sender may be holding on to a detour that has ended.
      lane.wasDetour = !group.neighbours().contains(from);
      review(open);
    }
    if (open != null && open.lanes.get(from) instanceof Lane lane) {
      lane.guest = isDetour || (lane.guest && !Piece.isOf(Topic.OFFER, piece));
      lane.wasDetour |= isDetour;
      if (Piece.isOf(Topic.TUNNEL, piece)) {
        open.tunnels.onPiece(from, piece, (far, inner) -> store.onPiece(name, far.id(), inner));
        open.reviewUs = 0;
        station.agenda.soon();
      } else {
        store.onPiece(name, lane.neighbour.id(), piece);
      }
    }
  }

  /** A detour that this end still wants begins afresh, and any other ends. */
  private void onParted(Opened open, Link from) {
    if (open.lanes.get(from) instanceof Lane lane && lane.wasDetour) {
      lane.guest = false;
      if (open.detours.contains(from.name())) {
        Lanes.closeIf(open.lanes, from::equals);
      }
      open.reviewUs = 0;
      station.agenda.soon();
    }
  }

  @Override
  public void onAnswer(Link link) {
    if (runs.put(link.name(), link.run()) instanceof Long last
        && last != link.run()
        && listener != null) {
      listener.onRestarted(link.name());
    }
  }

  @Override
  public void onReset(Link link) {
    clocks.onReset(link);
    opened.values().stream()
        .filter(open -> open.lanes.containsKey(link))
        .forEach(open -> open.reviewUs = 0);
    closeLanes(link::equals);
  }

  @Override
  public void onRevocation() {
    closeLanes(Link::isRevoked);
    opened.values().forEach(open -> open.tunnels.closeAll());
  }

  private void closeLanes(Predicate<Link> which) {
    for (Opened open : opened.values()) {
      Lanes.closeIf(open.lanes, which);
      Lanes.closeIf(open.outside.lanes, which);
    }
    owed.values().forEach(outside -> Lanes.closeIf(outside.lanes, which));
  }

  @Override
  public void onGroupsChanged() {
    clocks.forgetIf(name -> groups.apply(name) == null);
    for (Opened open : List.copyOf(opened.values())) {
      if (!open.group.equals(groups.apply(open.group.name()))) {
        opened.remove(open.group.name());
        Lanes.closeIf(open.lanes, _ -> true);
        open.tunnels.closeAll();
        open.outside.close(listener);
      }
    }
    endOwed();
  }

  private void endOwed() {
    for (Map.Entry<String, OutsideLinks> each : List.copyOf(owed.entrySet())) {
      if (groups.apply(each.getKey()) != null || each.getValue().isSilent()) {
        owed.remove(each.getKey());
        each.getValue().close(listener);
      }
    }
  }

  /** Sends what there is room for. It runs after the groups have taken what they need. */
  public void fillLinks() {
    if (!owed.isEmpty()) {
      endOwed();
    } else if (opened.isEmpty()) {
      return;
    }
    for (Opened open : opened.values()) {
      if (open.group.isChanging()) {
        open.reviewUs = 0;
      } else if (allLanes.isAnyBusy(open.lanes)
          || open.group.viewId() != open.reviewedView
          || station.nowUs() >= Math.min(open.reviewUs, open.dueUs())) {
        review(open);
      }
      if (open.dueUs() != NEVER) {
        var _ = station.agenda.due(open.dueUs());
      }
    }
    // Whoever has departed must get nothing more, and only the next view says who has.
    allLanes.fill(name -> opened.get(name) instanceof Opened open && open.group.isChanging());
  }

  private void review(Opened open) {
    open.reviewUs = station.nowUs() + Math.max(REVIEW_US, opened.size() * REVIEW_US_FOR_GROUP);
    open.reviewedView = open.group.viewId();
    List<Link> branches = open.group.neighbours();
    List<Link> wanted = new ArrayList<>(branches);
    if (!open.detours.isEmpty()) {
      for (Member member : open.group.members()) {
        if (open.detours.contains(member.name())) {
          Link link = links.to(member.contact());
          link.watch(link.longRttUs());
          wanted.add(link);
        }
      }
    }
    List<String> unlinked =
        wanted.stream()
            .filter(
                link -> !branches.contains(link) && (link.isDown() || !open.group.isInView(link)))
            .map(Link::name)
            .toList();
    wanted.removeIf(link -> !open.group.isInView(link) || unlinked.contains(link.name()));
    for (Link link : List.copyOf(open.lanes.keySet())) {
      if (!wanted.contains(link)) {
        endUnlessGuest(open, link);
      }
    }
    wanted.forEach(link -> laneTo(open, link).wasDetour |= open.detours.contains(link.name()));
    List<Neighbour> neighbours =
        Stream.concat(
                open.lanes.values().stream().map(lane -> lane.neighbour),
                open.tunnels.review(unlinked).stream())
            .toList();
    if (listener != null) {
      open.outside.review(open.group, links, listener);
    }
    // An orphan in a view of several has yet to find its place, and must not seem to be alone.
    boolean orphaned = neighbours.isEmpty() && open.group.members().size() > 1;
    long view = open.group.viewId();
    if (listener != null
        && !orphaned
        && (view != open.reportedView
            || !neighbours.equals(open.reported)
            || !branches.equals(open.reportedBranches))) {
      open.reportedView = view;
      open.reported = neighbours;
      open.reportedBranches = branches;

      List<String> members = open.group.members().stream().map(Member::name).toList();
      String parent = open.group.isRoot() || branches.isEmpty() ? "" : branches.getFirst().name();
      Set<String> names = branches.stream().map(Link::name).collect(Collectors.toSet());
      listener.onNeighbours(open.group.name(), new View(view, members, parent, names), neighbours);
    }
  }

  private static void endUnlessGuest(Opened open, Link link) {
    boolean isMember = open.group.isInView(link) && !link.isDown();
    if (open.lanes.get(link) instanceof Lane lane && !(lane.guest && isMember)) {
      Lanes.closeIf(open.lanes, link::equals);
      if (lane.wasDetour && isMember && !link.isFlooded()) {
        byte[] piece = Piece.cut(Topic.PARTED, 0, new byte[0]).getFirst();
        new StoreFrame(open.group.name(), piece).sendTo(link);
      }
    }
  }

  private Lane laneTo(Opened open, Link link) {
    return open.lanes.computeIfAbsent(link, _ -> allLanes.open(open.group.name(), link));
  }
}
