package harrow.node.drill;

import static harrow.protocol.station.Agenda.MS;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Event;
import harrow.protocol.congestion.UplinkRate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Takes a few make-believe nodes through traffic, a split, a heal and a crash, on simulated time.
 *
 * <p>The JVM loads, links and compiles code when it is first used. For the code of a view change
 * that would be in a fault, on all nodes at once, while messages wait (journal/warm-start.md). The
 * drill shares nothing else with the real node: no key, no socket and no counter.
 */
public final class Drill {
  private static final int SITES = 3;
  private static final int NODES = 2 * SITES;

  /** With so many, what a root does once for each view is done often enough to be compiled. */
  private static final List<String> GROUPS =
      List.of("red", "green", "blue", "black", "white", "grey");

  private static final long STEP_US = 5 * MS;
  private static final long MESSAGE_GAP_US = 6 * STEP_US;
  private static final long STATUS_GAP_US = 20 * STEP_US;

  /** Only ample uplinks take the shortcuts (A10). */
  private static final UplinkRate UPLINK = UplinkRate.declared(1e6);

  /** Messages flow for this long between faults, so that links are watched as busy ones are. */
  private static final long CALM_US = 300 * MS;

  private static final long PATIENCE_US = 20_000 * MS;

  /** Its keys protect nothing, and a drill that is always the same cannot fail by chance. */
  private final Entropy entropy = Entropy.seeded(0);

  private final Ground ground = new Ground();
  private final List<Engine.Settings> settings = new ArrayList<>();
  private final List<Recruit> recruits = new ArrayList<>();
  private final Consumer<Event> log;
  private final BooleanSupplier hasTime;
  private long nowUs;
  private int sent;

  private Drill(Consumer<Event> log, BooleanSupplier hasTime) {
    this.log = log;
    this.hasTime = hasTime;
    CertificateAuthority ca = CertificateAuthority.create(entropy);
    for (int i = 0; i < NODES; i++) {
      Identity identity = ca.issue("recruit." + i, List.of("*"), entropy);
      List<Address> seeds = List.of(addressOf(0), addressOf((i + 1) % NODES));
      settings.add(
          new Engine.Settings(
              identity, addressOf(i), "site-" + i % SITES, seeds, List.of(), 0, UPLINK));
      recruits.add(enlist(i));
    }
  }

  /**
   * Takes most of a second, and stops once it has no time. Returns whether every fault and heal led
   * to its views.
   */
  public static boolean run(Consumer<Event> log, BooleanSupplier hasTime) {
    return new Drill(log, hasTime).play();
  }

  private boolean play() {
    boolean sound = regroup(_ -> false);
    String site = recruits.getLast().site();
    sound &= regroup(recruit -> recruit.site().equals(site));
    sound &= regroup(_ -> false);
    Recruit crashed = recruits.getFirst();
    sound &= regroup(crashed::equals);
    recruits.set(0, enlist(0));
    return sound && regroup(_ -> false);
  }

  /** Cuts some off from the others, and waits until each side has views of its own. */
  private boolean regroup(Predicate<Recruit> isCutOff) {
    ground.split(recruits, isCutOff);
    long untilUs = nowUs + PATIENCE_US;
    while (!isRegrouped() && nowUs < untilUs && hasTime.getAsBoolean()) {
      step();
    }
    boolean regrouped = isRegrouped();
    for (untilUs = nowUs + CALM_US; nowUs < untilUs && hasTime.getAsBoolean(); ) {
      step();
    }
    return regrouped;
  }

  private boolean isRegrouped() {
    for (Recruit recruit : recruits) {
      if (!recruit.hasViewsOf(ground.sizeOfSide(recruit))) {
        return false;
      }
    }
    return true;
  }

  private void step() {
    nowUs += STEP_US;
    ground.deliverUpTo(nowUs);
    if (nowUs % MESSAGE_GAP_US == 0) {
      recruits.get(sent / GROUPS.size() % NODES).send(nowUs, GROUPS.get(sent % GROUPS.size()));
      sent++;
    }
    if (nowUs % STATUS_GAP_US == 0) {
      recruits.get(sent % NODES).askForStatus(nowUs);
    }
    for (Recruit recruit : recruits) {
      recruit.advance(nowUs);
    }
  }

  private Recruit enlist(int index) {
    return new Recruit(settings.get(index), GROUPS, entropy, ground, log, nowUs);
  }

  private static Address addressOf(int index) {
    return Address.v4(index + 1, 1);
  }
}
