package harrow.node.fleet;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;

import harrow.crypto.Revoked;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * A coordinator's visits to the fleet groups. To stay in one would cost its site a link that beats
 * all day. So the node only calls to fetch the reports, and stays while an instruction of its own
 * has no answer.
 */
final class Rounds {
  /** A metered site of four may pay 0.5 MB a day for these visits. See journal/fleet.md. */
  static final long PERIOD_US = 3600 * SECOND;

  /** A site that was not found is tried again after this, and then after twice as long. */
  private static final long FIRST_BACK_OFF_US = 30 * SECOND;

  /** An exchange by satellite pauses for up to a second and two round trips. */
  private static final long QUIET_US = 3 * SECOND;

  /** So that a start does not fill the coordinator's uplink. */
  private static final int AT_ONCE = 16;

  /** A quarter of the groups that a node can be in. Further sites that owe an answer take turns. */
  static final int MOST_STAYS = 256;

  private static final long LOOK_US = SECOND;

  private static final class Call {
    final Visit visit;

    /** When there was last a reason to stay. */
    long neededUs;

    boolean isNeeded;

    Call(Visit visit, long nowUs) {
      this.visit = visit;
      neededUs = nowUs;
    }
  }

  private final Host host;
  private final String me;
  private final String ownGroup;

  /** For each listed group, how long the node will wait if it next finds nobody there. */
  private final Map<String, Long> backOffUs = new HashMap<>();

  /** When each listed group that is not being visited is due. */
  private final Map<String, Long> dueUs = new LinkedHashMap<>();

  /** The group of each listed device. */
  private final Map<String, String> homes = new HashMap<>();

  /** The oldest is first, and is the first to make way. */
  private final Map<String, Call> calls = new LinkedHashMap<>();

  private final Set<String> joined = new LinkedHashSet<>();
  private long lookUs = Long.MIN_VALUE;

  /** It leaves out the group in which this device reports, since it is always there. */
  Rounds(Host host, String ownGroup, FleetList list) {
    this.host = host;
    this.ownGroup = ownGroup;
    me = host.identity().name();
    follow(list);
  }

  void follow(FleetList list) {
    homes.clear();
    list.devices().forEach(device -> homes.put(device.name(), device.fleet()));
    Set<String> groups = new LinkedHashSet<>(list.groups());
    groups.remove(ownGroup);
    backOffUs.keySet().retainAll(groups);
    dueUs.keySet().retainAll(groups);
    for (String group : groups) {
      if (backOffUs.putIfAbsent(group, FIRST_BACK_OFF_US) == null && !calls.containsKey(group)) {
        dueUs.put(group, Long.MIN_VALUE);
      }
    }
  }

  /** A client has joined it, and may leave an instruction there. */
  void onJoin(String group) {
    if (group.startsWith(FleetList.PREFIX)
        && !group.equals(ownGroup)
        && !calls.containsKey(group)
        && joined.add(group)) {
      host.wake();
    }
  }

  /** Returns when to be called again. */
  long advance(long nowUs) {
    if (!joined.isEmpty()) {
      // The commands read the list afresh, and may know of a move that this node does not.
      host.readList();
    }
    for (String group : List.copyOf(joined)) {
      begin(nowUs, group);
    }
    joined.clear();
    if (nowUs >= lookUs) {
      lookUs = nowUs + LOOK_US;
      calls.values().forEach(call -> call.visit.advance(nowUs));
      endFinished(nowUs);
      beginDue(nowUs);
    }
    calls.values().forEach(call -> call.visit.advance(nowUs));
    return calls.isEmpty()
        ? Math.max(lookUs, dueUs.values().stream().reduce(NEVER, Math::min))
        : lookUs;
  }

  private void beginDue(long nowUs) {
    long room = AT_ONCE - calls.values().stream().filter(call -> !call.isNeeded).count();
    dueUs.entrySet().stream()
        .filter(each -> each.getValue() <= nowUs)
        .limit(Math.max(0, room))
        .map(Map.Entry::getKey)
        .toList()
        .forEach(group -> begin(nowUs, group));
  }

  private void begin(long nowUs, String group) {
    dueUs.remove(group);
    String own = Board.key("", me);
    calls.computeIfAbsent(
        group,
        _ ->
            new Call(
                new Visit(host.switchboard(), me, group, key -> key.endsWith(own), host::wake),
                nowUs));
  }

  private void endFinished(long nowUs) {
    long spare =
        calls.values().stream().filter(call -> !call.visit.isShared()).count()
            - MOST_STAYS
            - AT_ONCE;
    for (Iterator<Map.Entry<String, Call>> all = calls.entrySet().iterator(); all.hasNext(); ) {
      Map.Entry<String, Call> each = all.next();
      Visit visit = each.getValue().visit;
      if (isFinished(nowUs, each.getKey(), each.getValue()) || (spare > 0 && !visit.isShared())) {
        spare -= visit.isShared() ? 0 : 1;
        end(nowUs, each.getKey(), visit);
        all.remove();
      }
    }
  }

  private void end(long nowUs, String group, Visit visit) {
    if (backOffUs.get(group) instanceof Long waitUs) {
      boolean isOwed = awaitsAnswer(group, visit.board);
      boolean met = visit.hasCompany();
      dueUs.put(group, nowUs + (isOwed ? FIRST_BACK_OFF_US : met ? PERIOD_US : waitUs));
      backOffUs.put(group, met ? FIRST_BACK_OFF_US : Math.min(2 * waitUs, PERIOD_US));
    }
    visit.close(nowUs);
  }

  private boolean isFinished(long nowUs, String group, Call call) {
    Visit visit = call.visit;
    call.isNeeded = visit.isShared() || awaitsAnswer(group, visit.board);
    call.neededUs = call.isNeeded ? nowUs : call.neededUs;
    long quietUs = nowUs - Math.max(call.neededUs, visit.newsUs());
    boolean hasFetched = visit.hasCompany() && visit.isInformed() && quietUs >= QUIET_US;
    // A join that is refused again and again, or a group that never rests, must not keep its place.
    return hasFetched || quietUs >= HEAL_US || nowUs - call.neededUs >= 12 * HEAL_US;
  }

  /** A device that has moved will never answer here. */
  private boolean awaitsAnswer(String group, Board board) {
    Map<String, Integer> revoked = host.switchboard().protocol().bulk().revoked();
    return board
        .instructions()
        .filter(given -> homes.getOrDefault(given.instruction().device(), group).equals(group))
        .anyMatch(given ->
            !Revoked.of(revoked, given.instruction().device()).coversAll()
                && board.answerTo(given).isEmpty());
  }
}
