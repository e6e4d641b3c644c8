package harrow.node;

import harrow.node.machine.Gauge;
import harrow.node.state.StateDirectory;
import harrow.node.tcp.TcpPort;
import harrow.node.udp.Interfaces;
import harrow.node.udp.UdpPort;
import harrow.protocol.api.Address;
import harrow.protocol.api.Bottleneck;
import harrow.protocol.api.Effects;
import harrow.protocol.api.Event;
import harrow.protocol.api.LocalNetwork;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Processors;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Where the protocol's effects go. */
record World(
    UdpPort udp,
    TcpPort tcp,
    Interfaces interfaces,
    Clock clock,
    Gauge gauge,
    StateDirectory state,
    List<Address> seeds,
    boolean expectsOthers,
    Consumer<Event> events,
    Predicate<String> room,
    Log log)
    implements Effects {
  /** A usual site fits. */
  private static final int MOST_SUSPECTS_NAMED = 32;

  @Override
  public void transmit(Address to, byte[] datagram, int length) {
    if (to.isTcp()) {
      tcp.send(to, datagram, length);
    } else {
      udp.send(to, datagram, length);
    }
  }

  @Override
  public void burst(Runnable sends) {
    udp.burst(sends);
  }

  @Override
  public boolean hasTcp() {
    return true;
  }

  @Override
  public List<LocalNetwork> localNetworks() {
    return interfaces.networks();
  }

  /** Those whom an emptied node has forgotten still dial it, whether or not it hears broadcasts. */
  @Override
  public boolean mayBeFound() {
    return expectsOthers || !localNetworks().isEmpty();
  }

  @Override
  public long lagUs(long toldUs) {
    return clock.nowUs() - toldUs;
  }

  @Override
  public Processors processors() {
    return gauge.read();
  }

  @Override
  public void emit(Event event) {
    events.accept(event);
  }

  @Override
  public boolean hasRoom(String group) {
    return room.test(group);
  }

  @Override
  public void unfinishedJoin(String group, String device) {
    log.info("unfinished_join group=" + group + " device=" + device);
  }

  @Override
  public void unlisted(String group, String device) {
    log.unlisted(group, device);
  }

  @Override
  public void heldBack(String group, Bottleneck by) {
    log.warn(
        ("bottleneck group=" + group + " cause=" + by.cause().word() + " node=" + by.node())
            + (by.peer().isEmpty() ? "" : " peer=" + by.peer())
            + ": the group's messages are late, and this is what they wait for.");
  }

  @Override
  public void groupFull(String group) {
    log.warn(
        ("group_full group=" + group)
            + ": more devices are joining than a group can hold. They wait until there is room.");
  }

  @Override
  public void spoiler(String group, String device) {
    log.warn(
        ("spoiler group=" + group + " device=" + device)
            + ": changes of view fail on answers that come from this device, or from one below it."
            + " If it names no other in its own log, and you cannot account for it, revoke it.");
  }

  @Override
  public void falseReceipts(String group, List<String> devices) {
    List<String> named = devices.subList(0, Math.min(devices.size(), MOST_SUSPECTS_NAMED));
    log.warn(
        ("false_receipts group=" + group + " devices=" + String.join(",", named))
            + (named.size() < devices.size() ? " others=" + (devices.size() - named.size()) : "")
            + ": sends cannot be confirmed, because one of these gave a false receipt."
            + " The rest may be honest. Revoke only one that you cannot account for.");
  }

  @Override
  public void twin(String name) {
    log.warn(
        ("twin device=" + name)
            + ": two devices of that name seem to be running, and one is kept out."
            + " Switch one off, or revoke the name and issue it again.");
  }

  @Override
  public void overruled(String group, boolean wasJoin) {
    log.warn(
        ("overruled group=" + group + ": ")
            + (wasJoin
                ? "this device's disk holds a join, and the group a leave that may be later. So"
                    + " it does not belong. If it should, join again."
                : "this device's disk holds a leave, and the group a join that may be later. So"
                    + (" it still belongs. If it should not, repeat `harrow leave "
                        + group
                        + "`.")));
  }

  /** Keeps the peers that a person named as well, since the next start may not name them. */
  @Override
  public void remember(Memory memory) {
    List<Address> peers =
        Stream.concat(memory.peers().stream(), seeds.stream()).distinct().toList();
    state.save(memory.withPeers(peers));
  }
}
