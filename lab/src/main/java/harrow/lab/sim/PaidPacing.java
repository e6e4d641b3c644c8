package harrow.lab.sim;

import harrow.crypto.CryptoMeter.Operation;
import harrow.lab.scenario.CoreCosts;
import harrow.node.udp.Rest;
import harrow.protocol.api.Address;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * A cycle takes what its {@link CoreCosts} add up to, in turns with the other nodes of its core. It
 * is computed at its start, and each packet leaves when the work before it has been paid for. The
 * protocol is told of its own lateness, and rests, as under the real node's loop.
 */
final class PaidPacing implements Pacing {
  /** About how long Linux lets one process run while others wait. */
  private static final long SLICE_US = 2_000;

  /** A real node that has just read more than this does not rest. */
  private static final int FLOOD_DATAGRAMS = 128;

  /** A real selector sleeps for whole milliseconds. */
  private static final long SELECT_US = 1_000;

  private record Departure(long afterWorkUs, Runnable send) {}

  private enum Phase {
    ASLEEP,
    WORKING,
    /** The last slice of the cycle is running. */
    ENDING
  }

  private final CoreCosts costs;
  private final Machine machine;
  private final Shard shard;
  private final Exit exit;
  private final ArrayDeque<Departure> departures = new ArrayDeque<>();
  private Phase phase = Phase.ASLEEP;
  private Rest rest = Rest.NONE;
  private long deafUntilUs;
  private boolean killed;

  // These describe the latest cycle.
  private long beganUs;
  private long dueUs;
  private boolean flooded;
  private double plainWorkUs;
  private double earlierCryptoUs;
  private long workUs;
  private long paidUs;
  private boolean transmitted;
  private long departedUs;
  private long earlierTakenUs;

  /** How many times as long as its processor time it is forecast to take, or 0 on a warm core. */
  private double coldStretch;

  PaidPacing(CoreCosts costs, Machine machine, Shard shard, Exit exit) {
    this.costs = costs;
    this.machine = machine;
    this.shard = shard;
    this.exit = exit;
  }

  @Override
  public long run(Life life, long nowUs) {
    if (phase == Phase.ENDING) {
      return end(life, nowUs);
    }
    long freeUs = machine.freeUs(nowUs);
    if (freeUs > nowUs) {
      deafUntilUs = freeUs;
      return freeUs;
    }
    if (phase == Phase.ASLEEP) {
      begin(life, nowUs);
    }
    // One microsecond later, so that the nodes that have been waiting come first.
    deafUntilUs = paySlice(nowUs) + 1;
    return deafUntilUs;
  }

  @Override
  public void transmit(Address to, byte[] datagram, int length) {
    if (!transmitted) {
      transmitted = true;
      // A client gets its deliveries before they are acknowledged.
      depart(exit::flushClient);
    }
    plainWorkUs += costs.sendUs() + bytesUs(length);
    byte[] copy = Arrays.copyOf(datagram, length);
    depart(() -> exit.send(to, copy, length));
  }

  /**
   * A real node reads the clock as it sends, and so knows how late a packet leaves. Here that must
   * be told before the turns have been taken. On a cold core they take many times as long as the
   * work, so there the time is forecast from the last cycle, and the packet keeps to the forecast.
   */
  private void depart(Runnable send) {
    if (coldStretch == 0) {
      departures.add(new Departure(workSoFarUs(), send));
    } else {
      departedUs = beganUs + elapsedUs();
      shard.at(
          departedUs,
          () -> {
            if (!killed) {
              send.run();
            }
          });
    }
  }

  @Override
  public void kill() {
    killed = true;
  }

  @Override
  public void delivered() {
    plainWorkUs += costs.deliveryUs();
  }

  @Override
  public long elapsedUs() {
    long warmUs = machine.timeForUs(workSoFarUs());
    return coldStretch == 0 ? warmUs : Math.round(coldStretch * machine.coldTimeForUs(warmUs));
  }

  @Override
  public long deafUntilUs() {
    return deafUntilUs;
  }

  private void begin(Life life, long nowUs) {
    beganUs = nowUs;
    paidUs = 0;
    transmitted = false;
    earlierTakenUs = machine.takenUs();
    int cold = machine.core.cold();
    coldStretch = cold == 0 ? 0 : Math.max(coldStretch, 1 + cold);
    earlierCryptoUs = shardsCryptoUs();
    plainWorkUs = costs.wakeUs() + life.socket.requests.size() * costs.deliveryUs();
    flooded = life.waiting() > FLOOD_DATAGRAMS;
    life.drain(datagram -> {
      plainWorkUs += costs.receiveUs() + bytesUs(datagram.bytes().length);
      long toldUs = rest.arrivalUs(nowUs, nowUs - datagram.cameUs());
      life.protocol().waited(toldUs, toldUs - datagram.cameUs());
      datagram.handTo(life.protocol(), toldUs);
    });
    dueUs = life.advance(nowUs);
    workUs = workSoFarUs();
  }

  /** Returns when the slice ends. */
  private long paySlice(long nowUs) {
    long sliceUs = Math.clamp(workUs - paidUs, 1, SLICE_US);
    long tookUs = machine.spend(nowUs, machine.timeForUs(sliceUs)) - nowUs;
    while (!departures.isEmpty() && departures.getFirst().afterWorkUs() <= paidUs + sliceUs) {
      Departure next = departures.removeFirst();
      shard.at(nowUs + (next.afterWorkUs() - paidUs) * tookUs / sliceUs, next.send());
    }
    paidUs += sliceUs;
    phase = paidUs < workUs ? Phase.WORKING : Phase.ENDING;
    if (coldStretch > 0) {
      coldStretch =
          (double) (nowUs + tookUs - beganUs) / Math.max(1, machine.takenUs() - earlierTakenUs);
    }
    return phase == Phase.ENDING ? Math.max(nowUs + tookUs, departedUs) : nowUs + tookUs;
  }

  private long end(Life life, long nowUs) {
    phase = Phase.ASLEEP;
    machine.worked(nowUs);
    life.protocol().heldUp(nowUs, nowUs - beganUs);
    long restUs = Math.min(dueUs, life.protocol().restsUntilUs());
    boolean rests = restUs > nowUs && (!flooded || restUs - nowUs < SELECT_US);
    rest = rests ? new Rest(nowUs, restUs) : Rest.NONE;
    deafUntilUs = rest.untilUs();
    exit.flushClient();
    long awakeUs = rests ? restUs : nowUs;
    return dueUs <= awakeUs || life.hasInput() ? awakeUs : wholeMillisecondsUs(awakeUs);
  }

  private long wholeMillisecondsUs(long nowUs) {
    return dueUs == Long.MAX_VALUE ? dueUs : dueUs + Math.floorMod(nowUs - dueUs, SELECT_US);
  }

  private long workSoFarUs() {
    return Math.round(plainWorkUs + (shardsCryptoUs() - earlierCryptoUs));
  }

  private double bytesUs(int length) {
    return costs.kilobyteUs() * length / 1000;
  }

  private double shardsCryptoUs() {
    return shard.crypto.count(Operation.EXCHANGE) * costs.exchangeUs()
        + shard.crypto.count(Operation.SIGNATURE) * costs.signatureUs()
        + shard.crypto.count(Operation.VERIFICATION) * costs.verificationUs()
        + shard.crypto.count(Operation.TAG) * costs.tagUs();
  }
}
