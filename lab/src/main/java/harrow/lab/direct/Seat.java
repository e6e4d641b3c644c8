package harrow.lab.direct;

import harrow.lab.plan.Plan;
import harrow.lab.record.Promise;
import harrow.lab.record.Recorder;
import harrow.lab.record.Rosters;
import harrow.lab.record.SeatRecord;
import harrow.lab.record.SeatRecord.Ending;
import harrow.lab.record.SeatRecord.Fate;
import harrow.lab.record.ViewNotice;
import harrow.lab.schedule.History;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An application's place in one group: it joins and leaves until it is where it wants to be. */
final class Seat {
  final Recorder recorder;
  final Outbox outbox;
  final History history;

  private final String group;
  private @Nullable Connection connection;
  private boolean wanted;
  private boolean hasStalled;

  Seat(Plan plan, Rosters rosters, History history, int node, int group) {
    this.group = plan.groups().get(group).name();
    this.history = history;
    this.recorder = new Recorder(plan, rosters, node, group);
    this.outbox =
        new Outbox(
            node,
            history,
            rosters,
            recorder,
            (serial, payload, handling) ->
                Objects.requireNonNull(connection).send(this.group, serial, payload, handling));
  }

  void attach(long nowUs, Connection next) {
    connection = next;
    reconcile(nowUs);
  }

  void want(long nowUs, boolean member) {
    wanted = member;
    reconcile(nowUs);
  }

  void stalled() {
    hasStalled = true;
  }

  boolean ready() {
    return recorder.current().isPresent() && !recorder.leaving();
  }

  boolean isRekeying() {
    return recorder.current().filter(Recorder.Current::rekeying).isPresent();
  }

  void view(long nowUs, ViewNotice notice) {
    recorder.view(nowUs, notice);
    recorder.current().ifPresent(current -> outbox.view(nowUs, current.view(), current.roster()));
  }

  void left(long nowUs, String reason, boolean confirmed, boolean labWasBehind) {
    boolean slow = reason.equals("slow");
    if (slow && !hasStalled && labWasBehind) {
      recorder.breach(
          Promise.LAB_FELL_BEHIND, nowUs, "was put out as slow, and the lab did read it slowly");
    } else if (slow ? !hasStalled : !recorder.leaving()) {
      recorder.breach(Promise.CLIENT_API, nowUs, "was put out for no cause: \"" + reason + "\"");
    }
    if (slow || !recorder.leaving()) {
      end(nowUs, Ending.PUT_OUT);
    } else {
      end(nowUs, confirmed ? Ending.LEFT_CONFIRMED : Ending.LEFT_UNCONFIRMED);
    }
    reconcile(nowUs);
  }

  /** A leave may cross with being put out for a stall; no other request is ever out of place. */
  boolean expectsErrors() {
    return hasStalled;
  }

  void crashed(long nowUs) {
    connection = null;
    hasStalled = false;
    end(nowUs, Ending.CRASHED);
  }

  void giveUp(boolean reading) {
    outbox.close(reading && !recorder.leaving() ? Fate.MISSED : Fate.ABANDONED);
  }

  SeatRecord finish(boolean reading) {
    giveUp(reading);
    return recorder.finish(reading, outbox.done());
  }

  private void end(long nowUs, Ending ending) {
    recorder.end(nowUs, ending);
    outbox.close(Fate.ABANDONED);
  }

  private void reconcile(long nowUs) {
    if (connection == null) {
      return;
    }
    if (wanted && !recorder.joined()) {
      recorder.join(nowUs);
      connection.join(group);
    } else if (!wanted && recorder.joined() && !recorder.leaving()) {
      recorder.leave(nowUs);
      connection.leave(group);
    }
  }
}
