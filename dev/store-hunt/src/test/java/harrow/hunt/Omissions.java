package harrow.hunt;

import harrow.hunt.Fact.Change;
import harrow.hunt.History.Entry;
import harrow.hunt.Messages.Message;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decides whether one reader's gap may stand for a message that has left its device out. */
final class Omissions {
  private final History history;

  /** A message explains one gap, unless that one has been forgotten. */
  private final Map<Message, Entry<?>> explained = new HashMap<>();

  Omissions(History history) {
    this.history = history;
  }

  boolean explains(Message message, Entry<?> gap) {
    if ((explained.get(message) instanceof Entry<?> last
            && last.client() == gap.client()
            && history.lasts(last, gap))
        || !mayLeaveOut(message, gap)) {
      return false;
    }
    explained.put(message, gap);
    return true;
  }

  private boolean mayLeaveOut(Message message, Entry<?> gap) {
    String device = gap.device();
    if (message.listed.contains(device) || history.happened(Change.VISITS, device, gap)) {
      return false;
    }
    if (message.recipients.contains(device)) {
      // It was added later, which takes its author and a witness.
      return !areAllAtHand(gap);
    }
    Entry<?> sent = message.saved == null ? gap : message.saved;
    Entry<?> arrival =
        history.all(Change.class).stream()
            .filter(it -> it.device().equals(device) && it.fact() == Change.STARTED)
            .findFirst()
            .orElseThrow();
    return arrival.isBefore(sent)
        || history.happened(Change.REBOOTED, device, gap)
        || (history.devices().stream().anyMatch(it -> mayDateItLater(it, sent, arrival, gap))
            && !isDatedInView(message, gap));
  }

  /** Whether a member with a sound disk has had it live, and has stayed on since. */
  private boolean isDatedInView(Message message, Entry<?> gap) {
    return history.viewAt(gap.device(), gap) instanceof Entry<Fact.View> view
        && message.sightings.stream()
            .filter(it -> !(it.fact() instanceof Fact.Told told) || told.live())
            .filter(it ->
                view.fact().devices().contains(it.device()) && history.isUnharmed(it.device(), gap))
            .anyMatch(it -> !history.happened(Change.REBOOTED, it.device(), it, gap));
  }

  private boolean areAllAtHand(Entry<?> gap) {
    List<String> all =
        history.devices().stream().filter(it -> history.happened(Change.STARTED, it, gap)).toList();
    return history.viewAt(gap.device(), gap) instanceof Entry<Fact.View> view
        && view.fact().devices().containsAll(all)
        && all.stream().noneMatch(it -> history.diskFails(it, gap));
  }

  /** A machine that loses its power counts no time from its last write until it starts again. */
  private boolean mayDateItLater(String holder, Entry<?> sent, Entry<?> arrival, Entry<?> gap) {
    return history.all(Change.class).stream()
        .filter(it -> it.device().equals(holder) && it.fact() == Change.REBOOTED)
        .anyMatch(reboot ->
            sent.isBefore(reboot)
                && !history.happened(Change.STARTED, holder, reboot, arrival)
                && history.happened(Change.STARTED, holder, reboot, gap));
  }
}
