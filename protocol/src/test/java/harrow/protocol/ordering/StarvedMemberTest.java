package harrow.protocol.ordering;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.network.Network;
import harrow.protocol.roster.Rank;
import harrow.testing.Draw;
import harrow.testing.OpenBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.ToIntFunction;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/**
 * B541, B542: one member gets its processor only now and then, or has a thin uplink, while another
 * restarts every four seconds. Clients send again what ends unknown or refused.
 */
class StarvedMemberTest {
  private static final List<String> GROUPS = List.of("a", "b", "c", "d", "e", "f");
  private static final int SECONDS = 30;

  private final Network network = new Network(1, Network.Weather.calm(25 * MS));
  private final Random random = new Random(1);
  private final List<SlowMachine> senders = new ArrayList<>();
  private UnaryOperator<String> siteOf = name -> name;
  private SlowMachine visitor;

  /** Of the last machine to start, which is the visitor. */
  private Engine.Settings settings;

  private boolean restarts = true;
  private int tokens;
  private int offered;
  private int confirmed;
  private int unknown;
  private int evictions;

  @Test
  void itIsSentAsMuchAsItCanTakeInATurn() {
    starveAndDrain();

    assertThat(evictions).isZero();
    assertThat(confirmed).isGreaterThan(offered * 9 / 10);
  }

  @Test
  void whatAViewCannotNumberIsNotSealedAgainAndAgain() {
    form();
    senders.getLast().uplinkRate = 16_000;
    senders.getLast().uplinkQueueUs = 250 * MS;
    offer(400);

    assertThat(confirmed).isGreaterThan(offered * 2 / 3);
    assertThat(unknown).isLessThan(confirmed * 2 / 3);
  }

  @Test
  void itsGroupsSoonCatchUp() {
    starveAndDrain();

    assertThat(confirmed).as("confirmed sends").isEqualTo(offered);
  }

  @Test
  void aHeadThatIsStarvedForLongRelaysNoMore() {
    List<String> camp = List.of("cy", "slow");
    siteOf = name -> camp.contains(name) ? "camp" : name;
    form();
    SlowMachine head = senders.get(Rank.ofNode("cy") < Rank.ofNode("slow") ? 2 : 3);
    List<String> relayed =
        GROUPS.stream().filter(group -> !head.internals().view(group).isSequencer()).toList();
    ToIntFunction<String> subtree =
        group -> head.internals().view(group).followers().covered().cardinality();
    assertThat(relayed).isNotEmpty().allMatch(group -> subtree.applyAsInt(group) == 2);

    head.awayUs = 400 * MS;
    offer(40);
    network.run(10 * SECOND);

    assertThat(relayed).allMatch(group -> subtree.applyAsInt(group) == 1);
    assertThat(GROUPS).allMatch(group -> head.view(group).members().size() == senders.size() + 1);
  }

  @Test
  void aRootThatIsStarvedForLongHandsItsGroupsOn() {
    form();
    SlowMachine root = senders.getLast();
    assertThat(GROUPS).anyMatch(group -> root.internals().view(group).isSequencer());

    root.awayUs = 400 * MS;
    offer(40);
    network.run(10 * SECOND);

    assertThat(GROUPS).noneMatch(group -> root.internals().view(group).isSequencer());
  }

  @Test
  @OpenBug(id = "B545", failsWith = "groups that it still numbers")
  void soItDoesIfNoViewHasAnotherCause() {
    form();
    SlowMachine root = senders.getLast();
    root.awayUs = 400 * MS;
    restarts = false;
    offer(40);

    assertThat(GROUPS.stream().filter(group -> root.internals().view(group).isSequencer()))
        .as("groups that it still numbers")
        .isEmpty();
  }

  /** B1056: the next root would be no better off, and the move costs a view. */
  @Test
  void itStaysIfTheOthersHaveOnlyAQuietMoment() {
    form();
    assertRootStaysInAQuietMoment(groupsOfTheSlowRoot(), this::visitorLeaves, senders.size());
  }

