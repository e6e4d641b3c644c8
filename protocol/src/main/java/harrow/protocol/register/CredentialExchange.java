package harrow.protocol.register;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Credential;
import harrow.protocol.frame.DeviceFrame.Ask;
import harrow.protocol.frame.DeviceFrame.Give;
import harrow.protocol.frame.Frame;
import harrow.protocol.link.Background;
import harrow.protocol.link.Link;
import harrow.protocol.roster.Roster;
import harrow.protocol.service.Service;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.CredentialName;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import harrow.protocol.wire.MalformedException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Asks peers for credentials, and serves theirs (G2). It belongs to the node, so a credential that
 * many groups need is fetched once.
 */
public final class CredentialExchange implements Service {
  /** A peer may have to fetch them itself, by way of two others. */
  private static final long PATIENCE_US = 5 * Promised.LONGEST_RTT_US;

  /** The patience that each credential earns: ten times what it takes on the thinnest uplink. */
  private static final long EARNED_US = 200 * MS;

  /** Requests are forgotten after this long without progress. Whoever still cares asks again. */
  private static final long MEMORY_US = 30 * SECOND;

  /** In each direction, for one peer. Overflow is left for a later request. */
  private static final int MAX_OPEN = Roster.MAX_MEMBERS;

  /**
   * A frame on a far link holds up a roll call that is queued behind it, so it fills one packet.
   */
  private static final int FAR_FRAME_BYTES = 1000;

  /** What this node has asked of one peer. */
  private static final class Request {
    final Set<CredentialName> open = new HashSet<>();
    final LinkedHashSet<CredentialName> unsent = new LinkedHashSet<>();
    long dueUs;

    /** It has been overdue, so others are asked as well until it has given all that it owes. */
    boolean late;
  }

  /** What one peer has asked of this node. */
  private static final class Debt {
    final Set<CredentialName> lacking = new LinkedHashSet<>();
    final LinkedHashSet<Credential> ready = new LinkedHashSet<>();
    long progressUs;
    long nextUs = Agenda.LONG_AGO;
  }

  private final Station station;
  private final Map<Link, Request> requests = new LinkedHashMap<>();
  private final LinkedHashMap<Link, Debt> debts = new LinkedHashMap<>();
  private long arrivalsSeen;

  public CredentialExchange(Station station) {
    this.station = station;
  }

  /** Whether some peer has been asked for it, and is not overdue. */
  boolean isOnItsWay(CredentialName credential) {
    for (Request request : requests.values()) {
      if (!request.late && request.open.contains(credential)) {
        return true;
      }
    }
    return false;
  }

  boolean hasAsked(Link peer, CredentialName credential) {
    return requests.get(peer) instanceof Request request && request.open.contains(credential);
  }

  void fetch(CredentialName credential, Link from) {
    Request request = requests.computeIfAbsent(from, _ -> new Request());
    if (request.open.isEmpty()) {
      request.dueUs = station.nowUs() + PATIENCE_US;
      request.late = false;
    }
    if (request.open.size() < MAX_OPEN && request.open.add(credential)) {
      request.unsent.add(credential);
    }
  }

  /** Sends the requests that {@link #fetch} has gathered. */
  void flush() {
    requests.forEach((link, request) -> {
      while (!request.unsent.isEmpty() && !link.isFlooded()) {
        List<CredentialName> some = request.unsent.stream().limit(Ask.MOST).toList();
        some.forEach(request.unsent::remove);
        new Ask(some).sendTo(link);
      }
    });
  }

  @Override
  public void onFrame(Link from, Frame frame) {
    if (frame instanceof Ask ask && !from.isBystander()) {
      onAsk(from, ask);
    } else if (frame instanceof Give give && requests.get(from) instanceof Request request) {
      onGive(request, give);
    }
  }

  private void onAsk(Link from, Ask ask) {
    Debt debt = debts.computeIfAbsent(from, _ -> new Debt());
    require(
        debt.lacking.size() + debt.ready.size() <= MAX_OPEN, "too many credentials are asked for");
    debt.progressUs = station.nowUs();
    for (CredentialName name : ask.credentials()) {
      if (!makeReady(debt, name)) {
        debt.lacking.add(name);
      }
    }
  }

  private boolean makeReady(Debt debt, CredentialName name) {
    Credential held = station.credentials.find(name);
    if (held != null) {
      debt.ready.add(held);
    }
    return held != null;
  }

  private void onGive(Request request, Give give) {
    for (byte[] encoded : give.credentials()) {
      Credential credential =
          station
              .identity
              .authority()
              .check(encoded)
              .orElseThrow(() -> new MalformedException("a false credential"));
      if (!request.open.remove(CredentialName.of(credential))) {
        // It may answer a request that has been forgotten. The rest are not worth checking.
        return;
      }
      station.credentials.add(credential);
      request.dueUs = Math.min(request.dueUs + EARNED_US, station.nowUs() + PATIENCE_US);
    }
  }

  @Override
  public void poll() {
    if (requests.isEmpty() && debts.isEmpty()) {
      return;
    }
    long nowUs = station.nowUs();
    requests.values().removeIf(each -> each.open.isEmpty() || nowUs > each.dueUs + MEMORY_US);
    requests.values().forEach(each -> each.late |= nowUs >= each.dueUs);
    flush();
    if (arrivalsSeen != station.credentials.arrivals()) {
      arrivalsSeen = station.credentials.arrivals();
      debts.values().forEach(debt -> debt.lacking.removeIf(name -> makeReady(debt, name)));
    }
    for (Link link : List.copyOf(debts.keySet())) {
      if (debts.get(link) instanceof Debt debt && serve(link, debt)) {
        // The others come first the next time, so that all share a full uplink.
        debts.putLast(link, debt);
      }
    }
    debts
        .values()
        .removeIf(debt ->
            (debt.lacking.isEmpty() && debt.ready.isEmpty())
                || nowUs > debt.progressUs + MEMORY_US);
  }

  /** Sends one frame a tick, and returns whether it did. */
  private boolean serve(Link link, Debt debt) {
    if (debt.ready.isEmpty() || !station.agenda.due(debt.nextUs)) {
      return false;
    }
    debt.nextUs = station.nowUs() + Agenda.TICK_US;
    station.agenda.wakeAt(debt.nextUs);
    if (link.isFlooded() || !link.hasRoomFor(Background.CREDENTIALS)) {
      return false;
    }
    List<byte[]> batch = new ArrayList<>();
    int bytes = 0;
    while (!debt.ready.isEmpty()
        && batch.size() < Give.MOST
        && (bytes < FAR_FRAME_BYTES || !link.isFar())) {
      batch.add(debt.ready.removeFirst().encode());
      bytes += batch.getLast().length;
    }
    debt.progressUs = station.nowUs();
    new Give(batch).sendTo(link);
    link.onSent(Background.CREDENTIALS, bytes);
    return true;
  }

  @Override
  public void onReset(Link link) {
    requests.remove(link);
    debts.remove(link);
  }
}
