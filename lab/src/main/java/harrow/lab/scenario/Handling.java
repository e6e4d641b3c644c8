package harrow.lab.scenario;

import java.util.OptionalInt;

/**
 * How the messages of one {@code [[traffic]]} entry are sent.
 *
 * @param holdMs if present, they are perishable: each is sent once, with this hold
 * @param keepS if present, they are kept for this long, and sent again only if refused
 */
public record Handling(Priority priority, OptionalInt holdMs, OptionalInt keepS) {
  public static final Handling DEFAULT = new Handling(Priority.NORMAL, OptionalInt.empty());

  public Handling(Priority priority, OptionalInt holdMs) {
    this(priority, holdMs, OptionalInt.empty());
  }

  public boolean kept() {
    return keepS.isPresent();
  }

  /** Whether any of a scenario's traffic is kept. */
  public static boolean anyKept(Scenario scenario) {
    return scenario.traffic().stream().anyMatch(flow -> flow.handling().kept());
  }

  public boolean perishable() {
    return holdMs.isPresent();
  }
}
