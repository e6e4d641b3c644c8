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
    return (mayLeaveOut(message, gap) || isOfReplacedDevice(message, gap))
        && isFirstGap(message, gap);
  }

  /** A device that has taken over a name gets this gap for what the revoked one was owed. */
  private boolean isOfReplacedDevice(Message message, Entry<?> gap) {
    return message.author().equals(gap.device())
        && history.happened(Change.REVOKED, gap.device(), message.asked, gap);
  }

  /**
   * An expired message's date is gone, so only a later one that leaves the device out bounds it.
   */
  boolean hasLostItsDate(Message message, List<Message> ofItsAuthor, Entry<?> gap) {
    return message.mayHaveExpired(gap)
        && !message.listed.contains(gap.device())
        && ofItsAuthor.stream()
            .anyMatch(it ->
                message.asked.isBefore(it.asked)
                    && arrivalOf(gap.device()).isBefore(it.asked)
                    && !it.listed.contains(gap.device())
                    && history.isSameRun(message.asked, it.asked))
        && isFirstGap(message, gap);
  }

  /** Whether reboots may have hidden that the message is older than the device (B994). */
  boolean isUndated(Message message, Entry<?> gap) {
    Entry<?> arrival = arrivalOf(gap.device());
    return message.saved instanceof Entry<?> sent
        && sent.isBefore(arrival)
        && (history.happened(Change.REBOOTED, gap.device(), gap)
            || (history.devices().stream().anyMatch(it -> mayDateItLater(it, sent, arrival, gap))
                && !isDatedInView(message, gap)))
        && isFirstGap(message, gap);
  }

  private boolean isFirstGap(Message message, Entry<?> gap) {
    return !(explained.put(message, gap) instanceof Entry<?> last
        && last.client() == gap.client()
        && history.lasts(last, gap));
  }

  private boolean mayLeaveOut(Message message, Entry<?> gap) {
    String device = gap.device();
    return !message.listed.contains(device)
        && !history.happened(Change.VISITS, device, gap)
        && arrivalOf(device).isBefore(message.saved == null ? gap : message.saved)
        && (message.mayHaveExpired(gap) || !couldBeAdded(message, gap));
  }

  private Entry<?> arrivalOf(String device) {
    return history.all(Change.class).stream()
        .filter(it -> it.device().equals(device) && it.fact() == Change.STARTED)
        .findFirst()
        .orElseThrow();
  }

  /** That takes its author and a witness. If it was added later, some device is such a witness. */
  private boolean couldBeAdded(Message message, Entry<?> gap) {
    boolean wasAdded = message.recipients.contains(gap.device());
    return isAtHand(message.author(), gap)
        && (wasAdded || canDate(message.asked, gap))
        && (hasWitnessAtHand(message, gap)
            || (wasAdded
                && history.devices().stream()
                    .filter(it ->
                        history.happened(
                            Change.STARTED, it, message.saved == null ? gap : message.saved))
                    .filter(it -> !history.happened(Change.VISITS, it, gap))
                    .allMatch(it -> isAtHand(it, gap))));
  }

  /**
   * A witness is a recipient with a sound disk that had shared a view with the device before the
   * send.
   */
  private boolean hasWitnessAtHand(Message message, Entry<?> gap) {
    return history.all(Fact.View.class).stream()
        .filter(it -> it.isBefore(message.asked) && it.fact().devices().contains(gap.device()))
        .filter(it -> !history.happened(Change.DATA_LOST, gap.device(), it, gap))
        .filter(it -> message.listed.contains(it.device()) && history.isUnharmed(it.device(), gap))
        .anyMatch(it -> isAtHand(it.device(), gap) && canDate(it, gap));
  }

  private boolean canDate(Entry<?> own, Entry<?> at) {
    return history.lasts(own, at) && !history.happened(Change.REBOOTED, own.device(), own, at);
  }

  private boolean isAtHand(String device, Entry<?> gap) {
    return history.viewAt(gap.device(), gap) instanceof Entry<Fact.View> view
        && view.fact().devices().contains(device)
        && !history.diskFails(device, gap);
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
