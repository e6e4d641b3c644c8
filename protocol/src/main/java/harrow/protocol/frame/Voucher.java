package harrow.protocol.frame;

import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Credential;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.util.List;

/**
 * A member's signature on its own entry in an answer, with its credential (V20).
 *
 * @param entry a hash of what is signed, by which the voucher is found
 */
public record Voucher(long entry, byte[] credential, byte[] signature) {
  /** Enough to show twins. Of more, the third waits for the next attempt. */
  public static final int MAX_FOR_A_NAME = 2;

  public static final int MAX_IN_FRAME = MAX_FOR_A_NAME * RollCallFrame.MAX_DISPUTED;

  private static final int SIGNATURE_BYTES = 64;

  void write(Writer out) {
    out.id(entry).blob(credential).blob(signature);
  }

  static List<Voucher> readAll(Reader in) {
    return in.list(MAX_IN_FRAME, Voucher::read);
  }

  private static Voucher read(Reader in) {
    Voucher voucher = new Voucher(in.id(), in.blob(), in.blob());
    require(voucher.credential.length <= Credential.MAX_BYTES, "too long for a credential");
    require(voucher.signature.length <= SIGNATURE_BYTES, "too long for a signature");
    return voucher;
  }
}
