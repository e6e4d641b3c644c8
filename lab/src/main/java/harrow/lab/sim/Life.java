package harrow.lab.sim;

import harrow.node.clients.Session;
import harrow.node.clients.Switchboard;
import harrow.protocol.api.Address;
import java.util.ArrayDeque;

/** One run of a node's process, with the same cycle as the real one: inputs, then one advance. */
final class Life {
  /** What a socket's receive buffer holds while the process does not run; the rest is dropped. */
  private static final int RECEIVE_BUFFER_DATAGRAMS = 2048;

  private record Received(Address from, byte[] bytes) {}

  final ClientSocket socket;

  private final Switchboard board;
  private final Session session;
  private final ArrayDeque<Received> received = new ArrayDeque<>();

  Life(Switchboard board, ClientSocket socket) {
    this.board = board;
    this.socket = socket;
    this.session = board.connect(socket);
  }

  void receive(Address from, byte[] bytes) {
    if (received.size() < RECEIVE_BUFFER_DATAGRAMS) {
      received.add(new Received(from, bytes));
    }
  }

  /** How many datagrams the next cycle will read. */
  int waiting() {
    return received.size();
  }

  /** Returns when to run again if no input comes. */
  long cycle(long nowUs) {
    while (!received.isEmpty()) {
      Received datagram = received.removeFirst();
      board.protocol().receive(nowUs, datagram.from(), datagram.bytes(), datagram.bytes().length);
    }
    while (!socket.requests.isEmpty()) {
      board.handle(nowUs, session, socket.requests.removeFirst());
    }
    return board.advance(nowUs);
  }
}
