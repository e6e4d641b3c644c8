package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Status;
import harrow.protocol.station.Promised;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * R7: ben is revoked at ana while cho is away. Cho meets him first, ana comes into range late, and
 * some of the first packets between the two are lost as well.
 */
class LostQuestionsTest {
  private static final long LAG_US = 900 * MS;

  /** What became of the two while they were apart. */
  enum Absence {
    BOTH_RAN_ON,
    CHO_RESTARTED,
    ANA_RESTARTED,
    ONLY_A_KNOCK_FINDS_ANA
  }

  private final Field field = new Field(1);
  private final Machine ana = field.add("ana", "camp");
  private final Machine ben = field.add("ben", "camp");

  /** Each set bit of the number loses one of the first packets, whichever of the two sends it. */
  static Stream<Arguments> cases() {
    return Stream.of(Absence.values())
        .flatMap(absence ->
            Stream.of("camp", "hill")
                .filter(site -> absence != Absence.ONLY_A_KNOCK_FINDS_ANA || site.equals("camp"))
                .flatMap(site ->
                    IntStream.of(0b1, 0b10, 0b111, 0b1111, 0b1110, 0b10101, 0b101010, 0b111000)
                        .mapToObj(lost -> Arguments.of(absence, site, lost))));
  }

  @ParameterizedTest
  @MethodSource("cases")
  void aFewLostPacketsLetNoRevokedDeviceIn(Absence absence, String site, int lost) {
    Machine cho = field.add("cho", site);
    field.broadcasts = absence == Absence.ONLY_A_KNOCK_FINDS_ANA;
    ana.start().join(GROUP);
    ben.start(ana).join(GROUP);
    if (!field.broadcasts) {
      cho.start(ana).join(GROUP);
    }
    field.run(Promised.HEAL_US);
    field.cut((one, _) -> one == cho);
    ana.revoke(ben);
    switch (absence) {
      case BOTH_RAN_ON -> {}
      case CHO_RESTARTED -> cho.start(ana, ben).join(GROUP);
      case ANA_RESTARTED -> ana.start().join(GROUP);
      case ONLY_A_KNOCK_FINDS_ANA -> cho.start().join(GROUP);
    }
    field.run(30 * SECOND);

    cho.forgetEvents();
    field.cut((one, other) -> one == ana && other == cho);
    field.await(Promised.HEAL_US, "cho hears ben", () -> hearsBen(cho));
    field.run(LAG_US);
    int[] pattern = {lost};
    field.block((from, to) -> {
      if (from == to || from == ben || to == ben) {
        return false;
      }
      boolean isLost = (pattern[0] & 1) != 0;
      pattern[0] >>= 1;
      return isLost;
    });

    field.awaitView(Promised.HEAL_US, List.of(ana, cho));
    assertThat(cho.all(Event.View.class))
        .flatMap(Event.View::members)
        .as("views with ben")
        .noneMatch(member -> member.startsWith("ben"));
  }

  private static boolean hearsBen(Machine machine) {
    return machine.status().peers().stream()
        .anyMatch(peer -> peer.name().equals("ben") && peer.reach() == Status.Reach.UP);
  }
}
