package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.field.Field.MINUTE;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Memory;
import harrow.testing.OpenBug;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After a long split dials are rare, and yet the old sessions may have become useless (S17). */
class LongAbsenceTest {
  private final Field field = new Field(1);

  @ParameterizedTest
  @ValueSource(ints = {40, 70, 600})
  void aLaptopComesBackWithANewAddress(int awaySeconds) {
    List<Machine> members = field.group(1, 3);
    Machine laptop = members.getLast();
    field.cut((one, _) -> one == laptop);
    field.run(awaySeconds * SECOND);
    laptop.move();
    field.heal();

    field.awaitView(HEAL_US, members);
  }

  @Test
  void aStrangersJunkDoesNotUseUpTheNotices() {
    comeBackAmidJunk(1);
  }

  @Test
  void norIfItHasManyAddresses() {
    comeBackAmidJunk(100);
  }

  /** It knows neither its peers nor their keys, so it cannot tell their packets from the junk. */
  @Test
  void norAtASeedThatComesBackWithAnEmptyDisk() {
    List<Machine> members = field.group(2, 1);
    Machine seed = members.getFirst();
    seed.kill();
    field.run(70 * SECOND);
    seed.disk = Memory.EMPTY;
    seed.start().join(GROUP);
    byte[] junk = new byte[41];
    junk[0] = 8;
    for (int ms = 0; ms < 11_000; ms++) {
      Address from = Address.v4(0x0b000001 + ms % 100, 1 + ms);
      field.at(field.nowUs() + ms * MS, () -> seed.receive(from, junk));
    }

    field.awaitView(HEAL_US, members);
  }

  /** Once it has met one side, its notices are rationed again, or they would fill its uplink. */
  @Test
  @OpenBug(id = "B117", failsWith = "not within .* one view")
  void norWhenItsSecondSideComesBack() {
    for (int seed = 1; seed <= 5; seed++) {
      Field other = new Field(seed);
      List<Machine> members = other.group(2, 1);
      Machine hub = members.getFirst();
      Machine late = members.getLast();
      hub.kill();
      other.cut((one, _) -> one == late);
      other.run(70 * SECOND);
      hub.disk = Memory.EMPTY;
      hub.start().join(GROUP);
      other.add("first", "near").start(hub);
      other.run(SECOND);
      byte[] junk = new byte[41];
      junk[0] = 8;
      for (int ms = 0; ms < 16_000; ms++) {
        Address from = Address.v4(0x0b000001 + ms % 100, 1 + ms);
        other.at(other.nowUs() + ms * MS, () -> hub.receive(from, junk));
      }
      other.run(5 * SECOND);

      other.heal();

      other.awaitView(HEAL_US, members);
    }
  }

  @Test
  void aNodeThatWasGivenAPeerKeepsItsUplinkForItsOwnDials() {
    Machine node = field.add("ana", "east").start(field.add("hq", "west")).join(GROUP);
    field.run(SECOND);
    int[] sent = {0};
    node.tap = (_, _) -> sent[0]++;
    byte[] junk = new byte[41];
    junk[0] = 8;
    for (int ms = 0; ms < 5000; ms++) {
      Address from = Address.v4(0x0b000001 + ms % 200, 1 + ms);
      field.at(field.nowUs() + ms * MS, () -> node.receive(from, junk));
    }
    field.run(5 * SECOND);

    assertThat(sent[0]).as("datagrams in 5 s").isLessThan(250);
  }

  /** Each member gets a thousand packets a second that name no session. */
  private void comeBackAmidJunk(int sources) {
    List<Machine> members = field.group(1, 2);
    field.cut((_, _) -> true);
    field.run(70 * SECOND);
    byte[] junk = new byte[41];
    junk[0] = 8;
    for (int ms = 0; ms < 16_000; ms++) {
      Address from = Address.v4(0x0b000001 + ms % sources, 1 + ms);
      field.at(field.nowUs() + ms * MS, () -> members.forEach(each -> each.receive(from, junk)));
    }
    field.run(5 * SECOND);
    members.getLast().move();
    field.heal();

    field.awaitView(HEAL_US, members);
  }

  @Test
  void deadPeersDoNotUseUpItsDials() {
    List<Machine> members = field.group(10, 1);
    members.subList(2, 10).forEach(Machine::kill);
    field.cut((_, _) -> true);
    field.run(2 * MINUTE);
    members.get(1).move();
    field.heal();

    field.awaitView(HEAL_US, members.subList(0, 2));
  }

  @ParameterizedTest
  @ValueSource(ints = {40, 70, 600})
  void theSeedComesBackWithAnEmptyDisk(int awaySeconds) {
    List<Machine> members = field.group(2, 1);
    Machine seed = members.getFirst();
    seed.kill();
    field.run(awaySeconds * SECOND);
    seed.disk = Memory.EMPTY;
    seed.start().join(GROUP);

    field.awaitView(HEAL_US, members);
  }

  /** Its sessions' keys are then too many phases behind (S12). */
  @ParameterizedTest
  @CsvSource({"0, 70", "1, 70", "0, 110", "1, 110"})
  void aLaptopSleepsWhileItIsAway(int sleeper, int awaySeconds) {
    List<Machine> members = field.group(2, 1);
    field.cut((_, _) -> true);
    field.run(awaySeconds * SECOND);
    members.get(sleeper).sleep();
    field.run(16 * MINUTE);
    members.get(sleeper).wake();
    field.heal();

    field.awaitView(HEAL_US, members);
  }
}
