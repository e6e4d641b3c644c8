package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Memory;
import harrow.protocol.api.Status;
import harrow.protocol.frame.Frame;
import harrow.protocol.frame.RegisterFrame.Headcount;
import harrow.protocol.frame.RegisterFrame.Sightings;
import harrow.protocol.frame.RegisterFrame.Updates;
import harrow.protocol.frame.RollCallFrame.Answer;
import harrow.protocol.frame.RollCallFrame.Holding;
import harrow.protocol.frame.RollCallFrame.Party;
import harrow.protocol.network.Network;
import harrow.protocol.ordering.View;
import harrow.protocol.roster.Delta;
import harrow.protocol.roster.Member;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** G12: a new node can reach only a stolen member, which tries to hide that a device is missing. */
class CorroborationTest {
  private final Mesh mesh = new Mesh(1, 20 * MS);
  private final List<Host> hosts = new ArrayList<>(mesh.sites(2, 2, 10 * SECOND));
  private final Host thief = hosts.getFirst();

  @Test
  void honestNodesSoonKnowAllWhoAreMissingHoweverTheyCameTogether() {
    List<String> unsure = new ArrayList<>();
    for (int seed = 800; seed < 1000; seed++) {
      Random random = new Random(seed);
      Mesh local = new Mesh(seed, 50 + random.nextInt(random.nextBoolean() ? 500 : 12000));
      local.set(
          new Network.Weather(100, random.nextInt(random.nextBoolean() ? 5000 : 80000), 0, 0));
      List<Host> members = new ArrayList<>();
      for (String name : List.of("ana", "ben", "cho", "dev", "eli").subList(0, 3 + seed % 3)) {
        members.add(local.start(local.enrol(name, GROUP), ""));
      }
      Collections.shuffle(members, random);
      for (Host host : members) {
        local.runFor(random.nextInt(random.nextBoolean() ? 30 : 4000) * MS);
        host.join(GROUP);
      }
      local.awaitView(10 * SECOND, members);
      for (int again = random.nextInt(6); again > 0; again--) {
        Host host = members.get(random.nextInt(members.size()));
        upset(local, host, random);
        local.awaitView(10 * SECOND, members);
        local.runFor(random.nextInt(random.nextBoolean() ? 30 : 4000) * MS);
      }
      local.runFor(3 * SECOND);

      for (Host host : members) {
        if (!absenceAt(host).complete()) {
          unsure.add(seed + " " + host.name());
        }
      }
    }
    assertThat(unsure).isEmpty();
  }

  private static void upset(Mesh mesh, Host host, Random random) {
    long forUs = random.nextInt(4000) * MS;
    switch (random.nextInt(6)) {
      case 0 -> mesh.split(List.of(host));
      case 1 -> mesh.deafen(host);
      case 2 -> host.freeze(true);
      case 3 -> host.restart(host.disk()).join(GROUP);
      case 4 -> host.restart(Memory.EMPTY).join(GROUP);
      default -> {
        host.leave(GROUP);
        mesh.runFor((1000 + random.nextInt(1500)) * MS);
        host.join(GROUP);
      }
    }
    mesh.runFor(forUs);
    mesh.heal();
    host.freeze(false);
  }

  @Test
  void withholdingAloneIsNotEnough() {
    Host lost = loseOne();
    Host newcomer = arrive();
    settle();

    assertIsNotDeceived(newcomer, lost);
  }

  /** The thief kept the device's registration from the others too, so they have only a sighting. */
  @Test
  void aWitnessThatMissesADeviceByASightingDoesNotSignThatNobodyIsMissing() {
    new Implant(thief)
        .tamper((from, frame) -> List.of(from.equals("late") ? withheld(frame) : frame));
    behindTheThief("late");
    settle();
    Host lost = loseOne();
    Host newcomer = arrive();
    settle();

    assertIsNotDeceived(newcomer, lost);
  }

  /** For one view the thief lists the lost device as a visitor, and so nobody is absent from it. */
  @Test
  void aSignatureOnAViewThatListsTheDeviceFalselyDoesNotOutlastIt() {
    View view = new Implant(hosts.getLast()).view(GROUP);
    Member visitor = view.roster().get(view.me()).withSerial(0);
    Host lost = loseOne();
    Host newcomer = arrive();
    settle();
    Implant hand = new Implant(thief);
    hand.tamper((from, frame) ->
        List.of(
            frame instanceof Answer answer && from.equals(newcomer.name())
                ? withJoiner(answer, visitor)
                : frame));
    Host another = mesh.start(mesh.enrol("another", GROUP), "site-1");
    mesh.sever(another, newcomer);
    hosts.add(another.join(GROUP));
    mesh.await(5 * SECOND, "it is listed", () -> !absenceAt(thief).missing().contains(lost.name()));
    hand.tamper((_, frame) -> List.of(frame));
    settle();

    assertIsNotDeceived(newcomer, lost);
  }

