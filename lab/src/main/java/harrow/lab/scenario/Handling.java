package harrow.lab.scenario;

import java.util.OptionalInt;

/**
 * How the messages of one {@code [[traffic]]} entry are sent.
 *
 * @param holdMs if present, they are perishable: each is sent once, with this hold
 */
public record Handling(Priority priority, OptionalInt holdMs) {
  public static final Handling DEFAULT = new Handling(Priority.NORMAL, OptionalInt.empty());

  public boolean perishable() {
    return holdMs.isPresent();
  }
}
