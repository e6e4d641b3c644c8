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

  static IllegalArgumentException revokedKey(String name, String revokedAs) {
    return name.equals(revokedAs)
        ? of(
            "that key of '%s' has been revoked, and is never signed again: move its directory away, and bring the file `credential` of the device that replaced it, or else choose a new name",
            name)
        : of(
            "that key has been revoked under the name '%s', and is never signed again: make '%s' a new key",
            revokedAs, name);
  }

  static IllegalArgumentException usedKey(String name) {
    return of(
        "that request was made with --same-key, and a key keeps its name: put the file `credential` that shows it to be the key of '%s' beside the request, or else make a new key in an empty directory",
        name);
  }

  static String letIn(String name) {
    return "a revoked key has been signed again as '%s', so whoever holds it is NOT shut out: run `harrow ca revoke CA_DIR %1$s`, announce that, and enrol the true device under a new name"
        .formatted(name);
  }

  static String mayBeLetIn(String name, PublicKeys keys) {
    return "'%s' was once revoked, and its key %s may be the revoked one. If `harrow ca show` prints another key at the true device, run `harrow ca revoke CA_DIR %1$s` and announce that; if the same, end this warning by `harrow ca request --same-key` there and `harrow ca sign` here"
        .formatted(name, keys.fingerprint());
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
