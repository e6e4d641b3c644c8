package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;

import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.station.Station;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Sends that have not left this node: held for a view, for members or for room (O5). */
public final class Outbox {
  /** Overflow is refused. */
  private static final int MAX_HELD_WEIGHT = 1 << 20;

  private static final int OVERHEAD_BYTES = 128;
  private static final long MAX_HOLD_MS = Integer.MAX_VALUE;

  private record Held(Send send, long untilUs) {}

  private final Station station;
  private final String group;
  private final ArrayDeque<Held> held = new ArrayDeque<>(2);

  /** Clients with a held send, which their later ones must not pass. */
  private final Set<Long> waiting = new HashSet<>();

  private int weight;
  private long firstExpiryUs = NEVER;
  private boolean wantsRoom;
  private long lookedAtView;

  public Outbox(Station station, String group) {
    this.station = station;
    this.group = group;
  }

  /** Sends, holds or refuses. The view is null while there is none to send in. */
  public void offer(Send send, @Nullable View open) {
    if (send.payload().bytes().length > Payload.MAX_BYTES) {
      refuse(send, "the payload is larger than 64 KiB");
    } else if (weight > MAX_HELD_WEIGHT) {
      refuse(send, "too many sends are held already; wait for their outcomes");
    } else {
      place(new Held(send, station.nowUs() + Math.min(send.holdMs(), MAX_HOLD_MS) * MS), open);
    }
  }

  public void poll(@Nullable View open) {
    if (held.isEmpty()) {
      return;
    }
    boolean mayGo =
        open != null
            && open.admitsSend()
            && (open.id() != lookedAtView || (wantsRoom && open.pending().hasRoom()));
    if (mayGo || station.agenda.due(firstExpiryUs)) {
      waiting.clear();
      weight = 0;
      firstExpiryUs = NEVER;
      wantsRoom = false;
      lookedAtView = open == null ? 0 : open.id();
      for (int count = held.size(); count > 0; count--) {
        place(held.remove(), open);
      }
      station.agenda.soon();
    }
  }

  private void place(Held entry, @Nullable View open) {
    Send send = entry.send;
    String obstacle;
    if (open == null) {
      obstacle = "the group was agreeing a new key";
      lookedAtView = 0;
    } else if (!send.view().isEmpty() && !send.view().equals(open.label())) {
      refuse(send, "it was only for view " + send.view() + ", and the view is now " + open.label());
      return;
    } else if (!open.admitsSend()) {
      obstacle = "a member of the view may have departed";
      lookedAtView = 0;
    } else if (open.roster().size() < send.minMembers()) {
      obstacle = "the view had fewer members than min_members";
    } else if (!open.pending().hasRoom()) {
      obstacle = "too many earlier messages were still unconfirmed";
      wantsRoom = true;
    } else if (!waiting.isEmpty() && waiting.contains(send.client())) {
      obstacle = "an earlier send of this client was still held";
    } else {
      open.send(send.token(), send.payload());
      return;
    }
    if (station.agenda.due(entry.untilUs)) {
      refuse(send, obstacle + ", and hold_ms ran out");
      return;
    }
    held.add(entry);
    waiting.add(send.client());
    weight += send.payload().bytes().length + OVERHEAD_BYTES;
    firstExpiryUs = Math.min(firstExpiryUs, entry.untilUs);
  }

  public void refuseAll(String reason) {
    while (!held.isEmpty()) {
      refuse(held.remove().send, reason);
    }
  }

  public void refuse(Send send, String reason) {
    station.effects.emit(new Event.Outcome(group, send.token(), new Result.Refused(reason)));
  }

  public int size() {
    return held.size();
  }
}
