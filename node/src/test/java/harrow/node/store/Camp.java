package harrow.node.store;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.EarlierAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.protocol.api.Belonging;
import harrow.protocol.api.Bulk;
import harrow.protocol.api.Neighbour;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Seniority;
import harrow.store.Draft;
import harrow.store.GroupStorage;
import harrow.store.Kept;
import harrow.store.Limits;
import harrow.store.LiveRecord;
import harrow.store.RecordKind;
import harrow.store.Replica;
import harrow.store.Replicas;
import harrow.store.Storage;
import harrow.store.StorageFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Stores on real files, with a clock that the test turns and links that reorder and may lose
 * pieces.
 */
final class Camp implements AutoCloseable {
  static final String GROUP = "ops";
  static final long YEAR_US = 365 * 24 * 3600 * SECOND;

  final Entropy entropy;
  final CertificateAuthority ca;
  final Random random;
  Limits limits = Limits.DEFAULT;
  double loss;
  long nowUs;

  /** Each piece takes this long. */
  long stepUs = 50 * MS;

  Bulk.View view = new Bulk.View(1, List.of());

  private final Path directory;
  private final List<Node> nodes = new ArrayList<>();
  private final List<Runnable> inFlight = new ArrayList<>();
  private long lastLink;

  Camp(Path directory, long seed) {
    this.directory = directory;
    entropy = Entropy.seeded(seed);
    random = new Random(seed);
    ca = CertificateAuthority.create(entropy);
  }

  final class Node implements Replicas.Outputs {
    final Identity identity;
    final Path home;
    final List<String> warnings = new ArrayList<>();
    final Map<Neighbour, Node> links = new LinkedHashMap<>();
    long wallErrorUs;
    long bytesIn;
    boolean full;
    boolean slow;
    boolean hasOthersClocks;
    Kept.Summary summary = Kept.Summary.NONE;
    UnaryOperator<byte[]> tamper = UnaryOperator.identity();
    Consumer<byte[]> tap = _ -> {};
    Replicas replicas;
    SqliteStorage storage;
    private long barrier;
    private int boots;
    private boolean running;

    Node(Identity identity, long wallErrorUs) {
      this.identity = identity;
      this.wallErrorUs = wallErrorUs;
      home = directory.resolve(identity.name());
      start();
    }

    void start() {
      running = true;
      barrier = 0;
      hasOthersClocks = false;
      long startedUs = nowUs;
      MachineTime time =
          new MachineTime(
              () -> nowUs - startedUs,
              () -> 57 * YEAR_US + nowUs + wallErrorUs,
              "boot " + boots,
              startedUs);
      storage = new SqliteStorage(home, identity, entropy, time, warnings::add);
      replicas =
          new Replicas(
              identity, new Fallible(storage, () -> full, () -> slow), limits, this, warnings::add);
      report();
    }

    /** Like a kill, it saves nothing. */
    void kill() {
      List.copyOf(links.values()).forEach(other -> cut(this, other));
      storage.rollBack();
      running = false;
    }

    void reboot() {
      kill();
      boots++;
      start();
    }

    Path file() throws IOException {
      try (Stream<Path> files = Files.list(home)) {
        return files.filter(file -> file.toString().endsWith(".db")).findFirst().orElseThrow();
      }
    }

    <T> T with(Function<Replica, T> work) {
      List<T> result = new ArrayList<>();
      replicas
          .transact(() -> result.add(work.apply(replicas.of(GROUP))))
          .ifPresent(reason -> {
            throw new StorageFailure(reason, null);
          });
      return result.getFirst();
    }

    void tell(Consumer<Replica> work) {
      replicas.transact(() -> work.accept(replicas.of(GROUP)));
    }

    /** Puts a value whose live message goes nowhere. */
    LiveRecord put(Draft draft) {
      return with(replica -> {
        replica.announce();
        return replica.put(draft, 0);
      });
    }

    LiveRecord put(String key, String text) {
      return put(draft(key, text));
    }

    void putMany(String prefix, int count, String text) {
      tell(replica ->
          IntStream.range(0, count).forEach(i -> replica.put(draft(prefix + i, text), 0)));
      tell(Replica::announce);
    }

    /** It has known that device, and no other, to belong for so long. */
    void hasKnown(String device, long forUs) {
      var join = new Seniority.Join(0, 1, nowUs - forUs, true);
      var seniority = new Seniority(Map.of(device, join), 0, Set.of());
      var belonging = new Belonging(Map.of(device, 0), Set.of(), new LinkedHashMap<>(), seniority);
      tell(replica -> replica.kept().onBelonging(belonging));
    }

    /** All of it, as read by a watcher that has waited since this run's first page. */
    Replica.Page page() {
      Replica.Page page = with(replica -> replica.read(0, Long.MAX_VALUE, barrier, _ -> true));
      barrier = page.barrier();
      return page;
    }

    Map<String, String> values() {
      Map<String, String> values = new TreeMap<>();
      for (Replica.Value value : page().values()) {
        Draft draft = value.record().draft();
        if (!value.dropped() && !value.record().erased() && !draft.clear()) {
          values.put(draft.key(), new String(draft.payload().bytes(), UTF_8));
        }
      }
      return values;
    }

