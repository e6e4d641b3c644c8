package harrow.lab.picture;

import harrow.lab.report.Timeline.Second;
import java.util.List;
import java.util.Objects;
import java.util.function.DoubleUnaryOperator;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** Draws what was measured in each second: the wait, and the load on the uplinks. */
record SecondStrips(Axis axis, List<Second> seconds) {
  private static final double TOP = 8;
  private static final double WAIT_FLOOR = 96;
  private static final double UPLINK_FLOOR = 50;

  /** The scale is logarithmic, since a calm wait and a split's are a hundred times apart. */
  Markup waits() {
    double least = values(Second::waitP50Ms).min().orElse(1);
    double most = values(Second::waitP99Ms).max().orElse(1000);
    double low = Math.floor(Math.log10(Math.max(least * 0.9, 0.1)));
    double high = Math.max(low + 1, Math.ceil(Math.log10(Math.max(most, 0.1))));
    DoubleUnaryOperator y =
        ms ->
            WAIT_FLOOR
                - (WAIT_FLOOR - TOP)
                    * Math.max(0, Math.log10(Math.max(ms, 0.01)) - low)
                    / (high - low);
    Markup out = new Markup().add("<text class=\"name\" y=\"20\">Wait</text>");
    out.add("<path class=\"area\" d=\"M0 29h10v8H0z\"/><text x=\"15\" y=\"37\">p99</text>");
    out.add("<path class=\"line\" d=\"M0 48h10\"/><text x=\"15\" y=\"52\">p50</text>");
    for (double power = low; power <= high; power++) {
      double ms = Math.pow(10, power);
      gridLine(
          out,
          y.applyAsDouble(ms),
          new Markup().add(ms < 1000 ? "{} ms" : "{} s", ms < 1000 ? ms : ms / 1000));
    }
    area(out, Second::waitP99Ms, y, WAIT_FLOOR);
    line(out, Second::waitP50Ms, y);
    if (seconds.stream().anyMatch(second -> second.missed() > 0)) {
      out.add("<path class=\"missed\" d=\"M0 59h10v8H0z\"/><text x=\"15\" y=\"67\">missed</text>");
    }
    for (int s = 0; s < seconds.size(); s++) {
      Second second = seconds.get(s);
      if (second.missed() > 0) {
        out.add(
            "<path class=\"missed\" d=\"M{} 2H{}v6H{}z\"/>", axis.x(s), axis.x(s + 1), axis.x(s));
      }
      hover(
          out,
          s,
          WAIT_FLOOR,
          new Markup()
              .add("{} offered, {} missed; ", second.offered(), second.missed())
              .add("p50 {}, ", Markup.duration(second.waitP50Ms()))
              .add("p99 {}, ", Markup.duration(second.waitP99Ms()))
              .add("max {}", Markup.duration(second.waitMaxMs())));
    }
    return axis.strip("", WAIT_FLOOR + 6, out);
  }

  Markup uplinks() {
    Markup out = new Markup().add("<text class=\"name\" y=\"20\">Uplinks</text>");
    if (values(Second::uplinkPercent).findAny().isEmpty()) {
      out.add("<text x=\"{}\" y=\"20\">No uplink is capped in this run.</text>", Axis.LEFT + 4);
      return axis.strip("", 28, out);
    }
    double most = Math.max(100, values(Second::uplinkPercent).max().orElse(0));
    DoubleUnaryOperator y = percent -> UPLINK_FLOOR - (UPLINK_FLOOR - TOP) * percent / most;
    out.add("<text y=\"34\">the fullest</text>");
    for (int percent = 0; percent <= 100; percent += 50) {
      gridLine(out, y.applyAsDouble(percent), new Markup().add("{}%", percent));
    }
    area(out, Second::uplinkPercent, y, UPLINK_FLOOR);
    for (int s = 0; s < seconds.size(); s++) {
      Double percent = seconds.get(s).uplinkPercent();
      Double kbitS = seconds.get(s).uplinkKbitS();
      if (percent != null && kbitS != null) {
        hover(out, s, UPLINK_FLOOR, new Markup().add("{} kbit/s, {}% of its cap", kbitS, percent));
      }
    }
    return axis.strip("", UPLINK_FLOOR + 4, out);
  }

  private DoubleStream values(Function<Second, @Nullable Double> figure) {
    return seconds.stream().map(figure).filter(Objects::nonNull).mapToDouble(Double::doubleValue);
  }

  private static void gridLine(Markup out, double y, Markup label) {
    out.add("<path class=\"grid\" d=\"M{} {}H{}\"/>", Axis.LEFT, y, Axis.RIGHT);
    out.add("<text class=\"end\" x=\"{}\" y=\"{}\">{}</text>", Axis.LEFT - 6, y + 3.5, label);
  }

  private void area(
      Markup out, Function<Second, @Nullable Double> figure, DoubleUnaryOperator y, double floor) {
    out.add("<path class=\"area\" d=\"M{} {}", Axis.LEFT, floor);
    for (int s = 0; s < seconds.size(); s++) {
      Double value = figure.apply(seconds.get(s));
      out.add("V{}H{}", value == null ? floor : y.applyAsDouble(value), axis.x(s + 1));
    }
    out.add("V{}z\"/>", floor);
  }

  /** A second without a figure is a gap in the line, not a zero. */
  private void line(Markup out, Function<Second, @Nullable Double> figure, DoubleUnaryOperator y) {
    out.add("<path class=\"line\" d=\"");
    boolean drawing = false;
    for (int s = 0; s < seconds.size(); s++) {
      Double value = figure.apply(seconds.get(s));
      if (value != null) {
        out.add(
            drawing ? "L{} {}H{}" : "M{} {}H{}", axis.x(s), y.applyAsDouble(value), axis.x(s + 1));
      }
      drawing = value != null;
    }
    out.add("\"/>");
  }

  private void hover(Markup out, int second, double height, Markup text) {
    double left = axis.x(second);
    out.add("<rect class=\"second\" x=\"{}\" width=\"{}\"", left, axis.x(second + 1) - left);
    out.add(" height=\"{}\"><title>{} s: {}</title></rect>", height, second, text);
  }
}
