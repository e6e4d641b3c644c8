package harrow.protocol.api;

import java.util.Locale;

/**
 * What a group's messages have lately been waiting for (O18). It is a member's word, and no proof.
 *
 * @param peer the other end of a link, and otherwise empty
 */
public record Bottleneck(Cause cause, String node, String peer) {
  /** What of that node's is too slow. */
  public enum Cause {
    PROCESSOR,
    /** It has messages that it cannot deliver, since a program there does not read them. */
    CLIENT,
    UPLINK,
    LINK;

    /** As the socket, the metrics and the log spell it. */
    public String word() {
      return name().toLowerCase(Locale.ROOT);
    }
  }
}