  /** The device comes and is lost while the new node is cut off. */
  @Test
  void norDoesOneFromBeforeASplit() {
    Host newcomer = arrive();
    settle();
    hosts.remove(newcomer);
    newcomer.freeze(true);
    settle();
    hosts.add(mesh.start(mesh.enrol("late", GROUP), "site-1").join(GROUP));
    settle();
    Host lost = loseOne();
    newcomer.freeze(false);
    hosts.add(newcomer);
    settle();

    assertIsNotDeceived(newcomer, lost);
  }

  /** The thief says what an honest companion would if that device had never joined (B783). */
  @Test
  void inAViewOfTwoItSucceedsOnlyUntilAnotherMemberIsMet() {
    Host lost = loseOne();
    loseOne();
    loseOne();
    Host newcomer = arrive();
    settle();

    Status.Absence absence = absenceAt(newcomer);
    assertThat(absence.complete()).as("by its companion's word").isTrue();
    assertThat(absence.missing()).doesNotContain(lost.name());

    hosts.add(mesh.start(mesh.enrol("witness", GROUP), "site-1").join(GROUP));
    settle();
    assertIsNotDeceived(newcomer, lost);
  }

  @Test
  void aDeviceThatItListsFalselyIsOnlyUnconfirmed() {
    Host visitor = mesh.start(mesh.enrol("visitor", GROUP), "site-0");
    visitor.engine().visit(mesh.nowUs(), GROUP);
    hosts.add(visitor);
    settle();
    View view = new Implant(visitor).view(GROUP);
    Member belonging = view.roster().get(view.me()).withSerial(1);
    hosts.removeLast().leave(GROUP);
    settle();
    Implant hand = new Implant(thief);
    hand.tamper((from, frame) ->
        List.of(
            frame instanceof Answer answer && from.equals(hosts.get(1).name())
                ? withJoiner(answer, belonging)
                : frame));
    hosts.removeLast().leave(GROUP);
    mesh.runFor(2 * SECOND);
    hand.tamper((_, frame) -> List.of(frame));
    hosts.removeLast().leave(GROUP);
    settle();

    assertThat(absenceAt(hosts.getLast()).missing()).hasSize(3).contains("visitor");
    assertThat(absenceAt(hosts.getLast()).unconfirmed()).containsExactly("visitor");
    assertThat(hosts.getLast().engine().bulk().belonging(GROUP).generations())
        .as("those who are owed kept messages")
        .containsKey("visitor");
  }

  private Host arrive() {
    Host newcomer = behindTheThief("new");
    new Implant(newcomer)
        .tamper((from, frame) -> List.of(from.equals(thief.name()) ? withheld(frame) : frame));
    return newcomer;
  }

  private Host behindTheThief(String name) {
    Host host = mesh.start(mesh.enrol(name, GROUP), "site-0");
    hosts.stream().skip(1).forEach(other -> mesh.sever(host, other));
    hosts.add(host.join(GROUP));
    return host;
  }

  private static Frame withheld(Frame frame) {
    return switch (frame) {
      case Updates _, Sightings _, Headcount _ -> new Updates(GROUP, true, List.of());
      default -> frame;
    };
  }

  private static Answer withJoiner(Answer answer, Member joiner) {
    List<Party> parties = new ArrayList<>(answer.parties());
    parties.add(
        new Party(new Holding(0, 0, 0, new BitSet()), new Delta(0, new BitSet(), List.of(joiner))));
    return new Answer(GROUP, answer.attempt(), answer.blinded(), parties, answer.bases());
  }

  private Host loseOne() {
    Host lost = hosts.removeLast();
    lost.freeze(true);
    settle();
    return lost;
  }

  private void settle() {
    mesh.awaitView(30 * SECOND, hosts);
    mesh.runFor(5 * SECOND);
  }

  private void assertIsNotDeceived(Host newcomer, Host lost) {
    assertThat(absenceAt(hosts.get(1)).missing()).as("at an honest member").contains(lost.name());
    Status.Absence absence = absenceAt(newcomer);
    assertThat(absence.complete() && !absence.missing().contains(lost.name()))
        .as("a short list is called complete")
        .isFalse();
  }

  private static Status.Absence absenceAt(Host host) {
    return host.status().groups().getFirst().absence();
  }
}
