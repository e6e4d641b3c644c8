package harrow.node.clients;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Boot;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Payload;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;

/** Two whole nodes or more, a millisecond apart, on a clock that the test turns. */
final class Pair {
  static final String GROUP = "ops";

  private final Entropy entropy = Entropy.seeded(1);
  final CertificateAuthority ca = CertificateAuthority.create(entropy);
  private final List<Runnable> inFlight = new ArrayList<>();
  final Map<String, Identity> identities = new HashMap<>();
  private final Map<Address, Switchboard> nodes = new LinkedHashMap<>();
  private final Map<Integer, Memory> memories = new HashMap<>();
  final Set<Switchboard> cutOff = new HashSet<>();

  /** Pairs that cannot reach each other. */
  final Set<Set<Switchboard>> apart = new HashSet<>();

  long nowUs;
  boolean anaPaused;

  /** That of the machine on which the next node starts. */
  long boot = 1;

  /** The time that ana's clock has lost. */
  long anaLostUs;

  final Switchboard ana = start("ana", 1, 2);
  final Switchboard bo = start("bo", 2, 1);

  /** A client that keeps all that it is told. */
  final class Client implements Outlet {
    final List<Notice> heard = new ArrayList<>();
    final Switchboard node;
    final Session session;
    long backlogBytes;
    boolean hasHungUp;

    Client(Switchboard node) {
      this.node = node;
      session = node.connect(this);
    }

    @Override
    public void tell(Notice notice) {
      heard.add(notice);
    }

    @Override
    public long backlogBytes() {
      return backlogBytes;
    }

    @Override
    public boolean hasHungUp() {
      return hasHungUp;
    }

    Client ask(Request request) {
      node.handle(clockAt(node), session, request);
      return this;
    }

    Client join() {
      return ask(new Request.Join(GROUP));
    }

    Client leave() {
      return ask(new Request.Leave(GROUP));
    }

    Client send(String ref) {
      return ask(new Request.Send(GROUP, ref, new Payload(new byte[1], false)));
    }

    <T extends Notice> List<T> all(Class<T> kind) {
      return heard.stream().filter(kind::isInstance).map(kind::cast).toList();
    }

    <T extends Notice> T await(Class<T> kind) {
      runUntil(() -> !all(kind).isEmpty());
      return all(kind).getLast();
    }

    Event.View awaitMembers(int count) {
      runUntil(() -> await(Notice.View.class).view().members().size() == count);
      return await(Notice.View.class).view();
    }
  }

  long clockAt(Switchboard node) {
    return nowUs - (node.equals(ana) ? anaLostUs : 0);
  }

  Switchboard add(String name) {
    return start(name, nodes.size() + 1, 1);
  }

  /** On a machine of its own, even if another runs under that name. */
  Switchboard add(Identity identity) {
    return start(identity, nodes.size() + 1, 1, Memory.EMPTY);
  }

  Client join(Switchboard node) {
    return new Client(node).join();
  }

  void runUntil(BooleanSupplier done) {
    for (long endUs = nowUs + 10_000_000; !done.getAsBoolean(); nowUs += 1000) {
      assertThat(nowUs).as("the simulated time").isLessThan(endUs);
      List<Runnable> arrivals = List.copyOf(inFlight);
      inFlight.clear();
      arrivals.forEach(Runnable::run);
      for (Switchboard node : nodes.values()) {
        if (!anaPaused || !node.equals(ana)) {
          node.advance(clockAt(node));
        }
      }
    }
  }

  /** Takes what is on its way, for the test to deliver when it likes. */
  List<Runnable> detain() {
    List<Runnable> detained = List.copyOf(inFlight);
    inFlight.clear();
    return detained;
  }

  void runFor(long durationUs) {
    long endUs = nowUs + durationUs;
    runUntil(() -> nowUs >= endUs);
  }

  /** It has that credential from its next restart on. */
  void issueAgain(String name) {
    identities.compute(name, (_, was) -> was.under(ca.signAgain(name, List.of(GROUP + "*"))));
  }

  private Switchboard start(String name, int host, int peer) {
    var identity = ca.issue(name, List.of(GROUP + "*"), entropy);
    identities.put(name, identity);
    return start(identity, host, peer, Memory.EMPTY);
  }

  /** Replaces the node that was added last by a new run of the same device. */
  Switchboard restartLast(String name, boolean remembers) {
    int host = nodes.size();
    return start(identities.get(name), host, 1, remembers ? memories.get(host) : Memory.EMPTY);
  }

  /** Replaces ana by a new run with the same memory. */
  Switchboard restartAna() {
    return start(identities.get("ana"), 1, 2, memories.get(1));
  }

  /** Returns what gives the node that was added last its present memory again, at a restart. */
  Runnable backUpLast() {
    int host = nodes.size();
    Memory then = memories.get(host);
    return () -> memories.put(host, then);
  }

  private Switchboard start(Identity identity, int host, int peer, Memory memory) {
    var settings =
        new Engine.Settings(identity, address(host), "", List.of(address(peer)), List.of())
            .during(new Boot(boot, 0));
    nodes.put(
        address(host),
        new Switchboard(
            events -> new Engine(settings, memory, entropy, wire(host, events), nowUs)));
    return nodes.get(address(host));
  }

  private Effects wire(int host, Switchboard.Listeners events) {
    return new Effects() {
      @Override
      public void transmit(Address to, byte[] datagram, int length) {
        byte[] copy = Arrays.copyOf(datagram, length);
        inFlight.add(() -> {
          Switchboard receiver = nodes.getOrDefault(to, bo);
          Set<Switchboard> ends = Set.copyOf(List.of(receiver, nodes.get(address(host))));
          if (ends.stream().noneMatch(cutOff::contains) && !apart.contains(ends)) {
            receiver.protocol().receive(clockAt(receiver), address(host), copy, length);
          }
        });
      }

      @Override
      public void emit(Event event) {
        events.accept(event);
      }

      @Override
      public boolean hasRoom(String group) {
        return events.hasRoom().test(group);
      }

      @Override
      public void remember(Memory memory) {
        memories.put(host, memory);
      }
    };
  }

  private static Address address(int host) {
    return Address.v4(0x0a000000 + host, 7400);
  }
}
