package harrow.protocol.stability;

import harrow.crypto.HashChain;
import harrow.crypto.PairKey;
import harrow.protocol.frame.Digest;
import harrow.protocol.frame.Entry;
import harrow.protocol.frame.TagSum;
import harrow.protocol.wire.Reader;
import java.util.ArrayDeque;

/**
 * A hash chain over what this member has delivered in one view, and its tag of each link for the
 * sender of that link's entry (A1). The chain starts from the view's commitment, so a tag also says
 * that its maker has installed the view, with these members and these terms.
 */
final class History {
  /** Stands for the sender of an entry that is to have no tag at all. */
  private static final int WITHHELD = -1;

  private record Untagged(int sender, byte[] hash) {}

  private final Keyring keys;
  private final HashChain chain;
  private final int members;
  private final int me;
  private final SumWindow tags = new SumWindow();

  /** They wait for a pair key. They are not acknowledged, so the log's bound is theirs. */
  private final ArrayDeque<Untagged> untagged = new ArrayDeque<>(0);

  private byte[] hash;
  private long length;

  History(Keyring keys, byte[] commitment, int members, int me) {
    this.keys = keys;
    this.members = members;
    this.me = me;
    chain = new HashChain("history", commitment);
    hash = commitment;
  }

  /** Returns the hash of the history that ends with this entry. */
  byte[] append(Entry entry, boolean withhold) {
    hash = chain.append(entry.lane(), entry.counter(), entry.sealed());
    length++;
    if (!withhold && tags.end() == length - 1 && keys.held(entry.sender()) instanceof PairKey key) {
      tags.add(TagSum.reduce(key.tag(hash)));
    } else {
      untagged.add(new Untagged(withhold ? WITHHELD : entry.sender(), hash));
    }
    return hash;
  }

  /** Tags as far as the keys allow, and returns how far that is. */
  long tag() {
    for (; tags.end() < length; untagged.remove()) {
      Untagged next = untagged.element();
      if (next.sender == WITHHELD) {
        tags.dropUpTo(tags.end() + 1);
      } else if (next.sender == me || next.sender >= members) {
        tags.add(0);
      } else if (keys.with(next.sender) instanceof PairKey key) {
        tags.add(TagSum.reduce(key.tag(next.hash)));
      } else {
        break;
      }
    }
    return tags.end();
  }

  SumWindow tags() {
    return tags;
  }

  long length() {
    return length;
  }

  Digest digest() {
    return length == 0 ? Digest.NONE : Digest.read(new Reader(hash));
  }
}
