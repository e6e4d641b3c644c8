package harrow.lab.hosts;

import harrow.lab.linux.RunClock;
import harrow.lab.linux.Threads;
import harrow.lab.record.Spread;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Measures the round trip and loss really in force, towards two fixed machines: the next, which is
 * usually in the same site, and the one half the list away. It also notices when one falls silent.
 */
final class Probes {
  /** One probed path. Each probe crosses it twice. */
  record Path(int to, long sent, Spread roundTrips) {}

  private static final long EVERY_US = 250_000;
  private static final long SILENT_US = 3_000_000;
  private static final byte QUESTION = 0;
  private static final byte ANSWER = 1;
  private static final int BYTES = 1 + Long.BYTES;

  private static final class Target {
    final int machine;
    final Spread roundTrips = new Spread();
    long sent;
    long heardUs;
    long reportedUs;

    Target(int machine) {
      this.machine = machine;
    }
  }

  private final Hosts hosts;
  private final DatagramSocket socket;
  private final List<Target> targets;
  private final long zeroUs;
  private final long stopUs;

  /** Probes from the start, which keeps the paths warm, and counts while the traffic runs. */
  Probes(Hosts hosts, int self, long zeroUs, long endUs, Consumer<Note.Silent> alarm)
      throws IOException {
    this.hosts = hosts;
    this.zeroUs = zeroUs;
    stopUs = zeroUs + hosts.plan().scenario().durationUs();
    socket = new DatagramSocket(hosts.lab(self));
    targets =
        IntStream.of(1, hosts.count() / 2)
            .map(step -> (self + step) % hosts.count())
            .filter(machine -> machine != self)
            .distinct()
            .mapToObj(Target::new)
            .toList();
    Threads.start("probes-in", this::listen);
    Threads.start(
        "probes-out",
        () -> {
          for (long nowUs = RunClock.nowUs(); nowUs < endUs; nowUs = RunClock.nowUs()) {
            targets.forEach(target -> probe(target, alarm));
            RunClock.sleepUntil(nowUs + EVERY_US);
          }
        });
  }

  synchronized List<Path> paths() {
    return targets.stream()
        .map(each -> new Path(each.machine, each.sent, each.roundTrips))
        .toList();
  }

  private synchronized void probe(Target target, Consumer<Note.Silent> alarm) {
    long nowUs = RunClock.nowUs();
    target.sent += counts(nowUs) ? 1 : 0;
    send(QUESTION, nowUs, hosts.lab(target.machine));
    if (nowUs > SILENT_US + Math.max(zeroUs, Math.max(target.heardUs, target.reportedUs))) {
      target.reportedUs = nowUs;
      alarm.accept(new Note.Silent(target.machine, target.heardUs));
    }
  }

  private void listen() throws IOException {
    DatagramPacket packet = new DatagramPacket(new byte[BYTES], BYTES);
    while (!socket.isClosed()) {
      socket.receive(packet);
      ByteBuffer bytes = ByteBuffer.wrap(packet.getData());
      if (packet.getLength() == BYTES && hosts.addresses().contains(packet.getAddress())) {
        if (bytes.get() == QUESTION) {
          send(ANSWER, bytes.getLong(), packet.getSocketAddress());
        } else {
          answered(packet.getSocketAddress(), bytes.getLong());
        }
      }
    }
  }

  private synchronized void answered(SocketAddress from, long sentUs) {
    long nowUs = RunClock.nowUs();
    for (Target target : targets) {
      if (hosts.lab(target.machine).equals(from)) {
        // The last moment at which it was certainly up, whatever the way back took.
        target.heardUs = Math.max(target.heardUs, sentUs);
        if (counts(sentUs)) {
          target.roundTrips.add(nowUs - sentUs);
        }
      }
    }
  }

  private boolean counts(long sentUs) {
    return sentUs >= zeroUs && sentUs < stopUs;
  }

  private void send(byte kind, long timeUs, SocketAddress to) {
    byte[] bytes = ByteBuffer.allocate(BYTES).put(kind).putLong(timeUs).array();
    try {
      socket.send(new DatagramPacket(bytes, BYTES, to));
    } catch (IOException unreachable) {
      // That is a loss like any other, and is counted as one.
    }
  }
}
