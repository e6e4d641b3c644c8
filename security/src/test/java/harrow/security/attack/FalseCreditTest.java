package harrow.security.attack;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.frame.StreamFrame.Credit;
import harrow.security.mesh.Host;
import harrow.security.mesh.Implant;
import harrow.security.mesh.Mesh;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** O8: a credit holds a member's sends back, so it is worth forging. */
class FalseCreditTest {
  private final Mesh mesh = new Mesh(7);
  private final List<Host> members = mesh.group("ana", "bo", "cy");
  private final Host root = members.get(0);
  private final Host victim = members.get(1);
  private final Host sibling = members.get(2);
  private final long view = new Implant(root).view(GROUP).id();

  FalseCreditTest() {
    mesh.runFor(SECOND);
    members.forEach(Host::forgetEvents);
  }

  @Test
  void aParentsStopsSendsOnlyUntilItLapses() {
    assertThat(confirmedOfThree(root, victim, credit(view, 1))).isOne();
    assertThat(victim.all(Event.Rekeying.class)).isEmpty();

    mesh.runFor(5 * SECOND);
    victim.forgetEvents();
    List.of("four", "five", "six").forEach(text -> victim.send(GROUP, text));
    mesh.runFor(500 * MS);

    assertThat(victim.results()).hasSize(3).hasOnlyElementsOfType(Result.Stable.class);
    assertThat(victim.all(Event.Rekeying.class)).isEmpty();
  }

  @Test
  void aSiblingsHoldsNothing() {
    assertThat(confirmedOfThree(sibling, victim, credit(view, 1))).isEqualTo(3);
  }

  @Test
  void norAChilds() {
    assertThat(confirmedOfThree(victim, root, credit(view, 1))).isEqualTo(3);
  }

  @Test
  void norOneForAnotherView() {
    assertThat(confirmedOfThree(root, victim, credit(view + 1, 1))).isEqualTo(3);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, Long.MAX_VALUE})
  void norOneAtEitherEndOfTheScale(long rate) {
    assertThat(confirmedOfThree(root, victim, credit(view, rate))).isEqualTo(3);
  }

  private static Credit credit(long view, long rate) {
    return new Credit(view, List.of(rate, rate, rate));
  }

  private int confirmedOfThree(Host liar, Host sender, Credit credit) {
    new Implant(liar).say(sender, credit);
    mesh.runFor(100 * MS);
    List.of("one", "two", "three").forEach(text -> sender.send(GROUP, text));
    mesh.runFor(500 * MS);
    return (int) sender.results().stream().filter(Result.Stable.class::isInstance).count();
  }
}
