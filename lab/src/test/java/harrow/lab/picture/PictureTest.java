package harrow.lab.picture;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.lab.report.Anatomy;
import harrow.lab.report.Report;
import harrow.lab.report.Tail;
import harrow.lab.report.Timeline;
import harrow.lab.report.Timeline.View;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PictureTest {
  @TempDir Path dir;

  @Test
  void membersFlowOutOfASplitAndBackIntoAMerge() {
    List<View> views =
        List.of(
            new View("whole", 0, 12, 12, "k0", 0, List.of()),
            new View("east", 11, 30, 4, "k1", 8, List.of("whole")),
            new View("west", 12, 30, 8, "k2", 0, List.of("whole")),
            new View("merged", 30, 40, 12, "k3", 0, List.of("east", "west")));

    List<River.Stack> stacks = River.of(views, new Axis(40, List.of())::x);

    assertThat(stacks)
        .map(stack -> stack.places().stream().map(p -> p.view().id() + ":" + p.size()).toList())
        .containsExactly(
            List.of("whole:12"),
            List.of("whole:8", "east:4"),
            List.of("west:8", "east:4"),
            List.of("merged:12"),
            List.of());
    assertThat(stacks.get(3).flows())
        .map(flow -> flow.from().view().id() + "@" + flow.toOffset())
        .containsExactly("west@0", "east@8");
  }

  @Test
  void theLargestTimelineMakesOneSelfContainedFileOfModestSize() throws IOException {
    List<Timeline.Group> groups =
        IntStream.range(0, Timeline.MAX_GROUPS).mapToObj(PictureTest::stormy).toList();
    List<Timeline.Fault> faults =
        IntStream.range(0, 14)
            .mapToObj(
                i -> new Timeline.Fault("isolate", "isolate valley-*", 20.0 * i + 8, 20.0 * i + 19))
            .toList();
    List<Timeline.Second> seconds =
        IntStream.range(0, 280)
            .mapToObj(s ->
                new Timeline.Second(
                    500, 0, 90.0, s % 20 == 8 ? 2200.0 : 240, 2500.0, 600.0, 30.0 + s % 20))
            .toList();

    String page = write(List.of(), new Timeline(280, groups, 540, faults, seconds));

    assertThat(page).contains("540 more were checked", "ops-59", "no promise broken");
    assertThat(page).doesNotContain("NaN", "Infinity", "<script", "src=", "href=", "url(");
    assertThat(page.length()).isLessThan(8 << 20);
  }

  @Test
  void aRunThatNeverStartedStillShowsItsViolationsAsText() throws IOException {
    String page =
        write(List.of("<b>ops never formed"), new Timeline(0, List.of(), 0, List.of(), List.of()));

    assertThat(page).contains("1 violation<", "&lt;b>ops never formed").doesNotContain("NaN");
  }

  /** Fourteen times over, 280 members split forty ways at different moments, and merge. */
  private static Timeline.Group stormy(int number) {
    List<View> views = new ArrayList<>();
    List<String> sides = List.of();
    for (int round = 0; round < 14; round++) {
      double atS = 20.0 * round;
      String whole = "w" + round;
      views.add(new View(whole, atS, atS + 12, 280, whole, 0, sides));
      sides = new ArrayList<>();
      for (int side = 0; side < 40; side++) {
        String id = whole + "." + side;
        sides.add(id);
        views.add(
            new View(id, atS + 10 + side / 20.0, atS + 20, 7, id, side * 17 % 40, List.of(whole)));
      }
    }
    return new Timeline.Group("ops-" + number, 280, views, 0);
  }

  private String write(List<String> violations, Timeline timeline) throws IOException {
    var waits = new Report.Percentiles(90.0, 1700.0, null, null);
    var judged = new Report.Judged(3, 0, 1200.0, 2100.0, 2300.0);
    var spread = new Report.MeanMax(1, 2);
    Report report =
        new Report(
            "storm",
            "sim",
            7,
            1,
            4000,
            600,
            List.of(),
            Map.of("total", (long) violations.size()),
            new Report.Messages(140_000, 139_000, 1000, 20, 0, 0),
            9_000_000,
            waits,
            waits,
            waits,
            waits,
            waits,
            judged,
            judged,
            0,
            0,
            new Report.Rekey(1, 2, 3, 4, 5),
            new Report.Node(null, null, null, 1),
            new Report.Uplink(null, null, null),
            List.of(),
            List.of(),
            new Report.Detail(
                1,
                violations,
                0,
                List.of(),
                Anatomy.NONE,
                Tail.NONE,
                spread,
                spread,
                spread,
                Map.of()),
            null,
            null);
    Path file = dir.resolve("report.html");
    Picture.write(report, timeline, file);
    return Files.readString(file);
  }
}
