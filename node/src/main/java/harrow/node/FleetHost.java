package harrow.node;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.Credential;
import harrow.crypto.CredentialException;
import harrow.crypto.Identity;
import harrow.node.clients.Switchboard;
import harrow.node.fleet.Agent;
import harrow.node.fleet.AssignmentFiles;
import harrow.node.fleet.Assignments;
import harrow.node.fleet.FleetList;
import harrow.node.fleet.Host;
import harrow.node.settings.FleetOptions;
import harrow.node.settings.Settings;
import harrow.node.state.NamedGroups;
import harrow.node.state.StateDirectory;
import harrow.node.trouble.Trouble;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives the fleet's {@link Agent} its turns on the loop, and a disk that the loop never awaits. */
final class FleetHost implements Host {
  /** The alarm stands still while the machine is suspended, so no wait is longer. */
  private static final long LONGEST_WAIT_US = 60 * SECOND;

  private final Switchboard switchboard;
  private final OwnCredential credential;
  private final StateDirectory state;
  private final NamedGroups named;
  private final Consumer<LongConsumer> loop;
  private final Log log;
  private final AssignmentFiles files;
  private final @Nullable Path list;
  private final ScheduledThreadPoolExecutor alarms =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("fleet").daemon().factory());

  /** It is null, and nothing here runs, unless the settings make the node part of a fleet. */
  private final @Nullable Agent agent;

  private Supplier<List<Trouble>> troubles = List::of;
  private Future<?> alarm = CompletableFuture.completedFuture(null);

  /** Until it begins, the loop cannot be asked for a turn. */
  private boolean awaitsTurn = true;

  FleetHost(
      Settings settings,
      Switchboard switchboard,
      OwnCredential credential,
      StateDirectory state,
      NamedGroups named,
      Consumer<LongConsumer> loop,
      Log log) {
    this.switchboard = switchboard;
    this.credential = credential;
    this.state = state;
    this.named = named;
    this.loop = loop;
    this.log = log;
    alarms.setRemoveOnCancelPolicy(true);
    files =
        new AssignmentFiles(settings.state(), settings.spares(), settings.identity(), log::warn);
    FleetOptions fleet = settings.fleet();
    list = fleet.list();
    agent =
        fleet.group().isEmpty() && fleet.list() == null
            ? null
            : new Agent(
                this,
                fleet.group(),
                fleet.coordinators(),
                fleet.group().isEmpty() ? AssignmentFiles.Found.NOTHING : files.load(),
                fleet.list() instanceof Path file ? read(file, log) : null);
  }

  private static FleetList read(Path file, Log log) {
    try {
      return FleetList.read(file);
    } catch (IOException e) {
      log.warn("this coordinator visits no site by itself: " + e.getMessage());
      return new FleetList(List.of());
    }
  }

  /** Takes up what earlier runs have obeyed. It comes before any join. */
  void start(long nowUs, List<String> settings) {
    if (agent != null) {
      agent.start(nowUs, settings);
    }
  }

  /** See {@link Agent#groupsGiven}. */
  List<String> groupsGiven(List<String> settings) {
    wake();
    return agent == null ? settings : agent.groupsGiven(settings);
  }

  @Override
  public void readList() {
    if (list instanceof Path file && agent instanceof Agent present) {
      Runnable read =
          () -> {
            try {
              FleetList latest = FleetList.read(file);
              loop.accept(_ -> present.follow(latest));
            } catch (IOException e) {
              log.warn("this coordinator goes on with its earlier list: " + e.getMessage());
            }
          };
      Thread.ofPlatform().name("fleet-list").daemon().start(read);
    }
  }

  /** The loop is about to run. */
  void begin(Supplier<List<Trouble>> ofNode) {
    troubles = ofNode;
    awaitsTurn = false;
    wake();
  }

  @Override
  public void wake() {
    if (!awaitsTurn && agent instanceof Agent present) {
      awaitsTurn = true;
      loop.accept(nowUs -> turn(nowUs, present));
    }
  }

  private void turn(long nowUs, Agent present) {
    awaitsTurn = false;
    long waitUs = Math.min(present.advance(nowUs), nowUs + LONGEST_WAIT_US) - nowUs;
    alarm.cancel(false);
    alarm = alarms.schedule(() -> loop.accept(_ -> wake()), waitUs, TimeUnit.MICROSECONDS);
  }

  @Override
  public void noteNamed(List<String> groups) {
    named.replace(groups);
  }

  @Override
  public void save(Assignments assignments, Consumer<String> done) {
    Consumer<String> answer = failure -> loop.accept(_ -> done.accept(failure));
    state.whenSaved(saved -> {
      if (saved) {
        Thread.ofPlatform().name("assignments").daemon().start(() -> write(assignments, answer));
      } else {
        answer.accept("its disk is full, or does not answer");
      }
    });
  }

  private void write(Assignments assignments, Consumer<String> answer) {
    try {
      files.save(assignments);
      answer.accept("");
    } catch (CredentialException e) {
      answer.accept(String.valueOf(e.getMessage()));
    }
  }

  @Override
  public Switchboard switchboard() {
    return switchboard;
  }

  @Override
  public Identity identity() {
    return credential.identity();
  }

  @Override
  public void widen(long nowUs, Credential wider) {
    credential.widen(nowUs, wider);
  }

  @Override
  public List<String> troubles() {
    return troubles.get().stream().map(Trouble::text).toList();
  }

  @Override
  public void log(String line) {
    log.info(line);
  }
}
