package harrow.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Event;
import harrow.client.Payload;
import org.junit.jupiter.api.Test;

/** Subscribers learn which messages any member could have sent, and when one was forged. */
class ForgeryTest extends Rig {
  private static final String SUBSCRIBE_5 = "8207 0001 00 000167 00";
  private static final Event.Message UNPROVED =
      new Event.Message("g", "v", 1, OTHER, new Payload.Text("go"));

  @Test
  void onlyAnUnprovedMessageIsMarkedWithTheNameThatItCameUnder() {
    say(CONNECT_5 + SUBSCRIBE_5);
    deliver("go");
    assertThat(heard()).isEqualTo(packet("30", string("g") + "00" + hex("go")));
    broker.on(UNPROVED);
    assertThat(heard()).endsWith(string("harrow-unproved") + string("b") + hex("go"));
  }

  @Test
  void theMarkDoesNotKeepAMessageFromAClientWithSmallPackets() {
    say("1013 00044d515454 05 02 0000 05 2700000018 000161" + SUBSCRIBE_5);
    broker.on(UNPROVED);
    assertThat(heard()).isEqualTo(packet("30", string("g") + "00" + hex("go")));
  }

  @Test
  void aForgeryIsPublishedAndRetained() {
    say(CONNECT_3 + subscribe("$harrow/forgeries/g"));
    broker.on(new Event.Forgery("g", "v", 1, OTHER));
    String notice = hex("{\"group\":\"g\",\"view\":\"v\",\"from\":\"b\"}");
    assertThat(heard()).endsWith(notice);
    assertThat(connect(ANONYMOUS + subscribe("$harrow/forgeries/+"))).endsWith(notice);
  }
}
