package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import harrow.protocol.api.Event;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Readers;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.ArrayDeque;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sends that have not left this node: held for a view, for members or for room (O5). */
public final class Outbox {
  /**
   * For a client's sends of one priority and all higher ones. Overflow is refused. The node bounds
   * all clients together.
   */
  private static final int MAX_HELD_WEIGHT = 1 << 20;

  private static final int OVERHEAD_BYTES = 128;
  private static final long MAX_HOLD_MS = Integer.MAX_VALUE;

  /** So many of the oldest are looked at, which keeps a refusal cheap however many are held. */
  private static final int MAX_DISPLACEMENT = 64;

  /** Why a send cannot go out yet. */
  private enum Obstacle {
    REKEY("the group was agreeing a new key"),
    DEPARTURE("a member of the view may have departed"),
    SILENCE("the way to the rest of the group had fallen silent"),
    MEMBERS("the view had fewer members than min_members"),
    ATTENDANCE(
        "fewer than min_members of those that the view lists had shown that they were there"),

    WINDOW("too many earlier messages were still unconfirmed"),
    OVERLOAD("the group was offered more than its network carries"),
    ORDER("an earlier send of this client was still held");

    final String words;

    Obstacle(String words) {
      this.words = words;
    }
  }

  private static final Set<Obstacle> FOR_MEMBERS =
      EnumSet.of(Obstacle.MEMBERS, Obstacle.ATTENDANCE, Obstacle.ORDER);

  /** A local member answers within this, and a count of a long line costs far less. */
  private static final long RECOUNT_US = 20 * MS;

  private static final String IN_VAIN =
      Obstacle.OVERLOAD.words + ", and this could not have gone out within hold_ms";

  private static final String AWAITS_TURN = "sends that had gone out were waiting for their turn";

  /** A send, and the last time at which it may go out. */
  record Held(Send send, long untilUs) {
    long offeredUs() {
      return untilUs - holdUs(send);
    }

    int weight() {
      return send.payload().bytes().length + OVERHEAD_BYTES;
    }
  }

  /** The held sends of one priority, oldest first. */
  private static final class Line {
    final ArrayDeque<Held> held = new ArrayDeque<>(2);

    /** The weight of each client's held sends, which its later ones must not pass. */
    final Map<Long, Integer> clients = new HashMap<>();

    final Set<Obstacle> obstacles = EnumSet.noneOf(Obstacle.class);

    long firstExpiryUs = NEVER;
    long view;

    /** When to count again who has shown itself, since no event tells this line of that. */
    long recountUs;

    int weight;

    /** When it was last empty. */
    long sinceUs;

    /** Whether these are the last sends of a client that is going. */
    boolean overdraws;

    /** The most patient of those that are first in their clients' order and wait for the limit. */
    @Nullable Send keptOut;

    /** Null unless it has been kept back by the limit since it was last empty, in one view. */
    @Nullable Drain drain;

    boolean isLimited() {
      return obstacles.contains(Obstacle.OVERLOAD) || obstacles.contains(Obstacle.WINDOW);
    }
  }

  private final Station station;
  private final String group;
  private final Map<Priority, Line> lines = new EnumMap<>(Priority.class);

  /** False if nothing is held, which spares most polls a look at the lines. */
  private boolean mayHold;

  public Outbox(Station station, String group) {
    this.station = station;
    this.group = group;
  }

  /** Sends, holds or refuses. The view is null while there is none to send in. */
  public void offer(Send send, @Nullable View open) {
    Line line = lines.computeIfAbsent(send.priority(), _ -> new Line());
    if (send.payload().bytes().length > send.payload().maxBytes()) {
      refuse(send, "the payload is larger than 64 KiB");
    } else if (!send.insists() && heldAhead(send) > mostHeld(line, open)) {
      refuse(send, "too many sends are held already; wait for their outcomes");
    } else {
      if (open != null
          && line.obstacles.contains(Obstacle.SILENCE)
          && !open.silence().holds(send)) {
        open.silence().waive();
        poll(open);
      }
      Held fresh = new Held(send, station.nowUs() + holdUs(send));
      line.sinceUs = line.held.isEmpty() ? station.nowUs() : line.sinceUs;
      if (wouldWaitInVain(line, fresh, open)) {
        refuse(send, IN_VAIN);
      } else {
        place(line, fresh, open, true);
      }
    }
  }

  /** Bulk has no rate of its own to go by, since it yields to all else. */
  private boolean wouldWaitInVain(Line line, Held fresh, @Nullable View open) {
    Send send = fresh.send;
    if (open == null || line.held.isEmpty() || send.priority() == Priority.BULK) {
      line.drain = null;
    } else if (line.drain == null && line.isLimited()) {
      line.drain = new Drain(station.nowUs(), open.pending(), send.priority());
    }
    // A short hold is judged by the latest delay, and gives way to a later send instead.
    return line.drain != null
        && holdUs(send) > Promised.HEAL_US
        && line.drain.refuses(station.nowUs(), fresh, line.weight, line.clients);
  }

