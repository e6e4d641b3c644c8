package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Three sites of two, 150 ms apart, whose uplinks carry 128 kbit/s outwards and queue for 2 s. */
class LargeMessageTest {
  private static final long BYTES_PER_S = 16_000;
  private static final long QUEUE_US = 2 * SECOND;
  private static final long WAY_US = 75 * MS;

  private record Queued(long dueUs, Mesh.Datagram datagram) {}

  @Test
  void aLargeMessageFromEachSiteEndsNoView() {
    assertThat(IntStream.rangeClosed(1, 3).filter(seed -> endsTheView(seed, 64 << 10)))
        .as("seeds whose view ended")
        .isEmpty();
  }

  @Test
  void norDoesASmallOne() {
    assertThat(endsTheView(1, 100)).isFalse();
  }

  /** The thin queue is the receiver's, and the sender's uplink has shown itself fast. */
  @Test
  void norDoesOneFromASiteThatHasSentFastToAnother() {
    assertThat(IntStream.rangeClosed(1, 3).filter(seed -> endsTheFieldsView(seed, 12 * SECOND)))
        .as("seeds whose view ended")
        .isEmpty();
  }

  @Test
  void norDoesOneJustAfterAChangeOfView() {
    assertThat(IntStream.rangeClosed(1, 3).filter(seed -> endsTheFieldsView(seed, 0)))
        .as("seeds whose view ended")
        .isEmpty();
  }

  @Test
  void evenIfThatWasInItsOwnGroup() {
    assertThat(
            IntStream.rangeClosed(1, 3)
                .filter(seed -> endsTheFieldsView(seed, 0, GROUP, BYTES_PER_S)))
        .as("seeds whose view ended")
        .isEmpty();
  }

  /** The sender is the root, a site's head or neither, and its own uplink is the thin one. */
  @Test
  void norDoesOneOutOfAThinSiteJustAfterAJoin() {
    assertThat(IntStream.range(0, 6).filter(LargeMessageTest::endsTheViewAfterAJoin))
        .as("senders whose view ended")
        .isEmpty();
  }

  private static boolean endsTheViewAfterAJoin(int sender) {
    Mesh mesh = new Mesh(1, MS);
    List<Host> hosts = new ArrayList<>(sitesOfTwo(mesh, 3));
    hosts.add(mesh.start(mesh.enrol("late", GROUP), "site-0"));
    Queue<Queued> queued = throttle(mesh, hosts);
    run(mesh, queued, 20 * SECOND);
    hosts.getLast().join(GROUP);
    run(mesh, queued, 3 * SECOND);
    mesh.awaitView(0, hosts);
    hosts.forEach(Host::forgetEvents);
    hosts.get(sender).send(GROUP, "x".repeat(60_000));
    run(mesh, queued, 15 * SECOND);

    return hosts.stream().anyMatch(host -> !host.all(Event.Rekeying.class).isEmpty());
  }

  @Test
  void norDoesOneIntoTheThinnestWayIn() {
    assertThat(
            IntStream.rangeClosed(1, 3)
                .filter(seed -> endsTheFieldsView(seed, 12 * SECOND, "fast", 8_000)))
        .as("seeds whose view ended")
        .isEmpty();
  }

  /** It takes 4 s to go up, and with couriers little more to come down. */
  @Test
  @OpenBug(id = "B94", failsWith = "seeds that took over 10 s")
  void oneAmongFiveSitesHoldsNoSendUpForLong() {
    assertThat(IntStream.rangeClosed(1, 4).filter(LargeMessageTest::holdsASendUp))
        .as("seeds that took over 10 s")
        .isEmpty();
  }

  private static boolean holdsASendUp(int seed) {
    Mesh mesh = new Mesh(seed, MS);
    List<Host> hosts = sitesOfTwo(mesh, 5);
    Queue<Queued> queued = throttle(mesh, hosts);
    run(mesh, queued, 50 * SECOND);
    Host sender = hosts.get(2 * seed);
    sender.send(GROUP, "x".repeat(64 << 10));
    sender.send(GROUP, "behind it");
    run(mesh, queued, 10 * SECOND);

    return sender.results().size() < 2;
  }

  private static List<Host> sitesOfTwo(Mesh mesh, int sites) {
    return IntStream.range(0, 2 * sites)
        .mapToObj(i -> mesh.start(mesh.enrol("n" + i, GROUP), "site-" + i / 2).join(GROUP))
        .toList();
  }

  @Test
  void norDoesOneFromEachOfSixNeighboursWithUnlikeGrants() {
    assertThat(IntStream.rangeClosed(1, 2).filter(seed -> endsATeamsView(seed, true)))
        .as("seeds whose view ended")
        .isEmpty();
  }

  @Test
  @OpenBug(id = "B94", failsWith = "seeds whose view ended")
  void evenIfNoneOfThemHasMetTheLimitYet() {
    assertThat(IntStream.rangeClosed(1, 2).filter(seed -> endsATeamsView(seed, false)))
        .as("seeds whose view ended")
        .isEmpty();
  }

  /**
   * Only the ways into two field sites are thin. Another group of the sender's changes its view.
   */
  private static boolean endsTheFieldsView(int seed, long calmUs) {
    return endsTheFieldsView(seed, calmUs, "fast", BYTES_PER_S);
  }

