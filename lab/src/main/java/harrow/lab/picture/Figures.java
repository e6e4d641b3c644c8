package harrow.lab.picture;

import static harrow.lab.picture.Markup.count;
import static harrow.lab.picture.Markup.duration;

import harrow.lab.report.Report;
import java.util.ArrayList;
import java.util.List;

/** The words and numbers around the drawing. */
record Figures(Report report) {
  Markup heading() {
    Markup out = new Markup().add("<h1>{}", report.scenario());
    if (report.passed()) {
      out.add("<span class=\"verdict\">no promise broken</span></h1>");
    } else {
      out.add("<span class=\"verdict broken\">{}</span></h1>", failure());
    }
    out.add("<p>{} in {}, ", counted(report.nodes(), "node"), counted(report.groups(), "group"));
    out.add(
        "on {}; seed {}, load {}</p>", report.on(), report.seed(), Double.toString(report.load()));
    return out.add(
        "{}{}{}", tiles(), list("broken", report.detail().violations()), list("", notes()));
  }

  /** The gravest reason why the run failed. */
  private String failure() {
    long broken = report.violations().getOrDefault("total", 0L);
    if (broken > 0) {
      return counted(broken, "violation");
    }
    return report.messages().missed() > 0
        ? counted(report.messages().missed(), "missed message")
        : counted(report.needlessViews(), "needless view");
  }

  private Markup tiles() {
    Markup out = new Markup().add("<div class=\"tiles\">");
    Report.Messages messages = report.messages();
    boolean endless = report.waitMs().p99() == null && messages.missed() > 0;
    tile(
        out,
        "Wait until confirmed, p99",
        endless ? "\u221e" : duration(report.waitMs().p99()),
        "p50 " + duration(report.waitMs().p50()) + ", max " + duration(report.waitMs().max()));
    tile(
        out,
        "Wait when calm, p50",
        duration(report.calmWaitMs().p50()),
        "p99 " + duration(report.calmWaitMs().p99()));
    deadline(out, "Slowest split", report.splitMs(), 5);
    deadline(out, "Slowest heal", report.healMs(), 10);
    tile(
        out,
        "Messages",
        count(messages.offered()),
        count(messages.resent()) + " resent, " + count(messages.missed()) + " missed");
    tile(
        out,
        "Deliveries checked",
        count(report.deliveries()),
        counted(report.needlessViews(), "needless view"));
    return out.add("</div>\n");
  }

  private static void deadline(Markup out, String title, Report.Judged times, int promisedS) {
    String note = count(times.judged()) + " judged; promised " + promisedS + " s";
    tile(out, title, worst(times), note);
  }

  private static String worst(Report.Judged times) {
    return times.judged() > 0 && times.max() == null ? "\u221e" : duration(times.max());
  }

  private static void tile(Markup out, String title, String figure, String note) {
    out.add("<div>{}<b>{}</b>{}</div>", title, figure, note);
  }

  private List<String> notes() {
    List<String> notes = new ArrayList<>(report.notes());
    report.notApplied().forEach(what -> notes.add("Not applied: " + what));
    return notes;
  }

  private static Markup list(String style, List<String> items) {
    Markup out = new Markup();
    items.forEach(item -> out.add("<li>{}</li>", item));
    return items.isEmpty() ? out : new Markup().add("<ul class=\"{}\">{}</ul>\n", style, out);
  }

  Markup events() {
    Markup out = new Markup();
    if (report.detail().events().isEmpty()) {
      return out;
    }
    out.add("<h2>What came of each event</h2><table><tr><th>at<th>event<th>slowest split");
    out.add("<th>slowest heal<th>wait p99<th>waits over 500 ms\n");
    for (Report.Aftermath event : report.detail().events()) {
      out.add("<tr><td>{} s<td>{}", event.atS(), event.what());
      out.add("<td>{}<td>{}", worst(event.splitMs()), worst(event.healMs()));
      out.add("<td>{}<td>{}\n", duration(event.waitMs().p99()), count(event.slow()));
    }
    return out.add("</table>");
  }

  static String counted(long n, String noun) {
    return count(n) + " " + noun + (n == 1 ? "" : "s");
  }
}