  private static long holdUs(Send send) {
    return Math.min(send.holdMs(), MAX_HOLD_MS) * MS;
  }

  /** What only the limit keeps here may use the memory that it would have had once sealed. */
  private static int mostHeld(Line line, @Nullable View open) {
    boolean limited = line.obstacles.contains(Obstacle.OVERLOAD);
    return MAX_HELD_WEIGHT + (open != null && limited ? open.pending().spareMemory() : 0);
  }

  private int heldAhead(Send send) {
    int weight = 0;
    for (Map.Entry<Priority, Line> line : lines.entrySet()) {
      if (line.getKey().compareTo(send.priority()) <= 0) {
        weight += line.getValue().clients.getOrDefault(send.client(), 0);
      }
    }
    return weight;
  }

  /** The highest priority has the first call on whatever room there is. */
  public void poll(@Nullable View open) {
    if (!mayHold) {
      return;
    }
    lines.forEach((priority, line) -> {
      if (!line.held.isEmpty()
          && (mayGo(line, priority, open) || station.agenda.due(line.firstExpiryUs))) {
        line.clients.clear();
        line.obstacles.clear();
        line.keptOut = null;
        line.weight = 0;
        line.firstExpiryUs = NEVER;
        long view = open == null ? 0 : open.id();
        line.drain = view == line.view ? line.drain : null;
        line.view = view;
        for (int count = line.held.size(); count > 0; count--) {
          place(line, line.held.remove(), open, false);
        }
        station.agenda.soon();
      }
    });
    mayHold = size() > 0;
  }

  private boolean mayGo(Line line, Priority priority, @Nullable View open) {
    if (open == null
        || !open.hold().admitsSendOf(line.held.element().offeredUs())
        || (open.silence().isOn() && line.obstacles.contains(Obstacle.SILENCE))) {
      return false;
    }
    boolean onlyForMembers = FOR_MEMBERS.containsAll(line.obstacles);
    return open.id() != line.view
        || (line.obstacles.contains(Obstacle.ATTENDANCE) && station.agenda.due(line.recountUs))
        || (!onlyForMembers
            && open.pending().hasRoom(priority)
            && isAdmitted(requireNonNullElse(line.keptOut, line.held.element().send), open));
  }

  private void place(Line line, Held entry, @Nullable View open, boolean fresh) {
    Send send = entry.send;
    if (open != null && !send.view().isEmpty() && !send.view().equals(open.label())) {
      refuse(send, "it was only for view " + send.view() + ", and the view is now " + open.label());
      return;
    }
    if (open != null && !isMeantFor(send, open)) {
      refuse(send, "the view now has a member for whom it was not meant");
      return;
    }
    Obstacle obstacle = open == null ? Obstacle.REKEY : obstacleTo(entry, line, open);
    if (obstacle == null && !fresh && station.nowUs() > entry.untilUs) {
      refuse(send, "hold_ms ran out before it could go out");
    } else if (open != null && obstacle == null) {
      open.send(entry);
    } else if (obstacle != null && station.agenda.due(entry.untilUs)) {
      refuse(send, obstacle.words + ", and hold_ms ran out");
    } else if (fresh
        && obstacle == Obstacle.OVERLOAD
        && open != null
        && open.pending().wouldExpire(send, line.weight, line.sinceUs)
        && !displaceOldest(line, send)) {
      refuse(send, IN_VAIN);
    } else {
      if (obstacle == Obstacle.OVERLOAD
          && !line.clients.containsKey(send.client())
          && (line.keptOut == null || send.holdMs() > line.keptOut.holdMs())) {
        line.keptOut = send;
      }
      line.held.add(entry);
      noteHeld(line, entry, requireNonNull(obstacle));
    }
  }

  private void noteHeld(Line line, Held entry, Obstacle obstacle) {
    mayHold = true;
    line.weight += entry.weight();
    line.clients.merge(entry.send.client(), entry.weight(), Integer::sum);
    line.obstacles.add(obstacle);
    line.firstExpiryUs = Math.min(line.firstExpiryUs, entry.untilUs);
  }

  /**
   * O5: puts the insistent sends that an ended view has not delivered ahead of all that is held.
   */
  public void takeBack(View ended) {
    for (Held entry : ended.pending().recallInsistent().reversed()) {
      Line line = lines.computeIfAbsent(entry.send.priority(), _ -> new Line());
      line.sinceUs = line.held.isEmpty() ? station.nowUs() : line.sinceUs;
      line.held.addFirst(entry);
      noteHeld(line, entry, Obstacle.REKEY);
      station.agenda.soon();
    }
  }

  /** H3: whether every member of that view may read it. */
  static boolean isMeantFor(Send send, View open) {
    return !(send.readers() instanceof Readers readers)
        || readers.view().equals(open.label())
        || open.roster().members().stream()
            .allMatch(
                member -> readers.include(member.name(), member.generation(), member.belongs()));
  }