  private static boolean endsTheFieldsView(int seed, long calmUs, String changing, long rate) {
    Mesh mesh = new Mesh(seed, 40 * MS);
    Host hq = mesh.start(mesh.enrol("hq", GROUP, "fast"), "hq").join(GROUP).join("fast");
    Host depot = mesh.start(mesh.enrol("depot", "fast"), "depot").join("fast");
    Host late = mesh.start(mesh.enrol("late", changing), "depot");
    List<Host> field =
        List.of("f1", "f2").stream()
            .map(name -> mesh.start(mesh.enrol(name, GROUP), name).join(GROUP))
            .toList();
    Queue<Queued> queued = new PriorityQueue<>(Comparator.comparingLong(Queued::dueUs));
    Map<Address, Long> freeUs = new HashMap<>();
    mesh.sever(field.getFirst(), field.getLast());
    for (Host host : field) {
      freeUs.put(host.address(), 0L);
      List.of(hq, depot, late).forEach(other -> mesh.sever(host, other));
    }
    mesh.eavesdrop(sent -> {
      if (freeUs.get(sent.to()) instanceof Long free) {
        if (free < mesh.nowUs() + QUEUE_US) {
          long leavesUs = Math.max(free, mesh.nowUs()) + (sent.bytes().length + 28) * SECOND / rate;
          freeUs.put(sent.to(), leavesUs);
          queued.add(new Queued(leavesUs + 40 * MS, sent));
        }
      } else if (freeUs.containsKey(sent.from())) {
        queued.add(new Queued(mesh.nowUs() + 40 * MS, sent));
      }
    });
    run(mesh, queued, 20 * SECOND);
    for (int i = 0; i < 30; i++) {
      hq.send("fast", "x".repeat(50_000));
    }
    run(mesh, queued, 15 * SECOND);
    late.join(changing);
    run(mesh, queued, 2 * SECOND + calmUs);
    List<Host> members = new ArrayList<>(field);
    members.addAll(late.isIn(GROUP) ? List.of(hq, late) : List.of(hq));
    mesh.awaitView(0, members);
    field.forEach(Host::forgetEvents);
    hq.send(GROUP, "x".repeat(60_000));
    run(mesh, queued, 20 * SECOND);

    return field.stream().anyMatch(host -> !host.all(Event.Rekeying.class).isEmpty());
  }

  private static boolean endsTheView(int seed, int bytes) {
    Mesh mesh = new Mesh(seed, MS);
    List<Host> hosts = sitesOfTwo(mesh, 3);
    Queue<Queued> queued = throttle(mesh, hosts);
    run(mesh, queued, 50 * SECOND);
    mesh.awaitView(0, hosts);
    hosts.forEach(Host::forgetEvents);
    List.of(0, 2, 4).forEach(i -> hosts.get(i).send(GROUP, "x".repeat(bytes)));
    run(mesh, queued, 20 * SECOND);

    return hosts.stream().anyMatch(host -> !host.all(Event.Rekeying.class).isEmpty());
  }

  /** Each is granted a group of its own, and so believes no neighbour's news of the uplink (D6). */
  private static boolean endsATeamsView(int seed, boolean oneFirst) {
    Mesh mesh = new Mesh(seed, MS);
    Host hq = mesh.start(mesh.enrol("hq", "*"), "hq").join(GROUP);
    List<Host> field = new ArrayList<>();
    for (int i = 0; i < 6; i++) {
      String team = "n" + i;
      field.add(mesh.start(mesh.enrol(team, GROUP, team), "field").join(GROUP).join(team));
      hq.join(team);
    }
    List<Host> hosts = Stream.concat(Stream.of(hq), field.stream()).toList();
    Queue<Queued> queued = throttle(mesh, hosts);
    run(mesh, queued, 150 * SECOND);
    if (oneFirst) {
      field.getFirst().send("n0", "x".repeat(30_000));
      run(mesh, queued, 12 * SECOND);
    }
    mesh.awaitView(0, hosts);
    hq.forgetEvents();
    field.forEach(host -> host.send(host.name(), "x".repeat(30_000)));
    run(mesh, queued, 30 * SECOND);

    return !hq.all(Event.Rekeying.class).isEmpty();
  }

  /** Has all that leaves a site pass through its queue. */
  private static Queue<Queued> throttle(Mesh mesh, List<Host> hosts) {
    Map<Address, String> sites = new HashMap<>();
    hosts.forEach(host -> sites.put(host.address(), host.contact().site()));
    for (Host one : hosts) {
      hosts.stream()
          .filter(other -> !other.contact().site().equals(one.contact().site()))
          .forEach(other -> mesh.sever(one, other));
    }
    Queue<Queued> queued = new PriorityQueue<>(Comparator.comparingLong(Queued::dueUs));
    Map<String, Long> freeUs = new HashMap<>();
    mesh.eavesdrop(sent -> {
      String site = sites.get(sent.from());
      long startUs = Math.max(freeUs.getOrDefault(site, 0L), mesh.nowUs());
      if (!site.equals(sites.get(sent.to())) && startUs < mesh.nowUs() + QUEUE_US) {
        freeUs.put(site, startUs + (sent.bytes().length + 28) * SECOND / BYTES_PER_S);
        queued.add(new Queued(freeUs.get(site) + WAY_US, sent));
      }
    });
    return queued;
  }

  private static void run(Mesh mesh, Queue<Queued> queued, long durationUs) {
    for (long endUs = mesh.nowUs() + durationUs; mesh.nowUs() < endUs; mesh.runFor(2 * MS)) {
      while (!queued.isEmpty() && queued.element().dueUs <= mesh.nowUs()) {
        mesh.inject(queued.remove().datagram);
      }
    }
  }
}
