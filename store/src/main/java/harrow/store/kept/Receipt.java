package harrow.store.kept;

import harrow.crypto.Credential;
import harrow.crypto.Identity;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/** A device's signed word that those messages of a feed have reached its disk (H7). */
public record Receipt(String device, Spans stored, byte[] signature) {
  /** So many fit a piece. */
  private static final int MAX_SPANS = 96;

  private static final String LABEL = "harrow kept receipt";

  /** If not all that it has had will fit, it signs for the numbers from that one down. */
  public static Receipt sign(Identity device, Digest feed, Spans had, long seq) {
    Spans stored = had.downFrom(had.ranges() > MAX_SPANS ? seq : Spans.MAX_SEQ, MAX_SPANS);
    return new Receipt(device.name(), stored, device.sign(LABEL, statement(feed, stored)));
  }

  /** It says nothing of the numbers below this. */
  public long lowestCovered() {
    return stored.ranges() < MAX_SPANS ? 1 : stored.nextPresent(0);
  }

  public boolean isSignedBy(Credential credential, Digest feed) {
    return credential.verify(LABEL, statement(feed, stored), signature);
  }

  private static byte[] statement(Digest feed, Spans stored) {
    Writer out = new Writer(32);
    feed.write(out);
    stored.write(out);
    return out.toBytes();
  }

  public void write(Writer out) {
    stored.write(out.text(device));
    out.raw(signature);
  }

  public static Receipt read(Reader in) {
    return new Receipt(in.text(), Spans.read(in), in.raw(FeedHeader.SIGNATURE_BYTES));
  }
}
