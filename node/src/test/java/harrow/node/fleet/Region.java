package harrow.node.fleet;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Credential;
import harrow.crypto.CredentialException;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.node.clients.Notice;
import harrow.node.clients.Outlet;
import harrow.node.clients.Request;
import harrow.node.clients.Session;
import harrow.node.clients.Store;
import harrow.node.clients.Switchboard;
import harrow.node.store.InlineStore;
import harrow.node.store.MachineTime;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Status;
import harrow.protocol.congestion.UplinkRate;
import harrow.store.Draft;
import harrow.store.Limits;
import harrow.store.Replicas;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Whole nodes with their agents and real stores, at several sites, on a simulated clock. */
final class Region implements AutoCloseable {
  static final long MINUTE = 60 * SECOND;

  /** What a right wall clock shows at the start. */
  static final long EPOCH_US = 57 * 365 * 24 * 60 * MINUTE;

  private static final int IP_AND_UDP_BYTES = 28;

  private record Arrival(long atUs, long serial, Runnable work) {}

  private final Path directory;
  private final Entropy entropy;
  private final Map<Address, Device> devices = new LinkedHashMap<>();
  private final Queue<Arrival> inFlight =
      new PriorityQueue<>(Comparator.comparing(Arrival::atUs).thenComparing(Arrival::serial));
  private long serial;

  final CertificateAuthority ca;
  final Set<String> cutOff = new HashSet<>();

  /** What has entered and left each site. */
  final Map<String, Long> uplinkBytes = new HashMap<>();

  long farUs = 30 * MS;
  long nowUs;

  Region(Path directory, long seed) {
    this.directory = directory;
    entropy = Entropy.seeded(seed);
    ca = CertificateAuthority.create(entropy);
  }

  /** It is in {@code ops} and its site's fleet group, and starts from the first device. */
  Device add(String name, String site, String... grants) {
    List<String> all = new ArrayList<>(List.of("ops", FleetList.PREFIX + site));
    all.addAll(List.of(grants));
    return add(ca.issue(name, all, entropy), site, Address.v4(0x0a000001 + devices.size(), 7400));
  }

  Device add(Identity identity, String site, Address address) {
    Device device = new Device(identity, site, address);
    devices.put(device.address, device);
    return device;
  }

  void start() {
    devices.values().forEach(Device::start);
  }

  void run(long forUs) {
    long endUs = nowUs + forUs;
    inFlight.add(new Arrival(endUs, ++serial, () -> {}));
    await(forUs + 1, () -> nowUs >= endUs);
  }

  void await(long withinUs, BooleanSupplier done) {
    for (long endUs = nowUs + withinUs; !done.getAsBoolean(); ) {
      long nextUs = inFlight.isEmpty() ? NEVER : inFlight.peek().atUs;
      for (Device each : devices.values()) {
        nextUs = Math.min(nextUs, each.dueUs);
      }
      nowUs = Math.max(nowUs, nextUs);
      if (nowUs > endUs) {
        throw new AssertionError("it did not happen within " + withinUs + " us");
      }
      while (!inFlight.isEmpty() && inFlight.peek().atUs <= nowUs) {
        inFlight.remove().work.run();
      }
      for (Device each : devices.values()) {
        if (each.dueUs <= nowUs) {
          each.turn();
        }
      }
    }
  }

  @Override
  public void close() {
    devices.values().forEach(Device::kill);
  }

  final class Device implements Host {
    final String name;
    final String site;
    final Address address;
    final List<String> log = new ArrayList<>();

    /** The messages that it has originated in its fleet group, as it was given them back. */
    final List<Event.Message> originated = new ArrayList<>();

    List<String> named = List.of("ops");
    List<String> coordinators = List.of();
    List<String> troubles = List.of();
    boolean reports = true;
    boolean coordinates;
    boolean metered;
    boolean cannotSave;
    long wallErrorUs;
    String fleet;
    List<Address> peersOutside = List.of();

    /** Takes what it sends to an address that is not in the region. */
    BiConsumer<Address, byte[]> outside = (_, _) -> {};

    private Agent agent;

    Identity installed;
    private final List<Visit> visits = new ArrayList<>();
    private Identity identity;
    private Memory memory = Memory.EMPTY;
    private Switchboard switchboard;
    InlineStore store;
    private AssignmentFiles files;
    private int disks;
    private long dueUs = NEVER;
    private long agentUs;
    int agentTurns;

