package harrow.lab.record;

import java.util.List;

/**
 * An {@code outcome} event, as a client reads it.
 *
 * @param view empty where it has none
 * @param seq 0 where it has none
 */
public record Outcome(Kind kind, String view, long seq, List<String> missing, String reason) {
  public enum Kind {
    STABLE,
    PARTIAL,
    UNKNOWN,
    REFUSED
  }

  public static Outcome stable(String view, long seq) {
    return new Outcome(Kind.STABLE, view, seq, List.of(), "");
  }

  public static Outcome partial(String view, long seq, List<String> missing) {
    return new Outcome(Kind.PARTIAL, view, seq, missing, "");
  }

  public static Outcome unknown(String view) {
    return new Outcome(Kind.UNKNOWN, view, 0, List.of(), "");
  }

  public static Outcome refused(String reason) {
    return new Outcome(Kind.REFUSED, "", 0, List.of(), reason);
  }
}
