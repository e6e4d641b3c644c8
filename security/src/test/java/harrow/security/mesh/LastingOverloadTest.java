package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.testing.OpenBug;
import org.junit.jupiter.api.Test;

/** B840: sends with the default hold are offered faster than their uplink carries them (O8). */
class LastingOverloadTest {
  private static final int RATE = 16_000;

  private final Mesh mesh = new Mesh(1, 25 * MS).withUplinks(RATE);
  private final Host sender = mesh.sites(2, 1, 10 * SECOND).getLast();
  private int offered;

  LastingOverloadTest() {
    sender.uplinkRate = RATE;
    sender.uplinkQueueUs = 250 * MS;
  }

  @Test
  void theExcessIsRefusedBeforeItsHoldRunsOut() {
    offerFor(60);

    assertThat(sender.results().stream().filter(Result.Stable.class::isInstance).count())
        .isGreaterThan(offered / 4);
    assertThat(sender.results().stream().filter(LastingOverloadTest::waitedInVain).count())
        .as("sends that waited all their hold in vain")
        .isZero();
    mesh.await(35 * SECOND, "all outcomes", () -> sender.results().size() == offered);
  }

  /** More than a hold's worth is taken before its growth can be told from a burst's. */
  @Test
  @OpenBug(id = "B840", failsWith = "waited all their hold in vain")
  void soIsThatOfASteepFlood() {
    for (int step = 0; step < 6000; step++) {
      send(1000, Priority.NORMAL);
      mesh.runFor(10 * MS);
    }

    assertThat(sender.results().stream().filter(LastingOverloadTest::waitedInVain).count())
        .as("sends that waited all their hold in vain")
        .isZero();
  }

  @Test
  void aBurstThatCanGoOutWithinItsHoldLosesNothing() {
    offerFor(6);
    mesh.runFor(35 * SECOND);

    assertThat(sender.results()).hasSize(offered).allMatch(Result.Stable.class::isInstance);
  }

  @Test
  void aClientThatPacesItselfLosesNothing() {
    for (long endUs = mesh.nowUs() + 120 * SECOND; mesh.nowUs() < endUs; mesh.runFor(10 * MS)) {
      if (offered - sender.results().size() < 200) {
        send(1000, Priority.NORMAL);
      }
    }
    mesh.runFor(35 * SECOND);

    assertThat(sender.results()).hasSize(offered).allMatch(Result.Stable.class::isInstance);
  }

  /** Until its window is full it offers just what a flood does. */
  @Test
  void norDoesOneWhoseWindowFillsSlowly() {
    for (int step = 0; step < 3000; step++) {
      if (offered - sender.results().size() < 256) {
        send(1000, Priority.NORMAL);
      }
      mesh.runFor(40 * MS);
    }
    mesh.runFor(35 * SECOND);

    assertThat(sender.results()).hasSize(offered).allMatch(Result.Stable.class::isInstance);
  }

  /** Its window takes longer than the hold, so some expire. Prompt refusals would take all. */
  @Test
  void oneWhoseWindowIsTooLargeIsStillHeldBack() {
    for (int step = 0; step < 1200; step++) {
      while (offered - sender.results().size() < 512 && offered < 5000) {
        send(1000, Priority.NORMAL);
      }
      mesh.runFor(100 * MS);
    }

    assertThat(sender.results().stream().filter(Result.Stable.class::isInstance).count())
        .isGreaterThan(sender.results().size() / 2);
  }

  @Test
  void norDoesBulkThatYieldsForLessThanItsHold() {
    for (int step = 0; step < 2000; step++) {
      if (offered - sender.results().size() < 90) {
        send(1000, Priority.NORMAL);
      }
      if (step % 100 == 0) {
        send(100, Priority.BULK);
      }
      mesh.runFor(10 * MS);
    }
    mesh.runFor(35 * SECOND);

    assertThat(sender.results()).hasSize(offered).allMatch(Result.Stable.class::isInstance);
  }

  private void send(int bytes, Priority priority) {
    Send send =
        new Send(++offered, 1, new Payload(new byte[bytes], false), 30_000, 0, priority, "");
    sender.engine().send(mesh.nowUs(), GROUP, send);
  }

  private static boolean waitedInVain(Result result) {
    return result instanceof Result.Refused refused && refused.reason().contains("ran out");
  }

  private void offerFor(int seconds) {
    for (int step = 0; step < 100 * seconds; step++) {
      send(300, Priority.NORMAL);
      mesh.runFor(10 * MS);
    }
  }
}
