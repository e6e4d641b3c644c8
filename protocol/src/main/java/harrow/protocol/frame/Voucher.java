package harrow.protocol.frame;

import static harrow.protocol.wire.MalformedException.require;

import harrow.crypto.Credential;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/**
 * A member's signature on its own entry in an answer, with its credential (V20).
 *
 * @param entry a hash of what is signed, by which the voucher is found
 */
public record Voucher(long entry, byte[] credential, byte[] signature) {
  private static final int SIGNATURE_BYTES = 64;

  void write(Writer out) {
    out.id(entry).blob(credential).blob(signature);
  }

  static Voucher read(Reader in) {
    Voucher voucher = new Voucher(in.id(), in.blob(), in.blob());
    require(voucher.credential.length <= Credential.MAX_BYTES, "too long for a credential");
    require(voucher.signature.length <= SIGNATURE_BYTES, "too long for a signature");
    return voucher;
  }
}
