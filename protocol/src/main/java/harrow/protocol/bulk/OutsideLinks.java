package harrow.protocol.bulk;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.api.Belonging;
import harrow.protocol.api.Bulk;
import harrow.protocol.bulk.Lanes.Lane;
import harrow.protocol.link.Link;
import harrow.protocol.link.Links;
import harrow.protocol.link.Vetting;
import harrow.protocol.membership.Group;
import harrow.protocol.station.Station;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One group's links across the edge of its view (H10). At a member they lead to devices that belong
 * and are not in the view. At such a device they lead to members that hold messages for it.
 */
final class OutsideLinks {
  /** A device that is outside forgets the members once all have been silent for this long. */
  private static final long SILENCE_US = 300 * SECOND;

  /** Vetting's answers come to the node and not here, so a held piece is looked at this often. */
  private static final long RELEASE_US = SECOND / 20;

  /** A device says little until it is answered. Overflow resets its link. */
  private static final int MAX_HELD_BYTES = 256 << 10;

  private static final int LEAST_BYTES = 1 << 10;

  private record Held(Lane lane, long sinceUs, List<byte[]> pieces) {}

  final Map<Link, Lane> lanes = new LinkedHashMap<>();
  private final Station station;
  private final Lanes allLanes;
  private final String group;
  private final Set<Long> called = new HashSet<>();
  private List<Link> absent = List.of();
  private Map<String, Integer> registered = Map.of();
  private List<Bulk.Outsider> reported = List.of();

  /** What each device has said while it is being vetted (R7). */
  private final Map<Link, Held> held = new LinkedHashMap<>();

  /** Null at a device that is outside, which gives nothing away. */
  private @Nullable Vetting vetting;

  private long releasedUs;
  private long lookUs;
  private long heardUs;

  OutsideLinks(Station station, Lanes allLanes, String group) {
    this.station = station;
    this.allLanes = allLanes;
    this.group = group;
  }

  /** A member uses the links that it has anyway, and dials nobody. */
  void review(Group membership, Links links, Bulk.Listener listener) {
    vetting = membership.vetting();
    release(listener);
    if (station.nowUs() < lookUs) {
      return;
    }
    lookUs = station.nowUs() + Bulk.LOOK_US;
    Belonging belonging = membership.belonging();
    registered = belonging.generations();
    List<Link> before = absent;
    absent =
        belonging.generations().keySet().stream()
            .filter(name -> !belonging.present().containsKey(name))
            .sorted()
            .flatMap(name -> Stream.ofNullable(links.find(name)))
            .filter(link ->
                link.hasSession() && !link.isDown() && !link.isRevoked() && link.mayJoin(group))
            .toList();
    Lanes.closeIf(lanes, link -> !absent.contains(link));

    absent.stream().filter(before::contains).forEach(this::laneTo);
    if (!outsiders().equals(reported)) {
      report(listener, true);
    }
  }

  /**
   * A member has something for this device. The store may have forgotten it, so it is told again.
   */
  void onOwed(Link member, Bulk.Listener listener) {
    called.add(laneTo(member).neighbour.id());
    report(listener, false);
  }

  private Lane laneTo(Link link) {
    return lanes.computeIfAbsent(link, _ -> allLanes.open(group, link));
  }

  private void report(Bulk.Listener listener, boolean isMember) {
    reported = outsiders();
    called.retainAll(reported.stream().map(each -> each.neighbour().id()).toList());
    listener.onOutsiders(group, isMember, reported);
  }

  /** H2: it may run under an earlier credential than the one under which it is listed. */
  private int generationOf(Credential proved) {
    int listed = registered.getOrDefault(proved.name(), -1);
    return listed > proved.generation() && station.credentials.hasGeneration(proved, listed)
        ? listed
        : proved.generation();
  }

  private List<Bulk.Outsider> outsiders() {
    return lanes.entrySet().stream()
        .<Bulk.Outsider>mapMulti((each, all) -> {
          if (each.getKey().credential() instanceof Credential proved) {
            all.accept(new Bulk.Outsider(each.getValue().neighbour, generationOf(proved)));
          }
        })
        .toList();
  }

  void send(long neighbour, int topic, List<byte[]> pieces) {
    for (Lane lane : lanes.values()) {
      if (lane.neighbour.id() == neighbour) {
        called.add(neighbour);
        lane.send(topic, pieces);
      }
    }
  }

  /** A member hears only those to which it has made an offer. */
  void onPiece(Link from, byte[] piece, Bulk.Listener listener) {
    if (lanes.get(from) instanceof Lane lane && called.contains(lane.neighbour.id())) {
      heardUs = station.nowUs();
      List<byte[]> pieces =
          held.computeIfAbsent(from, _ -> new Held(lane, heardUs, new ArrayList<>())).pieces;
      pieces.add(piece);
      release(listener);
      if (held.containsKey(from)
          && pieces.stream().mapToInt(each -> Math.max(LEAST_BYTES, each.length)).sum()
              > MAX_HELD_BYTES) {
        from.abandon();
      }
    }
  }

  private void release(Bulk.Listener listener) {
    releasedUs = station.nowUs();
    new LinkedHashMap<>(held)
        .forEach((from, its) -> {
          if (!its.lane.equals(lanes.get(from))) {
            held.remove(from);
          } else if (vetting == null
              || vetting.clears(from, its.sinceUs, new Vetting.Merge(0, from.minRttUs()))) {
            held.remove(from);
            its.pieces.forEach(piece -> listener.onPiece(group, its.lane.neighbour.id(), piece));
          }
        });
  }

  /** When a device that is absent is to be looked at again, even if the node is idle. */
  long dueUs() {
    if (!held.isEmpty()) {
      return releasedUs + RELEASE_US;
    }
    return absent.size() > lanes.size() ? lookUs : NEVER;
  }

  boolean isSilent() {
    return station.nowUs() - heardUs > SILENCE_US;
  }

  void close(Bulk.@Nullable Listener listener) {
    Lanes.closeIf(lanes, _ -> true);
    if (listener != null && !reported.isEmpty()) {
      report(listener, true);
    }
  }
}
