package harrow.cli.ca;

import harrow.crypto.Authority;
import harrow.crypto.InOffice;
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

/** All the deputies that have had each name of those that are now to be ended. */
final class Deputies {
  private record Term(String deputy, Warrant warrant, boolean isOver) {}

  /** The earliest is first. */
  private final Map<String, List<Term>> byName = new TreeMap<>();

  Deputies(Path directory, Authority authority, List<String> ending) throws IOException {
    for (String deputy : ending) {
      Path record = WarrantFiles.ofDeputy(directory, deputy);
      if (Files.notExists(record)) {
        throw new IOException(directory + " has appointed no deputy called " + deputy);
      }
      for (Warrant each : WarrantFiles.load(record, authority)) {
        byName
            .computeIfAbsent(each.name(), _ -> new ArrayList<>())
            .add(new Term(deputy, each, true));
      }
    }
    for (String other : WarrantFiles.deputiesOf(directory)) {
      if (!ending.contains(other)) {
        boolean isOver = WarrantFiles.hasEnded(directory, other);
        for (Warrant each : warrantsOf(directory, other, authority)) {
          if (byName.get(each.name()) instanceof List<Term> terms) {
            terms.add(new Term(other, each, isOver));
          }
        }
      }
    }
    byName
        .values()
        .forEach(terms -> terms.sort(Comparator.comparingInt(it -> it.warrant.lastGeneration())));
  }

  /** Another's damaged record must not keep a stolen deputy from being ended. */
  private static List<Warrant> warrantsOf(Path directory, String deputy, Authority authority) {
    try {
      return WarrantFiles.load(WarrantFiles.ofDeputy(directory, deputy), authority);
    } catch (IOException damaged) {
      return List.of();
    }
  }

  /** For each name the last warrant that is over, since nodes keep only the widest end. */
  Map<String, Warrant> ended() {
    Map<String, Warrant> last = new TreeMap<>();
    byName.forEach((name, terms) ->
        terms.stream().filter(Term::isOver).forEach(it -> last.put(name, it.warrant)));
    return last;
  }

  /** Those that go on, although that end voids their generations. */
  InOffice before(Warrant ended) {
    List<Integer> run =
        termsBefore(ended).stream()
            .dropWhile(Term::isOver)
            .takeWhile(it -> !it.isOver)
            .map(it -> it.warrant.lastGeneration())
            .toList();
    return run.isEmpty() ? InOffice.NONE : new InOffice(run.getFirst(), run.getLast());
  }

  /** Any others in office, which an end has no room to name. */
  List<String> disarmedBy(Warrant ended) {
    InOffice spared = before(ended);
    return termsBefore(ended).stream()
        .filter(it -> !it.isOver && !spared.has(it.warrant))
        .map(Term::deputy)
        .toList();
  }

  private List<Term> termsBefore(Warrant ended) {
    return byName.getOrDefault(ended.name(), List.of()).stream()
        .filter(it -> it.warrant.lastGeneration() < ended.lastGeneration())
        .toList();
  }
}
