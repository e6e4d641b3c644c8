package harrow.protocol.session;

import harrow.crypto.Entropy;
import harrow.crypto.Secret;
import harrow.protocol.api.Address;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.function.Predicate;

/** Decides, before any public-key work and without state for each address, who is served (S10). */
final class Gate {
  enum Decision {
    SERVE,
    ASK_FOR_COOKIE,
    DROP
  }

  /** Enough for a whole group to dial one node at the same instant. */
  static final int BURST = 512;

  static final int UNPROVEN_PER_SECOND = 100;
  static final int PROVEN_PER_SECOND = 500;
  static final int EACH_HOST_PER_SECOND = 100;
  static final int COOKIES_PER_SECOND = 10_000;

  /** So many take a third of the time of a node that has a tenth of a slow core. */
  static final int STARVED_PER_SECOND = 32;

  private static final long EPOCH_US = 60_000_000;
  private static final int HOST_BITS = 6;

  private final Secret cookieKey;
  private final long hostSalt;
  private final TokenBucket unproven = new TokenBucket(BURST, UNPROVEN_PER_SECOND);
  private final TokenBucket proven = new TokenBucket(BURST, PROVEN_PER_SECOND);
  private final TokenBucket starved = new TokenBucket(STARVED_PER_SECOND, STARVED_PER_SECOND);

  /** For known peers whose machine's share is spent, as by a revoked device behind their NAT. */
  private final TokenBucket reserve = new TokenBucket(EACH_HOST_PER_SECOND, EACH_HOST_PER_SECOND);

  private final Predicate<Address> isPeers;
  private final Lottery cookies;
  private final TokenBucket[] hosts = new TokenBucket[1 << HOST_BITS];

  Gate(Entropy entropy, Predicate<Address> isPeers) {
    this.isPeers = isPeers;
    cookieKey = Secret.random(entropy);
    cookies = new Lottery(COOKIES_PER_SECOND, entropy);
    hostSalt = entropy.nextLong() | 1;
    for (int i = 0; i < hosts.length; i++) {
      hosts[i] = new TokenBucket(EACH_HOST_PER_SECOND, EACH_HOST_PER_SECOND);
    }
  }

  /**
   * Spends from the budget of whatever it decides.
   *
   * @param amplifies whether the response would be longer than the initiation
   */
  Decision admit(long nowUs, Address from, byte[] cookie, boolean amplifies) {
    if (proves(nowUs, from, cookie)) {
      return takeShare(nowUs, from) && proven.take(nowUs) ? Decision.SERVE : Decision.DROP;
    }
    if (!amplifies && unproven.take(nowUs)) {
      return Decision.SERVE;
    }
    return askForCookie(nowUs);
  }

  /**
   * The same for a piece of an initiation, which is kept only for a proved address (S14).
   *
   * @param first whether no other piece is held for that address
   */
  Decision admitPiece(long nowUs, Address from, byte[] cookie, boolean first) {
    if (!proves(nowUs, from, cookie)) {
      return askForCookie(nowUs);
    }
    return !first || takeShare(nowUs, from) ? Decision.SERVE : Decision.DROP;
  }

  /** L20: whether a starved node can serve one more, and still answer the peers that it has. */
  boolean hasTimeFor(long nowUs) {
    return starved.take(nowUs);
  }

  Decision askForCookie(long nowUs) {
    return cookies.wins(nowUs) ? Decision.ASK_FOR_COOKIE : Decision.DROP;
  }

  /** Good for one to two minutes, from that address only. */
  byte[] cookie(long nowUs, Address address) {
    return cookieOf(Math.floorDiv(nowUs, EPOCH_US), address);
  }

  /** Whether that address has lately been sent this cookie. */
  boolean proves(long nowUs, Address from, byte[] cookie) {
    long epoch = Math.floorDiv(nowUs, EPOCH_US);
    if (cookie[0] != mark(epoch)) {
      epoch--;
    }
    return cookie[0] == mark(epoch) && MessageDigest.isEqual(cookie, cookieOf(epoch, from));
  }

  private byte[] cookieOf(long epoch, Address address) {
    byte[] subject =
        ByteBuffer.allocate(3 * Long.BYTES + Integer.BYTES)
            .putLong(epoch)
            .putLong(address.high())
            .putLong(address.low())
            .putInt(address.port())
            .array();
    byte[] cookie = Arrays.copyOf(cookieKey.authenticate("cookie", subject), Packets.COOKIE_BYTES);
    cookie[0] = mark(epoch);
    return cookie;
  }

  /**
   * Names a cookie's epoch, so that checking takes one MAC; never 0, so that no cookie takes none.
   */
  private static byte mark(long epoch) {
    return (byte) (1 + (epoch & 1));
  }

  private boolean takeShare(long nowUs, Address from) {
    return host(from).take(nowUs) || (isPeers.test(from) && reserve.take(nowUs));
  }

  private TokenBucket host(Address address) {
    return hosts[(int) ((address.machine() * hostSalt) >>> (Long.SIZE - HOST_BITS))];
  }
}
