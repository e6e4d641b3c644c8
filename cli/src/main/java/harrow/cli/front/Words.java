package harrow.cli.front;

import harrow.client.Member;
import harrow.client.Outcome;
import harrow.client.Payload;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;

/** Names, outcomes and payloads as a person would say them. */
public final class Words {
  private static final int MOST_NAMES = 8;

  /** 96 bits. A root can try keys until two ids are alike, which takes the square root: 2^48. */
  private static final int KEY_DIGITS = 24;

  private static final Pattern DIGIT_GROUP = Pattern.compile("(.{6})(?=.)");

  private Words() {}

  public static List<String> names(Collection<Member> members) {
    return members.stream().map(Member::name).sorted().toList();
  }

  /** Returns "a", "a and b", "a, b and c", or for a crowd "a, b, … and 292 others". */
  public static String list(List<String> names) {
    if (names.size() <= 1) {
      return String.join("", names);
    }
    int named = names.size() > MOST_NAMES ? MOST_NAMES - 1 : names.size() - 1;
    String rest = names.size() > MOST_NAMES ? (names.size() - named) + " others" : names.getLast();
    return String.join(", ", names.subList(0, named)) + " and " + rest;
  }

  public static String count(long n, String noun) {
    return n + " " + noun + (n == 1 ? "" : "s");
  }

  /** What people compare: the start of an id, in groups of six digits. */
  public static String key(String keyId) {
    String digits = keyId.substring(0, Math.min(keyId.length(), KEY_DIGITS));
    return DIGIT_GROUP.matcher(digits).replaceAll("$1-");
  }

  public static String outcome(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Stable stable when stable.alone() ->
          Ink.WARN.on("stable, but you are alone: no one else heard it");
      case Outcome.Stable stable ->
          Ink.GOOD.on("stable: reached all " + stable.reached().size() + " members");
      case Outcome.Partial partial ->
          Ink.WARN.on(
              "partial: reached %d of %d members; missing %s"
                  .formatted(
                      partial.reached().size(),
                      partial.reached().size() + partial.missing().size(),
                      list(names(partial.missing()))));
      case Outcome.Unknown _ -> Ink.BAD.on("unknown: it may not have arrived; send it again");
      case Outcome.Refused refused -> Ink.BAD.on("refused: " + refused.reason());
    };
  }

  /** Returns one line in which another member's control characters cannot drive the terminal. */
  public static String payload(Payload payload) {
    return switch (payload) {
      case Payload.Text(String text) ->
          text.replaceAll("\\R", "\u21b5").replaceAll("[\\p{Cc}&&[^\\t]]", "\ufffd");
      case Payload.Data(byte[] bytes) -> "(" + count(bytes.length, "byte") + " of data)";
    };
  }
}
