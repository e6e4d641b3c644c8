package harrow.cli.front;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Outcome;
import harrow.client.Payload;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Names, outcomes and payloads as a person would say them. */
public final class Words {
  private static final int MOST_NAMES = 8;

  /** 96 bits. A root can try keys until two ids are alike, which takes the square root: 2^48. */
  private static final int KEY_DIGITS = 24;

  private static final Pattern DIGIT_GROUP = Pattern.compile("(.{6})(?=.)");

  /** Controls, and what breaks a line or turns its direction. */
  static final Pattern UNPRINTABLE = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

  private static final Pattern CONTROL = Pattern.compile("[\\p{Cc}&&[^\\t\\r\\n]]");

  private Words() {}

  public static List<String> names(Collection<Member> members) {
    return members.stream().map(Member::name).sorted().toList();
  }

  /** Returns "a", "a and b", "a, b and c", or for a crowd "a, b, … and 292 others". */
  public static String list(List<String> names) {
    if (names.size() <= 1) {
      return plain(String.join("", names));
    }
    int named = names.size() > MOST_NAMES ? MOST_NAMES - 1 : names.size() - 1;
    String rest = names.size() > MOST_NAMES ? (names.size() - named) + " others" : names.getLast();
    return plain(String.join(", ", names.subList(0, named)) + " and " + rest);
  }

  /** Any member could have sent an unproved message, under any name. */
  public static String sender(Event.Message message) {
    return message.from().name()
        + (message.presumed() ? " (presumed will)" : "")
        + (message.proved() ? ":" : " (unproved):");
  }

  public static String count(long n, String noun) {
    return n + " " + noun + (n == 1 ? "" : "s");
  }

  /** What people compare: the start of an id, in groups of six digits. */
  public static String key(String keyId) {
    String digits = keyId.substring(0, Math.min(keyId.length(), KEY_DIGITS));
    return DIGIT_GROUP.matcher(digits).replaceAll("$1-");
  }

  /**
   * Takes the names that the node misses from the group, who were in no position to get it, and
   * whether it knows them all.
   */
  public static String outcome(Outcome outcome, List<String> away, boolean complete) {
    return switch (outcome) {
      case Outcome.Confirmed confirmed -> confirmed(confirmed, away, complete);
      case Outcome.Unknown(boolean proved) ->
          Ink.BAD.on(
              proved
                  ? "unknown: no one who stayed with you has it, though others may; send it again"
                  : "unknown: nothing is known of who has it; send it again");
      case Outcome.Refused refused -> Ink.BAD.on("refused: " + refused.reason());
    };
  }

  private static String confirmed(Outcome.Confirmed outcome, List<String> away, boolean complete) {
    List<String> reached = names(outcome.reached());
    List<String> missing =
        Stream.concat(names(outcome.missing()).stream(), away.stream())
            .distinct()
            .sorted()
            .toList();
    boolean stable = outcome instanceof Outcome.Stable;
    if (stable && outcome.alone()) {
      String who = missing.isEmpty() ? "" : "; missing " + list(missing);
      return Ink.WARN.on("stable, but you are alone: no one else heard it" + who);
    } else if (stable && missing.isEmpty()) {
      // In a view of two, only the other member's word says that nobody else belongs.
      String members = reached.size() == 2 ? " members known here" : " members";
      return complete
          ? Ink.GOOD.on("stable: reached all " + reached.size() + members)
          : Ink.WARN.on("stable: reached " + reached.size() + " members; others may be missing");
    }
    return Ink.WARN.on(
        "%s: reached %d of %d members; missing %s"
            .formatted(
                stable ? "stable" : "partial",
                reached.size(),
                reached.size() + missing.size(),
                list(missing) + (complete || outcome.alone() ? "" : ", and perhaps others")));
  }

  /** Returns a name, a label or a reason with nothing in it that a terminal would act on. */
  public static String plain(String text) {
    return UNPRINTABLE.matcher(text).replaceAll("\ufffd");
  }

  /** Whether the JVM put its mark in place of bytes that it could not decode. */
  public static boolean isGarbled(String text) {
    return text.contains("\ufffd");
  }

  /** Returns one line in which another member's control characters cannot drive the terminal. */
  public static String payload(Payload payload) {
    return switch (payload) {
      case Payload.Text(String text) -> line(text);
      case Payload.Data(byte[] bytes) -> {
        String text = new String(bytes, UTF_8);
        yield text.isBlank() || CONTROL.matcher(text).find()
            ? "(" + count(bytes.length, "byte") + " of data)"
            : line(text) + (isGarbled(text) ? " (not UTF-8)" : "");
      }
    };
  }

  private static String line(String text) {
    String bare = text.replaceAll("\\A\uFEFF|\r\\z", "").replaceAll("\\R", "\u21b5");
    return CONTROL.matcher(bare).replaceAll("\ufffd");
  }
}
