package harrow.web;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import harrow.web.http.Exchange;
import harrow.web.people.Person;
import harrow.web.talk.Feed;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;
import java.io.ByteArrayOutputStream;

/** One open page, which is sent the feed as fast as it takes it, one batch at a time. */
final class Reader {
  private static final int BATCH_BYTES = 32 << 10;

  final Person person;
  final Channel channel;

  private final Exchange exchange;
  private final Feed feed;
  private long revision;
  private boolean writing;

  Reader(Person person, Exchange exchange, Channel channel, Feed feed, long revision) {
    this.person = person;
    this.exchange = exchange;
    this.channel = channel;
    this.feed = feed;
    this.revision = revision;
  }

  void greet(ObjectNode hello) {
    write(line(hello), true);
  }

  /** If not, this closes the connection. */
  boolean isStillInvited() {
    return exchange.confirmPermit();
  }

  /** Sends what is new. {@code live} ends it, and tells the page that what it shows is current. */
  void pump(boolean evenIfNothing) {
    if (writing || (revision == feed.revision() && !evenIfNothing) || !exchange.confirmPermit()) {
      return;
    }
    ByteArrayOutputStream batch = new ByteArrayOutputStream();
    revision = feed.read(revision, person, BATCH_BYTES, batch);
    if (revision == feed.revision()) {
      ObjectNode live = JsonNodeFactory.instance.objectNode();
      batch.writeBytes(
          line(
              live.put("type", "live").put("at", System.currentTimeMillis()).put("rev", revision)));
    }
    write(batch.toByteArray(), false);
  }

  private void write(byte[] bytes, boolean more) {
    writing = true;
    channel
        .writeAndFlush(new DefaultHttpContent(Unpooled.wrappedBuffer(bytes)))
        .addListener(written -> {
          if (written.isSuccess()) {
            // As a task of its own, so that a page which is far behind takes turns with the rest.
            channel
                .eventLoop()
                .execute(() -> {
                  writing = false;
                  pump(more);
                });
          }
        });
  }

  private static byte[] line(ObjectNode json) {
    return (json + "\n").getBytes(UTF_8);
  }
}
