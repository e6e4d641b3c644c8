package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Bottleneck;
import harrow.protocol.api.Bottleneck.Cause;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.StreamFrame;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** O18, in two sites of three. The last member is two levels below the root. */
class BottleneckTest {
  private final Camp camp = new Camp(2, 3);
  private final Camp.Node head = camp.nodes.get(3);
  private final Camp.Node last = camp.nodes.getLast();

  @BeforeEach
  void form() {
    camp.formOnLocalNetwork();
  }

  @Test
  void aBusyNodeIsNotNamedWhileMessagesAreOnTime() {
    last.overload(5 * SECOND);
    camp.chat(5 * SECOND);
    assertAllName(null);
  }

  @Test
  void aClientThatDoesNotReadIsNamedUntilItDoes() {
    last.clientReads = false;
    camp.chat(4 * SECOND);
    assertAllName(new Bottleneck(Cause.CLIENT, last.contact.name(), ""));
    last.clientReads = true;
    camp.chat(16 * SECOND);
    assertAllName(null);
  }

  @Test
  void aSlowLinkIsNamedByBothEnds() {
    delayMessagesTo(last);
    camp.chat(4 * SECOND);
    assertAllName(new Bottleneck(Cause.LINK, head.contact.name(), last.contact.name()));
  }

  @Test
  void aMemberThatIsBehindAndOverloadedIsNamedForItsProcessor() {
    delayMessagesTo(last);
    last.overload(4 * SECOND);
    camp.chat(4 * SECOND);
    assertAllName(new Bottleneck(Cause.PROCESSOR, last.contact.name(), ""));
  }

  private void delayMessagesTo(Camp.Node node) {
    node.wiretap()
        .intercept((_, frame) -> {
          if (Codec.kindOf(frame) != StreamFrame.Ordered.class) {
            return List.of(frame);
          }
          camp.network.at(
              camp.network.nowUs() + 5 * SECOND, () -> node.wiretap().inject(head.contact, frame));
          return List.of();
        });
  }

  private void assertAllName(@Nullable Bottleneck expected) {
    for (Camp.Node node : camp.nodes) {
      assertThat(node.status().groups().getFirst().bottleneck()).isEqualTo(expected);
    }
  }
}
