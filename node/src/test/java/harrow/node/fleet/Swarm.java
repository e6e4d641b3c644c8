package harrow.node.fleet;

import static harrow.protocol.station.Agenda.MS;

import harrow.crypto.CredentialFiles;
import harrow.node.fleet.Region.Device;
import harrow.node.udp.Addresses;
import harrow.protocol.api.Address;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.DatagramChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * Runs a share of a coordinator's devices in one process and in real time, for {@code
 * dev/fleet-swarm}. Each site is a {@link Region}, and what leaves it goes over loopback UDP. A
 * site is cut off while a file of its name is in the state directory's {@code cut}.
 */
final class Swarm {
  /** How many of each site go on running once all have reported. */
  private static final int RUNNING = Integer.getInteger("running", Integer.MAX_VALUE);

  private final Path keys;
  private final Path state;
  private final Address coordinator;
  private final Selector selector = Selector.open();
  private final ByteBuffer buffer = ByteBuffer.allocate(2048);

  private record Site(String name, Region region, long beganNs) {}

  private record Port(Region region, Device device) {}

  private Swarm(Path keys, Path state, Address coordinator) throws IOException {
    this.keys = keys;
    this.state = state;
    this.coordinator = coordinator;
  }

  /**
   * Takes the keys, a state directory, the coordinator's name and address, and which of how many
   * processes this is.
   */
  static void main(String[] args) throws IOException {
    Path keys = Path.of(args[0]);
    List<List<FleetList.Device>> sites =
        List.copyOf(
            FleetList.read(keys.resolve(args[2]).resolve("fleet.json")).devices().stream()
                .collect(
                    Collectors.groupingBy(
                        FleetList.Device::site, TreeMap::new, Collectors.toList()))
                .values());
    Map<Integer, List<FleetList.Device>> share = new TreeMap<>();
    for (int i = Integer.parseInt(args[4]); i < sites.size(); i += Integer.parseInt(args[5])) {
      share.put(i, sites.get(i));
    }
    new Swarm(keys, Path.of(args[1]), Addresses.parse(args[3])).run(share, args[2]);
  }

  /** A site has its first views before it is connected, so that its start holds no other up. */
  private void run(Map<Integer, List<FleetList.Device>> share, String obeyed) throws IOException {
    List<Region> regions = new ArrayList<>();
    for (var each : share.entrySet()) {
      regions.add(start(each.getKey(), each.getValue(), obeyed));
    }
    List<Site> sites = new ArrayList<>();
    for (List<FleetList.Device> devices : share.values()) {
      Region region = regions.get(sites.size());
      sites.add(
          new Site(devices.getFirst().site(), region, System.nanoTime() - region.nowUs * 1000));
    }
    IO.println("started");
    for (long cycle = 0; ; cycle++) {
      selector.select(this::receive, 5);
      for (Site site : sites) {
        if (cycle % 100 == 0) {
          boolean isCut = Files.exists(state.resolve("cut").resolve(site.name));
          var _ = isCut ? site.region.cutOff.add("") : site.region.cutOff.remove("");
        }
        site.region.run(Math.max(0, (System.nanoTime() - site.beganNs) / 1000 - site.region.nowUs));
      }
    }
  }

  private Region start(int number, List<FleetList.Device> devices, String obeyed)
      throws IOException {
    Region region = new Region(state, number);
    region.cutOff.add("");
    List<Device> all = new ArrayList<>();
    for (int i = 0; i < devices.size(); i++) {
      FleetList.Device listed = devices.get(i);
      Address address = Address.v4(0x7f010001 + (number << 8) + i, 7400);
      Device device =
          region.add(
              CredentialFiles.loadIdentity(keys.resolve(listed.name())), listed.site(), address);
      DatagramChannel port = DatagramChannel.open().bind(Addresses.toSocket(address));
      port.configureBlocking(false)
          .register(selector, SelectionKey.OP_READ, new Port(region, device));
      device.named = List.of();
      all.add(device);
      device.coordinators = List.of(obeyed);
      device.wallErrorUs = System.currentTimeMillis() * MS - Region.EPOCH_US;
      device.peersOutside = i == 0 ? List.of(coordinator) : List.of();
      device.outside = (to, datagram) -> send(region, port, to, datagram);
    }
    region.start();
    region.run(8000 * MS);
    all.stream().skip(RUNNING).forEach(Device::kill);
    region.run(8000 * MS);
    return region;
  }

  private static void send(Region region, DatagramChannel port, Address to, byte[] datagram) {
    try {
      if (region.cutOff.isEmpty()) {
        port.send(ByteBuffer.wrap(datagram), Addresses.toSocket(to));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void receive(SelectionKey key) {
    Port port = (Port) key.attachment();
    try {
      while (((DatagramChannel) key.channel()).receive(buffer.clear())
          instanceof InetSocketAddress from) {
        if (port.region.cutOff.isEmpty()) {
          Address sender = Addresses.parse(from.getHostString() + ":" + from.getPort());
          port.device.receive(sender, Arrays.copyOf(buffer.array(), buffer.position()));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
