package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** With no fault, a root leaves just after other sites have joined it over a long path. */
class LeaveAfterMergeTest {
  @Test
  void itsSiteMateIsNotLeftAlone() {
    assertThat(IntStream.rangeClosed(1, 150).filter(LeaveAfterMergeTest::isLeftAlone))
        .as("the seeds under which its next view left the others out")
        .isEmpty();
  }

  private static boolean isLeftAlone(int seed) {
    Field field = new Field(seed);
    field.farUs = (150 + 2 * seed) * MS;
    List<Machine> all =
        IntStream.range(0, 6)
            .mapToObj(i -> field.add("n" + i, "site-" + i / 2))
            .sorted(Comparator.comparingLong(Machine::rank))
            .toList();
    Machine root = all.get(0).start();
    Machine mate = all.get(1);
    all.subList(1, 6).forEach(other -> other.start(root));
    all.forEach(each -> each.join("another"));
    field.run(10 * SECOND);

    List<Machine> inTurn = new ArrayList<>(all);
    Collections.shuffle(inTurn, new Random(seed));
    inTurn.subList(0, 2).forEach(each -> each.join(GROUP));
    field.awaitView(20 * SECOND, inTurn.subList(0, 2));
    field.run(seed * 37 % 1000 * MS);
    inTurn.subList(2, 6).forEach(each -> each.join(GROUP));
    field.awaitView(20 * SECOND, all);
    root.send();
    // Other groups probe the same links meanwhile.
    all.forEach(each -> each.join("third"));
    field.run(seed % 4 * 30 * MS);
    int views = mate.viewsInstalled;

    root.engine().leave(field.nowUs(), GROUP, "asked");
    field.await(10 * SECOND, "a view", () -> mate.viewsInstalled > views && mate.view() != null);

    return mate.view().members().size() < 5;
  }
}
