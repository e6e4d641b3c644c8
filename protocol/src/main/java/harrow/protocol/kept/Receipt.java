package harrow.protocol.kept;

import harrow.crypto.Credential;
import harrow.crypto.Identity;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/** A device's signed word that those messages of a feed have reached its disk (H7). */
public record Receipt(String device, Spans stored, byte[] signature) {
  /** So many fit a piece. */
  private static final int MAX_SPANS = 96;

  private static final String LABEL = "harrow kept receipt";

  public static Receipt sign(Identity device, Digest feed, Spans had) {
    Spans stored = had.highest(MAX_SPANS);
    return new Receipt(device.name(), stored, device.sign(LABEL, statement(feed, stored)));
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
