package harrow.protocol.link;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.network.Network.Weather;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** L1: the express lane, and what each lane may overtake. */
class ExpressTest {
  @Test
  void anExpressFrameWaitsForNoLostChunkAndNoBacklog() {
    Pair pair = new Pair(1, new Weather(200 * MS, 0, 0, 0));
    pair.ann.send(1, 10);
    pair.network.run(SECOND);
    pair.ann.loseLarge(100);
    pair.ann.send(2, 500_000);
    pair.network.run(50 * MS);

    pair.ann.sendExpress(3, 10);
    pair.network.run(250 * MS);

    assertThat(pair.bob.heard).containsExactly(End.PREAMBLE, 1, 3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void underLossEachLaneKeepsBehindTheOneBeforeIt(int seed) {
    Pair pair = new Pair(seed, new Weather(40 * MS, 20 * MS, 0.1, 0.1));
    Random random = new Random(seed);
    List<Lane> lanes = new ArrayList<>(List.of(Lane.CONTROL));
    for (int number = 1; number <= 600; number++) {
      lanes.add(Lane.values()[random.nextInt(3)]);
      int bytes = random.nextInt(number % 20 == 0 ? 5000 : 100);
      switch (lanes.getLast()) {
        case EXPRESS -> pair.ann.sendExpress(number, bytes);
        case CONTROL -> pair.ann.send(number, bytes);
        case MESSAGES -> pair.ann.sendMessage(number, bytes);
      }
      pair.network.run(random.nextInt(60) * MS);
    }
    pair.network.run(60 * SECOND);

    List<Integer> heard = pair.bob.heard;
    assertThat(heard)
        .startsWith(End.PREAMBLE)
        .containsExactlyInAnyOrderElementsOf(IntStream.rangeClosed(0, 600).boxed().toList());
    for (int i = 0; i < heard.size(); i++) {
      int number = heard.get(i);
      Lane lane = lanes.get(number);
      assertThat(heard.subList(i, heard.size()))
          .as("what %d, of %s, has overtaken", number, lane)
          .noneMatch(other -> other < number && !mayOvertake(lane, lanes.get(other)));
    }
  }

  private static boolean mayOvertake(Lane later, Lane earlier) {
    return switch (later) {
      case EXPRESS -> earlier != Lane.EXPRESS;
      case CONTROL -> earlier == Lane.MESSAGES;
      case MESSAGES -> earlier != Lane.CONTROL;
    };
  }
}
