package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.TreeFrame.Missing;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.roster.Incarnation;
import harrow.protocol.roster.Member;
import harrow.protocol.station.Contact;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** T12: whoever joins during a split knows who is missing by its first outcome (B154). */
class NewcomerTest {
  /** The names differ in rank, so that the newcomers are roots, heads and leaves in turn. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void newcomersAreToldBeforeTheirFirstOutcome(int seed) {
    Mesh mesh = new Mesh(seed, 20 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(2, 2, 10 * SECOND));
    Host lost = hosts.removeLast();
    lost.freeze(true);
    mesh.awaitView(5 * SECOND, hosts);
    List<Host> waiting = new ArrayList<>();
    for (int i = 0; i < 3; i++) {
      waiting.add(mesh.start(mesh.enrol("new" + seed + "-" + i, GROUP), "site" + seed).join(GROUP));
    }
    hosts.addAll(waiting);
    mesh.awaitView(10 * SECOND, hosts);
    waiting.forEach(newcomer -> newcomer.send(GROUP, "who hears me?"));
    while (!waiting.isEmpty()) {
      mesh.await(SECOND, "an outcome", () -> waiting.stream().anyMatch(NewcomerTest::hasOutcome));
      Host told = waiting.stream().filter(NewcomerTest::hasOutcome).findAny().orElseThrow();
      assertThat(missingAt(told)).containsExactly(lost.name());
      waiting.remove(told);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void oneThatLosesTheNewsIsToldWithItsNextView(boolean andTheInstall) {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(3, 1, 10 * SECOND));
    Host lost = hosts.removeLast();
    lost.freeze(true);
    mesh.awaitView(5 * SECOND, hosts);
    Host newcomer = mesh.start(mesh.enrol("newcomer", GROUP), "site-1");
    Implant hand = new Implant(newcomer);
    hand.record(
        new ArrayList<>(),
        frame -> !((andTheInstall && frame instanceof Install) || frame instanceof Missing));
    newcomer.join(GROUP);
    Host root = hosts.getFirst();
    mesh.await(
        5 * SECOND,
        "a view",
        () -> root.view(GROUP) instanceof Event.View view && view.members().size() == 3);
    mesh.runFor(100 * MS);
    mesh.split(List.of(newcomer));
    mesh.awaitView(5 * SECOND, hosts);
    hand.tamper((_, frame) -> List.of(frame));
    mesh.heal();
    hosts.add(newcomer);
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(SECOND);
    assertThat(missingAt(newcomer)).containsExactly(lost.name());
  }

  @Test
  void madeUpNamesGoWithTheRevocationAndTrueOnesStay() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(2, 3, 10 * SECOND));
    Host lost = hosts.removeLast();
    lost.freeze(true);
    hosts.add(mesh.start(mesh.enrol("newcomer", GROUP), "site-1").join(GROUP));
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(SECOND);
    Host thief = hosts.remove(2);
    List<Frame> heard = new ArrayList<>();
    new Implant(hosts.get(1)).record(heard, _ -> true);
    for (String name : List.of("nobody", "no-one")) {
      new Implant(thief).say(hosts.getFirst(), newsOf(name));
      mesh.runFor(SECOND);
    }
    assertThat(heard)
        .filteredOn(Missing.class::isInstance)
        .as("only what is new is passed on")
        .hasSize(2)
        .allMatch(news -> ((Missing) news).members().size() == 1);

    hosts.getFirst().revoke(mesh.ca.revoke(thief.name()).encode());
    mesh.runFor(5 * SECOND);
    assertThat(hosts).allMatch(host -> missingAt(host).equals(List.of(lost.name())));
  }

  @Test
  void aRevocationDoesNotMakeItForgetThoughItsTellerHasGone() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(3, 1, 10 * SECOND));
    Host lost = hosts.removeLast();
    lost.freeze(true);
    Host teller = hosts.getFirst();
    Host newcomer = mesh.start(mesh.enrol("newcomer", GROUP), teller.contact().site());
    mesh.runFor(5 * SECOND);
    mesh.sever(newcomer, hosts.getLast());
    hosts.add(newcomer.join(GROUP));
    mesh.awaitView(10 * SECOND, hosts);
    mesh.heal();
    mesh.runFor(5 * SECOND);
    hosts.removeFirst().leave(GROUP);
    mesh.awaitView(10 * SECOND, hosts);
    revokeASpare(mesh, newcomer);
    mesh.runFor(5 * SECOND);
    assertThat(missingAt(newcomer)).containsExactly(lost.name());
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void oneThatWasAwayIsToldOfAMemberThatCameAndWent(int away) {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = mesh.sites(3, 1, 10 * SECOND);
    mesh.split(List.of(hosts.get(away)));
    mesh.runFor(5 * SECOND);
    List<Host> rest = new ArrayList<>(hosts);
    rest.remove(away);
    Host visitor = visit(mesh, rest);
    mesh.heal();
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(SECOND);

    assertThat(hosts).allMatch(host -> missingAt(host).equals(List.of(visitor.name())));
  }

  /** B154's mirror: its own views say only that the leaver was lost. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void aSideThatWasAwayIsToldWhoHasLeft(int first) {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(5, 1, 10 * SECOND));
    Collections.rotate(hosts, first);
    mesh.split(hosts.subList(0, 2));
    mesh.runFor(5 * SECOND);
    Host leaver = hosts.removeLast();
    leaver.leave(GROUP);
    mesh.runFor(5 * SECOND);
    leaver.freeze(true);
    mesh.heal();
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(SECOND);

    assertThat(hosts).allMatch(host -> missingAt(host).isEmpty());
  }

  @Test
  void butStillMissesOneThatCameBackAndWasLost() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(4, 1, 10 * SECOND));
    mesh.split(hosts.subList(0, 2));
    mesh.runFor(5 * SECOND);
    Host leaver = hosts.removeLast();
    leaver.leave(GROUP);
    mesh.runFor(6 * SECOND);
    mesh.awaitView(10 * SECOND, List.of(hosts.getLast(), leaver.join(GROUP)));
    leaver.freeze(true);
    mesh.runFor(5 * SECOND);
    mesh.heal();
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(SECOND);

    assertThat(hosts).allMatch(host -> missingAt(host).equals(List.of(leaver.name())));
  }

  @Test
  void aMissingMemberWhoseNodeRunsAgainIsNamedToo() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(3, 1, 10 * SECOND));
    Host lost = hosts.removeLast();
    lost.restart(lost.disk());
    mesh.runFor(20 * SECOND);
    hosts.add(mesh.start(mesh.enrol("newcomer", GROUP), "site-1").join(GROUP));
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(SECOND);

    assertThat(hosts).allMatch(host -> missingAt(host).equals(List.of(lost.name())));
  }

  @Test
  void oneThatLosesTheNewsAndReturnsByAnotherMemberAsks() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(3, 1, 10 * SECOND));
    Host lost = hosts.removeLast();
    lost.freeze(true);
    Host newcomer = mesh.start(mesh.enrol("newcomer", GROUP), "site-1");
    mesh.runFor(5 * SECOND);
    Implant hand = new Implant(newcomer);
    List<String> tellers = new ArrayList<>();
    hand.tamper((from, frame) ->
        (frame instanceof Missing && tellers.add(from))
                || frame instanceof Ordered
                || frame instanceof Report
            ? List.of()
            : List.of(frame));
    hosts.add(newcomer.join(GROUP));
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(100 * MS);
    mesh.split(List.of(newcomer));
    mesh.runFor(5 * SECOND);
    hand.tamper((_, frame) -> List.of(frame));
    mesh.heal();
    hosts.stream()
        .filter(host -> tellers.contains(host.name()))
        .forEach(teller -> mesh.sever(teller, newcomer));
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(SECOND);

    assertThat(missingAt(newcomer)).containsExactly(lost.name());
  }

  private static Host visit(Mesh mesh, List<Host> side) {
    Host visitor =
        mesh.start(mesh.enrol("visitor", GROUP), "far", List.of(side.getFirst().address()));
    List<Host> all = new ArrayList<>(side);
    all.add(visitor.join(GROUP));
    mesh.awaitView(10 * SECOND, all);
    visitor.freeze(true);
    mesh.awaitView(5 * SECOND, side);
    return visitor;
  }

  @Test
  void aRevocationWhileItIsAwayDoesNotMakeItForget() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(3, 1, 10 * SECOND));
    Host lost = hosts.removeLast();
    Host newcomer = replace(mesh, lost, hosts);
    hosts.getFirst().leave(GROUP);
    mesh.runFor(6 * SECOND);
    hosts.getFirst().join(GROUP);
    mesh.runFor(10 * SECOND);
    mesh.split(List.of(newcomer));
    mesh.runFor(5 * SECOND);
    revokeASpare(mesh, newcomer);
    mesh.runFor(SECOND);
    mesh.heal();
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(SECOND);

    assertThat(missingAt(newcomer)).containsExactly(lost.name());
  }

  @Test
  void newsThatARevocationHasCrossedIsAskedForAgain() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(2, 1, 10 * SECOND));
    Host lost = hosts.removeLast();
    lost.freeze(true);
    mesh.awaitView(5 * SECOND, hosts);
    Host newcomer = mesh.start(mesh.enrol("newcomer", GROUP), "site-1");
    List<Frame> late = new ArrayList<>();
    Implant hand = new Implant(newcomer);
    hand.tamper(
        (_, frame) -> frame instanceof Missing && late.add(frame) ? List.of() : List.of(frame));
    newcomer.join(GROUP);
    mesh.await(10 * SECOND, "the news", () -> !late.isEmpty());
    hand.tamper((_, frame) -> List.of(frame));
    revokeASpare(mesh, newcomer);
    mesh.runFor(MS);
    hand.hear(hosts.getFirst(), late.getFirst());
    mesh.runFor(SECOND);

    assertThat(missingAt(newcomer)).containsExactly(lost.name());
  }

  @Test
  void aLeaverIsNotMissedOnTheWordOfOneThatWasAway() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(2, 1, 10 * SECOND));
    Host witness = hosts.getFirst();
    Host leaver = hosts.removeLast();
    Member listed = new Implant(leaver).view(GROUP).roster().get(1);
    Host other = mesh.start(mesh.enrol("other", GROUP), "far").join(GROUP);
    hosts.add(other);
    leaver.leave(GROUP);
    mesh.awaitView(10 * SECOND, hosts);
    new Implant(witness).hear(other, new Missing(GROUP, new byte[0], List.of(listed), List.of()));
    mesh.runFor(SECOND);

    assertThat(missingAt(witness)).isEmpty();
  }

  @Test
  void aRevocationDoesNotMakeItForgetThoughAllWitnessesHaveGone() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(2, 1, 10 * SECOND));
    Host lost = hosts.removeLast();
    Host newcomer = replace(mesh, lost, hosts);
    hosts.removeFirst().leave(GROUP);
    mesh.awaitView(10 * SECOND, hosts);
    assertThat(missingAt(newcomer)).containsExactly(lost.name());
    revokeASpare(mesh, newcomer);
    mesh.runFor(5 * SECOND);

    assertThat(missingAt(newcomer)).containsExactly(lost.name());
  }

  /** The thief has left by then, so the newcomer never meets it. */
  @Test
  void madeUpNamesGoAlsoWhereTheyCameAtSecondHand() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(3, 1, 10 * SECOND));
    Host thief = hosts.removeLast();
    new Implant(thief).say(hosts.getFirst(), newsOf("nobody"));
    thief.leave(GROUP);
    mesh.awaitView(5 * SECOND, hosts);
    hosts.add(mesh.start(mesh.enrol("newcomer", GROUP), "site-1").join(GROUP));
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(SECOND);
    assertThat(missingAt(hosts.getLast())).containsExactly("nobody");
    hosts.getFirst().revoke(mesh.ca.revoke(thief.name()).encode());
    mesh.runFor(5 * SECOND);

    assertThat(hosts).allMatch(host -> missingAt(host).isEmpty());
  }

  @Test
  void oneThatForgetsForARevokedTellerWhileItIsAwayAsksAgain() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(3, 1, 10 * SECOND));
    Host lost = hosts.removeLast();
    Host teller = hosts.getFirst();
    lost.freeze(true);
    Host newcomer = mesh.start(mesh.enrol("newcomer", GROUP), teller.contact().site());
    mesh.runFor(5 * SECOND);
    mesh.sever(newcomer, hosts.getLast());
    hosts.add(newcomer.join(GROUP));
    mesh.awaitView(10 * SECOND, hosts);
    mesh.heal();
    hosts.removeFirst().leave(GROUP);
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(SECOND);
    mesh.split(List.of(newcomer));
    mesh.runFor(5 * SECOND);
    newcomer.revoke(mesh.ca.revoke(teller.name()).encode());
    mesh.runFor(SECOND);
    assertThat(missingAt(newcomer)).doesNotContain(lost.name());
    mesh.heal();
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(SECOND);

    assertThat(missingAt(newcomer)).containsExactly(lost.name());
  }

  private static Missing newsOf(String madeUpName) {
    Contact nowhere = new Contact(madeUpName, "", Address.v4(0x0b000001, 1));
    Member ghost = new Member(GROUP, nowhere, new Incarnation(1, 0), 0, 0, false);
    return new Missing(GROUP, new byte[0], List.of(ghost), List.of());
  }

  /** That member is lost, and a newcomer joins the rest. */
  private static Host replace(Mesh mesh, Host lost, List<Host> rest) {
    lost.freeze(true);
    mesh.awaitView(5 * SECOND, rest);
    rest.add(mesh.start(mesh.enrol("newcomer", GROUP), "site-1").join(GROUP));
    mesh.awaitView(10 * SECOND, rest);
    mesh.runFor(SECOND);
    return rest.getLast();
  }

  private static void revokeASpare(Mesh mesh, Host at) {
    mesh.enrol("spare", GROUP);
    at.revoke(mesh.ca.revoke("spare").encode());
  }

  private static List<String> missingAt(Host host) {
    return host.status().groups().getFirst().missing();
  }

  private static boolean hasOutcome(Host host) {
    return !host.results().isEmpty();
  }
}
