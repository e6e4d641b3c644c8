package harrow.protocol.roster;

import harrow.crypto.Hash;
import harrow.protocol.wire.Reader;
import harrow.protocol.wire.Writer;
import java.nio.ByteBuffer;

/** One join by one run of a node (R4). */
public final class Incarnation {
  private final long run;
  private final int join;
  private final long id;

  /** The join is the number of joins that the run had made before this one. */
  public Incarnation(long run, int join) {
    this.run = run;
    this.join = join;
    byte[] both = new Writer(16).id(run).number(join).toBytes();
    id = ByteBuffer.wrap(Hash.of("incarnation", both)).getLong();
  }

  /** The id of the node's run key, which its links prove. */
  public long run() {
    return run;
  }

  public int join() {
    return join;
  }

  /** What clients see. It is a hash, so that no other run can pick a join that gives the same. */
  public long id() {
    return id;
  }

  void write(Writer out) {
    out.id(run).number(join);
  }

  static Incarnation read(Reader in) {
    return new Incarnation(in.id(), in.upTo(Integer.MAX_VALUE));
  }
}
