package harrow.protocol.register;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.wire.Writer;
import org.junit.jupiter.api.Test;

/** G7, G8: what earlier builds stored of a device's own requests keeps its meaning. */
class StoredRequestTest {
  @Test
  void anEarlierBuildsRequestIsReadWithoutADate() {
    LastRequest leave = new LastRequest(false, 0, 0);

    assertThat(LastRequest.decode(new Writer(1).flag(true).toBytes())).isEqualTo(leave);
    assertThat(LastRequest.decode(owed(true, 614, false))).isEqualTo(leave);
    assertThat(LastRequest.decode(owed(false, 2048, true))).isEqualTo(new LastRequest(true, 0, 0));
    assertThat(LastRequest.decode(owed(false, 2048, false))).isNull();
  }

  @Test
  void numbersGoOnFromALeaveThatBoreATag() {
    int leave = 2048 + 614;
    int join = Serials.joinAfter(leave);

    assertThat(join).isOdd().isGreaterThan(leave);
    assertThat(Serials.showNoLeave(1, join)).isFalse();
    assertThat(Serials.showNoLeave(join, Serials.joinAfter(join))).isTrue();
    assertThat(Serials.showNoLeave(join, Serials.joinAfter(join + 1))).isFalse();
  }

  private static byte[] owed(boolean leave, int tag, boolean join) {
    return new Writer(8).flag(leave).number(tag).flag(true).flag(join).toBytes();
  }
}
