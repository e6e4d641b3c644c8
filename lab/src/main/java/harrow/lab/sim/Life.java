package harrow.lab.sim;

import harrow.node.clients.Session;
import harrow.node.clients.Switchboard;
import harrow.protocol.api.Address;
import harrow.protocol.api.Protocol;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One run of a node's process, with the same cycle as the real one: inputs, then one advance. */
final class Life {
  /** What a socket's receive buffer holds while the process does not run; the rest is dropped. */
  private static final int RECEIVE_BUFFER_DATAGRAMS = 2048;

  record Received(Address from, byte[] bytes, long cameUs) {
    void handTo(Protocol protocol, long nowUs) {
      protocol.receive(nowUs, from, bytes, bytes.length);
    }
  }

  final ClientSocket socket;

  private final Switchboard board;
  private final Session session;
  private final @Nullable SimStore store;
  private final ArrayDeque<Received> received = new ArrayDeque<>();

  Life(Switchboard board, ClientSocket socket, @Nullable SimStore store) {
    this.store = store;
    this.board = board;
    this.socket = socket;
    this.session = board.connect(socket);
  }

  void receive(long nowUs, Address from, byte[] bytes) {
    if (received.size() < RECEIVE_BUFFER_DATAGRAMS) {
      received.add(new Received(from, bytes, nowUs));
    }
  }

  /** How many datagrams the next cycle will read. */
  int waiting() {
    return received.size();
  }

  boolean hasInput() {
    return !received.isEmpty() || !socket.requests.isEmpty();
  }

  Protocol protocol() {
    return board.protocol();
  }

  /** Begins a cycle. */
  void drain(Consumer<Received> reader) {
    while (!received.isEmpty()) {
      reader.accept(received.removeFirst());
    }
  }

  /** Ends a cycle, and returns when to run again if no input comes. */
  long advance(long nowUs) {
    while (!socket.requests.isEmpty()) {
      board.handle(nowUs, session, socket.requests.removeFirst());
    }
    long nextUs = board.advance(nowUs);
    return store == null ? nextUs : Math.min(nextUs, store.work());
  }
}
