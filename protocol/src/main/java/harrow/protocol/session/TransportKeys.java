package harrow.protocol.session;

import static harrow.protocol.session.Packets.PHASES;
import static harrow.protocol.session.Packets.TRANSPORT_BODY;

import harrow.crypto.Aead;
import harrow.crypto.Noise;
import harrow.crypto.Secret;
import harrow.protocol.api.Invariant;
import org.jspecify.annotations.Nullable;

/**
 * A session's keys, which move to a new phase every two minutes without a packet being sent (S12).
 * Each end moves by its own clock, or as soon as it hears that the other has.
 */
final class TransportKeys {
  /** It must exceed the lag between the two ends' handshakes, plus the age of any packet. */
  static final long PHASE_US = 120_000_000;

  private final Ratchet sending;
  private final Ratchet receiving;

  /** For packets that were on their way, and for a peer whose clock is a little behind. */
  private @Nullable Aead previous;

  private int phase;
  private long phaseBeganUs;
  private final long[] lastSealed = {-1, -1};

  /** Only the holders of the two run keys know their secret (S13). Erases both arguments. */
  TransportKeys(long nowUs, Noise.Keys keys, Secret betweenRuns) {
    sending = new Ratchet(keys.sending().combine("link", betweenRuns));
    receiving = new Ratchet(keys.receiving().combine("link", betweenRuns));
    keys.erase();
    betweenRuns.erase();
    phaseBeganUs = nowUs;
  }

  /** Writes the packet's first byte, and its body. The rest of the header must be there. */
  void seal(byte type, long counter, byte[] plain, int length, byte[] packet) {
    packet[0] = (byte) (type + phase);
    int lane = laneOf(packet);
    Invariant.check(counter > lastSealed[lane], "no nonce is used twice");
    lastSealed[lane] = counter;
    sending
        .cipher()
        .seal(lane, counter, packet, 0, TRANSPORT_BODY, plain, 0, length, packet, TRANSPORT_BODY);
  }

  /** The part of the nonce that keeps the two kinds of packet apart. */
  private static int laneOf(byte[] packet) {
    return Packets.isRouting(packet[0]) ? 1 : 0;
  }

  /** Only an authentic packet moves the phase. */
  boolean open(long nowUs, long counter, byte[] packet, int length, byte[] plain) {
    int ahead = Math.floorMod(packet[0] - Packets.TRANSPORT - phase, PHASES);
    if (ahead == 0) {
      return open(receiving.cipher(), counter, packet, length, plain);
    }
    if (ahead == PHASES - 1) {
      return previous != null && open(previous, counter, packet, length, plain);
    }
    Aead later = receiving.peek(ahead);
    boolean authentic = open(later, counter, packet, length, plain);
    later.erase();
    if (authentic) {
      for (int i = 0; i < ahead; i++) {
        step();
      }
      phaseBeganUs = nowUs;
    }
    return authentic;
  }

  void age(long nowUs) {
    for (; nowUs - phaseBeganUs >= PHASE_US; phaseBeganUs += PHASE_US) {
      step();
    }
  }

  void erase() {
    sending.erase();
    receiving.erase();
    erasePrevious();
  }

  private void step() {
    sending.step().erase();
    erasePrevious();
    previous = receiving.step();
    phase = (phase + 1) % PHASES;
  }

  private void erasePrevious() {
    if (previous != null) {
      previous.erase();
    }
  }

  private static boolean open(Aead cipher, long counter, byte[] packet, int length, byte[] plain) {
    int sealed = length - TRANSPORT_BODY;
    return cipher.open(
        laneOf(packet),
        counter,
        packet,
        0,
        TRANSPORT_BODY,
        packet,
        TRANSPORT_BODY,
        sealed,
        plain,
        0);
  }
}
