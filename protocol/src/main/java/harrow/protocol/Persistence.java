package harrow.protocol;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Address;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Whereabouts;
import harrow.protocol.congestion.UplinkRate;
import harrow.protocol.directory.Directory;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.station.Contact;
import harrow.protocol.station.Revocations;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a node keeps for its next run: a few peers to start from, former members, and the
 * revocations.
 */
final class Persistence {
  private static final int PEERS_REMEMBERED = 12;

  /** Those that were only introduced (D7) are remembered while there are fewer than this. */
  private static final int PEERS_WANTED = 4;

  private static final long REMEMBER_GAP_US = 10 * SECOND;

  private final Station station;
  private final List<Address> seeds;

  /** Statements on the disk that do not verify. The node may go back to their authority. */
  private final List<byte[]> foreign = new ArrayList<>();

  private Memory memory;
  private long rememberedUs;

  /** Gives the station the revocations that the last run kept. */
  Persistence(Station station, List<Address> seeds, Memory memory) {
    this.station = station;
    this.seeds = seeds;
    this.memory = memory;
    for (byte[] statement : memory.revocations()) {
      if (station.revocations.offer(statement) == Revocations.Verdict.FORGED) {
        foreign.add(statement);
      }
    }
    station.revocations.saved();
    rememberedUs = station.nowUs() - REMEMBER_GAP_US / 2;
  }

  /** The seeds, and behind them the peers that are remembered. */
  List<Address> peersBut(Address own) {
    Set<Address> peers = new LinkedHashSet<>(seeds);
    peers.addAll(remembered());
    peers.remove(own);
    return List.copyOf(peers);
  }

  List<Address> remembered() {
    return memory.peers().subList(0, Math.min(PEERS_REMEMBERED, memory.peers().size()));
  }

  /** Who was last met at an address that is only remembered, and is no seed. */
  @Nullable String rememberedAt(Address address) {
    return seeds.contains(address) ? null : nameAt(address);
  }

  @Nullable String nameAt(Address address) {
    return memory.names().get(address);
  }

  /** These are saved at once, since a node may be killed just after it has met a member. */
  void keep(Map<String, List<byte[]>> tables) {
    save(memory.withTables(tables));
  }

  void keep(List<Whereabouts> members) {
    save(memory.withMembers(members));
  }

  private void save(Memory changed) {
    memory = changed;
    station.effects.remember(memory);
  }

  /** What an earlier run measured of the uplink. */
  UplinkRate uplinkRate() {
    return memory.uplinkRate() > 0
        ? new UplinkRate(memory.uplinkRate(), UplinkRate.Source.REMEMBERED)
        : UplinkRate.UNKNOWN;
  }

  /** The disk is not troubled until the rate has halved or doubled. */
  private long rateToKeep(UplinkRate now) {
    long kept = memory.uplinkRate();
    long rate = (long) now.bytesPerSecond();
    return now.source() == UplinkRate.Source.MEASURED && (rate / 2 > kept || rate < kept / 2)
        ? rate
        : kept;
  }

  boolean isDue() {
    return station.nowUs() - rememberedUs >= REMEMBER_GAP_US;
  }

  /** The address of a peer that is reached through a relay would lead nowhere. */
  private static boolean isWorthKeeping(Link link) {
    return link.isLively() && link.seenAt().isDirect();
  }

  /** Keeps the peers that are up, and behind them the old ones, which may be back by next time. */
  void remember(Links links, Directory directory) {
    rememberedUs = station.nowUs();
    Set<Address> peers = new LinkedHashSet<>();
    links.all().stream()
        .filter(Persistence::isWorthKeeping)
        .forEach(link -> peers.add(link.contact().address()));
    peers.addAll(memory.peers());
    seeds.forEach(peers::remove);
    directory
        .reserves()
        .map(Contact::address)
        .filter(address -> !seeds.contains(address))
        .takeWhile(_ -> peers.size() < PEERS_WANTED)
        .forEach(peers::add);
    List<Address> kept = peers.stream().limit(PEERS_REMEMBERED).toList();
    Map<Address, String> names = new HashMap<>(memory.names());
    directory.reserves().forEach(contact -> names.putIfAbsent(contact.address(), contact.name()));
    links.all().stream()
        .filter(Persistence::isWorthKeeping)
        .forEach(link -> names.put(link.contact().address(), link.name()));
    names.keySet().removeIf(address -> !kept.contains(address) && !seeds.contains(address));
    List<byte[]> statements = new ArrayList<>(station.revocations.statements());
    statements.addAll(foreign);
    long rate = rateToKeep(links.budget().uplinkRate());
    Memory latest = new Memory(kept, statements, names, memory.tables(), rate, memory.members());
    if (!memory.peers().containsAll(kept)
        || rate != memory.uplinkRate()
        || !memory.names().equals(names)
        || !station.revocations.isSaved()) {
      memory = latest;
      station.revocations.saved();
      station.effects.remember(latest);
    }
  }
}
