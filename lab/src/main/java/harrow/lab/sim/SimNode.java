package harrow.lab.sim;

import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.lab.direct.Application;
import harrow.lab.direct.Director;
import harrow.lab.plan.Plan;
import harrow.lab.report.Measurements;
import harrow.lab.scenario.Disk;
import harrow.lab.scenario.Handling;
import harrow.node.clients.Switchboard;
import harrow.protocol.api.Address;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.LocalNetwork;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Processors;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.ArrayDeque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One simulated node over all its lives: its disk, its place on the network, and when it runs. */
final class SimNode {
  /** How long a process takes to wake, so that inputs which come together are one batch. */
  static final long WAKE_US = 50;

  /** What all nodes share. */
  record World(Plan plan, Rig rig, Wires wires, Director director, Runnable onFailure) {}

  final int index;
  final Shard shard;
  final Machine machine;
  final SplittableRandom luck;
  final SendMeter meter = new SendMeter();

  /** The part of that which went to other machines. */
  final SendMeter crossing = new SendMeter();

  private final World world;
  private final Identity identity;

  private final StoreDisk storeDisk = new StoreDisk();
  private Memory disk = Memory.EMPTY;
  private Memory diskAtZero = Memory.EMPTY;
  private @Nullable Life life;
  private Pacing pacing;
  private int lives;

  /** The process exists, but does not listen yet. */
  private boolean starting;

  private boolean paused;
  private boolean stalled;

  /** The times of this node's wake-ups in the shard's agenda, earliest first. */
  private final ArrayDeque<Long> alarmsUs = new ArrayDeque<>();

  /** When the next cycle is wanted. An alarm that rings before that only sets another. */
  private long dueUs = Long.MAX_VALUE;

  SimNode(World world, int index, Identity identity, Shard shard, Core core) {
    this.world = world;
    this.index = index;
    this.identity = identity;
    this.shard = shard;

    this.machine = new Machine(world.plan(), index, core);
    this.luck = world.plan().dice().stream("packets", index);
    this.pacing = newPacing();
  }

  private Pacing newPacing() {
    return world
        .plan()
        .scenario()
        .hazards()
        .core()
        .<Pacing>map(costs -> new PaidPacing(costs, machine, shard, new Exit()))
        .orElseGet(() -> new InstantPacing(machine, shard, new Exit()));
  }

  String name() {
    return identity.name();
  }

  void begin() {
    diskAtZero = disk;
    meter.begin();
    crossing.begin();
    machine.begin(shard.nowUs());
  }

  Measurements.Node measured() {
    return meter.measured(machine.coresTaken(shard.nowUs()));
  }

  void start(Disk state) {
    if (state != Disk.KEPT) {
      // Nothing is kept before time 0, so a stale store is an empty one.
      storeDisk.erase();
    }
    disk =
        switch (state) {
          case KEPT -> disk;
          case STALE -> diskAtZero;
          case EMPTY -> Memory.EMPTY;
        };
    paused = false;
    stalled = false;
    starting = true;
    pacing = newPacing();
    machine.started(shard.nowUs());
    runBy(finishStarting(shard.nowUs()));
  }

  /** Returns when to try again. */
  private long finishStarting(long nowUs) {
    long leftUs = machine.startingUs(nowUs);
    if (leftUs > 0) {
      return nowUs + Math.max(leftUs, WAKE_US);
    }
    starting = false;
    listen();
    return Long.MAX_VALUE;
  }

  private void listen() {
    Plan.Node node = world.plan().nodes().get(index);
    Addressing addressing = world.wires().addressing;
    Rig.Boot boot =
        new Rig.Boot(
            node,
            lives++,
            identity,
            addressing.listen(index),
            node.seeds().stream().map(addressing::firstAddress).toList(),
            disk,
            how -> application().sealedWrongly(shard.nowUs(), how),
            shard.nowUs());
    Entropy entropy =
        Entropy.seeded(
            world.plan().dice().stream("entropy of " + node.name(), boot.life()).nextLong());
    ClientSocket socket = new ClientSocket(application(), this::wake);
    try {
      Switchboard board =
          new Switchboard(events -> world.rig().start(boot, entropy, new Outside(events)));
      life = new Life(board, socket, openStore(board, entropy));
    } catch (RuntimeException | AssertionError failure) {
      fail(failure);
      return;
    }
    machine.booted(shard.nowUs());
    application().attached(shard.nowUs(), socket);
    wake();
  }

