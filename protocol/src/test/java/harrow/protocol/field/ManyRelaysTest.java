package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Promised.HEAL_US;

import harrow.protocol.api.Address;
import harrow.protocol.network.Node;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** W7: devices that are given many relays use them all (B1860). */
class ManyRelaysTest {
  private final Field field = new Field(1);
  private final List<Machine> relays = new ArrayList<>();
  private final List<Machine> members = new ArrayList<>();

  /**
   * They start in a split that leaves each with four of the eight. After it both reach them all.
   */
  @Test
  void twoDevicesThatAreGivenTheSameRelaysMeet() {
    startRelays(8);
    Machine ana = behindCarrierNat("ana");
    behindCarrierNat("ben");
    List<Machine> west = new ArrayList<>(relays.subList(0, 4));
    west.add(ana);
    field.cut((one, other) -> west.contains(one) != west.contains(other));
    members.forEach(member -> member.start(relays.toArray(Machine[]::new)).join(GROUP));
    field.run(2 * HEAL_US);
    members.forEach(member -> field.awaitView(0, List.of(member)));

    field.heal();

    field.await(HEAL_US, "one view by way of a relay", () -> Node.shareView(GROUP, members));
  }

  @Test
  void soDoTwoThatShareOnlyTheFarthestOfTwelve() {
    startRelays(12);
    relays.getLast().extraUs = 100 * MS;

    behindCarrierNat("ana").start(relays.toArray(Machine[]::new)).join(GROUP);
    field.run(HEAL_US);
    behindCarrierNat("ben").start(relays.getLast()).join(GROUP);

    field.awaitView(HEAL_US, members);
  }

  @Test
  void andTwoOfWhichOneLosesAllButThatOne() {
    startRelays(12);
    relays.getLast().extraUs = 100 * MS;
    behindCarrierNat("ana");
    Machine ben = behindCarrierNat("ben");
    members.forEach(member -> member.start(relays.toArray(Machine[]::new)).join(GROUP));
    field.run(2 * HEAL_US);
    List<Machine> lost = relays.subList(0, 11);

    field.cut((one, other) -> one == ben && lost.contains(other));
    field.run(HEAL_US);

    field.awaitView(0, members);
  }

  private void startRelays(int count) {
    for (int i = 0; i < count; i++) {
      Machine relay = field.add("relay-" + i, "cloud", "");
      relay.relay = true;
      relays.add(i == 0 ? relay.start() : relay.start(relays.getFirst()));
    }
    field.run(HEAL_US);
  }

  private Machine behindCarrierNat(String name) {
    Machine member = field.add(name, "camp-" + name);
    member.outside = Address.v4(0xcb007101 + members.size(), 30_000);
    member.symmetricNat = true;
    members.add(member);
    return member;
  }
}
