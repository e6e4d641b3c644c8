package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.field.Field.MINUTE;
import static harrow.protocol.station.Promised.HEAL_US;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Status;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A docked laptop, or one with IPv6 privacy addresses, sends from only one of its addresses. */
class TwoAddressesTest {
  private final Field field = new Field(1);

  @ParameterizedTest
  @CsvSource({"1, 2, 0", "1, 2, 1", "1, 3, 2", "2, 1, 0", "2, 1, 1"})
  void aMemberThatGainsOneStaysInItsGroup(int sites, int each, int docked) {
    List<Machine> members = field.group(sites, each);

    members.get(docked).dock();

    field.run(HEAL_US);
    field.awaitView(0, members);
  }

  @Test
  void aPeerIsReachedByItsOtherOneWithOneSession() {
    Machine ana = field.add("ana", "site-0").start().join(GROUP);
    Machine ben = field.add("ben", "site-0").start(ana).join(GROUP);
    ana.dock();
    ben.dock();

    field.awaitView(HEAL_US, List.of(ana, ben));

    field.run(MINUTE);
    assertThat(ben.status().counters()).containsEntry("handshakes", 1L);
    assertThat(ben.status().peers()).extracting(Status.Peer::name).containsExactly("ana");
  }

  /** A stranger overhears one dial, and sends a cookie with its echo under another's address. */
  @Test
  void aForgedAnswerDoesNotEndTheDialsToAPeer() {
    Machine cho = field.add("cho", "site-0").start().join(GROUP);
    Machine ben = field.add("ben", "site-1");
    Machine ana = field.add("ana", "site-2");
    ana.tap =
        (to, dial) -> {
          if (to.equals(ben.address())) {
            ana.tap = (_, _) -> {};
            byte[] cookie = ByteBuffer.allocate(25).put((byte) 3).put(dial, 21, 8).array();
            field.carry(cho, ana.address(), cookie);
          }
        };
    ana.start(cho, ben).join(GROUP);
    field.run(MINUTE);

    ben.start().join(GROUP);

    field.awaitView(2 * HEAL_US, List.of(ana, ben, cho));
  }
}
