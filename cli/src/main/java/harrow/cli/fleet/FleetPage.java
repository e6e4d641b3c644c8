package harrow.cli.fleet;

import harrow.cli.front.Ink;
import harrow.cli.front.Table;
import harrow.cli.front.Words;
import harrow.node.fleet.Report;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A survey for a person: one screen of sites, or a line for each device. */
final class FleetPage {
  /** With the lines around them, these fill a terminal of 24. */
  private static final int MOST_SITES = 14;

  private static final int WIDTH = 100;
  private static final int MOST_NAMES = 2;

  private final Survey survey;
  private final List<Site> sites;
  private final long nowMs;

  FleetPage(Survey survey, long nowMs) {
    this.survey = survey;
    this.nowMs = nowMs;
    sites = survey.sites();
  }

  List<String> overview() {
    List<String> lines = new ArrayList<>(top());
    List<List<String>> rows = new ArrayList<>();
    rows.add(Table.heading("SITE", "IN TOUCH", "HEARD"));
    List<Site> shown = sites.stream().limit(MOST_SITES).toList();
    for (Site site : shown) {
      String share = site.inTouch() + " of " + site.size();
      rows.add(List.of(label(site.name()), share, heard(site.inTouch() > 0, site.heardMs())));
    }
    List<String> table = Table.align(rows);
    int width = table.stream().mapToInt(Ink::width).max().orElseThrow() + 2;
    for (int i = 0; i < table.size(); i++) {
      String trouble =
          i == 0 ? Ink.FAINT.on("TROUBLE") : troubleAt(shown.get(i - 1), WIDTH - width);
      lines.add(
          (table.get(i) + " ".repeat(width - Ink.width(table.get(i))) + trouble).stripTrailing());
    }
    if (sites.size() > shown.size()) {
      lines.add(Ink.FAINT.on(rest(sites.subList(shown.size(), sites.size()))));
    }
    lines.add("");
    lines.addAll(bottom());
    lines.add(Ink.FAINT.on("For each device: harrow fleet DEVICE, --site SITE or --all"));
    return lines;
  }

  List<String> details() {
    List<List<String>> rows = new ArrayList<>();
    rows.add(Table.heading("DEVICE", "SITE", "HEARD", "REPORT", "BUILD", "GROUPS"));
    List<Sighting> all = sites.stream().flatMap(site -> site.devices().stream()).toList();
    all.forEach(seen -> rows.add(row(seen)));
    List<String> table = Table.align(rows);
    List<String> lines = new ArrayList<>(top());
    lines.add(table.getFirst());
    for (int i = 0; i < all.size(); i++) {
      lines.add(table.get(i + 1));
      notesOn(all.get(i)).forEach(note -> lines.add("    " + note));
    }
    return lines;
  }

  private List<String> top() {
    long lost = sites.stream().filter(Site::isOutOfTouch).count();
    long lookedMs = nowMs - survey.takenMs();
    String head =
        "%s is in touch with %d of %s, at %d of %s"
            .formatted(
                survey.node(),
                sites.stream().mapToLong(Site::inTouch).sum(),
                Words.count(sites.stream().mapToLong(Site::size).sum(), "device"),
                sites.stream().filter(site -> site.inTouch() > 0).count(),
                Words.count(sites.stream().filter(site -> site.size() > 0).count(), "site"));
    List<String> lines = new ArrayList<>();
    lines.add(
        (lost > 0 ? Ink.BAD : Ink.BOLD)
            .on(isLive() ? head : "As of " + age(lookedMs) + " ago, " + head));
    survey.failures().stream()
        .limit(1)
        .forEach(reason -> lines.add(Ink.BAD.on("Some of this may be stale: " + reason)));
    lines.add("");
    return lines;
  }

  private boolean isLive() {
    return nowMs - survey.takenMs() < 5000;
  }

  private static String rest(List<Site> hidden) {
    long lost = hidden.stream().filter(Site::isOutOfTouch).count();
    long missing = hidden.stream().filter(site -> site.worst() == Concern.MISSES).count();
    long well = hidden.stream().filter(site -> site.worst() == Concern.NONE).count();
    return "and %s: %d out of touch, %d with trouble, %d that only miss others, %d well"
        .formatted(
            Words.count(hidden.size(), "more site"),
            lost,
            hidden.size() - lost - missing - well,
            missing,
            well);
  }

  private List<String> bottom() {
    List<String> lines = new ArrayList<>();
    Collection<Sighting> all = survey.byDevice().values();
    List<String> builds =
        commonestFirst(all.stream().flatMap(it -> it.current().stream()).map(Report::build));
    if (!builds.isEmpty()) {
      lines.add(Words.plain(cut("Builds in touch: " + some(builds, 3), WIDTH)));
    }
    long waiting = all.stream().filter(Concern.WAITING::holdsOf).count();
    long refused = all.stream().filter(Concern.REFUSED::holdsOf).count();
    if (waiting + refused > 0) {
      lines.add(
          Ink.WARN.on(
              "Instructions: %s yet to answer, %d refusing; see harrow assign"
                  .formatted(Words.count(waiting, "device"), refused)));
    }
    return lines;
  }

  private static List<String> commonestFirst(Stream<String> texts) {
    return texts
        .collect(Collectors.groupingBy(Function.identity(), TreeMap::new, Collectors.counting()))
        .entrySet()
        .stream()
        .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
        .map(each -> each.getKey() + " (" + each.getValue() + ")")
        .toList();
  }

