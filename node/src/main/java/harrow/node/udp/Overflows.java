package harrow.node.udp;

import harrow.node.trouble.Trouble;
import java.util.Optional;
import java.util.function.Consumer;

/** Counts the datagrams that came while the listening socket was full, and logs the remedy. */
final class Overflows {
  private static final long LOOK_US = 1_000_000;

  private final SocketOptions options;
  private final int socket;
  private final Consumer<String> warn;
  private Optional<Trouble> trouble = Optional.empty();
  private long told;
  private long nextLookUs = Long.MIN_VALUE;

  Overflows(SocketOptions options, int socket, Consumer<String> warn) {
    this.options = options;
    this.socket = socket;
    this.warn = warn;
  }

  long count() {
    return options.memoryFigure(socket, Linux.MEMINFO_DROPS);
  }

  void look(long nowUs) {
    if (nowUs < nextLookUs) {
      return;
    }
    long count = count();
    nextLookUs = nowUs + (count == told ? LOOK_US : SendFailures.REPEAT_US);
    trouble = Optional.empty();
    if (count != told) {
      long granted = grantedBytes();
      String text =
          "this machine dropped %d datagrams that came faster than the node read them%s"
              .formatted(count - told, granted < UdpPort.BUFFER_BYTES ? advice(granted) : "");
      trouble = Optional.of(new Trouble(Trouble.Cause.BUFFER, text));
      warn.accept(text);
      told = count;
    }
  }

  /** The drops that were last logged, until a later look finds no more. */
  Optional<Trouble> trouble() {
    return trouble;
  }

  /** The kernel reports twice what it has granted. */
  private long grantedBytes() {
    return options.memoryFigure(socket, Linux.MEMINFO_RCVBUF) / 2;
  }

  private static String advice(long grantedBytes) {
    return "; its buffer is capped at %d bytes, so set net.core.rmem_max to %d"
        .formatted(grantedBytes, UdpPort.BUFFER_BYTES);
  }
}
