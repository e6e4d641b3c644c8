package harrow.protocol.link;

import static harrow.protocol.station.Agenda.LONG_AGO;

import harrow.crypto.Entropy;
import harrow.protocol.api.Address;
import harrow.protocol.station.Promised;

/** One address that may lead to a link's peer, and what challenges have shown of it (W2). */
final class Candidate {
  /** A response that takes longer than this shows nothing about the present. */
  private static final long TOKEN_LIFE_US = Promised.SPLIT_US;

  final Address address;

  /** Spaces the challenges that mere packets from this address can draw. */
  final Backoff invitations = new Backoff();

  /** A token is this plus the time, so only one who was sent a token can make another. */
  private final long secret;

  long challengedUs = LONG_AGO;

  /** When a packet of the peer's last came from this address. */
  long heardUs = LONG_AGO;

  /** When the newest challenge was sent that has been answered. */
  long confirmedUs = LONG_AGO;

  long roundTripUs;

  /** The responses since the route in use was last upheld, and when the first was asked for. */
  int wins;

  long firstWinUs;

  Candidate(Address address, Entropy entropy) {
    this.address = address;
    secret = entropy.nextLong();
  }

  long tokenAt(long nowUs) {
    challengedUs = nowUs;
    return secret + nowUs;
  }

  /** Returns whether the token answers a challenge of this address, and is the newest to do so. */
  boolean confirm(long nowUs, long token) {
    long sentUs = token - secret;
    if (sentUs > challengedUs || sentUs <= Math.max(confirmedUs, nowUs - TOKEN_LIFE_US)) {
      return false;
    }
    wins = sentUs - confirmedUs > TOKEN_LIFE_US ? 1 : wins + 1;
    firstWinUs = wins == 1 ? sentUs : firstWinUs;
    confirmedUs = sentUs;
    roundTripUs = nowUs - sentUs;
    return true;
  }
}
