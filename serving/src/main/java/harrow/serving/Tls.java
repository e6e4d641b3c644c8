package harrow.serving;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A server's certificate and key, for TLS 1.2 and 1.3. */
public final class Tls {
  /** More flights than any handshake has. */
  private static final int FLIGHTS = 8;

  /** RFC 5280's serverAuth and anyExtendedKeyUsage. */
  private static final List<String> SERVER_USES = List.of("1.3.6.1.5.5.7.3.1", "2.5.29.37.0");

  private static final Pattern CERTIFICATE =
      Pattern.compile("BEGIN [A-Z0-9 ]*CERTIFICATE-+([^-]+)-");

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

  /** Serves only the clients that show a certificate from that authority. */
  public static Tls mutual(Certified server, X509Certificate authority) throws IOException {
    return new Tls(
        SslContextBuilder.forServer(server.key(), server.certificate(), authority)
            .trustManager(authority)
            .clientAuth(ClientAuth.REQUIRE)
            .build());
  }

  /** Why a client that checks that chain at that time would refuse it, whatever it trusts. */
  public static List<String> flaws(String chain, Instant now) throws IOException {
    List<String> flaws = new ArrayList<>();
    try {
      List<X509Certificate> all = certificates(chain);
      for (X509Certificate each : all) {
        String subject = each.getSubjectX500Principal().getName();
        Instant from = each.getNotBefore().toInstant();
        Instant until = each.getNotAfter().toInstant();
        if (now.isBefore(from) || now.isAfter(until)) {
          flaws.add(
              "%s is valid from %s to %s, and this machine's clock says %s"
                  .formatted(subject, from, until, now.truncatedTo(ChronoUnit.SECONDS)));
        }
      }
      if (all.getFirst().getSubjectAlternativeNames() == null) {
        flaws.add(
            "it names no host in a subjectAltName, which browsers and many libraries require");
      }
      if (all.getFirst().getExtendedKeyUsage() instanceof List<String> uses
          && Collections.disjoint(uses, SERVER_USES)) {
        flaws.add("its extendedKeyUsage lacks serverAuth");
      }
    } catch (CertificateException e) {
      throw new IOException("the certificate cannot be read: " + e.getMessage(), e);
    }
    return flaws;
  }

  /** The text may hold the key too. */
  private static List<X509Certificate> certificates(String chain) throws CertificateException {
    CertificateFactory factory = CertificateFactory.getInstance("X.509");
    List<X509Certificate> all = new ArrayList<>();
    for (Matcher each = CERTIFICATE.matcher(chain); each.find(); ) {
      byte[] der = Base64.getMimeDecoder().decode(each.group(1));
      all.add((X509Certificate) factory.generateCertificate(new ByteArrayInputStream(der)));
    }
    if (all.isEmpty()) {
      throw new CertificateException("there is none");
    }
    return all;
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
