package harrow.tak;

import harrow.client.Client;
import harrow.client.Event;
import harrow.tak.Cot.Kind;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Shows positions at once, and sends those that can go out in time. The rest are dropped, so they
 * never keep a client from being read. Each client's wait apart, the latest of each uid alone.
 */
final class Positions {
  /** It outlasts most changes of view. A position that has waited longer is not worth sending. */
  private static final long HOLD_MS = 2000;

  /** A way that confirms a whole window within this is long at worst, and not full. */
  private static final long SWIFT_MS = 1500;

  /** On such a way only the window holds a burst back, so its tail may wait this long. */
  private static final long BURST_MS = 10_000;

  /** For all that wait, as {@link Shares}. Overflow drops the new one. */
  private static final long WAITING_BYTES = 16 << 20;

  /** For all that are at the node, which holds a little more of their priority. */
  private static final long OPEN_BYTES = 384 << 10;

  /** How many sends of one client may be open. */
  private static final int LEAST_WINDOW = 4;

  private static final int USUAL_WINDOW = 64;
  private static final int MOST_WINDOW = Client.WINDOW / 2;

  private record Report(Cot event, long readMs) {}

  private static final class Sender {
    final SequencedMap<String, Report> waiting = new LinkedHashMap<>();
    int window = USUAL_WINDOW;
    int open;
    boolean wasLastSwift;

    long untilMs(Report report) {
      return report.readMs + (wasLastSwift && window >= USUAL_WINDOW ? BURST_MS : HOLD_MS);
    }

    /**
     * The window grows while it holds positions back and they arrive in time, and halves with each
     * that does not go out. So a flood waits here, and not at the node ahead of the others'.
     */
    void adapt(boolean wentOut, boolean isInTime) {
      if (!wentOut) {
        window = Math.max(LEAST_WINDOW, window / 2);
      } else if (!isInTime && window >= USUAL_WINDOW) {
        // One slow member delays all outcomes, which must not stop the positions for the rest.
        window = Math.max(USUAL_WINDOW, window - 1);
      } else if (!waiting.isEmpty()) {
        window = Math.min(MOST_WINDOW, window + 1);
      }
    }
  }

  private final Map<Source, Sender> senders = new HashMap<>();

  /** Those that have a report and room in their windows, in the order of their turns. */
  private final SequencedMap<Source, Sender> turns = new LinkedHashMap<>();

  /** The positions that have been shown here, and may yet come back from the group. */
  private final Map<Xml, Integer> inFlight = new HashMap<>();

  private final Shares waitingBytes = new Shares();
  private final Picture picture;
  private final Group group;
  private final LongSupplier nowMs;
  private long openBytes;
  private int open;

  Positions(Picture picture, Group group, LongSupplier nowMs) {
    this.picture = picture;
    this.group = group;
    this.nowMs = nowMs;
  }

  void share(Cot event, Source source) {
    picture.show(event, source, event.lifetime());
    Sender sender = senders.computeIfAbsent(source, _ -> new Sender());
    if (waitingBytes.take(source, event.bytes(), WAITING_BYTES)) {
      Report report = new Report(event, nowMs.getAsLong());
      if (sender.waiting.put(event.uid(), report) instanceof Report replaced) {
        waitingBytes.add(source, -replaced.event.bytes());
      }
      offer(source, sender);
      launch();
    }
  }

  private void offer(Source source, Sender sender) {
    if (!sender.waiting.isEmpty() && sender.open < sender.window) {
      turns.putIfAbsent(source, sender);
    }
  }

  private void launch() {
    while (open < Client.WINDOW && openBytes < OPEN_BYTES && !turns.isEmpty()) {
      Map.Entry<Source, Sender> turn = turns.pollFirstEntry();
      if (turn.getValue().waiting.pollFirstEntry() instanceof Map.Entry<String, Report> next) {
        waitingBytes.add(turn.getKey(), -next.getValue().event.bytes());
        send(turn.getKey(), turn.getValue(), next.getValue());
      }
      offer(turn.getKey(), turn.getValue());
    }
  }

  private void send(Source source, Sender sender, Report report) {
    long sentMs = nowMs.getAsLong();
    long holdMs = Math.min(HOLD_MS, sender.untilMs(report) - sentMs);
    if (holdMs <= 0) {
      return;
    }
    Xml xml = report.event.xml();
    count(sender, xml, 1);
    var _ =
        group
            .send(xml, Duration.ofMillis(holdMs))
            .thenAccept(wentOut -> {
              count(sender, xml, -1);
              sender.wasLastSwift = wentOut && nowMs.getAsLong() - sentMs < SWIFT_MS;
              sender.adapt(wentOut, nowMs.getAsLong() < sender.untilMs(report));
              offer(source, sender);
              launch();
            });
  }

  private void count(Sender sender, Xml xml, int change) {
    sender.open += change;
    open += change;
    openBytes += (long) change * xml.size();
    inFlight.merge(xml, change, (had, more) -> had + more == 0 ? null : had + more);
  }

  void on(Event.Message message) {
    CotParser.find(message.payload(), Set.of(Kind.POSITION))
        .filter(event -> !inFlight.containsKey(event.xml()))
        .ifPresent(event -> picture.show(event, Source.ELSEWHERE, event.lifetime()));
  }

  /** Drops what has waited too long. It is called about once a second. */
  void tick() {
    long now = nowMs.getAsLong();
    senders.forEach((source, sender) -> {
      for (Report report : List.copyOf(sender.waiting.values())) {
        if (sender.untilMs(report) <= now) {
          sender.waiting.remove(report.event.uid());
          waitingBytes.add(source, -report.event.bytes());
        }
      }
    });
    senders
        .entrySet()
        .removeIf(each -> !each.getKey().isConnected() && each.getValue().waiting.isEmpty());
  }
}
