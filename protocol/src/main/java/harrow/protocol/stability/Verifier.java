package harrow.protocol.stability;

import harrow.protocol.api.Counter;
import harrow.protocol.api.Counters;
import harrow.protocol.frame.Signers;
import harrow.protocol.frame.TagSum;
import java.util.BitSet;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Checks the sums that are meant for this member. No outcome rests on anything else (A3). */
final class Verifier {
  private record Total(Signers signers, TagSum sum) {}

  private final Counters counters;
  private final Keyring keys;
  private final BitSet everyone;
  private final Tracer tracer;

  /** The history at each of this member's entries that is not proved yet, by position. */
  private final TreeMap<Long, byte[]> unproved = new TreeMap<>();

  /** It waits for the next poll, so that a flood of totals costs one check, or else for keys. */
  private @Nullable Total unchecked;

  /** A9: it is kept apart, so that a false one neither hides the true one nor is traced. */
  private @Nullable TagSum early;

  /** A11: the latest that lacks some members. It means nothing until the view has ended. */
  private @Nullable Total ofSome;

  private long proved;

  Verifier(Counters counters, Keyring keys, BitSet everyone, Tracer tracer) {
    this.counters = counters;
    this.keys = keys;
    this.everyone = everyone;
    this.tracer = tracer;
  }

  void expect(long position, byte[] history) {
    unproved.put(position, history);
  }

  void offer(Signers signers, TagSum sum) {
    if (!unproved.containsKey(sum.position())) {
      return;
    }
    if (signers.places().equals(everyone)) {
      unchecked = later(unchecked, new Total(signers, sum));
    } else {
      ofSome = later(ofSome, new Total(signers, sum));
    }
  }

  private static Total later(@Nullable Total held, Total fresh) {
    return held == null || held.sum.position() < fresh.sum.position() ? fresh : held;
  }

  /** How far a total that has not been looked at proves that just those have delivered, or 0. */
  long provedFor(BitSet members) {
    Total total = ofSome;
    ofSome = null;
    return total != null && proves(members, total.signers, total.sum) ? total.sum.position() : 0;
  }

  void offerEarly(TagSum sum) {
    if (unproved.containsKey(sum.position())
        && (early == null || early.position() < sum.position())) {
      early = sum;
    }
  }

  void poll() {
    if (early instanceof TagSum sum) {
      early = null;
      if (proves(everyone, Signers.of(everyone), sum)) {
        counters.count(Counter.RECEIPTS_EARLY);
        onProved(sum.position());
      }
    }
    if (unchecked instanceof Total(Signers signers, TagSum sum) && keys.covers(everyone)) {
      unchecked = null;
      if (proves(everyone, signers, sum)) {
        onProved(sum.position());
      } else if (unproved.get(sum.position()) instanceof byte[] history) {
        tracer.onFalseTotal(sum.position(), history);
      }
    }
  }

  private void onProved(long position) {
    proved = position;
    unproved.headMap(proved, true).clear();
  }

  /**
   * Whether that shows that just those members have delivered all that we have, up to its entry.
   */
  boolean proves(BitSet members, Signers signers, TagSum sum) {
    byte[] history = unproved.get(sum.position());
    if (history == null || !signers.places().equals(members) || !keys.covers(members)) {
      return false;
    }
    boolean isTrue = keys.isTrue(signers, history, sum.sum());
    counters.add(Counter.RECEIPTS_FALSE, isTrue ? 0 : 1);
    return isTrue;
  }

  /** The position of this member's last entry that every member is proved to have delivered. */
  long proved() {
    return proved;
  }

  /** The position of its last entry that is not proved, or 0. */
  long lastUnproved() {
    return unproved.isEmpty() ? 0 : unproved.lastKey();
  }

  boolean awaitsKeys() {
    return unchecked != null;
  }
}
