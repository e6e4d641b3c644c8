package harrow.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.stream.Collectors;

/** A server's certificate and key, for TLS 1.2 and 1.3. */
public final class Tls {
  /** More flights than any handshake has. */
  private static final int FLIGHTS = 8;

  private final SslContext context;

  private Tls(SslContext context) {
    this.context = context;
  }

  /**
   * Takes a chain of certificates and its unencrypted PKCS #8 key, both as PEM text.
   *
   * @throws IOException saying what is wrong with them
   */
  public static Tls of(String chain, String key) throws IOException {
    if (!key.contains("BEGIN PRIVATE KEY")) {
      throw new IOException(
          "the key is not unencrypted PKCS #8: `openssl pkey -in OLD -out NEW` converts one");
    }
    try {
      Tls tls = new Tls(SslContextBuilder.forServer(stream(chain), stream(key)).build());
      tls.tryOut(chain);
      return tls;
    } catch (IllegalArgumentException e) {
      throw new IOException("they are not a PEM certificate and its key: " + e.getMessage(), e);
    }
  }

  /** The JDK takes a key that is not its certificate's, and then every handshake would fail. */
  private void tryOut(String chain) throws IOException {
    EmbeddedChannel server = new EmbeddedChannel();
    SslHandler dialler =
        SslContextBuilder.forClient()
            .trustManager(stream(chain))
            .endpointIdentificationAlgorithm(null)
            .build()
            .newHandler(server.alloc());
    server.pipeline().addLast(handler(server));
    EmbeddedChannel client = new EmbeddedChannel(dialler);
    for (int flight = 0; flight < FLIGHTS; flight++) {
      carry(client, server);
      carry(server, client);
    }
    if (!dialler.handshakeFuture().isSuccess()) {
      throw new IOException(
          "the key does not work with the first certificate", dialler.handshakeFuture().cause());
    }
  }

  private static void carry(EmbeddedChannel from, EmbeddedChannel to) {
    for (Object bytes; (bytes = from.readOutbound()) != null; ) {
      to.pipeline().fireChannelRead(bytes).fireChannelReadComplete();
    }
  }

  /** Returns the server's end of TLS for one connection. */
  public SslHandler handler(Channel channel) {
    return context.newHandler(channel.alloc());
  }

  /** RFC 7468 allows spaces at the end of a line, which a paste often adds, and Netty does not. */
  private static InputStream stream(String pem) {
    String stripped = pem.lines().map(String::strip).collect(Collectors.joining("\n"));
    return new ByteArrayInputStream(stripped.getBytes(UTF_8));
  }
}
