package harrow.protocol.keytree;

import harrow.crypto.Aead;
import harrow.protocol.wire.MalformedException;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;

/**
 * What takes a child's secret up to its parent's (K3).
 *
 * @param parentKey the parent's blinded leaf
 * @param sealedCopath the hashes of the other exchanges, sealed under this one
 */
public record Step(byte[] parentKey, byte[] sealedCopath) {
  public static final int KEY_BYTES = 32;

  /** Twelve rungs serve a parent of 4,096 children, and no view has more members. */
  public static final int MAX_SEALED_BYTES = 12 * ShareTree.RUNG_BYTES + Aead.TAG_BYTES;

  public void write(Writer out) {
    out.raw(parentKey).blob(sealedCopath);
  }

  public static Step read(Reader in) {
    Step step = new Step(in.raw(KEY_BYTES), in.blob());
    MalformedException.require(step.sealedCopath.length >= Aead.TAG_BYTES, "copath too short");
    MalformedException.require(step.sealedCopath.length <= MAX_SEALED_BYTES, "copath too long");
    return step;
  }
}
