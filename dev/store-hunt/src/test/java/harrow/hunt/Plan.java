package harrow.hunt;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.network.Network.Weather;
import harrow.store.Limits;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** All that a seed decides. Each step has its own dice, so that others can be left out. */
record Plan(
    long seed, List<Role> roles, Weather weather, Limits limits, Strain strain, List<Step> steps) {
  /** The founders have met by then. */
  static final long START_US = 15 * SECOND;

  static final long HOUR_US = 3600 * SECOND;

  private static final List<String> NAMES = List.of("ana", "bo", "cy", "di", "ed", "flo");

  /**
   * One device.
   *
   * @param stays whether its node stays in the group without clients
   * @param visits whether its clients are only passing
   * @param arrivesUs when it is first switched on
   */
  record Role(String name, boolean stays, boolean visits, long arrivesUs, long clockErrorUs) {}

  /** A fault ends after {@code forUs}. */
  record Step(long atUs, Act act, String device, long forUs, long dice) {
    @Override
    public String toString() {
      return "%9d ms  %s at %s%s"
          .formatted(atUs / MS, act, device, act.isFault() ? " for " + forUs / MS + " ms" : "");
    }
  }

  static Plan of(long seed) {
    RandomGenerator dice = new SplittableRandom(seed);
    List<Role> roles = roles(dice);
    long delayUs = oneOf(dice, 300L, 300L, 300L, 20 * MS, 150 * MS);
    Weather weather = new Weather(delayUs, delayUs / 10, oneOf(dice, 0.0, 0.0, 0.01), 0);
    Limits limits = dice.nextInt(10) == 0 ? new Limits(6 * (32 << 10), 32 << 10) : Limits.DEFAULT;
    return new Plan(
        seed, roles, weather, limits, Strain.NONE, steps(dice, acts(dice, false), roles));
  }

  /** A plan over long paths, under a {@link Strain}, whose devices are sure to reboot. */
  static Plan busy(long seed) {
    RandomGenerator dice = new SplittableRandom(~seed);
    List<Role> roles = roles(dice);
    long delayUs = oneOf(dice, 20 * MS, 120 * MS, 300 * MS);
    Weather weather = new Weather(delayUs, delayUs / 10, oneOf(dice, 0.0, 0.0, 0.01), 0);
    Strain strain = Strain.draw(dice, roles.size());
    List<Act> acts = acts(dice, true);
    acts.addAll(List.of(Act.KEEP, Act.KEEP, Act.KEEP_KEYED, Act.KEEP_BRIEFLY, Act.REBOOT));
    List<Step> steps = steps(dice, acts, roles);
    if (strain.stayUs() > 0) {
      roles.add(new Role(Strain.VAN, false, dice.nextInt(3) == 0, 0, 0));
    }
    return new Plan(seed, roles, weather, Limits.DEFAULT, strain, steps);
  }

  private static List<Step> steps(RandomGenerator dice, List<Act> acts, List<Role> roles) {
    List<Step> steps = new ArrayList<>();
    long atUs = START_US;
    for (int left = dice.nextInt(10, 80); left > 0; left--) {
      atUs += dice.nextLong(oneOf(dice, 5 * MS, 300 * MS, 3 * SECOND, 10 * SECOND));
      long forUs = dice.nextLong(oneOf(dice, 2 * SECOND, 20 * SECOND, 60 * SECOND, 300 * SECOND));
      steps.add(new Step(atUs, any(dice, acts), any(dice, roles).name, forUs, dice.nextLong()));
    }
    return steps;
  }

  Plan with(List<Step> fewer) {
    return new Plan(seed, roles, weather, limits, strain, fewer);
  }

  private static List<Role> roles(RandomGenerator dice) {
    boolean wrongClocks = dice.nextInt(3) == 0;
    List<Role> roles = new ArrayList<>();
    for (String name : NAMES.subList(0, dice.nextInt(2, NAMES.size() + 1))) {
      boolean founds = roles.size() < 2 || dice.nextInt(3) > 0;
      boolean visits = !founds && dice.nextInt(3) == 0;
      roles.add(
          new Role(
              name,
              !visits && dice.nextInt(3) > 0,
              visits,
              founds ? dice.nextLong(SECOND) : START_US + dice.nextLong(60 * SECOND),
              wrongClocks ? clockErrorUs(dice) : 0));
    }
    return roles;
  }

  static long clockErrorUs(RandomGenerator dice) {
    return oneOf(dice, 0L, 30 * SECOND, HOUR_US, 9000 * HOUR_US) * oneOf(dice, -1, 1);
  }

  /**
   * A seed uses only some kinds (swarm testing), since one fault often excuses or hides another.
   */
  private static List<Act> acts(RandomGenerator dice, boolean isBusy) {
    double faultShare = oneOf(dice, 0.15, 0.3, 0.6);
    List<Act> acts = new ArrayList<>(List.of(oneOf(dice, Act.KEEP, Act.PUT)));
    for (Act act : Act.values()) {
      if ((isBusy || !act.isOfBusyPlans)
          && dice.nextDouble() < (act.isFault() ? faultShare : 0.5)) {
        acts.addAll(Collections.nCopies(act.weight, act));
      }
    }
    return acts;
  }

  @SafeVarargs
  static <T> T oneOf(RandomGenerator dice, T... choices) {
    return choices[dice.nextInt(choices.length)];
  }

  static <T> T any(RandomGenerator dice, List<T> choices) {
    return choices.get(dice.nextInt(choices.size()));
  }
}