  private @Nullable SimStore openStore(Switchboard board, Entropy entropy) {
    if (!Handling.anyKept(world.plan().scenario())) {
      return null;
    }
    SimStore store = storeDisk.open(identity, entropy, shard::nowUs);
    board.useStore(store, identity.authority(), entropy);
    shard.disks.add(storeDisk);
    return store;
  }

  void kill() {
    storeDisk.close();
    pacing.kill();
    life = null;
    starting = false;
    machine.killed(shard.nowUs());
  }

  void pause(boolean paused) {
    this.paused = paused;
    if (life != null || starting) {
      wake();
    }
  }

  void stall(boolean stalled) {
    this.stalled = stalled;
    if (life != null) {
      read(life);
      wake();
    }
  }

  void receive(SimNode from, Address source, byte[] bytes) {
    machine.heardFrom(shard.nowUs(), from.machine.index);
    if (life != null) {
      life.receive(shard.nowUs(), source, bytes);
      wake();
    }
  }

  private void wake() {
    runBy(Math.max(shard.nowUs() + WAKE_US, pacing.deafUntilUs()));
  }

  private void runBy(long atUs) {
    dueUs = Math.min(dueUs, atUs);
    if (dueUs != Long.MAX_VALUE && (alarmsUs.isEmpty() || dueUs < alarmsUs.getFirst())) {
      alarmsUs.addFirst(dueUs);
      shard.at(dueUs, this::ring);
    }
  }

  private void ring() {
    alarmsUs.removeFirst();
    long nowUs = shard.nowUs();
    long nextUs = dueUs;
    if (dueUs <= nowUs) {
      dueUs = Long.MAX_VALUE;
      nextUs = paused ? Long.MAX_VALUE : run(nowUs);
    }
    runBy(nextUs);
  }

  private long run(long nowUs) {
    if (starting) {
      return finishStarting(nowUs);
    }
    return life == null ? Long.MAX_VALUE : cycle(life, nowUs);
  }

  private long cycle(Life running, long nowUs) {
    try {
      return pacing.run(running, nowUs);
    } catch (RuntimeException | AssertionError | StackOverflowError failure) {
      fail(failure);
      return Long.MAX_VALUE;
    }
  }

  private void read(Life running) {
    if (!stalled) {
      running.socket.read(shard.nowUs());
    }
  }

  private void fail(Throwable failure) {
    StringWriter trace = new StringWriter();
    failure.printStackTrace(new PrintWriter(trace));
    life = null;
    // What lies below the simulator's own frames differs from thread to thread.
    application()
        .failed(
            shard.nowUs(),
            trace
                .toString()
                .replaceAll(
                    "(?m)^\\s+at harrow\\.lab\\.sim\\.SimNode\\.ring.*\\R(^\\s+at .*\\R)*", "")
                .strip());
    world.onFailure().run();
  }

  private Application application() {
    return world.director().application(index);
  }

  private final class Exit implements Pacing.Exit {
    @Override
    public void send(Address to, byte[] datagram, int length) {
      meter.count(shard.nowUs(), length);
      world.wires().carry(SimNode.this, to, datagram, length);
    }

    @Override
    public void flushClient() {
      if (life != null) {
        read(life);
      }
    }
  }

  private final class Outside implements Effects {
    private final Consumer<Event> events;
    private final SimGauge gauge =
        new SimGauge(
            machine,
            index == 0 || world.plan().machineOf(index - 1) != machine.index,
            world.plan().dice().stream("gauge of " + name(), lives));

    Outside(Consumer<Event> events) {
      this.events = events;
    }

    @Override
    public void transmit(Address to, byte[] datagram, int length) {
      pacing.transmit(to, datagram, length);
    }

    @Override
    public List<LocalNetwork> localNetworks() {
      return world.wires().addressing.localNetworks(index);
    }

    @Override
    public long lagUs(long toldUs) {
      return shard.nowUs() + pacing.elapsedUs() - toldUs;
    }

    @Override
    public Processors processors() {
      return gauge.read(shard.nowUs());
    }

    @Override
    public void emit(Event event) {
      if (event instanceof Event.Message) {
        machine.delivered(shard.nowUs());
        pacing.delivered();
      }
      events.accept(event);
    }

    @Override
    public void remember(Memory memory) {
      disk = memory;
    }
  }
}
