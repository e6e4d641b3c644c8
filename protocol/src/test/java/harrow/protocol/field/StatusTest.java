package harrow.protocol.field;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Status;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a node says of devices that are revoked. */
class StatusTest {
  private final Field field = new Field(1);

  @Test
  void aRevokedNodeDoesNotCallItsPeerRevokedNorADeadOneAnswering() {
    Machine ana = field.add("ana", "here").start();
    Machine ben = field.add("ben", "here");
    ana.revoke(ben);
    ben.start(ana);
    field.run(SECOND);
    assertThat(reaches(ben)).containsExactly("REFUSES_US");
    assertThat(reaches(ana)).containsExactly("REVOKED");

    ben.kill();
    field.run(SECOND);
    ana.engine().probe(field.nowUs(), ben.address());
    field.run(3 * SECOND);
    assertThat(reaches(ana)).containsExactly("NO_ANSWER");
  }

  @Test
  void aRefusalThatIsNotRepeatedIsForgotten() {
    Machine ana = field.add("ana", "here").start();
    Machine ben = field.add("ben", "here");
    ana.revoke(ben);
    ben.start(ana);
    field.run(SECOND);
    ben.kill();
    field.run(3 * Field.MINUTE);
    assertThat(reaches(ana)).containsExactly("NO_ANSWER");
  }

  @Test
  void aDeviceThatIsRevokedIsNoLongerMissing() {
    List<Machine> rest = field.group(1, 3);
    Machine lost = rest.removeLast();
    lost.kill();
    rest.forEach(Machine::send);
    field.awaitView(Field.MINUTE, rest);
    Machine ana = rest.getFirst();
    assertThat(ana.status().groups().getFirst().missing()).containsExactly(lost.name);

    ana.revoke(lost);
    assertThat(ana.status().groups().getFirst().missing()).isEmpty();
  }

  @Test
  void theOldAddressOfAPeerThatHasMovedIsNotListedAfterARestart() {
    assertThat(reachesAfterARestart(true)).isNotEmpty().doesNotContain("NO_ANSWER");
  }

  @Test
  void butThatOfOneThatIsGoneIs() {
    assertThat(reachesAfterARestart(false)).contains("NO_ANSWER");
  }

  private List<String> reachesAfterARestart(boolean comesBack) {
    Machine ben = field.add("ben", "here").start().join(Field.GROUP);
    Machine cho = field.add("cho", "here").start(ben).join(Field.GROUP);
    field.run(Field.MINUTE);
    cho.kill();
    cho.move();
    if (comesBack) {
      cho.start(ben).join(Field.GROUP);
    }
    field.run(Field.MINUTE);
    ben.start().join(Field.GROUP);
    field.run(5 * Field.MINUTE);
    return reaches(ben);
  }

  private static List<String> reaches(Machine machine) {
    return machine.status().peers().stream().map(Status.Peer::reach).map(Enum::name).toList();
  }
}
