package harrow.node.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** H12: the only message that named a lacking one has been replaced, and their author is away. */
class ReplacedLinkTest extends KeptCamp {
  @Test
  void itsReplacementRaisesTheGap() {
    send(ana, "order");
    deliver(ana, send(ana, "here", HOUR_S, "position"), bo);
    deliver(ana, send(ana, "there", HOUR_S, "position"), bo);

    meetWithoutAna();
    assertThat(told(cy)).containsExactly("out_of_reach [ana]", "there");
  }

  @Test
  void alsoIfThatIsOfALaterRun() {
    send(ana, "order");
    deliver(ana, send(ana, "here", HOUR_S, "position"), bo);
    restartAna();
    deliver(ana, send(ana, "there", HOUR_S, "position"), bo);

    meetWithoutAna();
    assertThat(told(cy)).containsExactly("out_of_reach [ana]", "there");
  }

  /** Bo has only heard how far the first feed goes, and no message that stands names its end. */
  @Test
  void aMemberPassesOnWhatItHasOnlyHeardOf() {
    meet(List.of(ana, cy), List.of());
    deliver(ana, send(ana, "go"), cy);
    send(ana, "cancel");
    meet(List.of(ana, bo, cy), List.of());
    send(ana, "here", HOUR_S, "position");
    restartAna();
    send(ana, "low", HOUR_S, "fuel");
    send(ana, "there", HOUR_S, "position");
    camp.link(ana, bo);
    camp.settle();

    meetWithoutAna();
    assertThat(told(cy)).containsExactly("go", "out_of_reach [ana]", "low", "there");
  }

  @Test
  void alsoIfBothHoldTheSame() {
    Camp.Node di = camp.node("di");
    meet(List.of(ana, bo, cy), List.of());
    var go = send(ana, "go");
    List.of(bo, cy).forEach(node -> deliver(ana, go, node));
    send(ana, "cancel");
    meet(List.of(ana, bo, cy, di), List.of());
    camp.link(ana, di);
    camp.settle();
    ana.kill();
    meet(List.of(bo, cy, di), List.of());
    camp.link(di, bo, cy);
    camp.settle();

    assertThat(lacking(cy)).containsExactly("pending [ana]");
  }

  private void restartAna() {
    ana.kill();
    ana.start();
    meet(List.of(ana, bo, cy), List.of());
  }

  private void meetWithoutAna() {
    ana.kill();
    meet(List.of(bo, cy), List.of());
    camp.link(bo, cy);
    camp.settle();
  }
}
