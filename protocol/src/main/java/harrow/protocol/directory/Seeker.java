package harrow.protocol.directory;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.congestion.UplinkRate;
import harrow.protocol.directory.Neighbours.Entry;
import harrow.protocol.link.Links;
import harrow.protocol.station.Agenda;
import harrow.protocol.station.Station;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The directory's one prober (D1). It tries the neighbours that do not answer in turn, at a pace
 * that depends on what a try costs and not on how the node came to know of them.
 */
final class Seeker {
  private static final long LOCAL_GAP_US = SECOND * 3 / 4;

  /** The rest of a heal's time is for the directory, the greeting and the merge. */
  private static final long ROUND_US = 4 * SECOND;

  /** A split silences many neighbours at once, just when the uplinks have most to do. */
  private static final long RESERVE_GAP_US = 3 * SECOND;

  /**
   * Bytes a second. A meeting costs about a kilobyte, and all should fit in a quarter of a second.
   */
  private static final int RATE_PER_DIAL = 4000;

  /** By then two dials over UDP have had time to be answered. */
  private static final long TCP_AFTER_US = 3 * SECOND;

  /** While a relay answers over UDP, TCP is tried only this often. */
  private static final long TCP_AT_LEISURE_US = 60 * SECOND;

  /** Round robin among those that share a pace. */
  private final class Lane {
    long triedUs = Agenda.LONG_AGO;
    int turn;

    void serve(
        List<Entry> waiting, long gapUs, BooleanSupplier affordable, Consumer<Entry> attempt) {
      if (!waiting.isEmpty()) {
        if (station.nowUs() - triedUs >= gapUs && affordable.getAsBoolean()) {
          triedUs = station.nowUs();
          turn = (turn + 1) % waiting.size();
          attempt.accept(waiting.get(turn));
        }
        lookUs = triedUs + gapUs > station.nowUs() ? Math.min(lookUs, triedUs + gapUs) : lookUs;
        busy = true;
      }
    }
  }

  private final Station station;
  private final Links links;
  private final Neighbours neighbours;
  private final Lane local = new Lane();
  private final Lane unmet = new Lane();
  private final Lane reserves = new Lane();
  private final Lane relays = new Lane();
  private final Lane overTcp = new Lane();
  private final long startedUs;
  private long dialUs;
  private long lookUs;

  /** Whether any lane had somebody waiting at the last look. If not, the next needs no alarm. */
  private boolean busy;

  Seeker(Station station, Links links, Neighbours neighbours) {
    this.station = station;
    this.links = links;
    this.neighbours = neighbours;
    startedUs = dialUs = lookUs = station.nowUs();
  }

  /** Reserves are tried half as often while the backbone is settled. */
  void poll(boolean settled) {
    long nowUs = station.nowUs();
    if (station.agenda.due(dialUs)) {
      // All are dialled at the start, and after 1, 3 and 7 s.
      dialUnmet();
      dialUs = nowUs - startedUs > ROUND_US ? NEVER : 2 * nowUs - startedUs + SECOND;
      station.agenda.wakeAt(dialUs);
    }
    if (nowUs >= lookUs) {
      lookUs = nowUs + LOCAL_GAP_US;
      busy = false;
      List<Entry> sought = neighbours.sought();
      if (!sought.isEmpty()) {
        serve(sought, settled);
      }
      List<Entry> spare = neighbours.spareRelays();
      relays.serve(spare, ROUND_US / Math.max(1, spare.size()), () -> true, this::probe);
    }
    station.agenda.wakeAt(busy ? lookUs : NEVER);
  }

  /** A thin uplink leaves most remembered peers to their turn, since one is enough to join by. */
  private void dialUnmet() {
    UplinkRate rate = links.budget().uplinkRate();
    boolean sparing =
        rate.isKnown()
            && (dialUs == startedUs
                || links.all().stream().anyMatch(link -> link.isFar() && link.isLively()));
    double affordable = sparing ? rate.bytesPerSecond() / RATE_PER_DIAL : Double.MAX_VALUE;
    for (Entry entry : neighbours.where(Entry::isLasting).toList()) {
      boolean optional = !entry.isGiven() && !isLocal(entry);
      if ((!optional || affordable-- > 0) && neighbours.linkOf(entry) == null) {
        probe(entry);
      }
    }
  }

  private void serve(List<Entry> sought, boolean settled) {
    List<Entry> far = sought.stream().filter(entry -> !isLocal(entry)).toList();
    List<Entry> strangers =
        far.stream()
            .filter(entry -> entry.isLasting() && neighbours.linkOf(entry) == null)
            .toList();
    local.serve(
        sought.stream().filter(this::isLocal).toList(), LOCAL_GAP_US, () -> true, this::probe);
    reserves.serve(
        far.stream().filter(entry -> !entry.isLasting()).toList(),
        (settled ? 2 : 1) * RESERVE_GAP_US,
        links.budget()::hasSpare,
        this::probe);
    if (dialUs == NEVER) {
      // One of them may be the only way to a side that misses nobody (T10).
      unmet.serve(
          strangers, ROUND_US / Math.max(1, strangers.size()), links::mayCanvass, this::probe);
    }
    if (station.effects.hasTcp()) {
      serveOverTcp(strangers);
    }
  }

  /**
   * W8: one may be a relay, and UDP to it may be blocked, whoever else answers. If that is so,
   * every relay is needed, since other devices may have reached any one of them.
   */
  private void serveOverTcp(List<Entry> strangers) {
    boolean blocked = links.relays().isAnyOverTcp();
    for (Entry entry : strangers) {
      if (blocked && mayBeRelay(entry) && !entry.wasDialledOverTcp) {
        dialOverTcp(entry);
      }
    }
    List<Entry> waiting =
        strangers.stream()
            .filter(this::mayBeRelay)
            .filter(entry -> station.nowUs() - entry.addedUs >= TCP_AFTER_US)
            .toList();
    boolean pressing = blocked || !links.relays().isAnyUp();
    overTcp.serve(
        waiting,
        pressing ? ROUND_US / Math.max(1, waiting.size()) : TCP_AT_LEISURE_US,
        () -> true,
        this::dialOverTcp);
  }

  private void dialOverTcp(Entry entry) {
    entry.wasDialledOverTcp = true;
    links.dialOverTcp(entry.address);
  }

  private void probe(Entry entry) {
    if (entry.contact == null) {
      links.probe(entry.address);
    } else {
      links.to(entry.contact).probe();
    }
  }

  /** Such a peer costs the uplink nothing. */
  private boolean isLocal(Entry entry) {
    return station.isOnLocalNetwork(entry.address)
        || (entry.contact != null
            && !station.label().isEmpty()
            && entry.contact.site().equals(station.label()));
  }

  private boolean mayBeRelay(Entry entry) {
    return entry.isGiven() && entry.address.isPublic() && !isLocal(entry);
  }
}
