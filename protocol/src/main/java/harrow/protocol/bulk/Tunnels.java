package harrow.protocol.bulk;

import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.protocol.api.Neighbour;
import harrow.protocol.bulk.Lanes.Lane;
import harrow.protocol.bulk.Piece.Topic;
import harrow.protocol.link.Link;
import harrow.protocol.membership.Group;
import harrow.protocol.station.Station;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One group's detours to members that no link reaches (X10). Each is a virtual circuit over the
 * tree: a call is flooded, its answer marks the path, and sealed pieces follow that.
 */
final class Tunnels {
  /** A link nearly always comes within this, and costs the members on the way nothing. */
  private static final long FIRST_CALL_US = 4 * SECOND;

  private static final long LAST_CALL_US = 64 * SECOND;

  /** Overflow forgets the oldest call that has had no answer, or else ignores the new one. */
  private static final int MAX_CIRCUITS = 256;

  private enum Step {
    CALL,
    ANSWER,
    PIECE,
    CLOSE
  }

  /** This node's part in one tunnel. At an end, one of the links is null. */
  private static final class Circuit {
    final long id;
    @Nullable Link back;
    @Nullable Link onward;
    @Nullable TunnelEnd end;

    Circuit(long id) {
      this.id = id;
    }

    Stream<Link> links() {
      return Stream.of(back, onward).filter(Objects::nonNull);
    }

    boolean leadsTo(String member) {
      return end != null && end.neighbour.name().equals(member);
    }
  }

  private record NextCall(long dueUs, long gapUs) {}

  private final Station station;
  private final Group group;
  private final Lanes allLanes;
  private final Map<Link, Lane> lanes;
  private final Map<Long, Circuit> circuits = new LinkedHashMap<>();
  private final Map<String, NextCall> calls = new HashMap<>();
  private long view;

  Tunnels(Station station, Group group, Lanes allLanes, Map<Link, Lane> lanes) {
    this.station = station;
    this.group = group;
    this.allLanes = allLanes;
    this.lanes = lanes;
  }

  /** Keeps a tunnel to each of those members, and returns all to which there is one. */
  List<Neighbour> review(List<String> wanted) {
    followView();
    calls.keySet().retainAll(wanted);
    closeIf(each ->
        !each.links().allMatch(lanes::containsKey)
            || (each.end != null
                && each.end.isCaller
                && !wanted.contains(each.end.neighbour.name())));
    for (String member : wanted) {
      if (neighbours().stream().noneMatch(each -> each.name().equals(member))) {
        NextCall next = calls.computeIfAbsent(member, _ -> after(FIRST_CALL_US));
        if (station.nowUs() >= next.dueUs) {
          calls.put(member, after(Math.min(2 * next.gapUs, LAST_CALL_US)));
          call(member);
        }

      } else {
        calls.remove(member);
      }
    }
    return neighbours();
  }

  /** When the next call is due. */
  long dueUs() {
    return calls.isEmpty()
        ? NEVER
        : calls.values().stream().mapToLong(NextCall::dueUs).min().orElseThrow();
  }

  private NextCall after(long gapUs) {
    return new NextCall(station.nowUs() + gapUs, gapUs);
  }

  /** All of them end with their view, so that whoever has departed gets nothing more. */
  private void followView() {
    if (view != group.viewId()) {
      view = group.viewId();
      // Those that needed a tunnel in the last view do not wait for a link again.
      neighbours().forEach(each -> calls.put(each.name(), new NextCall(0, SECOND)));
      closeIf(_ -> true);
      lanes.values().forEach(lane -> lane.withdraw(Topic.TUNNEL.code()));
    }
  }

  private List<Neighbour> neighbours() {
    return circuits.values().stream()
        .flatMap(each -> Stream.ofNullable(each.end))
        .filter(TunnelEnd::isOpen)
        .map(end -> end.neighbour)
        .toList();
  }

  private void call(String member) {
    closeIf(each -> each.leadsTo(member));
    Circuit circuit = new Circuit(station.entropy.nextLong());
    TunnelEnd end = endOf(circuit, member, true);
    circuit.end = end;
    circuits.put(circuit.id, circuit);
    Writer call = new Writer(256).id(view).text(station.identity.name()).text(member);
    flood(circuit, call.raw(end.greeting(station.identity)).toBytes());
  }

  private TunnelEnd endOf(Circuit circuit, String peer, boolean isCaller) {
    String self = station.identity.name();
    Writer terms = new Writer(128).text(group.name()).id(view).id(circuit.id);
    terms.text(isCaller ? self : peer).text(isCaller ? peer : self);
    return new TunnelEnd(
        allLanes.neighbour(peer, Neighbour.Way.TUNNEL), isCaller, terms.toBytes(), station.entropy);
  }

