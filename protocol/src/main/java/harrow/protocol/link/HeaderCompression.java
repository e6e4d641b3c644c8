package harrow.protocol.link;

import harrow.protocol.station.Agenda;
import org.jspecify.annotations.Nullable;

/**
 * What a link's headers have been saying of receipts and of the uplink. Most packets on an idle
 * link are probes and their answers, and those leave it out once the peer has heard it (L5).
 */
final class HeaderCompression {
  private record Said(
      Stream stream, Header.Receipts receipts, long rate, long gapUs, long expected) {}

  private @Nullable Said said;
  private long sinceUs;

  /** The peer's newest header that left nothing out. */
  private @Nullable Header heard;

  /** A header says these. Returns whether the peer, by what it has echoed, knows them already. */
  boolean isKnown(
      Stream stream, Header.Receipts receipts, Header.Means means, long nowUs, long echoedUs) {
    Said now = new Said(stream, receipts, means.rate(), means.gapUs(), means.expected());
    if (!now.equals(said)) {
      said = now;
      sinceUs = nowUs;
    }
    // A stamp is shared by all packets of one moment, and some of those may have said otherwise.
    return echoedUs > sinceUs + Agenda.MS;
  }

  /** Gives a header of the peer's what it has left out. It is bare if no chunk follows it. */
  Header complete(Header header, boolean bare, boolean overtaken) {
    if (header.receipts() != null) {
      heard = overtaken && heard != null ? heard : header;
      return header;
    }
    return bare && heard != null && heard.epoch() == header.epoch()
        ? header.completedBy(heard)
        : header;
  }

  /** A packet has gone without them for lack of room, so its echo would show nothing. */
  void forget() {
    said = null;
  }
}
