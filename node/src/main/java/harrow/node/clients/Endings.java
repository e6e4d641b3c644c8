package harrow.node.clients;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.store.Claims;
import harrow.store.ReadyWills;
import harrow.store.Replica;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One group's claims that have ended, until their wills are discarded or confirmed (X9). */
final class Endings {
  private static final long RETRY_US = SECOND;

  /** A will keeps its place however long the line is, and is retracted if it becomes void. */
  private static final long HOLD_MS = Integer.MAX_VALUE;

  private final StoreDesk desk;
  private final String group;
  private final WillSender sender;
  private final Map<Long, Ending> byId = new HashMap<>();
  private final Queue<Ending> retries = new ArrayDeque<>();

  /** The store's thread sets it. */
  private volatile ReadyWills ready = new ReadyWills();

  private long reviewUs = NEVER;

  Endings(StoreDesk desk, String group, WillSender sender) {
    this.desk = desk;
    this.group = group;
    this.sender = sender;
  }

  @Nullable Ending of(long id) {
    return byId.get(id);
  }

  boolean isEmpty() {
    return byId.isEmpty();
  }

  ReadyWills ready() {
    return ready;
  }

  void attempt(Ending ending) {
    byId.put(ending.id, ending);
    if (ending.fire && sender.isBarred()) {
      retry(ending);
      return;
    }
    if (ending.fire) {
      long firedUs = ending.firedUs;
      ending.atDisk = true;
      reviewSoon();
      write(
          claims -> {
            ending.restore.accept(claims);
            return claims.fire(ending.id, firedUs);
          },
          answer -> {
            onFired(ending, answer);
            passTurn(ending);
          });
      fireIfDiskHangs(ending);
      return;
    }
    write(
        claims -> {
          claims.discard(ending.id);
          return true;
        },
        answer -> {
          if (answer.reason() != null && !answer.refused()) {
            retry(ending);
          } else {
            byId.remove(ending.id);
            desk.claims.release(ending.bytes);
          }
        });
  }

  private void passTurn(Ending ending) {
    if (ending.turn instanceof Turn turn) {
      ending.turn = null;
      turn.isVoid = () -> !ending.fire || ready.isVoid(ending.id);
      turn.answerRelease.run();
      // A release that was given up has no place left to pass on.
      if (turn.takeWill() instanceof Send will) {
        desk.dispatch(sender.join(), group, will);
      }
    }
  }

  /**
   * A will that a full disk could not take is sent all the same, and the other members store it.
   */
  private void onFired(Ending ending, Store.Answer<Optional<Claims.Firing>> answer) {
    ending.atDisk = false;
    if (ending.fire && answer.value() != null && answer.value().isPresent()) {
      Claims.Firing firing = answer.value().get();
      ending.firedUs = firing.timeUs();
      ending.keyed = firing.payload().stored();
      ending.stored = !ending.keyed || answer.reason() == null;
      if (ending.confirmed || ending.isOut) {
        desk.jobs.tell(group, Replica::announce);
      }
      if (ending.confirmed) {
        onConfirmed(ending);
      } else if (!ending.isOut) {
        send(ending, firing, ending.keyed);
      }
    } else if (answer.reason() == null || answer.refused()) {
      ending.fire = false;
      if (!ending.isOut) {
        attempt(ending);
      }
    } else {
      fireFromMemory(ending);
      if (!ending.isOut) {
        retry(ending);
      }
    }
  }

  /** Looks at the wills that wait for the disk or for their turn. */
  private void review() {
    reviewUs = NEVER;
    for (Ending ending : List.copyOf(byId.values())) {
      if (ending.send instanceof Send held
          && (!ending.fire || ready.isVoid(ending.id) || isHurried(ending, held.priority()))) {
        desk.retract(group, held.token());
      } else {
        fireIfDiskHangs(ending);
      }
      if (ending.isOut || ending.atDisk) {
        reviewSoon();
      }
    }
  }

  private void reviewSoon() {
    reviewUs = Math.min(reviewUs, desk.nowUs() + RETRY_US);
  }

