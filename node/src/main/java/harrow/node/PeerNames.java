package harrow.node;

import harrow.node.udp.Addresses;
import harrow.protocol.api.Address;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Looks up the peers that were given by name, each on a thread of its own, and again while one is
 * unreached. A valley that is cut off may have no DNS, and its nodes must start all the same.
 */
final class PeerNames implements AutoCloseable {
  /**
   * How long the start waits, so that a node does not make a view of one for want of an address.
   */
  private static final long FIRST_WAIT_MS = 1000;

  /** Half of what a heal may take. */
  private static final Duration GAP = Duration.ofSeconds(5);

  /** Whoever answers where a name led may be another node, so it is still looked up each minute. */
  private static final int GAPS_WHILE_REACHED = 12;

  /** Of one name. Overflow forgets the oldest. */
  private static final int MAX_FORMER = 8;

  private final Function<String, List<Address>> resolver;
  private final Duration gap;
  private final List<Thread> threads = new ArrayList<>();
  private final List<Address> first = new ArrayList<>();
  private final CompletableFuture<Predicate<List<Address>>> node = new CompletableFuture<>();

  private volatile Consumer<Address> forget = _ -> {};
  private int unresolved;

  PeerNames(List<String> names, Address listen, Consumer<String> warn) {
    this(names, warn, name -> resolve(name, listen), GAP);
  }

  PeerNames(
      List<String> names,
      Consumer<String> warn,
      Function<String, List<Address>> resolver,
      Duration gap) {
    this.resolver = resolver;
    this.gap = gap;
    List<CompletableFuture<List<Address>>> answers = new ArrayList<>();
    for (String name : names) {
      var answer = new CompletableFuture<List<Address>>();
      answers.add(answer.completeOnTimeout(List.of(), FIRST_WAIT_MS, TimeUnit.MILLISECONDS));
      threads.add(Thread.ofPlatform().name("peer-name").daemon().start(() -> run(name, answer)));
    }
    for (int i = 0; i < names.size(); i++) {
      List<Address> addresses = answers.get(i).join();
      first.addAll(addresses);
      if (addresses.isEmpty()) {
        unresolved++;
        warn.accept("the peer " + names.get(i) + " does not resolve; it will be tried again");
      }
    }
  }

  /** Every address of those that resolved in time for the start. A peer may be at any (R6). */
  List<Address> first() {
    return first;
  }

  /** How many did not. */
  int unresolved() {
    return unresolved;
  }

  /** From now on each name's addresses are given to that, which says whether any is reached. */
  void follow(Predicate<List<Address>> seek) {
    node.complete(seek);
  }

  /** That is given each address that a name has left, once its peer is reached at another. */
  void onLapse(Consumer<Address> forget) {
    this.forget = forget;
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private void run(String name, CompletableFuture<List<Address>> answer) {
    List<Address> addresses = resolver.apply(name);
    answer.complete(addresses);
    Predicate<List<Address>> seek = node.join();
    SequencedSet<Address> sought = new LinkedHashSet<>();
    try {
      for (long gaps = 1; ; gaps++) {
        boolean reached = !addresses.isEmpty() && seek.test(addresses);
        lapse(sought, addresses, reached);
        Thread.sleep(gap);
        if (!reached && (addresses.isEmpty() || !seek.test(addresses))) {
          addresses = resolver.apply(name);
        } else if (gaps % GAPS_WHILE_REACHED == 0) {
          List<Address> latest = resolver.apply(name);
          addresses = latest.isEmpty() ? addresses : latest;
        }
      }
    } catch (InterruptedException _) {
      // The node has stopped.
    }
  }

  /** Former addresses are kept until the latest is reached, since an answer of DNS may be wrong. */
  private void lapse(SequencedSet<Address> sought, List<Address> latest, boolean reached) {
    latest.forEach(sought::remove);
    while (sought.size() > (reached ? 0 : MAX_FORMER)) {
      forget.accept(sought.removeFirst());
    }
    sought.addAll(latest);
  }

  private static List<Address> resolve(String name, Address listen) {
    try {
      List<Address> all = Addresses.resolveAll(name);
      List<Address> usable = all.stream().filter(to -> Addresses.canSend(listen, to)).toList();
      // If none can be used they are dialled all the same, and the port logs why that fails.
      return usable.isEmpty() ? all : usable;
    } catch (UnknownHostException _) {
      return List.of();
    }
  }
}
