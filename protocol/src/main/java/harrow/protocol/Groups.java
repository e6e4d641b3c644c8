package harrow.protocol;

import harrow.crypto.Credential;
import harrow.crypto.Names;
import harrow.protocol.directory.Directory;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.StreamFrame;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.link.Urgency;
import harrow.protocol.membership.Group;
import harrow.protocol.station.Contact;
import harrow.protocol.station.SigningBudget;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntUnaryOperator;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The groups that a node is in: which of them a frame is for, and whose turn comes first. */
final class Groups {
  /** Overflow is refused. */
  private static final int MAX_GROUPS = 1024;

  private static final int PEERS_GREETED = 6;

  private final Station station;
  private final Links links;
  private final Runnable onChange;
  private final FirstViews firstViews = new FirstViews();
  private final ArrayList<Group> groups = new ArrayList<>();
  private final Map<String, Group> byName = new HashMap<>();

  /** The groups that were left in this poll. */
  private final List<String> ended = new ArrayList<>();

  /** The view that each of these groups last took messages for. It only saves a search. */
  private long[] viewIds = {};

  private Group[] byView = {};

  /** O11: while checks run short, the groups that wait for a key go first in every other poll. */
  private boolean favoursKeys;

  private long polledUs;

  Groups(Station station, Links links, Runnable onChange) {
    this.station = station;
    this.links = links;
    this.onChange = onChange;
    polledUs = station.nowUs();
  }

  /** In the order of their turns. */
  List<Group> all() {
    return groups;
  }

  @Nullable Group find(String name) {
    return byName.get(name);
  }

  /** An earlier credential will do, unless it is void (G17). */
  void requireGranted(String name) {
    Credential credential = station.credentials.own().latest();
    Credential there = station.identityIn(Names.checkGroup(name)).credential();
    if (!credential.grants(name)
        && (!there.grants(name) || station.revocations.covers(there.name(), there.generation()))) {
      throw new IllegalArgumentException(
          "this node was not granted the group "
              + name
              + "; its credential grants "
              + credential.grants());
    }
  }

  /** Throws {@link IllegalArgumentException}, with the reason, if the node may not join. */
  void join(String name, Supplier<Group> membership) {
    requireGranted(name);
    if (find(name) != null || groups.size() >= MAX_GROUPS) {
      throw new IllegalArgumentException(
          "this node is in " + (find(name) != null ? name + " already" : "too many groups"));
    }
    Group group = membership.get();
    groups.add(group);
    byName.put(name, group);
    onChanged();
    greetPeers(group);
  }

  /** Asks a few peers about each group, since one of them may be a member. */
  void greetPeers() {
    groups.forEach(this::greetPeers);
  }

  private void greetPeers(Group group) {
    links.all().stream()
        .filter(link -> link.isLively() && link.mayJoin(group.name()))
        .limit(PEERS_GREETED)
        .toList()
        .forEach(group::greet);
    station.agenda.soon();
  }

  /** Each group in turn has the first call on what is scarce. */
  void takeTurns() {
    boolean starved = station.agenda.level().isStarved();
    // With less than comes between its polls, a node would never catch up.
    long due = SigningBudget.checksIn(station.nowUs() - polledUs);
    polledUs = station.nowUs();
    boolean spent = station.checks.refill(starved, due);
    spent |= station.exchanges.refill(starved);
    station.registrations.refill(starved);
    station.joinsFirst = firstViews.areUnderWay(station.nowUs(), groups) && starved;
    station.deliverLater = station.joinsFirst ? FirstViews.heldUpAmong(groups) : Set.of();
    favoursKeys = spent && station.isChangingViews && !favoursKeys;
    if (favoursKeys) {
      return;
    }
    if (spent || station.clientsWereFull || links.budget().room() <= 0) {
      station.clientsWereFull = false;
      putFirst(waiting -> waiting - 1);
    } else if (station.linksWereFull && groups.size() > 1) {
      // By lot: room comes with a peer's receipts, whose beat could always favour one group.
      putFirst(station::pick);
    }
    station.linksWereFull = false;
  }

