package harrow.protocol.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.wire.MalformedException.require;

import harrow.protocol.api.Belonging;
import harrow.protocol.api.Bulk;
import harrow.protocol.api.Neighbour;
import harrow.protocol.congestion.Budget;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.StoreFrame;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.membership.Group;
import harrow.protocol.roster.Member;
import harrow.protocol.service.Service;
import harrow.protocol.station.Station;
import harrow.protocol.store.Piece.Topic;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The engine's part in the exchange: it knows who the neighbours are, and sends them pieces when a
 * link has room to spare (X5). A group that nobody has opened costs it nothing.
 */
public final class BulkLinks implements Service, Bulk {
  /** The tree can change within a view, so it is looked at this often while the node is awake. */
  private static final long REVIEW_US = 100 * MS;

  /** The uplink's budget refills without any packet arriving, so a waiting piece needs a timer. */
  private static final long RETRY_US = 10 * MS;

  /** On a quick link an offer has its receipt before its first repeat. */
  private static final long QUICK_ROUND_TRIP_US = Partner.FIRST_REPEAT_US * 3 / 5;

  /** It also carries 1 Mbit/s, so that a needless reply is over in a second or two. */
  private static final int QUICK_RATE = 125_000;

  /** Pieces beyond either bound are dropped, and the exchange asks for them again. */
  private static final int MAX_LINK_PIECES = 1 << 10;

  private static final int MAX_NODE_PIECES = 8 << 10;

  /** One neighbour in one group. */
  private static final class Lane {
    final Neighbour neighbour;
    final NavigableMap<Integer, ArrayDeque<byte[]>> byTopic = new TreeMap<>();

    /** Whether it came by a detour of its own, and so stays without being in the tree. */
    boolean guest;

    /** Whether either end has asked for it, so that the other must be told when it ends. */
    boolean wasDetour;

    Lane(Neighbour neighbour) {
      this.neighbour = neighbour;
    }

    int queued() {
      return byTopic.values().stream().mapToInt(ArrayDeque::size).sum();
    }
  }

  private static final class Opened {
    final Group group;
    final Map<Link, Lane> lanes = new LinkedHashMap<>();
    Set<String> detours = Set.of();
    @Nullable List<Neighbour> reported;
    List<Link> reportedBranches = List.of();
    long reportedView;
    long reviewUs;
    boolean hasQueued;

    Opened(Group group) {
      this.group = group;
    }
  }

  private final Station station;
  private final Links links;
  private final Function<String, @Nullable Group> groups;
  private final Map<String, Opened> opened = new LinkedHashMap<>();
  private final Map<Link, Scavenger> paces = new HashMap<>();
  private @Nullable Listener listener;
  private long lastId;
  private int turn;

  public BulkLinks(Station station, Links links, Function<String, @Nullable Group> groups) {
    this.station = station;
    this.links = links;
    this.groups = groups;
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
  public void detour(String group, Set<String> members) {
    if (opened.get(group) instanceof Opened open) {
      open.detours = members;
      open.reviewUs = 0;
      station.agenda.soon();
    }
  }

  @Override
  public void send(String group, long neighbour, int topic, List<byte[]> pieces) {
    if (!(opened.get(group) instanceof Opened open)) {
      return;
    }
    open.lanes.forEach((link, lane) -> {
      if (lane.neighbour.id() == neighbour && Piece.standsAlone(topic)) {
        if (roomFor(link) > 0) {
          lane.byTopic.computeIfAbsent(topic, _ -> new ArrayDeque<>()).addAll(pieces);
          open.hasQueued = true;
          station.agenda.soon();
        }
      } else if (lane.neighbour.id() == neighbour) {
        lane.byTopic.remove(topic);
        int taken = pieces.size() == 1 ? 1 : Math.clamp(roomFor(link), 1, pieces.size());
        lane.byTopic.put(topic, new ArrayDeque<>(pieces.subList(0, taken)));
        open.hasQueued = true;
        station.agenda.soon();
      }
    });
  }

  private int roomFor(Link link) {
    int atLink = MAX_LINK_PIECES;
    int atNode = MAX_NODE_PIECES;
    for (Opened open : opened.values()) {
      if (open.hasQueued) {
        atLink -= open.lanes.get(link) instanceof Lane lane ? lane.queued() : 0;
        atNode -= open.lanes.values().stream().mapToInt(Lane::queued).sum();
      }
    }
    return Math.min(atLink, atNode);
  }

  @Override
  public Map<String, Integer> revoked() {
    return station.revocations.generations();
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
    if (listener == null || !(groups.apply(name) instanceof Group group)) {
      return;
    }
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
      listener.onPiece(name, lane.neighbour.id(), piece);
    }
  }

  /** A detour that this end still wants begins afresh, and any other ends. */
  private void onParted(Opened open, Link from) {
    if (open.lanes.get(from) instanceof Lane lane && lane.wasDetour) {
      lane.guest = false;
      if (open.detours.contains(from.name())) {
        open.lanes.remove(from);
      }
      open.reviewUs = 0;
      station.agenda.soon();
    }
  }

