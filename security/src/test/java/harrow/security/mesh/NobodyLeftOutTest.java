package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Decline;
import harrow.protocol.frame.TreeFrame.Attach;
import harrow.protocol.frame.TreeFrame.Check;
import harrow.protocol.frame.TreeFrame.Detach;
import harrow.protocol.frame.TreeFrame.Hello;
import harrow.protocol.frame.TreeFrame.Lead;
import harrow.protocol.frame.TreeFrame.Place;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.frame.TreeFrame.Sighted;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B62: a member that can be reached throughout is in every view of its side. */
@Tag("long")
class NobodyLeftOutTest {
  private static final int EACH = 4;

  /** The root has gone, and another head says so before this one has noticed. */
  @Test
  void anInvitedMemberStaysWithItsInviter() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = mesh.sites(3, 1, 20 * SECOND);
    Host inviter = hosts.get(1);
    Host invited = hosts.get(2);
    List<Frame> heard = new ArrayList<>();
    new Implant(inviter).record(heard, _ -> true);

    hosts.getFirst().freeze(true);
    new Implant(invited)
        .hear(inviter, new Hello(GROUP, new Place(List.of(inviter.rank()), false), true));
    mesh.awaitView(5 * SECOND, List.of(inviter, invited));

    assertThat(heard).contains(new Attach(GROUP)).doesNotContain(new Detach(GROUP));
  }

  /** B1082: it had replied that it hung from the root, whose loss it had yet to notice. */
  @Test
  void aNewRootWaitsForOneThatWasSureOfTheOld() {
    Mesh mesh = new Mesh(1, MS).withCrossings(20 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(2, 3, 20 * SECOND));
    List.of(hosts.removeLast(), hosts.removeLast()).forEach(host -> host.leave(GROUP));
    mesh.runFor(10 * SECOND);
    Host root = hosts.removeFirst();
    Host heir = hosts.getFirst();
    Host far = hosts.getLast();
    List<Frame> heard = new ArrayList<>();
    new Implant(far).record(heard, _ -> true);
    Implant atHeir = new Implant(heir);
    List<Frame> late = new ArrayList<>();
    atHeir.tamper((from, frame) ->
        from.equals(far.contact().name()) && late.add(frame) ? List.of() : List.of(frame));
    int views = heir.all(Event.View.class).size();

    root.freeze(true);
    mesh.await(5 * SECOND, "an invitation", () -> heard.stream().anyMatch(Hello.class::isInstance));
    Place stale = new Place(List.of(root.rank(), far.rank()), true);
    atHeir.hear(far, new Hello(GROUP, stale, false, 5000));
    mesh.await(5 * SECOND, "the verdict", heir.internals().links().to(root.contact())::isDown);
    mesh.runFor(100 * MS);
    atHeir.tamper((_, frame) -> List.of(frame));
    late.forEach(frame -> atHeir.hear(far, frame));
    mesh.awaitView(5 * SECOND, hosts);

    assertThat(heir.all(Event.View.class).size() - views).as("views for one crash").isOne();
  }

  /** Its reply is no sign that it is still there. */
  @Test
  void butNotForLongIfThatIsLostToo() {
    Mesh mesh = new Mesh(1, 150 * MS);
    List<Host> hosts = mesh.sites(3, 1, 20 * SECOND);
    Host root = hosts.getFirst();
    Host heir = hosts.get(1);
    Host far = hosts.getLast();
    new Implant(far).tamper((_, _) -> List.of());
    Implant atHeir = new Implant(heir);
    atHeir.tamper((_, _) -> List.of());

    root.freeze(true);
    Place stale = new Place(List.of(root.rank(), far.rank()), true);
    for (int step = 0; !heir.internals().links().to(root.contact()).isDown(); step++) {
      assertThat(step).as("steps until the verdict").isLessThan(500);
      atHeir.hear(far, new Hello(GROUP, stale, false, 5000));
      mesh.runFor(10 * MS);
    }
    far.freeze(true);

    mesh.awaitView(SECOND, List.of(heir));
  }

  /** One leave begins a roll call, and a head's own comes that much later. */
  @ParameterizedTest
  @ValueSource(ints = {10, 20, 30, 40, 50, 60, 70})
  void aHeadLeavesDuringARollCall(int laterMs) {
    Mesh mesh = new Mesh(1, 10 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(3, EACH, 10 * SECOND));
    Host head = hosts.remove(EACH);
    hosts.forEach(Host::forgetEvents);

    hosts.remove(1).leave(GROUP);
    mesh.runFor(laterMs * MS);
    head.leave(GROUP);

    assertInEveryView(mesh, hosts);
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 50, 100, 150, 200, 280})
  void aHeadCrashesBeforeItsFirstReport(int delayMs) {
    Mesh mesh = new Mesh(1, delayMs * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(3, EACH, 20 * SECOND));
    Host head = hosts.get(EACH);
    new Implant(hosts.getFirst())
        .tamper((from, frame) ->
            from.equals(head.name()) && frame instanceof Report ? List.of() : List.of(frame));
    hosts.remove(1).leave(GROUP);
    mesh.awaitView(5 * SECOND, hosts);
    mesh.runFor(SECOND);
    hosts.forEach(Host::forgetEvents);

    head.freeze(true);
    hosts.remove(head);
    hosts.getFirst().send(GROUP, "so that the root notices first");

    assertInEveryView(mesh, hosts);
  }

  /** The one that restarts heads a tree of its own, and outranks the head's other orphans. */
  @ParameterizedTest
  @ValueSource(ints = {0, 200, 400, 600, 800, 1000})
  void aMemberRestartsAsItsHeadCrashes(int laterMs) {
    Mesh mesh = new Mesh(1, 280 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(3, EACH, 20 * SECOND));
    hosts.forEach(Host::forgetEvents);
    hosts.remove(EACH).freeze(true);
    mesh.runFor(laterMs * MS);
    Host restarted = hosts.remove(EACH);
    restarted.restart(restarted.disk()).join(GROUP);
    mesh.runFor(10 * SECOND);
    assertThat(hosts.stream().flatMap(host -> host.all(Event.View.class).stream()))
        .isNotEmpty()
        .allMatch(view -> view.members().size() >= hosts.size());
  }

  /** The pieces of its old tree find it one by one, and it has been alone for a while by then. */
  @Test
  void aRootThatHasJustJoinedGathersFirst() {
    Mesh mesh = new Mesh(1, 10 * MS);
    List<Host> hosts = mesh.sites(3, 1, 10 * SECOND);
    Host root = hosts.getFirst();
    List<Host> pieces = hosts.subList(1, 3);
    root.leave(GROUP);
    mesh.sever(pieces.getFirst(), pieces.getLast());
    mesh.runFor(20 * SECOND);
    List<Implant> hands = pieces.stream().map(Implant::new).toList();
    hands.forEach(hand -> hand.record(new ArrayList<>(), frame -> !(frame instanceof Hello)));
    root.join(GROUP).forgetEvents();
    mesh.runFor(2 * SECOND);
    for (Implant hand : hands) {
      hand.hear(root, new Hello(GROUP, new Place(List.of(root.rank()), true), true));
      mesh.runFor(150 * MS);
    }
    mesh.awaitView(SECOND, hosts);
    assertThat(root.all(Event.View.class)).hasSize(1);
  }

  /** Its site still hears it, and is its only way to the root. */
  @Test
  void aHeadIsCutOffFromAllButItsSite() {
    Mesh mesh = new Mesh(1, 10 * MS);
    List<Host> hosts = mesh.sites(3, EACH, 10 * SECOND);
    List<Host> site = hosts.subList(EACH, 2 * EACH);
    hosts.forEach(Host::forgetEvents);

    hosts.stream()
        .filter(host -> !site.contains(host))
        .forEach(host -> mesh.sever(host, site.getFirst()));

    assertInEveryView(mesh, hosts);
  }

  /** Whichever end notices first, no member's view lacks anyone. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void aHeadIsCutOffAtAnyMoment(int seed) {
    assertNoShortView(seed, 10 * MS, (one, other) -> one == EACH && other / EACH != 1);
    assertNoShortView(seed, 140 * MS, (one, other) -> one == EACH && other / EACH != 1);
  }

  /** It has no far child left to ask, and the heads have yet to notice. */
  @ParameterizedTest
  @ValueSource(ints = {12, 16, 17, 24})
  void theRootIsCutOffFromAllButItsSite(int seed) {
    assertNoShortView(seed, 10 * MS, (one, other) -> one == 0 && other >= EACH);
    assertNoShortView(seed, 140 * MS, (one, other) -> one == 0 && other >= EACH);
  }

  /** Members attach to others that have answered, and some are called by a root in its stead. */
  @ParameterizedTest
  @ValueSource(ints = {5, 7, 8, 9, 13, 14})
  void twoWaysInFiveAreCut(int seed) {
    Random dice = new Random(seed);
    assertNoShortView(seed, 140 * MS, (one, other) -> other < one && dice.nextInt(100) < 40);
  }

  /** The others have a view of their own before the root has found the one that still hears it. */
  @Test
  void theRootIsLeftWithOneMemberOnLongWays() {
    // About one seed in twenty-five showed it, and which ones shifts with any change of timing.
    List<Integer> failed = new ArrayList<>();
    for (int seed = 1; seed <= 200; seed++) {
      int kept = 1 + (seed - 1) % (4 * EACH - 1);
      if (!viewsAfter(seed, 300 * MS, (one, other) -> one == 0 && other != 0 && other != kept)
          .stream()
          .allMatch(NobodyLeftOutTest::isWhole)) {
        failed.add(seed);
      }
    }

    // B62 still shows in about one seed of 300, so luck gives five once in 2,000 draws.
    assertThat(failed).as("more than the open bug explains").hasSizeLessThan(5);
    assertThat(failed).as("seeds with a short view").isEmpty();
  }

  /** A half has a view of its own before the way round has been found. */
  @Test
  @OpenBug(
      id = "B62",
      failsWith = "but these elements did not|but this element did not|all hear all")
  void halvesMeetInOneMemberOnLongWays() {
    for (int seed = 1; seed <= 200; seed++) {
      List<Integer> order = new ArrayList<>(IntStream.range(0, 4 * EACH).boxed().toList());
      Collections.shuffle(order, new Random(seed * 7919L));
      assertNoShortView(
          seed,
          300 * MS,
          (one, other) -> order.indexOf(one) > 2 * EACH && order.indexOf(other) < 2 * EACH);
    }
  }

  /** Its root is on the move, and would be listed in a merged view without it. */
  @Test
  void aMemberDoesNotCrossAloneWhileItsWayIsUnsure() {
    Mesh mesh = new Mesh(1, 10 * MS);
    List<Host> hosts = mesh.sites(1, 3, 10 * SECOND);
    List<Frame> heard = new ArrayList<>();
    new Implant(hosts.get(1)).record(heard, _ -> true);
    new Implant(hosts.getFirst()).record(new ArrayList<>(), frame -> !(frame instanceof Sighted));
    Implant member = new Implant(hosts.getLast());
    member.rewrite(
        Lead.class, lead -> Fields.with(lead, "place", new Place(lead.place().path(), false)));
    member.say(hosts.getFirst(), new Check(GROUP));
    mesh.runFor(100 * MS);

    member.hear(hosts.get(1), new Hello(GROUP, new Place(List.of(0L), true), false));
    mesh.runFor(3 * SECOND);

    assertThat(heard).doesNotContain(new Attach(GROUP));
  }

  /** The cut heals while a root in its stead is waiting for an answer. */
  @Test
  void aRollCallIsGivenUpWhenTheOldRootGreets() {
    Mesh mesh = new Mesh(1, 10 * MS);
    List<Host> hosts = mesh.sites(3, 1, 10 * SECOND);
    Host next = hosts.get(1);
    Implant hand = new Implant(next);
    hand.record(new ArrayList<>(), frame -> !(frame instanceof Answer));
    next.forgetEvents();
    mesh.split(hosts.subList(0, 1));
    mesh.runFor(4 * SECOND);
    hand.tamper((_, frame) -> List.of(frame));

    mesh.heal();
    mesh.sever(hosts.getFirst(), hosts.getLast());

    mesh.awaitView(10 * SECOND, hosts);
    assertThat(next.all(Event.View.class)).hasSize(1);
  }

  /** B2801: it may take nothing from a stranger, whose offer is the best, until it has a view. */
  @Test
  void evenIfAStrangerOffersABetterRoot() {
    Mesh mesh = new Mesh(1, 10 * MS);
    List<Host> hosts = mesh.sites(3, 1, 10 * SECOND);
    Host stranger = mesh.start(mesh.enrol("stranger", GROUP), "elsewhere");
    mesh.runFor(10 * SECOND);
    Host next = hosts.get(1);
    Implant hand = new Implant(next);
    hand.record(new ArrayList<>(), frame -> !(frame instanceof Answer));
    next.forgetEvents();
    mesh.split(hosts.subList(0, 1));
    mesh.runFor(4 * SECOND);
    hand.tamper((from, frame) ->
        from.equals(stranger.name()) && !(frame instanceof Hello) ? List.of() : List.of(frame));

    List<Frame> heard = new ArrayList<>();
    new Implant(hosts.getFirst()).record(heard, _ -> true);

    mesh.heal();
    mesh.sever(hosts.getFirst(), hosts.getLast());
    for (int step = 0; step < 100 && !heard.contains(new Attach(GROUP)); step++) {
      hand.hear(stranger, new Hello(GROUP, new Place(List.of(0L), true), true));
      mesh.runFor(100 * MS);
    }

    assertThat(heard).contains(new Attach(GROUP));
    assertThat(next.all(Event.View.class)).allMatch(view -> view.members().size() == hosts.size());
  }

  /** B2802: it does so if it took both calls from parents that then left. */
  @Test
  void aMemberDeclinesTheSecondCallToo() {
    Mesh mesh = new Mesh(1, 100 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(3, 1, 10 * SECOND));
    hosts.forEach(Host::forgetEvents);
    String orphan = hosts.getLast().name();
    List<Answer> declined = new ArrayList<>();
    new Implant(hosts.getFirst())
        .tamper((from, frame) ->
            from.equals(orphan)
                    && frame instanceof Answer answer
                    && declined.size() < 2
                    && declined.add(answer)
                ? List.of(new Decline(GROUP, answer.attempt()))
                : List.of(frame));

    hosts.remove(1).leave(GROUP);

    assertInEveryView(mesh, hosts);
    assertThat(declined).hasSize(2);
  }

  private static void assertNoShortView(int seed, long delayUs, BiPredicate<Integer, Integer> cut) {
    assertThat(viewsAfter(seed, delayUs, cut)).allMatch(NobodyLeftOutTest::isWhole);
  }

  private static boolean isWhole(Event.View view) {
    return view.members().size() == 4 * EACH;
  }

  /** If none of them is short, all must then hear all. */
  private static List<Event.View> viewsAfter(
      int seed, long delayUs, BiPredicate<Integer, Integer> cut) {
    Mesh mesh = new Mesh(seed, delayUs);
    List<Host> hosts = mesh.sites(4, EACH, 20 * SECOND);
    mesh.runFor(40 * SECOND - mesh.nowUs() + new Random(seed * 7919L).nextInt(1000) * MS);
    hosts.forEach(Host::forgetEvents);

    for (int one = 0; one < hosts.size(); one++) {
      for (int other = 0; other < hosts.size(); other++) {
        if (cut.test(one, other)) {
          mesh.sever(hosts.get(one), hosts.get(other));
        }
      }
    }
    mesh.runFor(10 * SECOND);

    List<Event.View> views =
        hosts.stream().flatMap(host -> host.all(Event.View.class).stream()).toList();
    if (views.stream().allMatch(NobodyLeftOutTest::isWhole)) {
      mesh.awaitAllHeard(10 * SECOND, hosts);
    }
    return views;
  }

  private static void assertInEveryView(Mesh mesh, List<Host> stayers) {
    mesh.runFor(5 * SECOND);
    mesh.awaitView(0, stayers);
    for (Event.View view : stayers.getFirst().all(Event.View.class)) {
      assertThat(view.members().stream().map(label -> label.split("/")[0]))
          .containsAll(stayers.stream().map(Host::name).toList());
    }
  }
}