  private void flood(Circuit circuit, byte[] call) {
    group.neighbours().stream()
        .filter(link -> !link.equals(circuit.back))
        .forEach(link -> send(link, Step.CALL, circuit.id, call));
  }

  /** Takes a piece of the topic {@code TUNNEL}, and gives what it holds for this node. */
  void onPiece(Link from, byte[] piece, BiConsumer<Neighbour, byte[]> deliver) {
    followView();
    Reader in = new Reader(piece, 1, piece.length - 1);
    Step step = in.oneOf(Step.values());
    long id = in.id();
    if (!(circuits.get(id) instanceof Circuit circuit)) {
      if (step == Step.CALL) {
        onCall(from, id, in);
      } else if (step != Step.CLOSE) {
        send(from, Step.CLOSE, id, new byte[0]);
      }
      return;
    }
    boolean isCalledHere = circuit.end != null && !circuit.end.isCaller;
    if (step == Step.ANSWER
        && circuit.onward == null
        && !isCalledHere
        && !from.equals(circuit.back)) {
      if (circuit.end == null || accepts(circuit.end, in)) {
        circuit.onward = from;
        send(circuit.back, step, id, in.peekRest());
      }
    } else if (circuit.links().anyMatch(from::equals)) {
      if (step == Step.CLOSE) {
        closeIf(circuit::equals);
      } else if (step == Step.PIECE && circuit.end == null) {
        send(from.equals(circuit.back) ? circuit.onward : circuit.back, step, id, in.peekRest());
      } else if (step == Step.PIECE
          && circuit.end instanceof TunnelEnd end
          && end.open(in) instanceof byte[] inner) {
        deliver.accept(end.neighbour, inner);
      }
    }
  }

  private void onCall(Link from, long id, Reader in) {
    byte[] call = in.peekRest();
    if (in.id() != view || !makeRoom()) {
      return;
    }
    Circuit circuit = new Circuit(id);
    circuit.back = from;
    String caller = in.text();
    if (!in.text().equals(station.identity.name())) {
      circuits.put(id, circuit);
      flood(circuit, call);
    } else if (!station.checks.isSpent()) {
      TunnelEnd end = endOf(circuit, caller, false);
      if (accepts(end, in)) {
        closeIf(each -> each.leadsTo(caller) && each.back != null);
        circuit.end = end;
        circuits.put(id, circuit);
        send(from, Step.ANSWER, id, end.greeting(station.identity));
      } else {
        end.erase();
      }
    }
  }

  private boolean accepts(TunnelEnd end, Reader greeting) {
    if (station.checks.isSpent()) {
      return false;
    }
    station.checks.spend();
    return group.belonging().credentialOf(end.neighbour.name()) instanceof Credential peer
        && peer.generation() > station.revocations.generations().getOrDefault(peer.name(), -1)
        && peer.grants(group.name())
        && end.accept(greeting, peer);
  }

  private boolean makeRoom() {
    if (circuits.size() >= MAX_CIRCUITS) {
      circuits.values().stream()
          .filter(each -> each.end == null && each.onward == null)
          .findFirst()
          .ifPresent(unanswered -> circuits.remove(unanswered.id));
    }
    return circuits.size() < MAX_CIRCUITS;
  }

  void send(long neighbour, List<byte[]> pieces) {
    followView();
    for (Circuit circuit : circuits.values()) {
      if (circuit.end instanceof TunnelEnd end && end.isOpen() && end.neighbour.id() == neighbour) {
        Link link = end.isCaller ? circuit.onward : circuit.back;
        pieces.forEach(piece -> send(link, Step.PIECE, circuit.id, end.seal(piece)));
      }
    }
  }

  /** Those that are still wanted are made again, by credentials that stand. */
  void closeAll() {
    lanes.values().forEach(lane -> lane.withdraw(Topic.TUNNEL.code()));
    closeIf(_ -> true);
  }

  private void closeIf(Predicate<Circuit> which) {
    for (Circuit circuit : circuits.values().stream().filter(which).toList()) {
      circuits.remove(circuit.id);
      if (circuit.end != null) {
        circuit.end.erase();
      }
      circuit.links().forEach(link -> send(link, Step.CLOSE, circuit.id, new byte[0]));
    }
  }

  @SuppressWarnings("EnumOrdinal")
  private void send(@Nullable Link to, Step step, long id, byte[] body) {
    if (to != null && lanes.get(to) instanceof Lane lane) {
      Writer out = new Writer(16 + body.length).number(Topic.TUNNEL.code()).number(step.ordinal());
      lane.send(Topic.TUNNEL.code(), List.of(out.id(id).raw(body).toBytes()));
    }
  }
}
