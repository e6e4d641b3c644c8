package harrow.bridge;

import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Slows the guessing of passwords: a token bucket for each user at each address, which only wrong
 * ones draw on. So a guesser locks nobody out elsewhere, and no other user at its own address.
 */
final class Guesses {
  private static final int BURST = 10;
  private static final long GAP_MS = 1000;

  /** Overflow forgets the one that guessed longest ago. */
  private static final int MOST_GUESSERS = 65_536;

  /** The user is empty for every name that the file lacks, so that those cannot push others out. */
  record Guesser(Object host, String user) {
    static Guesser at(SocketAddress peer, String user) {
      return new Guesser(peer instanceof InetSocketAddress ip ? ip.getAddress() : peer, user);
    }
  }

  private final SequencedMap<Guesser, Long> fullAtMs = new LinkedHashMap<>();

  boolean mayTry(Guesser guesser, long nowMs) {
    return fullAtMs.getOrDefault(guesser, nowMs) - nowMs <= (BURST - 1) * GAP_MS;
  }

  void wasWrong(Guesser guesser, long nowMs) {
    fullAtMs.putLast(guesser, Math.max(nowMs, fullAtMs.getOrDefault(guesser, nowMs)) + GAP_MS);
    if (fullAtMs.size() > MOST_GUESSERS) {
      fullAtMs.pollFirstEntry();
    }
  }
}
