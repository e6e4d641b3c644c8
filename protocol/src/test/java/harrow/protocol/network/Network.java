package harrow.protocol.network;

import harrow.protocol.api.Address;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;

/** Carries datagrams between a few hosts on simulated time, as badly as a test asks. */
public final class Network {
  /** What is at an address. */
  public interface Host {
    void receive(long nowUs, Address from, byte[] datagram);

    /** Returns when to be called next. */
    long advance(long nowUs);
  }

  /**
   * What befalls each datagram.
   *
   * @param jitterUs the most that is added to the delay, which reorders
   */
  public record Weather(long delayUs, long jitterUs, double loss, double duplication) {}

  private record Packet(long atUs, long number, Address from, Address to, byte[] bytes) {}

  private static final int IP_AND_UDP_BYTES = 28;

  private final Random random;
  private final Map<Address, Host> hosts = new LinkedHashMap<>();
  private final Set<Address> paused = new HashSet<>();
  private final Set<List<Address>> cuts = new HashSet<>();
  private final PriorityQueue<Packet> packets =
      new PriorityQueue<>(Comparator.comparingLong(Packet::atUs).thenComparingLong(Packet::number));
  private Weather weather;
  private int mostBytes = Integer.MAX_VALUE;
  private long nowUs;
  private long sent;

  public Network(long seed, Weather weather) {
    random = new Random(seed);
    this.weather = weather;
  }

  public long nowUs() {
    return nowUs;
  }

  public void set(Weather newWeather) {
    weather = newWeather;
  }

  /** From now on a packet that is larger, with its IP and UDP headers, vanishes without a word. */
  public void setMtu(int bytes) {
    mostBytes = bytes - IP_AND_UDP_BYTES;
  }

  /** Replaces whatever was there. */
  public void plug(Address address, Host host) {
    hosts.put(address, host);
  }

  public void unplug(Address address) {
    hosts.remove(address);
  }

  /** One way only. What is already on its way is lost too. */
  public void cut(Address from, Address to) {
    cuts.add(List.of(from, to));
  }

  /** The host does not run, and what is sent to it is lost. */
  public void pause(Address address) {
    paused.add(address);
  }

  /** Ends every cut and pause. */
  public void heal() {
    cuts.clear();
    paused.clear();
  }

  public void transmit(Address from, Address to, byte[] datagram, int length) {
    if (length > mostBytes
        || cuts.contains(List.of(from, to))
        || random.nextDouble() < weather.loss) {
      return;
    }
    for (int copies = random.nextDouble() < weather.duplication ? 2 : 1; copies > 0; copies--) {
      long atUs = nowUs + weather.delayUs + random.nextLong(weather.jitterUs + 1);
      packets.add(new Packet(atUs, sent++, from, to, Arrays.copyOf(datagram, length)));
    }
  }

  public void run(long forUs) {
    long endUs = nowUs + forUs;
    while (nowUs < endUs) {
      long nextUs = endUs;
      for (Map.Entry<Address, Host> host : hosts.entrySet()) {
        if (!paused.contains(host.getKey())) {
          nextUs = Math.min(nextUs, host.getValue().advance(nowUs));
        }
      }
      if (!packets.isEmpty()) {
        nextUs = Math.min(nextUs, packets.element().atUs);
      }
      nowUs = Math.max(nowUs + 1, nextUs);
      while (!packets.isEmpty() && packets.element().atUs <= nowUs) {
        deliver(packets.remove());
      }
    }
  }

  private void deliver(Packet packet) {
    Host host = hosts.get(packet.to);
    if (host != null
        && !paused.contains(packet.to)
        && !cuts.contains(List.of(packet.from, packet.to))) {
      host.receive(nowUs, packet.from, packet.bytes);
    }
  }
}
