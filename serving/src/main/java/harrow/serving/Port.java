package harrow.serving;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SocketChannel;
import java.util.function.BiConsumer;

/** A TCP port that is being listened on. */
public record Port(Channel channel) {
  /** Gives each new connection to {@code accept}, with the socket by which its user is found. */
  public static Port open(
      EventLoopGroup loop, InetSocketAddress address, BiConsumer<Channel, SocketChannel> accept)
      throws IOException {
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channel(NioServerSocketChannel.class)
            // A silent client that has vanished would hold its place for ever.
            .childOption(ChannelOption.SO_KEEPALIVE, true)
            .childHandler(
                new ChannelInitializer<AbstractNioChannel>() {
                  @Override
                  protected void initChannel(AbstractNioChannel channel) {
                    accept.accept(channel, (SocketChannel) channel.unsafe().ch());
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw new IOException(
          "cannot listen on %s (%s): choose another --listen"
              .formatted(NetUtil.toSocketAddressString(address), bound.cause().getMessage()),
          bound.cause());
    }
    return new Port(bound.channel());
  }

  public int number() {
    return ((InetSocketAddress) channel.localAddress()).getPort();
  }
}
