package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Result;
import harrow.protocol.frame.ReceiptFrame.Ack;
import harrow.protocol.frame.ReceiptFrame.SiteSums;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** A11: what was under way at a change of view is proved without the help of the next. */
class ClosingTest {
  private final Mesh mesh = new Mesh(1, MS).withCrossings(40 * MS).withUplinks(10_000_000);
  private final List<Host> hosts = new ArrayList<>(mesh.sites(4, 2, 15 * SECOND));
  private final Host root = hosts.getFirst();
  private final String old = root.view(GROUP).view();

  @Test
  void aNewcomerThatFallsSilentHoldsUpNoSendOfTheViewBeforeIt() {
    Host newcomer = mesh.start(mesh.enrol("newcomer", GROUP), hosts.getLast().contact().site());
    long untilUs = mesh.nowUs() + 3 * SECOND;
    talkUntil(() -> mesh.nowUs() > untilUs);
    withholdTheNextViewsSums();

    newcomer.join(GROUP);
    talkUntil(() -> !root.view(GROUP).view().equals(old));
    newcomer.freeze(true);
    mesh.runFor(400 * MS);

    hosts.forEach(host -> assertThat(outcomesAt(host)).hasOnlyElementsOfType(Result.Stable.class));
  }

  @Test
  void afterALossTheOutcomesNameJustTheLostMember() {
    long untilUs = mesh.nowUs() + SECOND;
    talkUntil(() -> mesh.nowUs() > untilUs);
    withholdTheNextViewsSums();

    Host lost = hosts.removeLast();
    lost.kill();
    talkUntil(() -> !root.view(GROUP).view().equals(old));
    mesh.runFor(400 * MS);

    for (Host host : hosts) {
      assertThat(outcomesAt(host).getLast())
          .isInstanceOfSatisfying(
              Result.Partial.class,
              last -> assertThat(last.missing()).singleElement().asString().contains(lost.name()));
    }
  }

  private void withholdTheNextViewsSums() {
    long id = root.internals().view(GROUP).id();
    for (Host host : hosts) {
      new Implant(host)
          .tamper((_, frame) ->
              (frame instanceof Ack ack && ack.view() != id)
                      || (frame instanceof SiteSums sums && sums.view() != id)
                  ? List.of()
                  : List.of(frame));
    }
  }

  private void talkUntil(BooleanSupplier done) {
    long latestUs = mesh.nowUs() + 10 * SECOND;
    while (!done.getAsBoolean()) {
      assertThat(mesh.nowUs()).isLessThan(latestUs);
      hosts.forEach(host -> host.send(GROUP, "order"));
      mesh.runFor(20 * MS);
    }
  }

  /** Asserts that each of its messages in the old view has one. */
  private List<Result> outcomesAt(Host host) {
    assertThat(host.results())
        .hasSize(
            (int)
                host.all(Event.Message.class).stream()
                    .filter(each -> each.view().equals(old) && each.from().startsWith(host.name()))
                    .count());
    return host.results();
  }
}
