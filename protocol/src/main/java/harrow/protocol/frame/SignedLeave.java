package harrow.protocol.frame;

import harrow.crypto.Credential;
import harrow.crypto.Identity;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.Arrays;
import java.util.List;

/** A leaver's own word that this incarnation has ended, and that this was its last view (V10). */
public record SignedLeave(long incarnation, long lastView, byte[] signature) {
  /** One frame carries no more, which is 5 kB. A leave beyond them is told as a gap. */
  public static final int MOST = 64;

  private static final String LABEL = "harrow leave";
  private static final int SIGNATURE_BYTES = 64;

  public static SignedLeave sign(Identity leaver, String group, long incarnation, long lastView) {
    return new SignedLeave(
        incarnation, lastView, leaver.sign(LABEL, statement(group, incarnation, lastView)));
  }

  public boolean isSignedBy(Credential leaver, String group) {
    return leaver.verify(LABEL, statement(group, incarnation, lastView), signature);
  }

  private static byte[] statement(String group, long incarnation, long lastView) {
    return new Writer(96).text(group).id(incarnation).id(lastView).toBytes();
  }

  @Override
  public boolean equals(Object other) {
    return other instanceof SignedLeave leave
        && incarnation == leave.incarnation
        && lastView == leave.lastView
        && Arrays.equals(signature, leave.signature);
  }

  @Override
  public int hashCode() {
    return Arrays.hashCode(signature);
  }

  void write(Writer out) {
    out.id(incarnation).id(lastView).blob(signature);
  }

  static List<SignedLeave> readAll(Reader in) {
    return in.list(MOST, r -> new SignedLeave(r.id(), r.id(), r.raw(r.upTo(SIGNATURE_BYTES))));
  }
}
