package harrow.protocol.network;

import static harrow.protocol.station.Agenda.MS;

import harrow.protocol.api.Address;
import harrow.testing.Draw;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;

/**
 * The simulated network and clock of every test that runs links or whole engines. It carries
 * datagrams between {@link Computer}s, as badly as the test asks.
 */
public class Network {
  /** What runs on a computer. */
  public interface Program {
    void receive(long nowUs, Address from, byte[] datagram);

    /** Returns when to be called next. It may be called sooner. */
    long advance(long nowUs);
  }

  /**
   * What befalls each datagram.
   *
   * @param jitterUs the most that is added to the delay, which reorders
   */
  public record Weather(long delayUs, long jitterUs, double loss, double duplication) {
    public static Weather calm(long delayUs) {
      return new Weather(delayUs, 0, 0, 0);
    }
  }

  private record Step(long atUs, long number, Runnable action) {}

  static final int IP_AND_UDP_BYTES = 28;

  /** An engine that asks this often to run again at one instant will never stop asking. */
  private static final int MAX_STEPS_AT_ONE_INSTANT = 10_000;

  public final Safety safety = new Safety();
  final List<Computer> computers = new ArrayList<>();

  private final Draw draw = Draw.current();
  private final Random random;
  private final Set<List<Address>> cuts = new HashSet<>();
  private final PriorityQueue<Step> steps =
      new PriorityQueue<>(Comparator.comparingLong(Step::atUs).thenComparingLong(Step::number));
  private BiPredicate<Computer, Computer> blocked = (_, _) -> false;
  private Weather weather;
  private int mostBytes = Integer.MAX_VALUE;
  private long nowUs;
  private long numbered;

  public Network(long seed, Weather weather) {
    random = new Random(Draw.seed(seed));
    this.weather = weather;
  }

  public final long nowUs() {
    return nowUs;
  }

  public final void set(Weather newWeather) {
    weather = newWeather;
  }

  /** From now on a packet that is larger, with its IP and UDP headers, vanishes without a word. */
  public final void setMtu(int bytes) {
    mostBytes = bytes - IP_AND_UDP_BYTES;
  }

  /** Runs the program at that address, in place of whatever ran there. */
  public final Computer plug(Address address, Program program) {
    Computer computer =
        computers.stream()
            .filter(known -> known.owns(address))
            .findAny()
            .orElseGet(() -> new Computer(this, "", address));
    computer.program = program;
    return computer;
  }

  /** One way only. What is already on its way is lost too. */
  public final void cut(Address from, Address to) {
    cuts.add(List.of(from, to));
  }

  /** Nothing more leaves the first of such a pair for the second. It replaces any earlier rule. */
  public final void block(BiPredicate<Computer, Computer> rule) {
    blocked = rule;
  }

  protected final boolean isBlocked(Computer from, Computer to) {
    return blocked.test(from, to);
  }

  /** Freezes the computer at that address. */
  public final void pause(Address address) {
    computers.stream().filter(known -> known.owns(address)).forEach(known -> known.freeze(true));
  }

  /** Ends every cut, block and pause. */
  public void heal() {
    cuts.clear();
    computers.forEach(computer -> computer.freeze(false));
    blocked = (_, _) -> false;
  }

  /** The delay from one to the other that distance adds to the weather's. */
  protected long distanceUs(Computer from, Computer to) {
    return 0;
  }

  /** Takes a datagram that has left a computer to all whom that address reaches from there. */
  public void carry(Computer from, Address to, byte[] datagram) {
    draw.spend(1);
    if (datagram.length > mostBytes || isCut(from.address(), to) || happens(weather.loss)) {
      return;
    }
    for (int copies = happens(weather.duplication) ? 2 : 1; copies > 0; copies--) {
      long atUs = nowUs + weather.delayUs + random.nextLong(weather.jitterUs + 1);
      byte[] copy = copies == 1 ? datagram : Arrays.copyOf(datagram, datagram.length);
      for (Computer receiver : computers) {
        if (receiver.isAt(to, from) && !blocked.test(from, receiver)) {
          Address source = from.addressSeenFrom(receiver, to);
          at(
              atUs + distanceUs(from, receiver),
              () -> {
                if (receiver.isAt(to, from) && !isCut(source, to)) {
                  receiver.receive(source, copy);
                }
              });
        }
      }
    }
  }

  /** Delivers a datagram from any address at all, across any cut. */
  public final void inject(Address from, Address to, byte[] datagram) {
    draw.spend(1);
    at(
        nowUs + weather.delayUs,
        () -> {
          for (Computer receiver : computers) {
            if (receiver.owns(to)) {
              receiver.receive(from, datagram);
            }
          }
        });
  }

  public final void at(long atUs, Runnable action) {
    steps.add(new Step(atUs, numbered++, action));
  }

  public final void run(long forUs) {
    runUntil(forUs, () -> false);
  }

  public void await(long withinUs, String what, BooleanSupplier done) {
    if (!runUntil(withinUs, done)) {
      throw new AssertionError("not within " + withinUs / MS + " ms: " + what);
    }
  }

  /** Returns whether it was done in that time. */
  private boolean runUntil(long withinUs, BooleanSupplier done) {
    long endUs = nowUs + withinUs;
    for (int stepsAtThisInstant = 0; ; ) {
      long nextUs = step();
      if (done.getAsBoolean()) {
        return true;
      } else if (nextUs > endUs) {
        nowUs = endUs;
        return false;
      }
      stepsAtThisInstant = nextUs > nowUs ? 0 : stepsAtThisInstant + 1;
      if (stepsAtThisInstant > MAX_STEPS_AT_ONE_INSTANT) {
        throw new IllegalStateException("an engine is spinning");
      }
      nowUs = Math.max(nowUs, nextUs);
    }
  }

  /** Does all that is due, and returns when more will be. */
  private long step() {
    while (!steps.isEmpty() && steps.element().atUs <= nowUs) {
      steps.remove().action.run();
    }
    long nextUs = Long.MAX_VALUE;
    for (Computer computer : computers) {
      if (computer.program != null && !computer.frozen) {
        nextUs = Math.min(nextUs, computer.program.advance(nowUs));
      }
    }
    return steps.isEmpty() ? nextUs : Math.min(nextUs, steps.element().atUs);
  }

  private boolean isCut(Address from, Address to) {
    return !cuts.isEmpty() && cuts.contains(List.of(from, to));
  }

  private boolean happens(double chance) {
    return random.nextDouble() < chance;
  }
}
