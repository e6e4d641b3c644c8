package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import harrow.node.store.Camp.Node;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.store.Limits;
import harrow.store.PostReader;
import harrow.store.PostWriter;
import harrow.store.kept.Body;
import harrow.store.kept.LivePost;
import java.util.List;
import org.junit.jupiter.api.Test;

/** B2189: a bound counts only what is alive. */
class ExpiredFilesTest extends KeptCamp {
  @Test
  void feedsThatANeighbourTeachesBackRefuseNothing() {
    camp.link(ana, bo);
    // More than a node remembers, so that the two forget some.
    for (int batch = 0; batch < 8; batch++) {
      sendFiles(ana, 300, 0, 2);
      camp.settle();
      skip(5);
    }
    restart(bo);
    camp.link(ana, bo);
    camp.settle();
    restart(ana);
    camp.link(ana, bo);
    camp.settle();

    sendFiles(ana, 50, 0, HOUR_S);
    send(ana, "evacuate");
    camp.settle();

    assertThat(held(bo)).hasSize(51).contains("evacuate");
  }

  /** B2218. */
  @Test
  void nodesThatHaveForgottenDifferentFeedsComeToRest() {
    camp.link(ana, bo);
    for (int batch = 0; batch < 8; batch++) {
      if (batch == 3) {
        camp.cut(ana, bo);
      }
      sendFiles(ana, 300, 0, 2);
      camp.settle();
    }
    camp.link(ana, bo);
    camp.runFor(30 * SECOND);

    camp.takeTraffic();
    camp.settle();
    assertThat(camp.takeTraffic()).isZero();

    sendFiles(ana, 1, 100, HOUR_S);
    camp.runFor(30 * SECOND);
    var id = ((PostReader.Message) after(bo, null).entries().getLast()).id();
    assertThat(bo.with(it -> it.kept().reader().file(id, 0)).heldBytes()).isEqualTo(100);
  }

  @Test
  void thePartsOfAFileGoWithItsMessage() {
    camp.limits = new Limits(1 << 20, 1 << 20, 1 << 20, 1 << 20);
    restart(ana);

    for (int round = 0; round < 5; round++) {
      sendFiles(ana, 1, 900_000, 2);
      skip(5);
    }

    assertThat(ana.storage.database.number("SELECT count(*) FROM posts")).contains(0L);
  }

  @Test
  void filesThatAreAliveStillFillTheirBound() {
    sendFiles(ana, 1023, 1, 60);
    assertThatThrownBy(() -> sendFiles(ana, 1, 1, 60)).hasMessageContaining("too many files");

    skip(65);
    sendFiles(ana, 1, 1, 60);
    assertThat(held(ana)).hasSize(1);
  }

  private void restart(Node node) {
    node.kill();
    node.start();
    meet(List.of(ana, bo, cy), List.of());
  }

  static void sendFiles(Node node, int count, int bytes, int keepS) {
    node.with(replica -> {
      PostWriter writer = replica.kept().writer();
      for (int i = 0; i < count; i++) {
        var upload = new PostWriter.Upload(1, "photo");
        long size = writer.upload(upload, 0, new byte[bytes], keepS);
        LivePost live =
            writer.send(
                new Body(new Payload(new byte[1], false), keepS, "", null),
                Priority.NORMAL,
                new PostWriter.Manifest(upload, "photo", size, new byte[32]));
        replica.kept().live().onOutcome(live.id(node.identity.name()));
      }
      replica.announce();
      return count;
    });
  }
}
