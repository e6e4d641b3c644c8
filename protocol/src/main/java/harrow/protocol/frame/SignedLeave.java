package harrow.protocol.frame;

import harrow.crypto.Credential;
import harrow.crypto.Hash;
import harrow.crypto.Identity;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.Arrays;
import java.util.List;

/**
 * A leaver's own word that this incarnation has ended, and where (V10).
 *
 * @param end its last view and how many messages it delivered in that, as {@link #endOf} joins them
 */
public record SignedLeave(long incarnation, long end, byte[] signature) {
  /** One frame carries no more, which is 5 kB. A leave beyond them is told as a gap. */
  public static final int MOST = 64;

  private static final String LABEL = "harrow leave";
  private static final int SIGNATURE_BYTES = 64;

  public static SignedLeave sign(Identity leaver, String group, long incarnation, long end) {
    return new SignedLeave(
        incarnation, end, leaver.sign(LABEL, statement(group, incarnation, end)));
  }

  /**
   * Whoever knows the view can take the count out again. Some builds sign the bare id, which proves
   * no count. The hash keeps either kind of build from taking the other's word for its own.
   */
  public static long endOf(long view, long messages) {
    return new Reader(Hash.of(LABEL, new Writer(8).id(view).toBytes())).id() + messages;
  }

  public boolean isSignedBy(Credential leaver, String group) {
    return leaver.verify(LABEL, statement(group, incarnation, end), signature);
  }

  private static byte[] statement(String group, long incarnation, long end) {
    return new Writer(96).text(group).id(incarnation).id(end).toBytes();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SignedLeave leave
        && incarnation == leave.incarnation
        && end == leave.end
        && Arrays.equals(signature, leave.signature);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(signature);
  }

  void write(Writer out) {
    out.id(incarnation).id(end).blob(signature);
  }

  static List<SignedLeave> readAll(Reader in) {
    return in.list(MOST, r -> new SignedLeave(r.id(), r.id(), r.raw(r.upTo(SIGNATURE_BYTES))));
  }
}
