package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.field.Field.MINUTE;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** D8: two members both get new addresses. Their peer stays put, and is not in the group. */
class BothMovedTest {
  @ParameterizedTest
  @CsvSource({"site-0, 0", "site-1, 0", "site-0, 70", "site-1, 70"})
  void theyFindEachOtherThroughIt(String bensSite, int awaySeconds) {
    moveBoth("*", bensSite, awaySeconds);
  }

  @ParameterizedTest
  @CsvSource({"site-0, 0", "site-1, 0", "site-0, 70", "site-1, 70"})
  void thoughItIsNotGrantedTheGroup(String bensSite, int awaySeconds) {
    moveBoth("relay", bensSite, awaySeconds);
  }

  /** B137: its first word on their addresses is the only one that is not outdated. */
  @Test
  void thoughTheyReachItOnlyAfterTheMove() {
    Field field = new Field(1);
    Machine hub = field.add("hub", "site-0").start();
    List<Machine> pair = List.of(field.add("ana", "site-1"), field.add("ben", "site-2"));
    field.cut((from, to) -> from == hub || to == hub);
    pair.getFirst().start(hub).join(GROUP);
    pair.getLast().start(hub, pair.getFirst()).join(GROUP);
    field.run(MINUTE);
    field.awaitView(0, pair);

    pair.forEach(Machine::move);
    field.heal();
    field.run(MINUTE);

    field.awaitView(0, pair);
  }

  private static void moveBoth(String hubsGrant, String bensSite, int awaySeconds) {
    Field field = new Field(1);
    Machine hub = field.add("hub", "site-0", hubsGrant).start();
    List<Machine> pair = List.of(field.add("ana", "site-0"), field.add("ben", bensSite));
    pair.forEach(node -> node.start(hub).join(GROUP));
    field.run(MINUTE);
    field.awaitView(0, pair);
    field.cut((_, _) -> true);
    field.run(awaySeconds * SECOND);

    pair.forEach(Machine::move);
    field.heal();

    field.run(HEAL_US);
    field.awaitView(0, pair);
  }
}