  @Override
  public void onReset(Link link) {
    for (Opened open : opened.values()) {
      if (open.lanes.remove(link) != null) {
        open.reviewUs = 0;
      }
    }
  }

  @Override
  public void onRevocation() {
    opened.values().forEach(open -> open.lanes.keySet().removeIf(Link::isRevoked));
  }

  @Override
  public void onGroupsChanged() {
    opened.values().removeIf(open -> !open.group.equals(groups.apply(open.group.name())));
  }

  /** Sends what there is room for. It runs after the groups have taken what they need. */
  public void fillLinks() {
    if (opened.isEmpty()) {
      return;
    }
    List<BooleanSupplier> senders = new ArrayList<>(0);
    for (Opened open : opened.values()) {
      if (open.group.isChanging()) {
        // Whoever has departed must get nothing more, and only the next view says who has.
        open.reviewUs = 0;
        // A detour ends with its view at both ends, and is made again if it is still needed.
        open.lanes
            .values()
            .removeIf(lane -> lane.guest || open.detours.contains(lane.neighbour.name()));
        continue;
      }
      if (open.hasQueued || station.nowUs() >= open.reviewUs) {
        review(open);
      }
      if (open.hasQueued) {
        open.hasQueued = false;
        open.lanes.forEach((link, lane) -> senders.add(() -> sendOne(open, link, lane)));
      }
    }
    Collections.rotate(senders, senders.isEmpty() ? 0 : turn);
    while (!senders.isEmpty()) {
      senders.removeIf(sender -> !sender.getAsBoolean());
    }
  }

  private boolean sendOne(Opened open, Link link, Lane lane) {
    if (lane.byTopic.isEmpty()) {
      return false;
    }
    if (!hasRoom(link)) {
      open.hasQueued = true;
      var _ = station.agenda.due(station.nowUs() + RETRY_US);
      return false;
    }
    ArrayDeque<byte[]> first = lane.byTopic.firstEntry().getValue();
    byte[] piece = first.remove();
    new StoreFrame(open.group.name(), piece).sendTo(link);
    if (link.isFar()) {
      paces
          .computeIfAbsent(link, _ -> new Scavenger(rateTo(link)))
          .spend(station.nowUs(), piece.length, 3 * RETRY_US, link.minRttUs(), link.queueUs());
    }
    if (first.isEmpty()) {
      lane.byTopic.pollFirstEntry();
    }
    turn = station.pick(Integer.MAX_VALUE);
    return true;
  }

  private boolean hasRoom(Link link) {
    if (link.room() <= 0 || link.isClaimed() || link.isDown()) {
      return false;
    }
    return !link.isFar()
        || (!links.budget().isFull()
            && (!(paces.get(link) instanceof Scavenger pace) || pace.allows(station.nowUs())));
  }

  private void review(Opened open) {
    open.reviewUs = station.nowUs() + REVIEW_US;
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
    wanted.removeIf(link -> !open.group.isInView(link));
    for (Link link : List.copyOf(open.lanes.keySet())) {
      if (!wanted.contains(link)) {
        endUnlessGuest(open, link);
      }
    }
    wanted.forEach(link -> laneTo(open, link).wasDetour |= open.detours.contains(link.name()));
    List<Neighbour> neighbours = open.lanes.values().stream().map(lane -> lane.neighbour).toList();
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
      paces
          .keySet()
          .removeIf(
              link -> opened.values().stream().noneMatch(each -> each.lanes.containsKey(link)));
      List<String> members = open.group.members().stream().map(Member::name).toList();
      String parent = open.group.isRoot() || branches.isEmpty() ? "" : branches.getFirst().name();
      Set<String> names = branches.stream().map(Link::name).collect(Collectors.toSet());
      listener.onNeighbours(open.group.name(), new View(view, members, parent, names), neighbours);
    }
  }

  private static void endUnlessGuest(Opened open, Link link) {
    boolean isMember = open.group.isInView(link);
    if (open.lanes.get(link) instanceof Lane lane && !(lane.guest && isMember)) {
      open.lanes.remove(link);
      if (lane.wasDetour && isMember && !link.isFlooded()) {
        byte[] piece = Piece.cut(Topic.PARTED, 0, new byte[0]).getFirst();
        new StoreFrame(open.group.name(), piece).sendTo(link);
      }
    }
  }

  private Lane laneTo(Opened open, Link link) {
    return open.lanes.computeIfAbsent(
        link, _ -> new Lane(new Neighbour(++lastId, link.name(), wayOf(link))));
  }

  private Neighbour.Way wayOf(Link link) {
    if (!link.isFar()) {
      return Neighbour.Way.NEAR;
    }
    return link.minRttUs() <= QUICK_ROUND_TRIP_US && rateTo(link) >= QUICK_RATE
        ? Neighbour.Way.QUICK
        : Neighbour.Way.SLOW;
  }

  /** The bytes a second that both uplinks are known to carry. */
  private double rateTo(Link link) {
    Budget own = links.budget();
    return Math.min(Math.max(own.controller.capacity(), own.knownRate()), link.peerRate());
  }
}
