package harrow.bridge;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.Send;
import harrow.testing.OpenBug;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A client on a real socket writes a burst and closes, while the bridge is not reading it. */
@Timeout(60)
class AbruptCloseTest extends Rig {
  private static final String WITH_A_WILL = "101300044d515454040e0000000161000167000177";
  private static final String SUBSCRIBE = "8206000100016700";
  private static final String READING = "300400016731";
  private static final String DISCONNECT = "e000";

  private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
  private final CompletableFuture<Outcome> outcome = new CompletableFuture<>();
  private final CompletableFuture<Channel> accepted = new CompletableFuture<>();

  @AfterEach
  void stop() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
  }

  @Test
  void whatHasComeIsReadThoughAWriteToItFails() throws Exception {
    Channel channel;
    try (Socket client = new Socket()) {
      client.connect(listen().localAddress());
      channel = accepted.get();
      write(client, WITH_A_WILL + SUBSCRIBE + READING.repeat(32 + 128));
      until(() -> !channel.config().isAutoRead());
      write(client, READING.repeat(100) + DISCONNECT);
      Socket socket = ((SocketChannel) ((AbstractNioChannel) channel).unsafe().ch()).socket();
      until(() -> socket.getInputStream().available() == 602);
    }
    Event message = new Event.Message("g", "v", 1, Member.parse("a/1"), new Payload.Text("1"));
    until(() -> {
      broker.on(message);
      return !channel.isWritable();
    });
    until(() -> outcome.complete(new Outcome.Stable("v", 1, List.of())));
    until(() -> !channel.isOpen() && broker.stop());
    assertThat(wills).isEmpty();
    assertThat(requests).doesNotContain("fire");
    assertThat(sent).map(Sent::payload).hasSize(260).containsOnly(new Payload.Text("1"));
  }

  /** It closes with its CONNACK unread, so its own kernel discards what it has yet to send. */
  @Test
  @OpenBug(id = "B199", failsWith = "readings that arrive")
  void andSoIsWhatHadNotLeftTheClient() throws Exception {
    ByteBuffer large =
        ByteBuffer.wrap(HexFormat.of().parseHex("30ff7f000167" + "31".repeat(16_380)));
    int written = 32 + 128;
    Channel channel;
    try (SocketChannel client = SocketChannel.open(listen().localAddress())) {
      channel = accepted.get();
      write(client.socket(), WITH_A_WILL + READING.repeat(32 + 128));
      until(() -> !channel.config().isAutoRead());
      client.configureBlocking(false);
      while (client.write(large.rewind()) == large.limit()) {
        written++;
      }
    }
    until(() -> outcome.complete(new Outcome.Stable("v", 1, List.of())));
    until(() -> !channel.isOpen() && broker.stop());
    assertThat(sent.size()).as("readings that arrive").isGreaterThanOrEqualTo(written);
  }

  private Channel listen() throws InterruptedException {
    return new ServerBootstrap()
        .group(loop)
        .channel(NioServerSocketChannel.class)
        .childHandler(
            new ChannelInitializer<>() {
              @Override
              protected void initChannel(Channel channel) {
                Bridge.serve(channel.pipeline(), broker, () -> Passwords.NONE);
                accepted.complete(channel);
              }
            })
        .bind(InetAddress.getLoopbackAddress(), 0)
        .sync()
        .channel();
  }

  private static void write(Socket client, String hex) throws Exception {
    client.getOutputStream().write(HexFormat.of().parseHex(hex));
  }

  private void until(Callable<Boolean> onTheLoop) throws Exception {
    while (!loop.submit(onTheLoop).get()) {
      Thread.sleep(5);
    }
  }

  @Override
  public CompletableFuture<Outcome> send(Send send) {
    super.send(send);
    return outcome;
  }
}
