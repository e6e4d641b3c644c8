package harrow.lab.check;

import harrow.lab.record.Rosters;
import harrow.lab.record.SeatRecord;
import harrow.lab.record.SeatRecord.Membership;
import harrow.lab.schedule.Step;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** One group's story for a person who is debugging. */
final class Diary {
  private record Line(long atUs, String text) {}

  private final Evidence evidence;
  private final List<Line> lines = new ArrayList<>();

  private Diary(Evidence evidence) {
    this.evidence = evidence;
  }

  static List<String> of(Evidence evidence) {
    Diary diary = new Diary(evidence);
    evidence.steps.forEach(diary::step);
    evidence.views.values().forEach(diary::view);
    evidence.views.values().forEach(diary::rekeying);
    evidence.seats.values().forEach(seat -> seat.memberships().forEach(diary::ending));
    evidence.seats.values().forEach(diary::missed);
    return diary.lines.stream()
        .sorted(Comparator.comparingLong(Line::atUs))
        .map(line -> "%11s  %s".formatted(evidence.time(line.atUs()), line.text()))
        .toList();
  }

  private void step(Step step) {
    String effect =
        evidence.history.epochs().stream()
            .filter(epoch -> epoch.step().filter(own -> own.index() == step.index()).isPresent())
            .map(epoch ->
                "sides "
                    + epoch.sides().stream().map(side -> side.length).toList()
                    + (epoch.disturbed() ? ", disturbed" : ""))
            .findFirst()
            .orElse("no touch");
    lines.add(new Line(step.atUs(), "*** " + step.describe() + ": " + effect));
  }

  private void view(View view) {
    Holding first = view.holders().getFirst();
    StringBuilder text =
        new StringBuilder(
            "view %s of %d, first at %s".formatted(view.id(), view.roster().size(), first.me()));
    if (view.holders().size() > 1) {
      text.append(
          ", last at %s after %d ms"
              .formatted(view.holders().getLast().me(), (view.lastUs() - view.firstUs()) / 1000));
    }
    append(
        text,
        "cause",
        view.holders().stream()
            .map(holder -> holder.tenure().cause())
            .filter(cause -> !cause.isEmpty())
            .distinct()
            .toList());
    append(text, "from", view.predecessors());
    first
        .previous()
        .map(before -> evidence.view(before.view()).roster())
        .ifPresent(before -> {
          append(
              text,
              "gained",
              view.roster().members().stream().filter(member -> !before.lists(member)).toList());
          append(
              text,
              "lost",
              before.members().stream().filter(member -> !view.roster().lists(member)).toList());
        });
    append(
        text,
        "NOT INSTALLED BY",
        view.roster().members().stream()
            .filter(member -> !view.byMember().containsKey(member))
            .toList());
    lines.add(new Line(view.firstUs(), text.toString()));
  }

  private void rekeying(View view) {
    List<Holding> told =
        view.holders().stream()
            .filter(holder -> holder.tenure().rekeyingUs() != SeatRecord.NEVER)
            .sorted(Comparator.comparingLong(holder -> holder.tenure().rekeyingUs()))
            .toList();
    if (!told.isEmpty()) {
      long firstUs = told.getFirst().tenure().rekeyingUs();
      lines.add(
          new Line(
              firstUs,
              "  rekeying out of %s: %d members, first %s, last %s after %d ms"
                  .formatted(
                      view.id(),
                      told.size(),
                      told.getFirst().me(),
                      told.getLast().me(),
                      (told.getLast().tenure().rekeyingUs() - firstUs) / 1000)));
    }
  }

  private void ending(Membership membership) {
    if (membership.endedUs() != SeatRecord.NEVER) {
      lines.add(
          new Line(
              membership.endedUs(), "  " + membership.me() + " ended: " + membership.ending()));
    }
  }

  private void missed(SeatRecord seat) {
    List<SeatRecord.Offered> missed =
        seat.offered().stream()
            .filter(message -> message.fate() == SeatRecord.Fate.MISSED)
            .toList();
    if (!missed.isEmpty()) {
      long firstUs = missed.stream().mapToLong(SeatRecord.Offered::dueUs).min().orElseThrow();
      lines.add(
          new Line(
              firstUs,
              "  MISSED: "
                  + missed.size()
                  + " messages of "
                  + evidence.name(seat.node())
                  + ", the first due now"));
    }
  }

  private static void append(StringBuilder text, String label, List<String> names) {
    if (!names.isEmpty()) {
      text.append("; ").append(label).append(' ').append(Rosters.some(names));
    }
  }
}
