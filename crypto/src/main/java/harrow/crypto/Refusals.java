package harrow.crypto;

import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Why an authority will not sign something, and what its operator can do instead. */
final class Refusals {
  private static final Pattern NUMBERED = Pattern.compile("(.*)-([1-9])");

  private Refusals() {}

  static IllegalArgumentException revoked(String name, String instead) {
    return of(
        "'%s' has been revoked, and a revoked name is never used again: enrol the device under a new one, such as %s",
        name, instead);
  }

  static IllegalArgumentException anotherKey(String name) {
    return of(
        "'%s' has another key, and a name keeps its key: give this device a new name, and revoke '%1$s' if its device is gone",
        name);
  }

  static IllegalArgumentException unknownKey(String name, boolean isDeputys) {
    return of(
        "%s: put the device's file `credential` in %s/ under --out and run this again, or else choose a new name",
        isDeputys
            ? "'" + name + "' was given to a deputy, which may have made its key"
            : "'" + name + "' is in use, and the ledger does not have its key",
        name);
  }

  static IllegalArgumentException replaced(String name) {
    return of("that credential of '%s' has been revoked or replaced: bring the latest", name);
  }

  static IllegalArgumentException unknownName(String name) {
    return of(
        "this authority has issued nothing to '%s': check the name, or add --unlisted if another copy has",
        name);
  }

  static IllegalArgumentException beyond(Warrant warrant, List<String> grants) {
    List<String> others =
        grants.stream().filter(each -> !Names.coverAll(warrant.grants(), List.of(each))).toList();
    return of(
        "this deputy may grant only %s, and the credential of '%s' would also have %s: ask the authority",
        String.join(", ", warrant.grants()), warrant.name(), String.join(", ", others));
  }

  /** The first free one of ben-2, ben-3 and so on. */
  static String nameAfter(String name, Predicate<String> isTaken) {
    Matcher numbered = NUMBERED.matcher(name);
    String stem = numbered.matches() && isTaken.test(numbered.group(1)) ? numbered.group(1) : name;
    int number = 2;
    while (isTaken.test(stem + "-" + number)) {
      number++;
    }
    return stem + "-" + number;
  }

  @SuppressWarnings("AnnotateFormatMethod") // That annotation is not among the dependencies.
  private static IllegalArgumentException of(String format, Object... words) {
    return new IllegalArgumentException(format.formatted(words));
  }
}