  void fireIfDiskHangs(Ending ending) {
    if (ending.atDisk && desk.isDiskOverdue()) {
      fireFromMemory(ending);
    }
  }

  private void fireFromMemory(Ending ending) {
    if (ending.fire
        && !ending.isOut
        && !ending.confirmed
        && !sender.isBarred()
        && ready.fire(ending.id).orElse(null) instanceof Claims.Firing firing) {
      ending.keyed = firing.payload().stored();
      send(ending, firing, false);
    }
  }

  /** A value has its stamp, so at a stop it may overtake a backlog without changing any result. */
  private boolean isHurried(Ending ending, Priority priority) {
    return desk.isStopping() && ending.keyed && priority != Priority.URGENT;
  }

  /**
   * @param hasAge whether its message says itself how long ago it was fired
   */
  private void send(Ending ending, Claims.Firing firing, boolean hasAge) {
    Priority priority = isHurried(ending, firing.priority()) ? Priority.URGENT : firing.priority();
    ending.firstSentUs = Math.min(ending.firstSentUs, desk.nowUs());
    long dateUs = hasAge ? desk.nowUs() : ending.firstSentUs;
    OptionalLong dateMs = firing.dated() ? OptionalLong.of(dateUs / MS) : OptionalLong.empty();
    String ref = Long.toString(ending.id);
    Session own = sender.join();
    var request = new Request.Send(group, ref, firing.payload(), HOLD_MS, 0, priority, "", dateMs);
    ending.isOut = true;
    reviewSoon();
    Turn turn =
        ending.turn != null && desk.switchboard.holds(ending.turn.owner, group)
            ? ending.turn
            : null;
    // A release has been given room for its will.
    if (desk.switchboard.admit(own, request, turn != null) instanceof Send send) {
      ending.send = send;
      // It takes its turn among its client's sends, and its outcome still comes here.
      Send going = turn == null ? send : send.inTurnOf(turn.owner.id);
      if (turn == null || ending.atDisk) {
        desk.dispatch(own, group, going);
      } else {
        turn.offer(going);
      }
    }
  }

  private void retry(Ending ending) {
    ending.retryUs = desk.nowUs() + RETRY_US;
    retries.add(ending);
  }

  private void onOutcome(Ending ending, Result result) {
    ending.isOut = false;
    ending.send = null;
    boolean confirmed = result instanceof Result.Stable || result instanceof Result.Partial;
    if (ending.atDisk) {
      // The store's answer takes it from here, or else the next review.
      ending.confirmed = confirmed;
    } else if (!ending.fire) {
      attempt(ending);
    } else if (confirmed) {
      onConfirmed(ending);
    } else {
      desk.jobs.tell(group, Replica::announce);
      retry(ending);
    }
  }

  private void onConfirmed(Ending ending) {
    // One that is stored late goes out by the exchange alone, as does one that nobody heard.
    if (ending.keyed && (!sender.hasCompany() || ending.confirmed)) {
      sender.linger();
      if (ending.stored) {
        desk.jobs.tell(group, Replica::onUnheardWill);
      }
    }
    ending.confirmed = true;
    if (ending.stored) {
      ending.fire = false;
      attempt(ending);
    } else {
      retry(ending);
    }
  }

  /** Does what is due. */
  void advance(long nowUs) {
    while (sender.outcomes.poll() instanceof Notice.Outcome outcome) {
      onOutcome(Objects.requireNonNull(byId.get(Long.parseLong(outcome.ref()))), outcome.result());
    }
    while (retries.peek() instanceof Ending first && first.retryUs <= nowUs) {
      attempt(retries.remove());
    }
    if (nowUs >= reviewUs) {
      review();
    }
  }

  long dueUs() {
    return retries.peek() instanceof Ending first ? Math.min(reviewUs, first.retryUs) : reviewUs;
  }

  <T> void write(Function<Claims, T> work, Consumer<Store.Answer<T>> done) {
    desk.jobs.write(
        group,
        replica -> {
          ready = replica.claims().ready();
          return work.apply(replica.claims());
        },
        done);
  }
}
