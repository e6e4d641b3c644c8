package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.frame.TreeFrame;
import harrow.protocol.station.Promised;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site without a label loses power, and its nodes come back one by one on empty disks. */
class SiteRestartTest {
  private final Field field = new Field(1);

  /** Of these names, some outrank the hub's site and some do not. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c", "d"})
  void theGroupThatStayedMergesOnce(String prefix) {
    List<Machine> valley = site(prefix, 3);
    Machine first = formAndLose(valley);

    valley.get(0).start(first, valley.get(1)).join(GROUP);
    valley.get(1).start(first, valley.get(0)).join(GROUP);
    field.run(1800 * MS);
    valley.get(2).start(first, valley.get(0)).join(GROUP);
    field.awaitView(Promised.SPLIT_US, field.machines);

    assertThat(first.all(Event.View.class)).hasSize(1);
  }

  /** A node says that it is absent while it waits for a peer's revocations (R6). */
  @Test
  void evenIfTheLastHasSaidThatItIsAbsent() {
    List<Machine> valley = site("a", 3);
    Machine first = formAndLose(valley);
    Machine late = valley.getLast().start(first, valley.getFirst());
    field.run(SECOND);
    field.machines.stream()
        .filter(each -> !valley.contains(each))
        .forEach(hub -> late.say(hub, new TreeFrame.Absent(GROUP)));

    valley.get(0).start(first, valley.get(1)).join(GROUP);
    valley.get(1).start(first, valley.get(0)).join(GROUP);
    field.run(1800 * MS);
    late.join(GROUP);
    field.awaitView(Promised.SPLIT_US, field.machines);

    assertThat(first.all(Event.View.class)).hasSize(1);
  }

  /** Returns a member of the site that stays, whose view has carried a message. */
  private Machine formAndLose(List<Machine> valley) {
    List<Machine> hub = site("hub", 2);
    Machine first = hub.getFirst().start().join(GROUP);
    hub.getLast().start(first).join(GROUP);
    valley.forEach(each -> each.start(first, valley.getFirst()).join(GROUP));
    field.run(Promised.HEAL_US);
    field.awaitView(0, field.machines);
    valley.forEach(Machine::kill);
    field.run(Promised.HEAL_US);
    first.send();
    field.run(SECOND);
    first.forgetEvents();
    valley.forEach(each -> each.disk = Memory.EMPTY);
    return first;
  }

  @Test
  void aNodeWhosePeerStartsJustAfterItDoesNotWaitASecond() {
    List<Machine> camp = site("camp", 2);
    camp.getFirst().start(camp.getLast());
    field.run(100 * MS);
    camp.getLast().start();
    field.run(400 * MS);

    assertThat(camp.getFirst().internals().station().isBriefed()).isTrue();
  }

  private List<Machine> site(String name, int size) {
    List<Machine> nodes =
        IntStream.range(0, size).mapToObj(i -> field.add(name + i, name)).toList();
    nodes.forEach(each -> each.labelled = false);
    return nodes;
  }
}
