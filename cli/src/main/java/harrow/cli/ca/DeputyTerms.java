package harrow.cli.ca;

import harrow.cli.front.Words;
import harrow.crypto.Authority;
import harrow.crypto.Revocation;
import harrow.crypto.Warrant;
import harrow.crypto.WarrantFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The warrants of the deputies that are being ended, and of earlier ones that share their names and
 * stay in office. An end voids all that those can sign too, but leaves them able to revoke (R8).
 */
final class DeputyTerms {
  private record Term(String deputy, Warrant warrant) {}

  private static final Comparator<Warrant> BY_AGE =
      Comparator.comparingInt(Warrant::lastGeneration);

  private final Map<String, Warrant> earliest = new TreeMap<>();
  private final Map<String, Warrant> latest = new TreeMap<>();
  private final List<Term> staying = new ArrayList<>();
  private final List<String> unread = new ArrayList<>();

  DeputyTerms(Path directory, Authority authority, List<String> ending) throws IOException {
    for (String deputy : ending) {
      Path record = WarrantFiles.ofDeputy(directory, deputy);
      if (Files.notExists(record)) {
        throw new IOException(directory + " has appointed no deputy called " + deputy);
      }
      for (Warrant each : WarrantFiles.load(record, authority)) {
        earliest.merge(each.name(), each, BinaryOperator.minBy(BY_AGE));
        latest.merge(each.name(), each, BinaryOperator.maxBy(BY_AGE));
      }
    }
    for (String other : WarrantFiles.deputiesOf(directory)) {
      if (!ending.contains(other) && !WarrantFiles.hasEnded(directory, other)) {
        addStaying(other, WarrantFiles.ofDeputy(directory, other), authority);
      }
    }
  }

  /** Another's damaged record must not keep a stolen deputy from being ended. */
  private void addStaying(String deputy, Path record, Authority authority) {
    try {
      WarrantFiles.load(record, authority).stream()
          .filter(
              it -> latest.get(it.name()) instanceof Warrant end && BY_AGE.compare(it, end) <= 0)
          .forEach(it -> staying.add(new Term(deputy, it)));
    } catch (IOException damaged) {
      unread.add(deputy + " may have lost names that it shared: " + damaged.getMessage());
    }
  }

  /** The latest warrant of each name. */
  Map<String, Warrant> ending() {
    return latest;
  }

  /** The last generation of the latest deputy that can go on revoking that name. */
  int leftUpTo(String name) {
    return staying.stream()
        .filter(it -> it.warrant.name().equals(name) && canStillRevoke(it))
        .mapToInt(it -> it.warrant.lastGeneration())
        .reduce(Revocation.NO_DEPUTY, Math::max);
  }

  /** One statement ends a run of deputies, so not one that lies between two that are ended. */
  private boolean canStillRevoke(Term term) {
    return BY_AGE.compare(term.warrant, earliest.get(term.warrant.name())) < 0;
  }

  /** What each of those that stay loses, of the names that go on. */
  List<String> warnings(Predicate<String> goesOn) {
    List<String> lines = new ArrayList<>(unread);
    staying.stream()
        .filter(it -> goesOn.test(it.warrant.name()))
        .collect(
            Collectors.groupingBy(
                this::lossOf,
                TreeMap::new,
                Collectors.mapping(it -> it.warrant.name(), Collectors.toList())))
        .forEach((loss, names) ->
            lines.add(loss + Words.list(names) + ": appoint a new deputy for those"));
    return lines;
  }

  private String lossOf(Term term) {
    return term.deputy
        + " was appointed earlier, and can no longer sign"
        + (canStillRevoke(term) ? ", though it can still revoke, for " : " or revoke for ");
  }
}