  /**
   * Chooses by how many groups are waiting. A turn that fell to an idle one would go to the next
   * that is busy, who would then get the more, the more idle ones it follows.
   */
  private void putFirst(IntUnaryOperator choice) {
    int[] waiting =
        IntStream.range(0, groups.size()).filter(i -> groups.get(i).isBlocked()).toArray();
    if (waiting.length > 0) {
      Collections.rotate(groups, -waiting[choice.applyAsInt(waiting.length)]);
    }
  }

  /** O9: counts the memory of all groups. */
  void ration() {
    for (Group group : groups) {
      links.actFor(
          group.name(),
          () -> {
            group.ration();
            return true;
          });
    }
    station.backlogs.endPoll(groups.size());
    station.tails.endPoll(groups.size());
    station.rosters.endPoll(groups.size());
  }

  /** Polls the groups that are due, and returns whether any did more than pass messages on. */
  boolean poll() {
    boolean steered = false;
    int before = groups.size();
    List<Group> order = favoursKeys ? keysFirst() : groups;
    for (int i = 0; i < order.size(); i++) {
      Group group = order.get(i);
      if (!group.isDue()) {
        continue;
      }
      links.keepAlive.poll();
      steered |= group.mustSteer();
      if (!links.actFor(group.name(), group::poll)) {
        ended.add(group.name());
        order.remove(i--);
        groups.remove(group);
        byName.remove(group.name());
      }
    }
    // This walks every group, and at a stop they all end together.
    if (groups.size() < before) {

      onChanged();
    }
    return steered;
  }

  private List<Group> keysFirst() {
    List<Group> order = new ArrayList<>(groups);
    order.sort(Comparator.comparing(group -> !group.isChanging()));
    return order;
  }

  /**
   * Tells the directory which groups this node heads.
   *
   * @return whether any of them is changing its view
   */
  boolean stand(Directory directory) {
    ended.forEach(name -> directory.stand(name, false));
    ended.clear();
    boolean changing = false;
    for (Group group : groups) {
      changing |= group.isChanging();
      directory.stand(group.name(), group.isRoot() && station.isBriefed());
    }
    station.isChangingViews = changing;
    return changing;
  }

  private void onChanged() {
    byView = groups.toArray(Group[]::new);
    viewIds = new long[byView.length];
    links.setGroups(groups.stream().map(Group::name).toList());
    station.signing.shareAmong(groups.size());
    onChange.run();
  }

  void onStreamFrame(Link link, StreamFrame frame) {
    long view = frame.view();
    for (int i = 0; i < viewIds.length; i++) {
      if (viewIds[i] == view && offer(byView[i], link, frame)) {
        return;
      }
    }
    for (int i = 0; i < viewIds.length; i++) {
      if (viewIds[i] != view && offer(byView[i], link, frame)) {
        viewIds[i] = view;
        return;
      }
    }

    if (frame instanceof StreamFrame.Ordered run) {
      groups.forEach(group -> group.keepEarly(link, run));
    }
  }

  private boolean offer(Group group, Link link, StreamFrame frame) {
    return links.actFor(group.name(), () -> group.receive(link, frame));
  }

  void onGroupFrame(Link link, Frame.ForGroup frame) {
    Group group = find(frame.group());
    if (group == null || !station.isBriefed()) {
      Group.turnAway(link, frame);
      return;
    }
    if (frame.urgency() == Urgency.URGENT) {
      station.agenda.urgent();
    }
    links.actFor(
        group.name(),
        () -> {
          group.receive(link, frame);
          return true;
        });
  }

  /** That node says that it heads a tree of the group. */
  void noteClaim(String name, Contact claimant) {
    if (find(name) instanceof Group group) {
      group.onClaim(claimant.name());
    }
  }

  /** The directory has heard of another that heads a tree of the group. */
  void introduce(String name, Contact rival) {
    noteClaim(name, rival);
    Group group = find(name);
    if (group != null && rival.name().equals(station.contact().name())) {
      group.onTwin(rival);
    } else if (group != null && !group.lists(rival.name()) && links.hasRoomFor(rival)) {
      group.greet(links.to(rival));
    }
  }
}
