package harrow.lab.picture;

import harrow.lab.picture.River.Flow;
import harrow.lab.picture.River.Place;
import harrow.lab.picture.River.Stack;
import harrow.lab.report.Timeline;
import harrow.lab.report.Timeline.View;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Draws one group's {@link River}: a band for each view, as thick as it has members. */
final class GroupStrip {
  private static final double MARGIN = 4;
  private static final double BEND = 16;
  private static final double GAP_SHARE = 0.3;
  // Successive keys get hues as far apart as any sequence can keep them.
  private static final double GOLDEN_ANGLE = 137.508;
  private static final int KEY_DIGITS = 6;
  private static final double LETTER = 6.2;
  private static final double LABEL_HEIGHT = 10;

  /** A stretch over which a view's band is level. */
  private record Run(double from, double to, double top, double height) {}

  private final Timeline.Group group;
  private final double height;
  private final List<Stack> stacks;
  private final double perMember;
  private final Map<View, Markup> outlines = new LinkedHashMap<>();
  private final Map<View, Run> running = new LinkedHashMap<>();
  private final Map<View, Run> longest = new LinkedHashMap<>();

  private GroupStrip(Timeline.Group group, Axis axis, double height) {
    this.group = group;
    this.height = height;
    this.stacks = River.of(group.views(), axis::x);
    int most = stacks.stream().mapToInt(Stack::members).max().orElse(0);
    this.perMember = (height - 2 * MARGIN) * (1 - GAP_SHARE) / Math.max(1, most);
  }

  static Markup draw(Timeline.Group group, Axis axis, double height) {
    GroupStrip strip = new GroupStrip(group, axis, height);
    strip.trace();
    return axis.strip("group", height, strip.paint());
  }

  private void trace() {
    for (int i = 0; i + 1 < stacks.size(); i++) {
      Stack stack = stacks.get(i);
      double until = stacks.get(i + 1).x();
      double level = Math.min(stack.x() + BEND, until);
      for (Place place : stack.places()) {
        Run before = running.get(place.view());
        double top = top(stack, place);
        double thickness = place.size() * perMember;
        if (before != null && before.top() == top && before.height() == thickness) {
          running.put(place.view(), new Run(before.from(), until, top, thickness));
          continue;
        }
        List<Flow> arriving = stack.flows().stream().filter(f -> f.to().equals(place)).toList();
        for (Flow flow : arriving) {
          bend(stacks.get(i - 1), stack, flow, level);
        }
        widen(stack, place, arriving, level);
        endRun(place.view());
        running.put(
            place.view(), new Run(arriving.isEmpty() ? stack.x() : level, until, top, thickness));
      }
    }
    List.copyOf(running.keySet()).forEach(this::endRun);
  }

  private double top(Stack stack, Place place) {
    int gaps = stack.places().size() - 1;
    double room = (height - 2 * MARGIN) * GAP_SHARE;
    double gap = room / Math.max(gaps, 2);
    double whole = stack.members() * perMember + gaps * gap;
    return (height - whole) / 2 + place.above() * perMember + place.rank() * gap;
  }

  private void bend(Stack before, Stack after, Flow flow, double right) {
    double left = after.x();
    double half = Math.ceil((right - left) / 2);
    double from = top(before, flow.from()) + flow.fromOffset() * perMember;
    double to = top(after, flow.to()) + flow.toOffset() * perMember;
    double thick = flow.size() * perMember;
    double drop = to - from;
    outline(flow.to().view())
        .add("M{} {}c{} 0 {} {} {} {}", left, from, half, half, drop, 2 * half, drop)
        .add("v{}c{} 0 {} {} {} {}z", thick, -half, -half, -drop, -2 * half, -drop);
  }

  /** Members that come from no earlier view are a wedge under those that do. */
  private void widen(Stack stack, Place place, List<Flow> arriving, double right) {
    int old = arriving.stream().mapToInt(Flow::size).sum();
    if (old > 0 && old < place.size()) {
      double joined = (place.size() - old) * perMember;
      double seam = top(stack, place) + old * perMember;
      outline(place.view()).add("M{} {}H{}v{}z", stack.x(), seam, right, joined);
    }
  }

  private void endRun(View view) {
    Run run = running.remove(view);
    if (run != null && run.to() > run.from()) {
      outline(view)
          .add("M{} {}H{}v{}H{}z", run.from(), run.top(), run.to(), run.height(), run.from());
      longest.merge(view, run, (a, b) -> a.to() - a.from() >= b.to() - b.from() ? a : b);
    }
  }

  private Markup outline(View view) {
    return outlines.computeIfAbsent(view, _ -> new Markup());
  }

  private Markup paint() {
    Markup out = new Markup();
    Map<String, Integer> keys = new HashMap<>();
    outlines.forEach((view, outline) -> {
      keys.putIfAbsent(view.keyId(), keys.size());
      double hue =
          (Math.floorMod(group.name().hashCode() * 47, 360)
                  + keys.getOrDefault(view.keyId(), 0) * GOLDEN_ANGLE)
              % 360;
      out.add("<path fill=\"oklch(.8 .11 {})\" d=\"{}\">", Math.round(hue), outline);
      out.add("<title>key {}: {} members", key(view), view.size());
      out.add(", {} to {} s</title></path>", view.startS(), view.endS());
    });
    longest.forEach((view, run) -> {
      String label = label(view, run.to() - run.from());
      if (!label.isEmpty() && run.height() >= LABEL_HEIGHT) {
        double baseline = run.top() + run.height() / 2 + 3.5;
        out.add("<text class=\"key\" x=\"{}\" y=\"{}\">", run.from() + 5, baseline);
        out.add("{}</text>", label);
      }
    });
    out.add("<text class=\"name\" y=\"{}\">{}</text>", height / 2 - 2, group.name());
    out.add("<text y=\"{}\">{} members</text>", height / 2 + 11, group.size());
    return out;
  }

  private static String label(View view, double room) {
    return Stream.of(key(view) + " \u00b7 " + view.size(), Integer.toString(view.size()))
        .filter(label -> (label.length() + 1) * LETTER <= room)
        .findFirst()
        .orElse("");
  }

  private static String key(View view) {
    return view.keyId().substring(0, Math.min(KEY_DIGITS, view.keyId().length()));
  }
}
