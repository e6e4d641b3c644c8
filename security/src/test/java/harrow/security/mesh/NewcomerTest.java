package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RegisterFrame.Updates;
import harrow.protocol.frame.RollCallFrame.Install;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.register.Registration;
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
        frame -> !((andTheInstall && frame instanceof Install) || frame instanceof Updates));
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
    hosts.removeFirst().resign(GROUP);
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
    leaver.resign(GROUP);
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
    leaver.resign(GROUP);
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
        (frame instanceof Updates && tellers.add(from))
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
        .filter(host -> tellers.getLast().equals(host.name()))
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
    hosts.getFirst().resign(GROUP);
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
  void newsThatARevocationHasCrossedStillCounts() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(2, 1, 10 * SECOND));
    Host lost = hosts.removeLast();
    lost.freeze(true);
    mesh.awaitView(5 * SECOND, hosts);
    Host newcomer = mesh.start(mesh.enrol("newcomer", GROUP), "site-1");
    List<Frame> late = new ArrayList<>();
    Implant hand = new Implant(newcomer);
    hand.tamper(
        (_, frame) -> frame instanceof Updates && late.add(frame) ? List.of() : List.of(frame));
    newcomer.join(GROUP);
    mesh.await(10 * SECOND, "the news", () -> !late.isEmpty());
    hand.tamper((_, frame) -> List.of(frame));
    revokeASpare(mesh, newcomer);
    mesh.runFor(MS);
    late.forEach(frame -> hand.hear(hosts.getFirst(), frame));
    mesh.runFor(SECOND);

    assertThat(missingAt(newcomer)).containsExactly(lost.name());
  }

  @Test
  void aLeaverIsNotMissedOnTheWordOfOneThatWasAway() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(2, 1, 10 * SECOND));
    Host witness = hosts.getFirst();
    Host leaver = hosts.removeLast();
    byte[] join = Registration.sign(leaver.identity(), GROUP, leaver.contact(), 1, 0).encoded();
    Host other = mesh.start(mesh.enrol("other", GROUP), "far").join(GROUP);
    hosts.add(other);
    leaver.resign(GROUP);
    mesh.awaitView(10 * SECOND, hosts);
    new Implant(witness).hear(other, new Updates(GROUP, true, List.of(join)));
    mesh.runFor(SECOND);

    assertThat(missingAt(witness)).isEmpty();
  }

  @Test
  void aRevocationDoesNotMakeItForgetThoughAllWitnessesHaveGone() {
    Mesh mesh = new Mesh(1, 20 * MS);
    List<Host> hosts = new ArrayList<>(mesh.sites(2, 1, 10 * SECOND));
    Host lost = hosts.removeLast();
    Host newcomer = replace(mesh, lost, hosts);
    hosts.removeFirst().resign(GROUP);
    mesh.awaitView(10 * SECOND, hosts);
    assertThat(missingAt(newcomer)).containsExactly(lost.name());
    revokeASpare(mesh, newcomer);
    mesh.runFor(5 * SECOND);

    assertThat(missingAt(newcomer)).containsExactly(lost.name());
  }

  @Test
  void theRevocationOfItsTellerDoesNotMakeItForget() {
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
    hosts.removeFirst().resign(GROUP);
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(SECOND);
    mesh.split(List.of(newcomer));
    mesh.runFor(5 * SECOND);
    newcomer.revoke(mesh.ca.revoke(teller.name()).encode());
    mesh.runFor(SECOND);
    assertThat(missingAt(newcomer)).contains(lost.name());
    mesh.heal();
    mesh.awaitView(10 * SECOND, hosts);
    mesh.runFor(SECOND);

    assertThat(missingAt(newcomer)).containsExactly(lost.name());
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