    private void report() {
      tell(replica -> replica.onNeighbours(view, List.copyOf(links.keySet())));
    }

    @Override
    public void send(String group, long neighbour, int topic, List<byte[]> pieces) {
      links.forEach((link, to) -> {
        for (byte[] piece : link.id() == neighbour ? pieces : List.<byte[]>of()) {
          to.bytesIn += piece.length;
          to.tap.accept(piece);
          if (random.nextDouble() >= loss) {
            inFlight.add(() -> to.tell(replica -> replica.onPiece(neighbour, tamper.apply(piece))));
          }
        }
      });
    }

    @Override
    public void detour(String group, Set<String> members) {
      nodes.stream()
          .filter(other -> members.contains(other.identity.name()))
          .forEach(other -> inFlight.add(() -> link(this, other)));
    }

    @Override
    public void changed(String group) {}

    @Override
    public void kept(String group, Kept.Summary latest) {
      summary = latest;
    }

    @Override
    public void hasClocks(String group, long membership) {}

    @Override
    public void hasOthersClocks(String group, long membership) {
      hasOthersClocks = true;
    }
  }

  /** A disk that takes no changes while it is full. */
  private record Fallible(
      SqliteStorage disk, BooleanSupplier full, BooleanSupplier slow, long[] committed)
      implements Storage {
    Fallible(SqliteStorage disk, BooleanSupplier full, BooleanSupplier slow) {
      this(disk, full, slow, new long[1]);
    }

    @Override
    public boolean isSlow() {
      return slow.getAsBoolean();
    }

    @Override
    public void commit() {
      if (!disk.database.isWriting()) {
        disk.commit();
        return;
      }
      long fingerprint = disk.of(GROUP).fingerprint(RecordKind.VALUE.range());
      if (full.getAsBoolean() && fingerprint != committed[0]) {
        throw new StorageFailure("the disk is full", null);
      }
      disk.commit();
      committed[0] = fingerprint;
    }

    @Override
    public long nowUs() {
      return disk.nowUs();
    }

    @Override
    public long wallUs() {
      return disk.wallUs();
    }

    @Override
    public List<String> groups() {
      return disk.groups();
    }

    @Override
    public GroupStorage of(String group) {
      return disk.of(group);
    }

    @Override
    public long replacements() {
      return disk.replacements();
    }

    @Override
    public String damage() {
      return disk.damage();
    }

    @Override
    public boolean hasRoom() {
      return disk.damage() == null;
    }

    @Override
    public void rollBack() {
      disk.rollBack();
    }
  }

  static Draft draft(String key, String text) {
    return expiring(key, text, Draft.FOR_EVER);
  }

  static Draft expiring(String key, String text, long lifetimeS) {
    return new Draft(key, new Payload(text.getBytes(UTF_8), true), false, lifetimeS);
  }

  static Draft clearing(String key) {
    return new Draft(key, new Payload(new byte[0], true), true, Draft.FOR_EVER);
  }

  List<Node> nodes() {
    return nodes;
  }

  Node node(String name) {
    return node(name, 0);
  }

  Node node(String name, long wallErrorUs) {
    return node(EarlierAuthority.issue(ca, name, List.of(GROUP), entropy), wallErrorUs);
  }

  Node node(Identity identity, long wallErrorUs) {
    nodes.add(new Node(identity, wallErrorUs));
    return nodes.getLast();
  }

  /** Links each to the next. */
  void link(Node... chain) {
    link(Neighbour.Way.SLOW, chain);
  }

  void link(Neighbour.Way way, Node... chain) {
    for (int i = 1; i < chain.length; i++) {
      Node one = chain[i - 1];
      Node other = chain[i];
      if (!one.links.containsValue(other)) {
        one.links.put(new Neighbour(++lastLink, other.identity.name(), way), other);
        other.links.put(new Neighbour(lastLink, one.identity.name(), way), one);
        one.report();
        other.report();
      }
    }
  }

  /** All running nodes move to a new view, with the links that they have. */
  void nextView() {
    nextView(nodes.stream().filter(node -> node.running).toList());
  }

  void nextView(List<Node> members) {
    view =
        new Bulk.View(view.id() + 1, members.stream().map(node -> node.identity.name()).toList());
    members.forEach(Node::report);
  }

  void cut(Node one, Node other) {
    one.links.values().remove(other);
    other.links.values().remove(one);
    one.report();
    other.report();
  }

  /** Long enough for any exchange that loses nothing. */
  void settle() {
    runFor(9 * SECOND);
  }

  void runFor(long durationUs) {
    for (long endUs = nowUs + durationUs; nowUs < endUs; nowUs += stepUs) {
      List<Runnable> arrivals = new ArrayList<>(inFlight);
      inFlight.clear();
      Collections.shuffle(arrivals, random);
      arrivals.forEach(Runnable::run);
      nodes.stream().filter(node -> node.running).forEach(node -> node.replicas.advance());
    }
  }

  /** The bytes that all have received since this was last asked. */
  long takeTraffic() {
    long bytes = nodes.stream().mapToLong(node -> node.bytesIn).sum();
    nodes.forEach(node -> node.bytesIn = 0);
    return bytes;
  }

  @Override
  public void close() {
    nodes.forEach(node -> node.storage.rollBack());
  }
}
