package harrow.protocol.path;

import static harrow.protocol.station.Agenda.LONG_AGO;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Protocol;
import harrow.protocol.station.Promised;

/**
 * The largest datagram that a path is known to carry, found without ICMP as in RFC 8899. It starts
 * at the size that every path carries, grows when a padded probe arrives, and falls back when only
 * small packets do. A probe is sent once small packets have wasted as many bytes as it costs.
 */
public final class PathMtu {
  /** Ethernet's, and what IPv6 guarantees, which most tunnels leave. */
  private static final int[] SIZES = {Protocol.MAX_DATAGRAM_BYTES, 1232};

  /** RFC 8899's MAX_PROBES and PMTU_RAISE_TIMER. */
  private static final int TRIES = 3;

  private static final long RAISE_US = 600 * SECOND;

  private int bytes = Promised.LEAST_DATAGRAM_BYTES;
  private int reservedBytes;
  private int wastedBytes;
  private int failedProbes;
  private int largeLosses;
  private long probedUs = LONG_AGO;

  public int bytes() {
    return bytes;
  }

  /** A larger packet would have saved this many bytes of headers. */
  public void onWaste(int headerBytes) {
    wastedBytes = Math.min(wastedBytes + headerBytes, Protocol.MAX_DATAGRAM_BYTES);
  }

  /** The size of the probe that is worth sending now, or 0. */
  public int probeBytes(long nowUs, long timeoutUs) {
    int step = nowUs - probedUs > RAISE_US ? 0 : failedProbes / TRIES;
    int size = step < SIZES.length ? SIZES[step] - reservedBytes : 0;
    return size > bytes && wastedBytes >= size && nowUs - probedUs > timeoutUs ? size : 0;
  }

  /** A probe counts as failed until it is confirmed. */
  public void onProbeSent(long nowUs) {
    failedProbes = nowUs - probedUs > RAISE_US ? 1 : failedProbes + 1;
    probedUs = nowUs;
    wastedBytes = 0;
  }

  public void onConfirmed(int size) {
    bytes = Math.clamp(size, bytes, Protocol.MAX_DATAGRAM_BYTES - reservedBytes);
    largeLosses = 0;
  }

  /** An acknowledgement has told of packets above the least size: whether any arrived. */
  public void onLargePackets(boolean anyArrived) {
    largeLosses = anyArrived ? 0 : largeLosses + 1;
    if (largeLosses >= TRIES) {
      startOver();
    }
  }

  /** The path is a new one, on which each datagram grows by that much. */
  public void reserve(int headerBytes) {
    reservedBytes = headerBytes;
    startOver();
  }

  /** Forgets the size, so that the search begins again. */
  public void startOver() {
    bytes = Promised.LEAST_DATAGRAM_BYTES;
    failedProbes = 0;
    largeLosses = 0;
  }
}
