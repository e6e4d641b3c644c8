package harrow.lab.picture;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.crypto.Resources;
import harrow.lab.report.Report;
import harrow.lab.report.Timeline;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes report.html. */
public final class Picture {
  private static final double GROUPS_HEIGHT = 420;
  private static final double LEAST_HEIGHT = 44;
  private static final double MOST_HEIGHT = 190;

  private Picture() {}

  public static void write(Report report, Timeline timeline, Path path) throws IOException {
    Figures figures = new Figures(report);
    Markup page =
        new Markup()
            .add("<!doctype html>\n<html lang=\"en\"><meta charset=\"utf-8\">")
            .add("<title>{} on {}: Harrow lab</title>", report.scenario(), report.on())
            .add("<style>\n" + style() + "</style>\n")
            .add("{}{}{}</html>\n", figures.heading(), drawing(timeline), figures.events());
    Files.writeString(path, page.toString());
  }

  private static Markup drawing(Timeline timeline) {
    Axis axis = new Axis(timeline.endS(), timeline.faults());
    Markup out = new Markup().add("<h2>Groups over time</h2><p>{}</p><div>", caption(timeline));
    // Heights follow the square root of size, so that a small group stays readable beside a large.
    double shares = timeline.groups().stream().mapToDouble(g -> Math.sqrt(g.size())).sum();
    for (Timeline.Group group : timeline.groups()) {
      double share = GROUPS_HEIGHT * Math.sqrt(group.size()) / Math.max(1, shares);
      double height = Math.max(share, 6 * Math.sqrt(group.size()));
      out.add("{}", GroupStrip.draw(group, axis, Math.clamp(height, LEAST_HEIGHT, MOST_HEIGHT)));
    }
    SecondStrips seconds = new SecondStrips(axis, timeline.seconds());
    return out.add("<div class=\"beneath\">{}{}", FaultStrip.draw(axis), seconds.waits())
        .add("{}{}</div></div>\n", seconds.uplinks(), axis.ruler());
  }

  private static String caption(Timeline timeline) {
    StringBuilder caption =
        new StringBuilder(
            "Each band is one view, as thick as it has members. A new colour is a new key."
                + " Point at anything for its figures.");
    if (timeline.omittedGroups() > 0) {
      caption
          .append(" The ")
          .append(timeline.groups().size())
          .append(" largest groups are drawn; ");
      caption.append(timeline.omittedGroups()).append(" more were checked.");
    }
    int omittedViews = timeline.groups().stream().mapToInt(Timeline.Group::omittedViews).sum();
    if (omittedViews > 0) {
      caption
          .append(" Not drawn: ")
          .append(Figures.counted(omittedViews, "brief view"))
          .append('.');
    }
    return caption.toString();
  }

  private static String style() throws IOException {
    return new String(Resources.read(Picture.class, "report.css").orElseThrow(), UTF_8);
  }
}
