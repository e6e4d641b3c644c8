package harrow.protocol.congestion;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.station.Promised;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * A model of an uplink: one drop-tail queue, and the nodes behind it. Each sends as its {@link
 * Budget} allows, and a round trip later tells its controller what a few links would have.
 */
final class Bottleneck {
  private static final int PACKET_BYTES = Promised.LEAST_DATAGRAM_BYTES;
  private static final int LINKS = 4;

  /**
   * What a stretch of time showed.
   *
   * @param used the share of the capacity that was carried
   * @param dropped the share of the packets that found the queue full
   */
  record Usage(double used, long meanQueueUs, double dropped) {}

  private record Packet(
      Node node, int link, long sentUs, long queueUs, long heardUs, boolean lost) {}

  private final Random random = new Random(1);
  private final List<Node> nodes = new ArrayList<>();
  private final ArrayDeque<Packet> inFlight = new ArrayDeque<>();
  private final long roundTripUs;
  private final long depthUs;
  private long nowUs;
  private long idleFromUs;
  private long carried;
  private long dropped;
  private long queuedUs;

  /** In bytes a second. */
  double capacity;

  double randomLoss;

  Bottleneck(double capacity, long roundTripUs, long depthUs) {
    this.capacity = capacity;
    this.roundTripUs = roundTripUs;
    this.depthUs = depthUs;
  }

  /** A node that has so many bytes a second to send, and sheds what it may not. */
  Node add(double demand) {
    nodes.add(new Node(demand));
    return nodes.getLast();
  }

  Usage run(long forUs) {
    carried = dropped = queuedUs = 0;
    nodes.forEach(node -> node.carried = 0);
    for (long endUs = nowUs + forUs; nowUs < endUs; nowUs += MS) {
      while (!inFlight.isEmpty() && inFlight.element().heardUs <= nowUs) {
        inFlight.element().node.hear(inFlight.remove());
      }
      nodes.forEach(Node::send);
    }
    return new Usage(
        carried * PACKET_BYTES / (capacity * forUs / SECOND),
        queuedUs / Math.max(1, carried),
        dropped / (double) (carried + dropped));
  }

  private void enqueue(Node node) {
    long queueUs = Math.max(0, idleFromUs - nowUs);
    boolean full = queueUs > depthUs;
    if (full) {
      dropped++;
    } else {
      idleFromUs = nowUs + queueUs + (long) (PACKET_BYTES * SECOND / capacity);
      carried++;
      node.carried++;
      queuedUs += queueUs;
    }
    boolean lost = full || random.nextDouble() < randomLoss;
    inFlight.add(
        new Packet(node, random.nextInt(LINKS), nowUs, queueUs, idleFromUs + roundTripUs, lost));
  }

  final class Node {
    final Budget budget = new Budget();
    double demand;

    /** How many of its packets were carried in the last run. */
    long carried;

    private final long[] reportedUs = new long[LINKS];
    private final int[] settled = new int[LINKS];
    private final int[] lost = new int[LINKS];
    private double waitingBytes;

    private Node(double demand) {
      this.demand = demand;
    }

    private void send() {
      budget.refill(nowUs);
      waitingBytes = Math.min(waitingBytes, PACKET_BYTES) + demand * MS / SECOND;
      for (; waitingBytes >= PACKET_BYTES && budget.allows(); waitingBytes -= PACKET_BYTES) {
        budget.spend(PACKET_BYTES);
        enqueue(this);
      }
      if (waitingBytes >= PACKET_BYTES) {
        budget.onRefused(nowUs);
      }
    }

    private void hear(Packet packet) {
      int link = packet.link;
      settled[link]++;
      if (packet.lost) {
        lost[link]++;
        return;
      }
      budget.controller.onDelivered(packet.sentUs + packet.queueUs, PACKET_BYTES);
      if (packet.sentUs - reportedUs[link] >= UplinkController.REPORT_US) {
        budget.controller.onQueue(nowUs, packet.sentUs, packet.queueUs);
        budget.controller.onLoss(nowUs, packet.sentUs, lost[link] / (double) settled[link]);
        reportedUs[link] = packet.sentUs;
        settled[link] = lost[link] = 0;
      }
    }
  }
}
