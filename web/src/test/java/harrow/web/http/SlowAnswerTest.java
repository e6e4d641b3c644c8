package harrow.web.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelOutboundBuffer;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SlowAnswerTest {
  @Test
  void aConnectionLastsForAsLongAsItsAnswerMoves() {
    Visit visit = new Visit(new Assets(getClass()), false, _ -> {});
    EmbeddedChannel phone =
        new EmbeddedChannel(Server.idleness(), visit) {
          @Override
          protected void doWrite(ChannelOutboundBuffer unsent) {}
        };
    var _ = phone.writeAndFlush(Unpooled.copiedBuffer("x".repeat(1000), US_ASCII));

    pass(phone, 200, 1);
    assertThat(phone.isOpen()).isTrue();
    pass(phone, 61, 0);
    assertThat(phone.isOpen()).isFalse();
  }

  private static void pass(EmbeddedChannel phone, int seconds, int bytesEach) {
    for (int second = 0; second < seconds && phone.isOpen(); second++) {
      phone.unsafe().outboundBuffer().progress(bytesEach);
      phone.advanceTimeBy(1, TimeUnit.SECONDS);
      phone.runScheduledPendingTasks();
    }
  }
}
