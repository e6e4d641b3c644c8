package harrow.security.bench;

import static harrow.protocol.station.Agenda.SECOND;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.CredentialFiles;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.node.udp.Addresses;
import harrow.protocol.Engine;
import harrow.protocol.Internals;
import harrow.protocol.api.Address;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Protocol;
import harrow.protocol.link.RoutePacket.Relayed;
import harrow.protocol.session.Session;
import harrow.protocol.wire.Writer;
import harrow.testing.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;

/**
 * Loads a real relay on the loopback interface with whole engines, each on a socket of its own, and
 * counts what comes back. See {@code security/relay-bench}.
 */
public final class RelayBench {
  private static final int BYTES = 600;
  private static final int THREADS = 2;
  private static final long QUIET_US = 40 * SECOND;
  private static final long START_NS = System.nanoTime();

  private final Address relay;
  private final long[] numbers;
  private final double perDeviceAndUs;
  private final LongAdder sent = new LongAdder();
  private final LongAdder arrived = new LongAdder();
  private final LongAdder connected = new LongAdder();

  private RelayBench(Address relay, int devices, int rate) {
    this.relay = relay;
    numbers = LongStream.range(0, devices).map(i -> Relayed.deviceOf("d" + i)).toArray();
    perDeviceAndUs = rate / 1e6 / devices;
  }

  /** Takes the launcher, an empty directory, the relay's core, the devices and their total rate. */
  public static void main(String[] words) throws Exception {
    Path home = Path.of(words[1]);
    CertificateAuthority ca = CertificateAuthority.create(Entropy.system());
    CredentialFiles.saveIdentity(
        home.resolve("keys"), ca.issue("relay", List.of(), Entropy.system()));
    Address address = Address.v4(0x7f000001, Ports.claim());
    Process process =
        new ProcessBuilder(
                "taskset",
                "-c",
                words[2],
                words[0],
                "node",
                "--relay",
                "--listen=" + address,
                "--credentials=" + home.resolve("keys"),
                "--state=" + home.resolve("state"),
                "--socket=" + home.resolve("socket"))
            .inheritIO()
            .start();
    try {
      new RelayBench(address, Integer.parseInt(words[3]), Integer.parseInt(words[4]))
          .run(ca, process);
    } finally {
      process.destroy();
      process.waitFor();
    }
  }

  private void run(CertificateAuthority ca, Process process) throws Exception {
    for (int thread = 0; thread < THREADS; thread++) {
      List<Device> devices = new ArrayList<>();
      for (int i = thread; i < numbers.length; i += THREADS) {
        devices.add(new Device(ca.issue("d" + i, List.of("ops"), Entropy.system()), i));
      }
      Thread.ofPlatform()
          .daemon()
          .start(() -> {
            while (true) {
              devices.forEach(Device::turn);
            }
          });
    }
    while (nowUs() < QUIET_US + 50 * SECOND) {
      long beganUs = nowUs();
      long cpuNs = cpuNs(process);
      Thread.sleep(10_000);
      double seconds = (nowUs() - beganUs) / 1e6;
      System.out.printf(
          "%d devices, %.0f sent/s, %.0f relayed/s, %.2f of a core%n",
          connected.sum(),
          sent.sumThenReset() / seconds,
          arrived.sumThenReset() / seconds,
          (cpuNs(process) - cpuNs) / 1e9 / seconds);
    }
  }

  private static long cpuNs(Process process) {
    return process.info().totalCpuDuration().orElseThrow().toNanos();
  }

  private static long nowUs() {
    return (System.nanoTime() - START_NS) / 1000;
  }

  private final class Device implements Effects {
    private final DatagramChannel channel = DatagramChannel.open();
    private final SocketAddress target = Addresses.toSocket(relay);
    private final ByteBuffer buffer = ByteBuffer.allocate(Protocol.MAX_DATAGRAM_BYTES);
    private final Writer plain = new Writer(BYTES);
    private final SplittableRandom random = new SplittableRandom();
    private final Engine engine;
    private Session session;
    private long dueUs;
    private long turnUs;
    private double owed;

    Device(Identity identity, int index) throws IOException {
      channel.bind(Addresses.toSocket(Address.v4(0x7f010001 + index, 0))).configureBlocking(false);
      var settings =
          new Engine.Settings(
              identity, Address.v4(0, 1), "site-" + index, List.of(relay), List.of());
      engine = new Engine(settings, Memory.EMPTY, Entropy.system(), this, nowUs());
    }

    void turn() {
      try {
        while (channel.receive(buffer.clear()) != null) {
          if (buffer.position() == BYTES + Relayed.OVERHEAD_BYTES) {
            arrived.increment();
          } else {
            engine.receive(nowUs(), relay, buffer.array(), buffer.position());
            dueUs = 0;
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
      long nowUs = nowUs();
      if (dueUs <= nowUs) {
        dueUs = engine.advance(nowUs);
        Internals internals = new Internals(engine);
        if (internals.links().find("relay") != null) {
          connected.add(session == null ? 1 : 0);
          session = internals.session("relay");
        }
      }
      owed += nowUs > QUIET_US && session != null ? (nowUs - turnUs) * perDeviceAndUs : 0;
      turnUs = nowUs;
      for (owed = Math.min(owed, 8); owed >= 1; owed--) {
        // A few devices are sent far more than the rest.
        long to = numbers[(int) (numbers.length * Math.pow(random.nextDouble(), 1.5))];
        new Relayed(to, new byte[BYTES]).write(plain.clear());
        transmit(
            relay,
            buffer.array(),
            session.sealRouting(plain.array(), plain.size(), buffer.array()));
        sent.increment();
      }
    }

    /** As behind a carrier's NAT, it reaches the relay alone. */
    @Override
    public void transmit(Address to, byte[] datagram, int length) {
      try {
        if (to.equals(relay)) {
          channel.send(ByteBuffer.wrap(datagram, 0, length), target);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    @Override
    public void emit(Event event) {}

    @Override
    public void remember(Memory memory) {}
  }
}
