package harrow.lab.picture;

import harrow.lab.report.Timeline.Fault;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;

/** Draws each fault as a bar, packed into a few rows. */
final class FaultStrip {
  private static final int MOST_ROWS = 12;
  private static final double MOST_HEIGHT = 75;
  private static final double ROW = 15;
  private static final double LETTER = 5.6;

  private record Bar(Fault fault, double left, double width, int row) {}

  private FaultStrip() {}

  static Markup draw(Axis axis) {
    List<Bar> bars = pack(axis);
    int rows = 1 + bars.stream().mapToInt(Bar::row).max().orElse(0);
    double pitch = Math.min(ROW, MOST_HEIGHT / rows);
    Markup out = new Markup().add("<text class=\"name\" y=\"17\">Faults</text>");
    for (Bar bar : bars) {
      Fault fault = bar.fault();
      double top = 6 + bar.row() * pitch;
      out.add(
          "<rect class=\"fault {}\" rx=\"2\" x=\"{}\" y=\"{}\"", family(fault), bar.left(), top);
      out.add(" width=\"{}\" height=\"{}\">", bar.width(), pitch - 1.5);
      out.add("<title>{}, {} to {} s</title></rect>", fault.what(), fault.startS(), fault.endS());
      String label = fits(fault.what(), bar) ? fault.what() : fault.kind();
      if (pitch >= ROW - 3 && fits(label, bar)) {
        out.add("<text class=\"what\" x=\"{}\" y=\"{}\">", bar.left() + 4, top + pitch / 2 + 2.7);
        out.add("{}</text>", label);
      }
    }
    return axis.strip("", rows * pitch + 10, out);
  }

  private static List<Bar> pack(Axis axis) {
    List<Bar> bars = new ArrayList<>();
    List<Double> rowEnds = new ArrayList<>(Collections.nCopies(MOST_ROWS, 0.0));
    for (Fault fault :
        axis.faults().stream().sorted(Comparator.comparing(Fault::startS)).toList()) {
      double left = axis.x(fault.startS());
      double width = Math.max(3, axis.x(fault.endS()) - left);
      double free =
          rowEnds.stream().filter(end -> end <= left).findFirst().orElse(Collections.min(rowEnds));
      int row = rowEnds.indexOf(free);
      rowEnds.set(row, Math.max(free, left + width + 1));
      bars.add(new Bar(fault, left, width, row));
    }
    return bars;
  }

  private static boolean fits(String label, Bar bar) {
    return label.length() * LETTER + 6 <= bar.width();
  }

  private static String family(Fault fault) {
    return switch (fault.kind()) {
      case "crash", "pause", "stall", "clock" -> "node";
      case "join", "leave" -> "member";
      default -> "link";
    };
  }
}
