package harrow.lab.scenario;

import java.util.List;
import java.util.OptionalInt;

/** The {@code do} of an event, with its own keys. */
public sealed interface Action {
  /** Whether it leaves nothing to be undone. */
  default boolean isInstant() {
    return this instanceof Heal || this instanceof Readdress;
  }

  record Isolate(Target target) implements Action {}

  record Split(List<Selector> sides) implements Action {}

  record CutPairs(Selector from, Selector to, boolean oneWay) implements Action {}

  record Scatter(int parts) implements Action {}

  record Heal() implements Action {}

  record Degrade(Link link) implements Action {}

  record Crash(Target target, Disk disk) implements Action {}

  record Pause(Target target) implements Action {}

  record Leave(Selector groups, OptionalInt pick, int members) implements Action {}

  record Join(Selector groups, OptionalInt pick, int members) implements Action {}

  /** New addresses for nodes, or for the NATs of sites. */
  record Readdress(Target target) implements Action {}

  record Move(Target target, Selector to) implements Action {}

  record Stall(Target target) implements Action {}

  record Clock(Target target, long offsetUs) implements Action {}
}
