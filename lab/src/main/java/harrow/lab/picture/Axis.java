package harrow.lab.picture;

import harrow.lab.report.Timeline;
import java.util.List;
import java.util.stream.DoubleStream;

/** The time axis that every strip of the picture shares. */
record Axis(double endS, List<Timeline.Fault> faults) {
  static final double WIDTH = 1240;
  static final double LEFT = 130;
  static final double RIGHT = WIDTH - 16;
  private static final int MOST_TICKS = 14;
  // More guide lines than this would hide what they point at.
  private static final int MOST_MOMENTS = 30;

  double x(double atS) {
    return LEFT + (RIGHT - LEFT) * Math.clamp(atS / Math.max(endS, 1), 0, 1);
  }

  /** Returns a strip of this height, with a guide line wherever a fault starts or ends. */
  Markup strip(String style, double height, Markup content) {
    Markup guides = new Markup();
    double[] moments =
        faults.stream()
            .flatMapToDouble(fault -> DoubleStream.of(fault.startS(), fault.endS()))
            .filter(atS -> atS < endS)
            .map(atS -> Math.rint(x(atS)))
            .distinct()
            .toArray();
    if (moments.length <= MOST_MOMENTS) {
      DoubleStream.of(moments).forEach(x -> guides.add("M{} 0V{}", x, height));
    }
    return new Markup()
        .add("<svg class=\"{}\" viewBox=\"0 0 {} {}\">{}", style, WIDTH, height, content)
        .add("<path class=\"moment\" d=\"{}\"/></svg>\n", guides);
  }

  Markup ruler() {
    double stepS =
        DoubleStream.of(1, 2, 5, 10, 20, 30, 60, 120, 300, 600)
            .filter(step -> endS / step <= MOST_TICKS)
            .findFirst()
            .orElse(Math.ceil(endS / MOST_TICKS));
    Markup ticks = new Markup();
    for (double atS = 0; atS <= endS; atS += stepS) {
      ticks.add("<path class=\"grid\" d=\"M{} 0v5\"/>", x(atS));
      ticks.add("<text class=\"middle\" x=\"{}\" y=\"16\">{} s</text>", x(atS), atS);
    }
    return new Markup().add("<svg viewBox=\"0 0 {} 22\">{}</svg>\n", WIDTH, ticks);
  }
}
