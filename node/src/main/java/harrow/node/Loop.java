package harrow.node;

import harrow.node.clients.Switchboard;
import harrow.node.socket.ClientSocket;
import harrow.node.tcp.TcpPort;
import harrow.node.udp.Rest;
import harrow.node.udp.UdpPort;
import java.io.IOException;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/** The one thread that owns a node's state. It sleeps until a socket or a deadline wakes it. */
final class Loop {
  private final Selector selector;
  private final UdpPort udp;
  private final ClientSocket clients;
  private final Switchboard switchboard;
  private final Clock clock;
  private final List<SelectionKey> ready = new ArrayList<>();
  private final Consumer<SelectionKey> collect = ready::add;

  /** Each errand has a thread or a client waiting for it, so it is bounded by their number. */
  private final Queue<LongConsumer> errands = new ConcurrentLinkedQueue<>();

  Loop(Selector selector, UdpPort udp, ClientSocket clients, Switchboard switchboard, Clock clock) {
    this.selector = selector;
    this.udp = udp;
    this.clients = clients;
    this.switchboard = switchboard;
    this.clock = clock;
  }

  /** From any thread: has the loop do something in its next cycle, given the time. */
  void submit(LongConsumer errand) {
    errands.add(errand);
    selector.wakeup();
  }

  /** From any thread: has the loop take what has come over TCP. */
  void drain(TcpPort tcp) {
    submit(nowUs ->
        tcp.drainTo(
            (from, bytes) -> switchboard.protocol().receive(nowUs, from, bytes, bytes.length)));
  }

  /** Runs until the node has left its groups, and has heard its consumers out. */
  void run() throws IOException {
    long nextUs = 0;
    while (!switchboard.hasStopped() || clients.awaitsAcks(clock.nowUs())) {
      nextUs = cycle(nextUs);
    }
  }

  /** Then serves its last clients, and tells of each cycle that it spends on them. */
  void finish(Runnable alive) throws IOException {
    long nextUs = 0;
    while (!clients.hasStopped()) {
      alive.run();
      nextUs = cycle(nextUs);
    }
  }

  private long cycle(long dueUs) throws IOException {
    long beforeUs = clock.nowUs();
    Rest rest = sleepUntil(beforeUs, dueUs);
    long nowUs = clock.nowUs();
    clients.beginCycle(nowUs);
    if (nowUs - ClientSocket.AWAY_US > Math.max(beforeUs, dueUs)) {
      // A stopped process wakes with nothing ready, and would judge others without having looked.
      ready.clear();
      selector.selectNow(collect);
    }
    // Datagrams go first, since they may be older than now and time never runs backwards.
    if (ready.remove(udp.key())) {
      nowUs = udp.drainTo(switchboard.protocol(), clock::nowUs, rest);
    }
    for (SelectionKey key : ready) {
      clients.onReady(nowUs, key);
    }
    for (LongConsumer errand = errands.poll(); errand != null; errand = errands.poll()) {
      errand.accept(nowUs);
    }
    // Clients get their deliveries before the protocol acknowledges them.
    clients.flush();
    long nextUs = switchboard.advance(nowUs);
    udp.endCycle();
    // Packets bear the time at which the cycle began, however much later they left.
    long sentUs = clock.nowUs();
    switchboard.protocol().heldUp(sentUs, sentUs - nowUs);
    clients.flush();
    return Math.min(nextUs, clients.reap(nowUs));
  }

  private Rest sleepUntil(long nowUs, long dueUs) throws IOException {
    ready.clear();
    long restUs = Math.min(dueUs, switchboard.protocol().restsUntilUs());
    Rest rest = Rest.NONE;
    // Sockets that carry bulk would fill in a long rest, and a selector cannot time a short one.
    boolean bulk = clients.isBusy() || udp.isFlooded();
    if (restUs > nowUs && (!bulk || restUs - nowUs < 1000)) {
      LockSupport.parkNanos((restUs - nowUs) * 1000);
      long wokeUs = clock.nowUs();
      rest = new Rest(nowUs, Math.min(restUs, wokeUs));
      nowUs = wokeUs;
    }
    if (dueUs <= nowUs) {
      selector.selectNow(collect);
    } else {
      selector.select(collect, Math.ceilDiv(dueUs - nowUs, 1000));
    }
    return rest;
  }
}