    private Device(Identity installed, String site, Address address) {
      this.address = address;
      this.installed = installed;
      this.site = site;
      name = installed.name();
      fleet = FleetList.PREFIX + site;
    }

    void start() {
      Path state = directory.resolve(name + "-" + disks);
      files = new AssignmentFiles(state, List.of(directory.resolve(name)), installed, log::add);
      identity = files.load().all().over(installed);
      List<Address> seeds =
          Stream.concat(devices.keySet().stream().limit(1), peersOutside.stream())
              .filter(it -> !it.equals(address))
              .toList();
      var settings =
          new Engine.Settings(
              identity, address, site, seeds, List.of(), 0, UplinkRate.UNKNOWN, false, metered);
      switchboard =
          new Switchboard(events -> new Engine(settings, memory, entropy, wire(events), nowUs));
      MachineTime time =
          new MachineTime(() -> nowUs, () -> EPOCH_US + nowUs + wallErrorUs, "boot", 0);
      store = new InlineStore(state.resolve("store"), identity, time, entropy, Limits.DEFAULT);
      switchboard.useStore(new Prompt(), identity.authority(), entropy);
      switchboard.stayAfterJoins(named::contains, (_, _) -> {});
      switchboard.windUp(group -> identity.hasLost(group));
      agent = new Agent(this, reports ? fleet() : "", coordinators, files.load(), list());
      agent.start(nowUs, named);
      agent.groupsGiven(named).forEach(group -> switchboard.stayIn(nowUs, group));
      wake();
    }

    private FleetList list() {
      return coordinates
          ? new FleetList(
              devices.values().stream()
                  .map(each -> new FleetList.Device(each.name, each.site, each.fleet()))
                  .toList())
          : null;
    }

    String fleet() {
      return fleet;
    }

    void kill() {
      if (switchboard != null) {
        store.close();
      }
      switchboard = null;
      visits.clear();
      dueUs = NEVER;
    }

    void restart() {
      kill();
      start();
    }

    /** Returns what makes its state directory the present one again, but for the store. */
    Runnable backUpState() {
      Memory then = memory;
      return () -> {
        disks++;
        memory = then;
      };
    }

    void emptySpare() {
      assertThat(directory.resolve(name).resolve("assigned").toFile().delete()).isTrue();
    }

    /** Its state directory is empty from its next start on. The spare place is as it was. */
    void emptyState() {
      disks++;
      memory = Memory.EMPTY;
    }

    /** A client of its node that visits that device's fleet group, as the commands do. */
    Visit visit(Device other) {
      Visit visit = new Visit(switchboard, name, other.fleet(), _ -> true, this::stir);
      visits.add(visit);
      stir();
      await(MINUTE, visit::isInformed);
      return visit;
    }

    void leave(Visit visit) {
      visits.remove(visit);
      visit.close(nowUs);
      stir();
    }

    /** Returns once it is on this device's disk, and the client has gone. */
    Instruction.Given instruct(Device other, String group, Instruction.Wish wish) {
      Visit visit = visit(other);
      Instruction it =
          new Instruction(other.name, group, name, wish)
              .at(EPOCH_US + nowUs + wallErrorUs, List.of(visit.board));
      return new Instruction.Given(it, put(visit, it.key(), it.text()));
    }

    String put(Device other, String key, String text) {
      return put(visit(other), key, text);
    }

    private String put(Visit visit, String key, String text) {
      assertThat(visit.put(nowUs, key, text, Draft.FOR_EVER)).isTrue();
      await(MINUTE, () -> !visit.isPutting(key));
      leave(visit);
      return visit.board.at(key).map(Board.Post::stamp).orElse("");
    }

    /** A client of its node that has asked to join that group, and what it has been told. */
    Client join(String group, boolean passing) {
      Client client = new Client();
      client.ask(new Request.Join(group, Optional.empty(), passing));
      run(5 * SECOND);
      return client;
    }

    final class Client implements Outlet {
      final List<Notice> told = new ArrayList<>();
      private final Session session = switchboard.connect(this);

      void ask(Request request) {
        switchboard.handle(nowUs, session, request);
        stir();
      }

      void close() {
        switchboard.disconnect(nowUs, session);
        stir();
      }

      @Override
      public void tell(Notice notice) {
        told.add(notice);
      }

      @Override
      public long backlogBytes() {
        return 0;
      }
    }

