package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.protocol.station.Promised.HEAL_US;
import static harrow.protocol.station.Promised.SPLIT_US;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * D10: laptops share a network behind a NAT that does not loop back, and name only a hub beyond.
 */
class OneNatTest {
  private final Field field = new Field(1);
  private final Machine hub = field.add("hub", "site-0").start();
  private final List<Machine> laptops = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(ints = {2, 6})
  void theyGoOnTogetherWhenTheUplinkDies(int count) {
    hub.join(GROUP);
    arrive(count);
    field.run(30 * SECOND);
    field.awaitView(0, field.machines);

    field.cut((one, _) -> one == hub);

    field.awaitView(SPLIT_US, laptops);
  }

  @Test
  void theyMeetThroughAHubThatIsNoMember() {
    arrive(3);

    field.awaitView(HEAL_US, laptops);
  }

  /** A peer's name that leads there is then looked up again. */
  @Test
  void theAddressAtWhichOthersSeeItIsNoPeerThatAnswers() {
    arrive(1);
    field.run(HEAL_US);
    Machine laptop = laptops.getFirst();

    assertThat(laptop.engine().seek(field.nowUs(), laptop.addressSeenFrom(hub, hub.address())))
        .isFalse();
    assertThat(laptop.engine().seek(field.nowUs(), hub.address())).isTrue();
  }

  private void arrive(int count) {
    for (int i = 0; i < count; i++) {
      Machine laptop = field.add("n" + i, "site-1");
      laptop.outside = Address.v4(0xcb007101, 30_000 + i);
      laptops.add(laptop.start(hub).join(GROUP));
    }
  }
}
