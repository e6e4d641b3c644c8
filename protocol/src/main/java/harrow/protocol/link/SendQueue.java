package harrow.protocol.link;

import harrow.protocol.api.Counter;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Promised;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a link's outgoing frames, and puts each into its lane or behind its group's deferred frames
 * (L1, L17). The owner is the group that sends, or null for the node itself.
 */
final class SendQueue {
  private final Links links;
  private final Link link;
  private final FlowControl flow;
  private final Sender sender;
  private final Agenda agenda;

  SendQueue(Links links, Link link, FlowControl flow, Sender sender) {
    this.links = links;
    this.link = link;
    this.flow = flow;
    this.sender = sender;
    agenda = links.station.agenda;
  }

  void send(@Nullable String owner, byte[] bytes, Urgency urgency) {
    Stream stream = link.stream();
    byte[] frame = Fragments.escape(bytes);
    if (frame.length > Link.MAX_FRAME_BYTES) {
      links.station.counters.count(Counter.FRAMES_REJECTED);
      return;
    }
    begin();
    if (deferredFor(owner, frame, urgency) instanceof String group) {
      stream.defer(group, new GroupQueues.Waiting(frame, urgency, null));
    } else {
      stream.add(frame, urgency);
      if (urgency.takesMessageLane()) {
        flow.onMessagesQueued();
      }
      if (link.drawsOnBudget()) {
        links.uplink.budget.addQueued(frame.length);
      }
    }
    if (urgency == Urgency.URGENT && link.drawsOnBudget()) {
      links.uplink.onUrgent(agenda.nowUs());
      sender.onUrgent();
      stream.hurry();
    }
    if (urgency == Urgency.URGENT || urgency == Urgency.EXPRESS) {
      agenda.urgent();
    }
  }

  void post(@Nullable String owner, long key, byte[] bytes) {
    Stream stream = link.stream();
    byte[] note = Fragments.escape(bytes);
    begin();
    if (owner != null && stream.deferred.bytesOf(owner) > 0) {
      stream.defer(owner, new GroupQueues.Waiting(note, Urgency.MESSAGES, key));
    } else {
      stream.post(key, () -> note);
    }
  }

  void post(@Nullable String owner, long key, Supplier<byte[]> frame) {
    Stream stream = link.stream();
    begin();
    if (owner != null && stream.deferred.bytesOf(owner) > 0) {
      stream.defer(
          owner, new GroupQueues.Waiting(Fragments.escape(frame.get()), Urgency.MESSAGES, null));
    } else {
      stream.post(key, () -> Fragments.escape(frame.get()));
    }
  }

  void sendUnreliably(byte[] frame) {
    if (link.hasSession()) {
      link.stream().unreliable.add(frame);
      links.activate(link);
      agenda.output();
    } else if (agenda.nowUs() - link.reachability.probedUs() > Promised.SPLIT_US / 2) {
      link.probeAtLeisure();
    }
  }

  /** L17: the group in whose name the frame must be deferred, if it must. */
  private @Nullable String deferredFor(@Nullable String owner, byte[] frame, Urgency urgency) {
    Stream stream = link.stream();
    if (urgency.takesMessageLane()) {
      return stream.deferred.bytesOf(owner) > 0 ? owner : null;
    }
    boolean counts = frame.length > GroupQueues.SHORT_BYTES && link.isFar();
    if ((counts || stream.deferred.bytes() > 0)
        && links.listener.groupOf(frame) instanceof String group) {
      boolean shared = !links.groups.stream().allMatch(group::equals);
      return stream.deferred.bytesOf(group) > 0
              || (counts
                  && shared
                  && stream.deferred.exceedsShare(agenda.nowUs(), group, frame.length))
          ? group
          : null;
    }
    return null;
  }

  void begin() {
    Stream stream = link.stream();
    if (stream.controlOut.isUnused()) {
      stream.add(links.listener.preamble(link), Urgency.ROUTINE);
    }
    links.activate(link);
    agenda.output();
  }
}
