package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.field.Field.MINUTE;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;
import static harrow.protocol.station.Promised.SPLIT_US;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** D7: nodes that all name one hub as their peer, and share no group, do not depend on it. */
class LostHubTest {
  private final Field field = new Field(1);
  private final Machine hub = field.add("hub", "site-0").start();
  private final List<Machine> rest = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1", "3, 8"})
  void itsRevocationReachesThemAll(int sites, int each) {
    gather(sites, each);

    rest.getLast().revoke(hub);

    field.await(
        SPLIT_US,
        "all know",
        () -> rest.stream().allMatch(node -> node.status().revoked().contains("hub")));
  }

  @Test
  void onlyPeersThatHaveTakenItAreCounted() {
    gather(1, 3);
    field.cut((one, _) -> one == rest.get(1));

    rest.getLast().revoke(hub);

    assertThat(rest.getLast().status().informed()).isEmpty();
    field.run(SPLIT_US);
    assertThat(rest.getLast().status().informed()).containsExactly("n0");
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "2, 1", "3, 8"})
  void theyMeetOnceItHasDied(int sites, int each) {
    gather(sites, each);
    hub.kill();
    field.run(SPLIT_US);

    assertThatTheyMeet();
  }

  @Test
  void andAfterALaterCut() {
    gather(1, 2);
    hub.kill();
    field.run(MINUTE);
    field.cut((_, _) -> true);
    field.run(MINUTE);
    field.heal();

    assertThatTheyMeet();
  }

  @Test
  void andAfterAPowerCutThatItDidNotSurvive() {
    gather(1, 3);
    hub.kill();
    rest.forEach(node -> node.start(hub));

    assertThatTheyMeet();
  }

  @Test
  void orWhenBothOfTheirHubsDie() {
    Machine second = field.add("second", "site-0").start(hub);
    for (int i = 0; i < 8; i++) {
      rest.add(
          field.add("n" + i, "site-0").start(i % 2 == 0 ? hub : second, i % 2 == 0 ? second : hub));
    }
    field.run(20 * SECOND);
    hub.kill();
    second.kill();
    field.run(SPLIT_US);

    assertThatTheyMeet();
  }

  private void gather(int sites, int each) {
    for (int i = 0; i < sites * each; i++) {
      rest.add(field.add("n" + i, "site-" + i / each).start(hub));
    }
    field.run(20 * SECOND);
  }

  private void assertThatTheyMeet() {
    rest.forEach(node -> node.join(GROUP));
    field.awaitView(HEAL_US, rest);
  }
}
