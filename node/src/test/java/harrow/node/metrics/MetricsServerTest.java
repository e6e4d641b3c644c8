package harrow.node.metrics;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.Alone;
import harrow.protocol.api.Address;
import harrow.testing.Ports;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MetricsServerTest {
  private static final InetAddress LOOPBACK = InetAddress.ofLiteral("127.0.0.1");

  private final Semaphore asked = new Semaphore(0);
  private final Semaphore mayAnswer = new Semaphore(0);

  /** More of them than the port takes connections, and each is gone before its answer is ready. */
  @Test
  void scrapesThatHangUpGiveTheirPlacesBack() throws Exception {
    MetricsServer.Reading reading =
        new MetricsServer.Reading(new Alone(_ -> {}).engine().status(0), 0, 0);
    int port = Ports.claim();
    try (Closeable _ =
        MetricsServer.start(
            Address.v4(0x7f000001, port),
            () -> {
              asked.release();
              mayAnswer.acquireUninterruptibly();
              return reading;
            })) {
      for (int i = 0; i < 50; i++) {
        try (Socket hasty = scrape(port)) {
          assertThat(asked.tryAcquire(20, TimeUnit.SECONDS)).as("scrape %d is taken", i).isTrue();
          hasty.setSoLinger(true, 0);
        }
        mayAnswer.release();
      }
      mayAnswer.release();
      try (Socket patient = scrape(port)) {
        assertThat(new String(patient.getInputStream().readAllBytes(), UTF_8))
            .contains("harrow_clients 0");
      }
    }
  }

  @Test
  void aScraperThatPrefersProtocolBuffersGetsText() throws Exception {
    MetricsServer.Reading reading =
        new MetricsServer.Reading(new Alone(_ -> {}).engine().status(0), 7, 0);
    int port = Ports.claim();
    String accept =
        "Accept: application/vnd.google.protobuf;proto=io.prometheus.client.MetricFamily;"
            + "encoding=delimited,text/plain;version=0.0.4;q=0.5\r\n";
    try (Closeable _ = MetricsServer.start(Address.v4(0x7f000001, port), () -> reading);
        Socket scraper = scrape(port, accept)) {
      assertThat(new String(scraper.getInputStream().readAllBytes(), UTF_8))
          .contains("200 OK", "text/plain", "harrow_clients 7");
    }
  }

  private static Socket scrape(int port) throws IOException {
    return scrape(port, "");
  }

  private static Socket scrape(int port, String headers) throws IOException {
    Socket socket = new Socket(LOOPBACK, port);
    socket.setSoTimeout(20_000);
    String request = "GET /metrics HTTP/1.1\r\nHost: x\r\nConnection: close\r\n" + headers + "\r\n";
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }
}
