package harrow.lab.record;

import java.util.ArrayList;
import java.util.List;

/** The kept messages that one node's client sent and got in one group. */
public record KeptRecord(List<Sent> sent, List<Got> got) {
  /** The serial is the send's among all of the seat's. */
  public record Sent(int serial, int keepS) {}

  /** That node's message with that serial, which came live or else late. */
  public record Got(int node, int serial, long atUs, boolean late) {}

  public static KeptRecord empty() {
    return new KeptRecord(new ArrayList<>(), new ArrayList<>());
  }
}
