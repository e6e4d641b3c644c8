package harrow.lab.hosts;

import harrow.lab.linux.MachineException;
import harrow.lab.linux.Threads;
import java.io.Closeable;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Optional;

/** The lab's TCP port. It admits listed hosts only: with records to judge, or to join the hub. */
final class Door {
  private static final int BACKLOG = 4096;

  private final Hosts hosts;
  private final Judge judge;
  private final Optional<Hub> hub;

  private Door(Hosts hosts, Judge judge, Optional<Hub> hub) {
    this.hosts = hosts;
    this.judge = judge;
    this.hub = hub;
  }

  /** Listens until the result is closed. */
  static Closeable open(Hosts hosts, int self, Judge judge, Optional<Hub> hub) throws IOException {
    ServerSocket server = new ServerSocket();
    try {
      server.bind(hosts.lab(self), BACKLOG);
    } catch (IOException e) {
      throw new MachineException("cannot listen as " + hosts.name(self), e);
    }
    Door door = new Door(hosts, judge, hub);
    Threads.start(
        "door",
        () -> {
          try {
            while (true) {
              Socket socket = server.accept();
              Thread.startVirtualThread(Threads.guarded(() -> door.serve(socket)));
            }
          } catch (IOException e) {
            if (!server.isClosed()) {
              throw e;
            }
          }
        });
    return server;
  }

  private void serve(Socket socket) {
    int machine = hosts.addresses().indexOf(socket.getInetAddress());
    try (socket) {
      if (machine >= 0) {
        Channel channel = new Channel(socket);
        Note first = channel.receive();
        if (first instanceof Note.Seats seats) {
          judge.receive(machine, seats);
        } else if (first instanceof Note.Hello hello && hub.isPresent()) {
          hub.get().serve(machine, hello, channel);
        }
      }
    } catch (IOException e) {
      System.err.println(hosts.name(machine) + " broke off: " + e.getMessage());
    }
  }
}
