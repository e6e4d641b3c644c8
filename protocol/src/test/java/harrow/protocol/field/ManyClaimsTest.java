package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;

import harrow.protocol.api.Address;
import harrow.protocol.frame.NodeFrame.Claim;
import harrow.protocol.station.Contact;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** V15: two sites, each with a hub that is in no group, and a member that names only its hub. */
class ManyClaimsTest {
  private final Field field = new Field(1);
  private final Machine north = field.add("north", "site-0").start();
  private final Machine south = field.add("south", "site-1").start(north);
  private final List<Machine> pair =
      List.of(field.add("ana", "site-0").start(north), field.add("ben", "site-1").start(south));
  private int invented;

  @ParameterizedTest
  @ValueSource(ints = {100, 200})
  void theLastOfManyGroupsMeets(int others) {
    field.run(8 * SECOND);

    for (Machine member : pair) {
      for (int i = 0; i < others; i++) {
        member.join(member + "-team-" + i);
      }
      member.join(GROUP);
    }

    field.awaitView(HEAL_US, pair);
  }

  /** B159: no hub near them queues their claims. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5})
  void soDoesItWhereTheHubIsFar(int seed) {
    Field other = new Field(seed);
    Machine hub = other.add("hub", "site-0").start();
    List<Machine> two = List.of(other.add("ana", "site-1"), other.add("ben", "site-2"));
    two.forEach(member -> member.start(hub));
    other.run(8 * SECOND);

    for (Machine member : two) {
      for (int i = 0; i < 200; i++) {
        member.join(member + "-team-" + i);
      }
      member.join(GROUP);
    }

    other.awaitView(HEAL_US, two);
  }

  @Test
  void anOutsidersClaimsDoNotCrowdOutAMembers() {
    flood(field.add("mal", "site-0", "medics").start(north), north);
    flood(field.add("mel", "site-1", "medics").start(south), south);
    field.run(8 * SECOND);

    pair.forEach(member -> member.join(GROUP));

    field.awaitView(HEAL_US, pair);
  }

  /** The members pass them on, so they reach each hub by the same link as the honest one. */
  @Test
  void notEvenIfTheyComeTheSameWay() {
    pair.forEach(member -> flood(field.add("m-" + member, member.site, "medics").start(), member));
    field.run(8 * SECOND);

    pair.forEach(member -> member.join(GROUP));

    field.awaitView(HEAL_US, pair);
  }

  /** A thousand claims a second, each to a group of its own, and as if by another way. */
  private void flood(Machine liar, Machine victim) {
    Contact ghost = new Contact("n".repeat(64), "s".repeat(64), Address.v4(0x0b000001, 1));
    liar.say(victim, new Claim("g".repeat(56) + invented++, ghost, true, List.of(invented % 5000)));
    field.at(field.nowUs() + SECOND / 1000, () -> flood(liar, victim));
  }
}