  /**
   * O8: one send must be refused. If it were always the newest, each that did go out would have
   * waited all of its time. So the oldest gives way, if it is the same client's and no more
   * patient.
   */
  private boolean displaceOldest(Line line, Send newest) {
    Iterator<Held> oldestFirst = line.held.iterator();
    for (int i = 0; i < MAX_DISPLACEMENT && oldestFirst.hasNext(); i++) {
      Held old = oldestFirst.next();
      if (old.send.client() == newest.client() && old.send.holdMs() <= newest.holdMs()) {
        oldestFirst.remove();
        line.keptOut = null;
        line.weight -= old.weight();
        line.clients.merge(newest.client(), -old.weight(), Integer::sum);
        refuse(old.send, Obstacle.OVERLOAD.words + ", and a later send took its place");
        return true;
      }
    }
    return false;
  }

  private @Nullable Obstacle obstacleTo(Held entry, Line line, View open) {
    Send send = entry.send;
    if (!open.hold().admitsSendOf(entry.offeredUs())) {
      return Obstacle.DEPARTURE;
    } else if (!open.isLargeEnoughFor(send)) {
      return Obstacle.MEMBERS;
    } else if (!line.overdraws && !open.attendance().suffices(send, entry.offeredUs())) {
      line.recountUs = station.nowUs() + RECOUNT_US;
      station.agenda.wakeAt(line.recountUs);
      return Obstacle.ATTENDANCE;
    } else if (!isAdmitted(send, open) && !(line.overdraws && open.pending().mayOverdraw())) {
      return Obstacle.OVERLOAD;
    } else if (!open.pending().hasRoom(send.priority())) {
      return Obstacle.WINDOW;
    } else if (open.silence().holds(send)) {
      return Obstacle.SILENCE;
    }
    return !line.clients.isEmpty() && line.clients.containsKey(send.client())
        ? Obstacle.ORDER
        : null;
  }

  /** Each priority sees its own delay, but none is let in while a higher one is kept out. */
  private boolean isAdmitted(Send send, View open) {
    return !isOutranked(send) && open.pending().admits(send);
  }

  private boolean isOutranked(Send send) {
    for (Map.Entry<Priority, Line> higher : lines.entrySet()) {

      if (higher.getKey().compareTo(send.priority()) < 0 && higher.getValue().isLimited()) {
        return true;
      }
    }
    return false;
  }

  public void withdraw(long client, @Nullable View open) {
    for (Line line : lines.values()) {
      if (line.clients.remove(client) != null) {
        List<Held> own = line.held.stream().filter(entry -> entry.send.client() == client).toList();
        line.held.removeIf(entry -> entry.send.client() == client);

        // The next poll works out afresh what holds the others.
        line.firstExpiryUs = station.nowUs();
        sendLast(own, open);
      }
    }
    lines.values().removeIf(line -> line.held.isEmpty());
  }

  public void retract(long token) {
    for (Line line : List.copyOf(lines.values())) {
      if (line.held.stream().filter(entry -> entry.send.token() == token).findAny().orElse(null)
          instanceof Held entry) {
        line.held.remove(entry);
        line.weight -= entry.weight();
        line.clients.merge(entry.send.client(), -entry.weight(), Integer::sum);
        line.clients.remove(entry.send.client(), 0);
        line.firstExpiryUs = station.nowUs();
        lines.values().removeIf(each -> each.held.isEmpty());
        refuse(entry.send, "it was retracted");
      }
    }
  }

  /** A client may send a short burst and hang up. The limit alone keeps none of that back. */
  private void sendLast(List<Held> last, @Nullable View open) {
    Line rest = new Line();
    rest.overdraws = true;
    last.forEach(entry -> place(rest, entry, open, false));
    rest.held.forEach(entry -> refuse(entry.send, "this client left the group first"));
  }

  public void refuseAll(String reason) {
    lines.values().forEach(line -> line.held.forEach(entry -> refuse(entry.send, reason)));
    lines.clear();
  }

  public void refuse(Send send, String reason) {
    station.effects.emit(new Event.Outcome(group, send.token(), new Result.Refused(reason)));
  }

  /** If not, it holds no send. */
  public boolean mayHold() {
    return mayHold;
  }

  public int size() {
    return lines.values().stream().mapToInt(line -> line.held.size()).sum();
  }

  /** The sends that are held here, and those that have long been held on the way to the root. */
  public int waiting(@Nullable View open) {
    return size() + (open == null ? 0 : open.pending().overdue());
  }

  /** What is holding those back, in words; empty if there are none. */
  public String obstacle(@Nullable View open) {
    return lines.values().stream()
        .flatMap(line -> line.obstacles.stream())
        .sorted()
        .map(obstacle -> obstacle.words)
        .findFirst()
        .orElse(waiting(open) > 0 ? AWAITS_TURN : "");
  }
}
