package harrow.protocol.frame;

import harrow.protocol.api.Bulk;
import harrow.protocol.link.Urgency;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.List;

/** A piece of the store's exchange in a group. The engine carries it without reading it (X5). */
public record StoreFrame(String group, byte[] piece) implements Frame {
  static List<Kind> kinds() {
    return List.of(new Kind(0, StoreFrame.class, StoreFrame::read));
  }

  private static StoreFrame read(Reader in) {
    return new StoreFrame(in.text(), in.raw(in.upTo(Bulk.MAX_PIECE_BYTES)));
  }

  @Override
  public void write(Writer out) {
    out.text(group).blob(piece);
  }

  /** An offer, an ask or a short reply is worth a second copy, and a long transfer is not. */
  @Override
  public Urgency urgency() {
    return piece.length > Bulk.MAX_PIECE_BYTES / 2 ? Urgency.BULK : Urgency.MESSAGES;
  }
}
