package harrow.lab.direct;

import harrow.lab.record.Outcome;
import harrow.lab.record.Recorder;
import harrow.lab.record.Roster;
import harrow.lab.record.Rosters;
import harrow.lab.record.SeatRecord;
import harrow.lab.record.SeatRecord.Fate;
import harrow.lab.record.Spread;
import harrow.lab.record.Stamp;
import harrow.lab.scenario.Handling;
import harrow.lab.schedule.Epoch;
import harrow.lab.schedule.History;
import harrow.lab.schedule.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * One sender's messages to one group: sends each again until it is confirmed, unless it is
 * perishable, and times the wait.
 */
final class Outbox {
  interface Transmitter {
    void transmit(int serial, byte[] payload, Handling handling);
  }

  /** Confirmed in a view that left out these nodes, so its wait runs on. */
  private record Shrunk(Arrival message, Fate fate, Answer answer, List<Integer> absent) {}

  private record Answer(long orderedUs, long atUs) {
    static final Answer NONE = new Answer(SeatRecord.NEVER, SeatRecord.NEVER);
  }

  private final int node;
  private final History history;
  private final Rosters rosters;
  private final Recorder recorder;
  private final Transmitter transmitter;
  private final Map<Long, Arrival> open = new LinkedHashMap<>();
  private final Map<Long, Long> orderedUs = new HashMap<>();
  private final List<Arrival> refused = new ArrayList<>();
  private final List<Shrunk> shrunk = new ArrayList<>();
  private final List<SeatRecord.Offered> done = new ArrayList<>();

  /** The rosters of the last few views, since an outcome may follow the next view. */
  private final Map<String, Roster> recent = new LinkedHashMap<>();

  private static final int RECENT_VIEWS = 4;

  private Epoch lastEpoch;

  Outbox(int node, History history, Rosters rosters, Recorder recorder, Transmitter transmitter) {
    this.node = node;
    this.history = history;
    this.lastEpoch = history.latest();
    this.rosters = rosters;
    this.recorder = recorder;
    this.transmitter = transmitter;
  }

  void offer(long nowUs, Arrival message) {
    send(nowUs, message);
  }

  boolean idle() {
    return open.isEmpty() && refused.isEmpty() && shrunk.isEmpty();
  }

  /** The sender has delivered this message itself. */
  void ordered(long nowUs, long serial) {
    orderedUs.put(serial, nowUs);
  }

  void outcome(long nowUs, long serial, Outcome outcome) {
    Answer answer = new Answer(Objects.requireNonNullElse(orderedUs.remove(serial), nowUs), nowUs);
    Arrival message = open.remove(serial);
    if (message == null) {
      return;
    }
    if (outcome.kind() == Outcome.Kind.STABLE) {
      confirm(answer, message, Fate.STABLE, outcome.view());
    } else if (outcome.kind() == Outcome.Kind.PARTIAL && excused(outcome)) {
      confirm(answer, message, Fate.PARTIAL, outcome.view());
    } else if (message.handling().kept() && outcome.kind() != Outcome.Kind.REFUSED) {
      finish(message, Fate.KEPT, answer, nowUs - message.dueUs());
    } else if (message.handling().perishable()) {
      giveUp(message, Fate.SHED);
    } else if (outcome.kind() == Outcome.Kind.REFUSED) {
      // Sent again at the next tick, or a full queue would make a busy loop.
      refused.add(message);
    } else {
      send(nowUs, message);
    }
  }

  void view(long nowUs, String view, Roster roster) {
    recent.put(view, roster);
    if (recent.size() > RECENT_VIEWS) {
      recent.remove(recent.keySet().iterator().next());
    }
    release(_ -> nowUs, roster::listsNode);
  }

  void tick(long nowUs) {
    if (!refused.isEmpty()) {
      List<Arrival> again = List.copyOf(refused);
      refused.clear();
      again.forEach(message -> send(nowUs, message));
    }
    Epoch epoch = history.latest();
    if (!epoch.equals(lastEpoch)) {
      lastEpoch = epoch;
      // Nobody can share a view with a node that has since gone.
      // A lost machine was gone seconds before the lab knew, so the view was right all along.
      boolean loss = epoch.step().filter(Step::isLoss).isPresent();
      release(each -> loss ? each.answer().atUs() : nowUs, other -> !epoch.together(node, other));
    }
  }

  /** Gives up all that is not confirmed. */
  void close(Fate fate) {
    Stream.of(open.values().stream(), refused.stream(), shrunk.stream().map(Shrunk::message))
        .flatMap(messages -> messages)
        .forEach(message -> giveUp(message, fate));
    open.clear();
    refused.clear();
    shrunk.clear();
  }

  List<SeatRecord.Offered> done() {
    return List.copyOf(done);
  }

  private void send(long nowUs, Arrival message) {
    if (recorder.leaving()) {
      giveUp(message, Fate.ABANDONED);
      return;
    }
    Stamp stamp = recorder.send(nowUs, message.dueUs(), message.handling().priority());
    open.put((long) stamp.serial(), message);
    message.handling().keepS().ifPresent(keepS -> recorder.keep(stamp.serial(), keepS));
    transmitter.transmit(stamp.serial(), stamp.payload(message.bytes()), message.handling());
  }

  private void giveUp(Arrival message, Fate fate) {
    finish(
        message, message.handling().perishable() ? Fate.SHED : fate, Answer.NONE, Spread.INFINITE);
  }

  private void finish(Arrival message, Fate fate, Answer answer, long waitUs) {
    done.add(
        new SeatRecord.Offered(
            message.dueUs(),
            message.handling().priority(),
            fate,
            waitUs,
            answer.orderedUs(),
            answer.atUs()));
  }

  private boolean excused(Outcome partial) {
    long sinceUs = recorder.installedUs(partial.view());
    return partial.missing().stream()
        .noneMatch(member -> history.togetherSince(node, rosters.nodeOf(member), sinceUs));
  }

  private void confirm(Answer answer, Arrival message, Fate fate, String view) {
    List<Integer> absent = absentFrom(view, answer.atUs());
    if (absent.isEmpty()) {
      finish(message, fate, answer, answer.atUs() - message.dueUs());
    } else {
      shrunk.add(new Shrunk(message, fate, answer, absent));
    }
  }

  /** Who should have been in the sending view, and has shared no view with the sender since. */
  private List<Integer> absentFrom(String view, long nowUs) {
    List<Integer> absent = new ArrayList<>();
    Epoch epoch = history.latest();
    Roster sending = recent.get(view);
    if (sending == null || epoch.sideOf(node) == Epoch.NO_SIDE) {
      return absent;
    }
    Roster now = recorder.current().map(Recorder.Current::roster).orElse(sending);
    for (int other : epoch.sides().get(epoch.sideOf(node))) {
      if (!sending.listsNode(other)
          && !now.listsNode(other)
          && history.togetherSince(node, other, nowUs - History.QUIET_US)) {
        absent.add(other);
      }
    }
    return absent;
  }

  private void release(ToLongFunction<Shrunk> endUs, Predicate<Integer> found) {
    for (Shrunk each : shrunk) {
      each.absent().removeIf(found);
      if (each.absent().isEmpty()) {
        finish(
            each.message(),
            each.fate(),
            each.answer(),
            endUs.applyAsLong(each) - each.message().dueUs());
      }
    }
    shrunk.removeIf(each -> each.absent().isEmpty());
  }
}
