package harrow.protocol.api;

import java.util.List;

/** How a send ended. */
public sealed interface Result {
  /** Every member of the view holds it and will deliver it. */
  record Stable(String view, long seq) implements Result {}

  /** The view ended first. Every member that is not missing holds it and will deliver it. */
  record Partial(String view, long seq, List<String> missing) implements Result {}

  /**
   * The view ended first, and another side may deliver it.
   *
   * @param proved whether it is proved that no one who moved with the sender delivers it; if not,
   *     nothing is known
   */
  record Unknown(String view, boolean proved, String reason) implements Result {
    public Unknown(String view, boolean proved) {
      this(view, proved, "");
    }

    /** The node's own disk has left it in doubt whether the request was saved. */
    public static Unknown onDisk(String reason) {
      return new Unknown("", false, reason + "; the request may yet take effect");
    }
  }

  /** It never left this node. */
  record Refused(String reason) implements Result {}
}
