package harrow.protocol.stability;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.crypto.PairKey;
import harrow.protocol.api.Counter;
import harrow.protocol.api.Invariant;
import harrow.protocol.frame.Signers;
import harrow.protocol.frame.TagSum;
import harrow.protocol.roster.Member;
import harrow.protocol.roster.Roster;
import harrow.protocol.station.Promised;
import harrow.protocol.station.Station;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** This member's pair keys with the others of one view, and what their tags must add up to (A1). */
final class Keyring {
  /** Keys that no send needs yet are made this many at a time, which takes about 3 ms. */
  private static final int AHEAD = 32;

  private static final long AHEAD_GAP_US = Promised.FADE_US / 4;

  private final Station station;
  private final Roster roster;
  private final int me;
  private final @Nullable PairKey[] keys;
  private final BitSet lacking;

  /**
   * The count of credentials when all that could be made was made, and when a key was last added.
   */
  private long triedAt = -1;

  private long grewUs = LONG_AGO;

  Keyring(Station station, Roster roster, int me) {
    this.station = station;
    this.roster = roster;
    this.me = me;
    keys = new PairKey[roster.size()];
    lacking = roster.everyone();
    lacking.clear(me);
  }

  /** The key with whoever is at that place, if it has been made already. */
  @Nullable PairKey held(int place) {
    return place < keys.length ? keys[place] : null;
  }

  /** The key with another member, if it can be had now. */
  @Nullable PairKey with(int place) {
    if (keys[place] == null) {
      Member other = roster.get(place);
      if (station.pairKeys.find(other.name(), other.generation(), other.credentialId())
          instanceof PairKey key) {
        keys[place] = key;
        lacking.clear(place);
        grewUs = station.nowUs();
      }
    }
    return keys[place];
  }

  /** Makes a few more keys, so that the first send seldom waits for any. */
  void prepare() {
    if (station.nowUs() - grewUs >= AHEAD_GAP_US && station.load.hasLeisure()) {
      make(AHEAD);
    }
  }

  /** Whether the tags of these members can be checked, after making what keys it can. */
  boolean covers(BitSet places) {
    make(Integer.MAX_VALUE);
    return !lacking.intersects(places);
  }

  private void make(int most) {
    if (lacking.isEmpty() || triedAt == station.credentials.arrivals()) {
      return;
    }
    long before = station.counters.get(Counter.PAIR_KEYS);
    for (int place = lacking.nextSetBit(0); place >= 0; place = lacking.nextSetBit(place + 1)) {
      if (with(place) != null && station.counters.get(Counter.PAIR_KEYS) - before >= most) {
        return;
      }
    }
    triedAt = station.exchanges.isSpent() ? -1 : station.credentials.arrivals();
  }

  /** Whether keys are lacking whose credentials still seem to be on their way. */
  boolean isGrowing() {
    return !lacking.isEmpty() && station.nowUs() - grewUs < Promised.HEAL_US;
  }

  /** Whether that is the sum of those members' tags of that history. It must cover them. */
  boolean isTrue(Signers signers, byte[] history, long sum) {
    long expected = 0;
    for (int place = 0; place < keys.length; place++) {
      int count = place == me ? 0 : signers.countOf(place);
      if (count > 0) {
        PairKey key = Invariant.present(keys[place], "no sum is checked without all of its keys");
        long tag = TagSum.reduce(key.expectedTag(history));
        for (int i = 0; i < count; i++) {
          expected = TagSum.plus(expected, tag);
        }
      }
    }
    return expected == sum;
  }
}
