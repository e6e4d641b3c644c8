package harrow.hunt;

import static harrow.hunt.World.GROUP;
import static harrow.protocol.station.Agenda.NEVER;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.EarlierAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.hunt.Fact.Change;
import harrow.node.clients.Switchboard;
import harrow.node.store.InlineStore;
import harrow.node.store.MachineTime;
import harrow.protocol.Engine;
import harrow.protocol.Internals;
import harrow.protocol.api.Address;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.network.Computer;
import harrow.protocol.network.Network;
import java.util.List;
import java.util.function.Consumer;

/** A device with its clocks and its disk, and the whole node that runs on it. */
final class Machine implements Network.Program {
  /** Some time in 2027. */
  private static final long WALL_US = 1_800_000_000 * SECOND;

  final World world;
  final Plan.Role role;
  final Computer computer;
  final Disk disk;
  final Programs programs = new Programs(this);
  long clockErrorUs;

  private Identity identity;
  private Switchboard node;
  private Drive drive;
  private Runnable onStopped;
  private int runs;
  private long bootedUs;
  private long startedUs;
  private long dueUs;

  Machine(World world, Plan.Role role) {
    this.world = world;
    this.role = role;
    computer = world.network.plug(world.addressOf(role), this);
    disk = new Disk(world.directory.resolve(role.name()));
    identity = issue();
    clockErrorUs = role.clockErrorUs();
  }

  boolean isUp() {
    return node != null && onStopped == null;
  }

  void note(Fact fact) {
    world.history.add(world.nowUs(), role.name(), 0, fact);
  }

  /** Starts the node and the programs, unless the node is there already. */
  void start() {
    if (node != null) {
      return;
    }
    note(Change.STARTED);
    startedUs = world.nowUs();
    Entropy entropy = world.entropy(role.name() + " run " + ++runs);
    var settings =
        new Engine.Settings(identity, computer.address(), "", world.peersOf(role), List.of());
    var time =
        new MachineTime(
            this::clockUs,
            () -> WALL_US + world.nowUs() + clockErrorUs,
            "boot " + bootedUs,
            startedUs - bootedUs + SECOND);
    var store = new InlineStore(disk.store, identity, time, entropy, world.plan.limits());
    drive = new Drive(store, disk, this::clockUs);
    node =
        new Switchboard(to ->
            new Engine(
                settings.during(time.asBoot()), disk.memory, entropy, effects(to), clockUs()));
    node.useStore(drive, identity.authority(), entropy);
    if (role.stays()) {
      node.stayIn(clockUs(), GROUP);
    }
    if (!role.name().equals(Strain.VAN)) {
      programs.attach();
    }
  }

  /** Stops the node politely. */
  void stop(Runnable then) {
    note(Change.STOPPING);
    onStopped = then;
    wake().stop(clockUs());
  }

  void kill() {
    end(Change.KILLED);
  }

  /**
   * Waits until no answer of the store is on its way, so that the history's order is the disk's.
   */
  void betweenJobs(Runnable action) {
    drive.betweenJobs(action);
  }

  /** Gives it a new credential, and returns the revocation of the old one. */
  byte[] reissue() {
    note(Change.REVOKED);
    byte[] revocation = EarlierAuthority.revoke(world.authority, role.name()).encode();
    identity = issue();
    return revocation;
  }

  private Identity issue() {
    return EarlierAuthority.issue(
        world.authority, role.name(), List.of(GROUP), world.entropy(role.name() + runs));
  }

  void forgetUptime() {
    bootedUs = world.nowUs();
  }

  private void end(Change how) {
    if (node != null) {
      node = null;
      onStopped = null;
      programs.detach();
      note(how);
      // Closing writes, which a dead process cannot.
      Disk.Image left = disk.image();
      drive.close();
      if (how == Change.KILLED) {
        disk.overwrite(left);
      }
    }
  }

  /** The node, for an input. */
  Switchboard wake() {
    dueUs = 0;
    return node;
  }

  long clockUs() {
    return world.nowUs() - startedUs;
  }

  @Override
  public void receive(long nowUs, Address from, byte[] datagram) {
    if (node != null) {
      wake().protocol().receive(clockUs(), from, datagram, datagram.length);
    }
  }

  @Override
  public long advance(long nowUs) {
    if (node != null && Math.min(dueUs, drive.dueUs()) <= clockUs()) {
      dueUs = node.advance(clockUs());
      if (onStopped instanceof Runnable then && node.hasStopped()) {
        // A stopping node does the jobs that are waiting, if its disk lets it.
        if (disk.works()) {
          drive.finish();
        }
        end(disk.works() ? Change.STOPPED : Change.KILLED);
        then.run();
      }
    }
    return node == null
        ? NEVER
        : startedUs + Math.min(Math.min(dueUs, drive.dueUs()), NEVER - startedUs);
  }

  private int openSends(String group) {
    return new Internals((Engine) node.protocol()).openSends(group);
  }

  private Effects effects(Switchboard.Listeners listeners) {
    Consumer<Event> events = world.network.safety.watch(this::openSends).andThen(listeners);
    return new Effects() {
      @Override
      public void transmit(Address to, byte[] datagram, int length) {
        computer.transmit(to, datagram, length);
      }

      @Override
      public void emit(Event event) {
        events.accept(event);
      }

      @Override
      public boolean hasRoom(String group) {
        return listeners.hasRoom().test(group);
      }

      @Override
      public void remember(Memory memory) {
        disk.memory = memory;
      }
    };
  }
}