    /** What that device's fleet group shows to a client of this one's. */
    Board boardOf(Device other) {
      Visit visit = visit(other);
      run(5 * SECOND);
      leave(visit);
      return visit.board;
    }

    List<String> memberships() {
      return switchboard.protocol().status(nowUs).groups().stream()
          .map(Status.Group::group)
          .toList();
    }

    List<String> groups() {
      return memberships().stream().filter(it -> !it.startsWith(FleetList.PREFIX)).toList();
    }

    private void turn() {
      dueUs = NEVER;
      if (agentUs <= nowUs) {
        agentUs = NEVER;
        agentTurns++;
        long nextUs = agent.advance(nowUs);
        agentUs = Math.min(agentUs, nextUs);
      }
      List.copyOf(visits).forEach(visit -> visit.advance(nowUs));
      long nextUs = Math.min(switchboard.advance(nowUs), store.dueUs);
      dueUs = Math.max(nowUs + 100, Math.min(Math.min(dueUs, agentUs), nextUs));
    }

    private void stir() {
      dueUs = nowUs;
    }

    private Effects wire(Switchboard.Listeners events) {
      return new Effects() {
        @Override
        public void transmit(Address to, byte[] datagram, int length) {
          if (devices.get(to) instanceof Device other) {
            send(other, Arrays.copyOf(datagram, length));
          } else {
            outside.accept(to, Arrays.copyOf(datagram, length));
          }
        }

        @Override
        public void emit(Event event) {
          if (event instanceof Event.Message message
              && message.group().equals(fleet())
              && message.from().startsWith(name + "/")) {
            originated.add(message);
          }
          events.accept(event);
        }

        @Override
        public void remember(Memory latest) {
          memory = latest;
        }
      };
    }

    private void send(Device to, byte[] datagram) {
      boolean isFar = !site.equals(to.site);
      if (isFar) {
        uplinkBytes.merge(site, (long) datagram.length + IP_AND_UDP_BYTES, Long::sum);
        uplinkBytes.merge(to.site, (long) datagram.length + IP_AND_UDP_BYTES, Long::sum);
      }
      if (!isFar || !(cutOff.contains(site) || cutOff.contains(to.site))) {
        inFlight.add(
            new Arrival(
                nowUs + (isFar ? farUs : MS), ++serial, () -> to.receive(address, datagram)));
      }
    }

    void receive(Address from, byte[] datagram) {
      if (switchboard != null) {
        switchboard.protocol().receive(nowUs, from, datagram, datagram.length);
        stir();
      }
    }

    /** The store, which asks for a turn whenever it is given work, as its own thread would. */
    private final class Prompt implements Store {
      @Override
      public boolean mayHoldRecords() {
        return true;
      }

      @Override
      public long wallUs() {
        return store.wallUs();
      }

      @Override
      public <T> Ticket write(Function<Replicas, T> work, Consumer<Store.Answer<T>> done) {
        stir();
        return store.write(work, done);
      }

      @Override
      public <T> void read(Function<Replicas, T> work, Consumer<Store.Answer<T>> done) {
        stir();
        store.read(work, done);
      }

      @Override
      public void poll(Replicas.Outputs outputs) {
        store.poll(outputs);
      }
    }

    @Override
    public Switchboard switchboard() {
      return switchboard;
    }

    @Override
    public Identity identity() {
      return identity;
    }

    @Override
    public void widen(long atUs, Credential wider) {
      identity = identity.widenedBy(wider);
      switchboard.protocol().widen(atUs, wider);
    }

    @Override
    public void save(Assignments assignments, Consumer<String> done) {
      try {
        if (!cannotSave) {
          files.save(assignments);
        }
      } catch (CredentialException e) {
        throw new AssertionError(e);
      }
      String failure = cannotSave ? "the disk is full" : "";
      inFlight.add(new Arrival(nowUs + 10 * MS, ++serial, () -> done.accept(failure)));
    }

    @Override
    public void noteNamed(List<String> groups) {}

    @Override
    public void readList() {
      inFlight.add(new Arrival(nowUs + MS, ++serial, () -> agent.follow(list())));
    }

    @Override
    public List<String> troubles() {
      return troubles;
    }

    @Override
    public void log(String line) {
      log.add(line);
    }

    @Override
    public void wake() {
      agentUs = nowUs;
      if (switchboard != null) {
        stir();
      }
    }
  }
}
