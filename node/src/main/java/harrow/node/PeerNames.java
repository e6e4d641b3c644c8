package harrow.node;

import harrow.node.udp.Addresses;
import harrow.protocol.api.Address;
import java.net.UnknownHostException;
import java.security.Security;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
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

  private final Function<String, List<Address>> resolver;
  private final Duration gap;
  private final List<Thread> threads = new ArrayList<>();
  private final List<Address> first = new ArrayList<>();
  private final CompletableFuture<Predicate<Address>> node = new CompletableFuture<>();

  PeerNames(List<String> names, Consumer<String> warn) {
    this(names, warn, PeerNames::resolve, GAP);
  }

  PeerNames(
      List<String> names,
      Consumer<String> warn,
      Function<String, List<Address>> resolver,
      Duration gap) {
    this.resolver = resolver;
    this.gap = gap;
    List<CompletableFuture<Optional<Address>>> answers = new ArrayList<>();
    for (String name : names) {
      var answer = new CompletableFuture<Optional<Address>>();
      answers.add(answer.completeOnTimeout(Optional.empty(), FIRST_WAIT_MS, TimeUnit.MILLISECONDS));
      threads.add(Thread.ofPlatform().name("peer-name").daemon().start(() -> run(name, answer)));
    }
    for (int i = 0; i < names.size(); i++) {
      String unresolved = "the peer " + names.get(i) + " does not resolve; it will be tried again";
      answers.get(i).join().ifPresentOrElse(first::add, () -> warn.accept(unresolved));
    }
  }

  /** Those that resolved in time for the start. */
  List<Address> first() {
    return first;
  }

  /** From now on every address is given to that, which says whether the node has reached it. */
  void follow(Predicate<Address> seek) {
    node.complete(seek);
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
  }

  private void run(String name, CompletableFuture<Optional<Address>> answer) {
    Optional<Address> address = resolver.apply(name).stream().findFirst();
    answer.complete(address);
    Predicate<Address> seek = node.join();
    try {
      for (long gaps = 1; ; gaps++) {
        boolean reached = address.filter(seek).isPresent();
        Thread.sleep(gap);
        if (!reached && address.filter(seek).isEmpty()) {
          address = next(resolver.apply(name), address);
        } else if (gaps % GAPS_WHILE_REACHED == 0) {
          List<Address> latest = resolver.apply(name);
          if (!latest.isEmpty() && address.filter(latest::contains).isEmpty()) {
            address = Optional.of(latest.getFirst());
          }
        }
      }
    } catch (InterruptedException _) {
      // The node has stopped.
    }
  }

  /** A name's addresses take turns until one is reached. */
  private static Optional<Address> next(List<Address> all, Optional<Address> last) {
    return all.isEmpty()
        ? Optional.empty()
        : Optional.of(all.get((last.map(all::indexOf).orElse(-1) + 1) % all.size()));
  }

  private static List<Address> resolve(String name) {
    // The JDK would keep an answer for 30 s, and a failure for 10 s.
    Security.setProperty("networkaddress.cache.ttl", "0");
    Security.setProperty("networkaddress.cache.negative.ttl", "0");
    try {
      return Addresses.resolveAll(name);
    } catch (UnknownHostException _) {
      return List.of();
    }
  }
}