  /** A leave counts as a split, through which a root stays anyway. A join does not. */
  @Test
  void soItDoesIfSomebodyJoinsInThatMoment() {
    form();
    // It also inherits the visitor's groups, which the visitor rightly takes back.
    List<String> own = groupsOfTheSlowRoot();
    visitorLeaves();
    network.run(10 * SECOND);
    assertThat(GROUPS)
        .allMatch(group -> senders.getLast().view(group).members().size() == senders.size());

    assertRootStaysInAQuietMoment(own, this::visitorJoins, senders.size() + 1);
  }

  @Test
  void aJoinerThatOutranksTheRootDoesNotLeaveItOut() {
    form();
    senders.getLast().awayUs = 400 * MS;

    offer(40);

    assertThat(evictions).as("views without it").isZero();
  }

  private List<String> groupsOfTheSlowRoot() {
    SlowMachine root = senders.getLast();
    return GROUPS.stream().filter(group -> root.internals().view(group).isSequencer()).toList();
  }

  private void assertRootStaysInAQuietMoment(List<String> own, Runnable change, int members) {
    SlowMachine root = senders.getLast();
    senders.forEach(each -> each.awayUs = 400 * MS);
    restarts = false;
    offer(40);

    senders.forEach(each -> each.awayUs = each == root ? each.awayUs : 0);
    network.run(SECOND);
    change.run();
    network.run(10 * SECOND);

    assertThat(own)
        .as("groups that it must still number")
        .isNotEmpty()
        .allMatch(group -> root.internals().view(group).isSequencer());
    assertThat(own).allMatch(group -> root.view(group).members().size() == members);
  }

  private void visitorJoins() {
    GROUPS.forEach(group -> visitor.engine().join(network.nowUs(), group));
  }

  private void visitorLeaves() {
    GROUPS.forEach(group -> visitor.engine().leave(network.nowUs(), group, "asked"));
  }

  private void starveAndDrain() {
    form();
    senders.getLast().awayUs = 400 * MS;
    offer(400);
    for (int second = 0; second < 10; second++) {
      network.run(SECOND);
      senders.forEach(this::takeOutcomes);
    }
  }

  private void form() {
    Entropy entropy = Entropy.seeded(Draw.seed(1));
    CertificateAuthority authority = CertificateAuthority.create(entropy);
    for (String name : List.of("ana", "bo", "cy", "slow", "visitor")) {
      settings =
          new Engine.Settings(
              authority.issue(name, GROUPS, entropy),
              Address.v4(10 << 24 | (senders.size() + 1), 7400),
              siteOf.apply(name),
              senders.stream().map(SlowMachine::address).toList(),
              List.of());
      SlowMachine machine = new SlowMachine(network, settings, entropy, 0);
      GROUPS.forEach(group -> machine.engine().join(0, group));
      senders.add(machine);
    }
    network.run(15 * SECOND);
    senders.forEach(SlowMachine::forgetEvents);
    visitor = senders.removeLast();
  }

  private void offer(int perSecond) {
    for (int step = 0; step < 20 * SECONDS; step++) {
      if (restarts && step % 80 == 40) {
        visitor.kill();
      } else if (restarts && step % 80 == 79) {
        visitor.boot(settings, Entropy.seeded(Draw.seed(step)));
        visitorJoins();
      }
      for (int i = 0; i < perSecond / 20; i++) {
        offered++;
        send(senders.get(offered % senders.size()), GROUPS.get(random.nextInt(GROUPS.size())));
      }
      network.run(50 * MS);
      senders.forEach(this::takeOutcomes);
      visitor.forgetEvents();
    }
  }

  private void takeOutcomes(SlowMachine sender) {
    for (Event.Outcome outcome : sender.all(Event.Outcome.class)) {
      if (outcome.result() instanceof Result.Stable || outcome.result() instanceof Result.Partial) {
        confirmed++;
      } else {
        unknown += outcome.result() instanceof Result.Unknown ? 1 : 0;
        send(sender, outcome.group());
      }
    }
    for (Event.View view : sender.all(Event.View.class)) {
      evictions += view.members().stream().anyMatch(member -> member.startsWith("slow")) ? 0 : 1;
    }
    sender.forgetEvents();
  }

  private void send(SlowMachine sender, String group) {
    Send send = new Send(++tokens, 1, new Payload(new byte[200], false), 30_000, 0);
    sender.whenFree(nowUs -> sender.engine().send(nowUs, group, send));
  }
}