  private String troubleAt(Site site, int width) {
    if (site.isOutOfTouch()) {
      return Ink.BAD.on("out of touch");
    }
    String text =
        Stream.of(Concern.values())
            .filter(concern -> concern != Concern.NONE && !site.with(concern).isEmpty())
            .map(concern -> summary(concern, site.with(concern)))
            .collect(Collectors.joining("; "));
    return text.isEmpty() ? "" : Ink.WARN.on(cut(text, Math.max(width, WIDTH / 3)));
  }

  private String summary(Concern concern, List<Sighting> those) {
    String names = some(those.stream().map(Sighting::name).toList(), MOST_NAMES);
    Sighting first = those.getFirst();
    return switch (concern) {
      case SILENT -> "silent: " + names;
      case STALE -> "no fresh report: " + names;
      case REFUSED -> "refusing: " + names;
      case STRANDED -> "an instruction is stranded: " + names;
      case WAITING -> "yet to answer: " + names;
      case HELD_BACK -> heldBack(first.current().orElseThrow()).getFirst() + asOf(List.of(first));
      case OWN_MACHINE ->
          names + asOf(those) + ": " + first.current().orElseThrow().troubles().getFirst();
      case MISSES -> missed(those) + asOf(those);
      case NONE -> "";
    };
  }

  /** A report names only the first of those that it misses. */
  private static String missed(List<Sighting> those) {
    List<Report> reports = those.stream().flatMap(each -> each.current().stream()).toList();
    List<String> names =
        reports.stream().flatMap(it -> it.misses().stream()).distinct().sorted().toList();
    int most = reports.stream().mapToInt(Report::missing).max().orElse(0);
    return "misses " + some(names, MOST_NAMES, Math.max(most, names.size()));
  }

  private String asOf(List<Sighting> those) {
    long oldestMs =
        those.stream()
            .mapToLong(each -> each.last().orElseThrow().madeMs())
            .reduce(nowMs, Math::min);
    return " (" + age(nowMs - oldestMs) + " ago)";
  }

  private static List<String> heldBack(Report report) {
    return report.groups().stream()
        .filter(group -> !group.heldBack().isEmpty())
        .map(group -> group.name() + " is held back: " + group.heldBack())
        .toList();
  }

  private List<String> row(Sighting seen) {
    Ink ink = seen.state() == Sighting.State.CURRENT ? Ink.GOOD : Ink.FAINT;
    Optional<Report> last = seen.last().map(Sighting.Dated::report);
    String report =
        seen.last()
            .map(it -> age(nowMs - it.madeMs()) + " old")
            .map(it ->
                seen.state() == Sighting.State.CURRENT ? ink.on(it) : Ink.BAD.on("stale, " + it))
            .orElse("none");
    List<String> groups =
        last.stream().flatMap(it -> it.groups().stream()).map(Report.Group::name).sorted().toList();
    String was = seen.current().isEmpty() ? "was " : "";
    return List.of(
        Ink.BOLD.on(seen.name()),
        label(seen.device().site()),
        seen.counts() ? heard(seen.isInTouch(), seen.heardMs()) : seen.state().word(),
        report,
        last.map(it -> Words.plain(was + it.build())).orElse("-"),
        groups.isEmpty() ? "-" : Words.plain(was + String.join(" ", groups)));
  }

  private List<String> notesOn(Sighting seen) {
    List<String> said = new ArrayList<>();
    seen.last()
        .map(Sighting.Dated::report)
        .ifPresent(report -> {
          said.addAll(heldBack(report));
          said.addAll(report.troubles());
          if (report.missing() > 0) {
            List<String> groups =
                report.groups().stream()
                    .filter(it -> it.missing() > 0)
                    .map(Report.Group::name)
                    .toList();
            said.add(
                "misses %s, in %s"
                    .formatted(some(report.misses(), 16, report.missing()), some(groups, 8)));
          }
        });
    List<String> notes = new ArrayList<>();
    said.forEach(text ->
        notes.add(
            seen.current().isPresent()
                ? Ink.WARN.on(text)
                : Ink.FAINT.on("it said then: " + text)));
    seen.errands().stream()
        .filter(Errand::isOpen)
        .forEach(it ->
            notes.add(Ink.WARN.on("to " + it.instruction().words() + ": " + it.stateAndReason())));
    return notes;
  }

  private String heard(boolean inTouch, Optional<Long> heardMs) {
    return inTouch && isLive()
        ? "now"
        : (inTouch ? Ink.FAINT : Ink.BAD)
            .on(heardMs.map(it -> age(nowMs - it) + " ago").orElse("never"));
  }

  private static String label(String site) {
    return site.isEmpty() ? "-" : Words.plain(site);
  }

  private static String some(List<String> names, int most) {
    return some(names, most, names.size());
  }

  private static String some(List<String> names, int most, int total) {
    List<String> first = names.stream().limit(most).toList();
    return String.join(", ", first)
        + (total > first.size() ? " and " + (total - first.size()) + " more" : "");
  }

  private static String cut(String text, int width) {
    return text.length() <= width ? text : text.substring(0, width - 3) + "...";
  }

  static String age(long ms) {
    long s = Math.max(0, ms) / 1000;
    return s < 120
        ? s + "s"
        : s < 7200 ? s / 60 + "m" : s < 172_800 ? s / 3600 + "h" : s / 86_400 + "d";
  }
}
