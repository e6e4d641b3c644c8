package harrow.lab.real;

import harrow.crypto.BundleFiles;
import harrow.crypto.CredentialFiles;
import harrow.crypto.Identity;
import harrow.lab.direct.Application;
import harrow.lab.linux.Proc;
import harrow.lab.linux.Threads;
import harrow.lab.plan.Enrolment;
import harrow.lab.plan.Plan;
import harrow.lab.scenario.Action;
import harrow.lab.scenario.Disk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;

/** The node processes of this machine, with their files and the threads that read them. */
final class Fleet implements AutoCloseable {
  private static final int NODES_PER_READER = 64;

  private final Setting setting;
  private final Map<Integer, NodeProcess> processes = new HashMap<>();
  private final Map<Integer, WallClock> clocks = new HashMap<>();
  private final List<Reader> readers = new ArrayList<>();

  // A node dies with the thread that started it, so this one lasts for the whole run.
  private final ExecutorService spawner =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("spawner").daemon().factory());

  Fleet(Setting setting) throws IOException {
    this.setting = setting;
    Threads.takePrecedence();
    spawner.execute(Threads::yieldPrecedence);
    Files.createDirectories(setting.logs());
    for (int i = 0; i < Math.ceilDiv(setting.local().size(), NODES_PER_READER); i++) {
      readers.add(new Reader(i, setting.tickUs()));
    }
    enrol();
    Optional<Path> faketime = movesClocks() ? WallClock.findLibrary() : Optional.empty();
    for (int index : setting.local()) {
      Plan.Node node = setting.plan().nodes().get(index);
      NodeFiles files = files(index);
      ProcessBuilder command =
          setting
              .command()
              .of(node, setting.plan().scenario().routed(), setting.endpoints(), files);
      if (faketime.isPresent()) {
        WallClock clock = new WallClock(faketime.get(), files.clock());
        command.environment().putAll(clock.environment());
        clocks.put(index, clock);
      }
      Path log = setting.logs().resolve(node.name() + ".log");
      Files.deleteIfExists(log);
      processes.put(
          index, new NodeProcess(command, files, log, readers.get(index % readers.size())));
    }
  }

  NodeProcess process(int node) {
    return Objects.requireNonNull(processes.get(node), "not a node of this machine");
  }

  void start(int node, Disk disk, Application application) {
    process(node).start(disk, application, spawner);
  }

  void setClock(int node, long offsetUs) {
    WallClock clock = clocks.get(node);
    if (clock != null) {
      clock.setOffset(offsetUs);
    }
  }

  void snapshotDisks() {
    if (anyEvent(action -> action instanceof Action.Crash crash && crash.disk() == Disk.STALE)) {
      try {
        for (int node : setting.local()) {
          files(node).snapshot();
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  boolean anyFailed() {
    return processes.values().stream().anyMatch(NodeProcess::hasFailed);
  }

  Map<Integer, Proc.Usage> usage() {
    Map<Integer, Proc.Usage> usage = new HashMap<>();
    processes.forEach((node, process) -> usage.put(node, process.usage()));
    return usage;
  }

  Histogram takeReadRoundsUs() {
    Histogram all = new Histogram(2);
    readers.forEach(reader -> all.add(reader.takeRoundsUs()));
    return all;
  }

  List<String> notApplied() {
    return movesClocks() && clocks.isEmpty()
        ? List.of("clock events: install libfaketime to apply them")
        : List.of();
  }

  @Override
  public void close() {
    processes.values().forEach(NodeProcess::kill);
    readers.forEach(Reader::close);
    spawner.close();
  }

  private NodeFiles files(int node) {
    return new NodeFiles(setting.scratch().resolve(Integer.toString(node)));
  }

  private void enrol() throws IOException {
    List<Identity> identities = Enrolment.of(setting.plan());
    List<Path> directories = new ArrayList<>();
    for (int index : setting.local()) {
      directories.add(files(index).credentials());
      CredentialFiles.saveIdentity(directories.getLast(), identities.get(index));
    }
    if (setting.plan().scenario().preload()) {
      BundleFiles.savePeers(directories, identities.getFirst().peers());
    }
  }

  private boolean movesClocks() {
    return anyEvent(action -> action instanceof Action.Clock);
  }

  private boolean anyEvent(Predicate<Action> test) {
    return setting.plan().scenario().events().stream().anyMatch(event -> test.test(event.action()));
  }
}
