package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Devices restart among sites that are 640 ms apart, while another device is off. */
class FarRestartTest {
  private final Field field = new Field(1);

  FarRestartTest() {
    field.farUs = 320 * MS;
  }

  /** B2716. The rest of the heal's time is for the packets that a real network loses. */
  @Test
  void oneThatStoppedPolitelyHasTimeToSpare() {
    List<Machine> all = IntStream.range(0, 4).mapToObj(i -> field.add("n" + i, "s" + i)).toList();
    all.forEach(each -> each.start(allBut(each, all)).join(GROUP));
    field.run(30 * SECOND);
    all.getLast().kill();
    List<Machine> running = all.subList(0, 3);
    for (Machine each : running) {
      field.run(2 * HEAL_US);
      each.leave(GROUP);
      field.run(HEAL_US);

      each.start(allBut(each, all)).join(GROUP);

      field.awaitView(HEAL_US - 2 * SECOND, running);
    }
  }

  /** B2717. */
  @Test
  void noneOfASiteThatStartsOneByOneWaitsTooLongForTheRest() {
    int[] sizes = {3, 8, 3, 2};
    List<Machine> heads = new ArrayList<>();
    for (int site = 0; site < sizes.length; site++) {
      for (int i = 0; i < sizes[site]; i++) {
        Machine machine = field.add("n" + site + "-" + i, "s" + site);
        if (i == 0) {
          heads.add(machine);
        }
      }
    }
    field.machines.forEach(each -> each.start(allBut(each, heads)).join(GROUP));
    field.run(30 * SECOND);
    field.awaitView(0, field.machines);
    List<Machine> site = field.machines.subList(3, 11);
    site.forEach(Machine::kill);
    field.run(8 * SECOND);

    List<Machine> starters = site.subList(0, 7);
    long[] waitedMs = new long[starters.size()];
    long gapMs = 900;
    for (long ms = 0; ms < 20_000; ms += 50) {
      for (int i = 0; i < starters.size(); i++) {
        Machine each = starters.get(i);
        if (ms == i * gapMs) {
          each.start(allBut(each, heads)).join(GROUP).forgetEvents();
        }
        if (ms >= i * gapMs
            && each.all(Event.View.class).stream().noneMatch(view -> view.members().size() > 8)) {
          waitedMs[i] += 50;
        }
      }
      field.run(50 * MS);
    }

    assertThat(LongStream.of(waitedMs))
        .as("ms from each start to a key with the other sites")
        .allMatch(ms -> ms <= HEAL_US / MS);
  }

  private static Machine[] allBut(Machine one, List<Machine> all) {
    return all.stream().filter(each -> each != one).toArray(Machine[]::new);
  }
}
