package harrow.protocol.keytree;

import harrow.crypto.Hash;
import harrow.crypto.OffHeap;
import harrow.crypto.Secret;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * A hash tree over a parent's exchanges. Each child rebuilds its top from its own share, so no
 * parent can choose the result, or leave a child's secret out of it, unnoticed (K2).
 */
final class ShareTree {
  /** A copath is a row of these: which side the sibling is on, then the sibling. */
  static final int RUNG_BYTES = 1 + Hash.BYTES;

  private final List<List<OffHeap>> rows = new ArrayList<>();

  /** Wipes the arrays, and erases the shares with itself. */
  ShareTree(List<byte[]> shares) {
    rows.add(shares.stream().map(OffHeap::new).toList());
    while (rows.getLast().size() > 1) {
      List<OffHeap> below = rows.getLast();
      List<OffHeap> row = new ArrayList<>();
      for (int i = 0; i < below.size(); i += 2) {
        row.add(i + 1 < below.size() ? parentOf(below.get(i), below.get(i + 1)) : below.get(i));
      }
      rows.add(row);
    }
  }

  Secret top() {
    return rows.getLast().getFirst().lend(ShareTree::secretOf);
  }

  byte[] copath(int share) {
    byte[] copath = new byte[rows.size() * RUNG_BYTES];
    int length = 0;
    for (int level = 0; level < rows.size(); level++) {
      int sibling = (share >> level) ^ 1;
      if (sibling < rows.get(level).size()) {
        copath[length] = (byte) (sibling & 1);
        byte[] hash = rows.get(level).get(sibling).copy();
        System.arraycopy(hash, 0, copath, length + 1, Hash.BYTES);
        wipe(hash);
        length += RUNG_BYTES;
      }
    }
    byte[] exact = Arrays.copyOf(copath, length);
    wipe(copath);
    return exact;
  }

  /** The top, as a child sees it. Erases both arguments. */
  static Secret climb(byte[] share, byte[] copath) {
    byte[] node = share;
    for (int at = 0; at + RUNG_BYTES <= copath.length; at += RUNG_BYTES) {
      byte[] sibling = Arrays.copyOfRange(copath, at + 1, at + RUNG_BYTES);
      byte[] above = copath[at] == 0 ? join(sibling, node) : join(node, sibling);
      wipe(sibling);
      wipe(node);
      node = above;
    }
    Secret top = secretOf(node);
    wipe(node);
    wipe(copath);
    return top;
  }

  void erase() {
    for (List<OffHeap> row : rows) {
      row.forEach(OffHeap::erase);
    }
  }

  static void wipe(byte[] bytes) {
    Arrays.fill(bytes, (byte) 0);
  }

  private static OffHeap parentOf(OffHeap left, OffHeap right) {
    return new OffHeap(left.lend(first -> right.lend(second -> join(first, second))));
  }

  private static byte[] join(byte[] left, byte[] right) {
    return Hash.of("harrow shares", left, right);
  }

  private static Secret secretOf(byte[] top) {
    byte[] bytes = Hash.of("harrow subtree", top);
    Secret secret = Secret.of(bytes);
    wipe(bytes);
    return secret;
  }
}
