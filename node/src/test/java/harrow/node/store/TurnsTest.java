package harrow.node.store;

import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.store.PostWriter;
import harrow.store.kept.Body;
import harrow.store.kept.MessageId;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A long transfer does not keep a short one waiting until it expires (H4, H8). */
class TurnsTest extends KeptCamp {
  @Test
  void aSmallFileOvertakesALargeOne() {
    camp.stepUs = SECOND;
    camp.link(ana, bo);
    MessageId map = sendFile(5_000_000);
    camp.runFor(5 * SECOND);
    MessageId order = sendFile(5000);
    camp.runFor(8 * SECOND);
    assertThat(heldBytes(order)).isEqualTo(5000);
    assertThat(heldBytes(map)).isLessThan(2_500_000);
    camp.runFor(60 * SECOND);
    assertThat(heldBytes(map)).isEqualTo(5_000_000);
  }

  @Test
  void andAKeptMessageOvertakesManyValues() {
    cy.kill();
    meet(List.of(ana, bo), List.of());
    camp.stepUs = SECOND;
    ana.putMany("k", 100, "x".repeat(50_000));
    camp.link(ana, bo);
    camp.runFor(5 * SECOND);
    send(ana, "order");
    camp.runFor(10 * SECOND);
    assertThat(told(bo)).containsExactly("order");
    assertThat(bo.values().size()).isLessThan(50);
    camp.runFor(90 * SECOND);
    assertThat(bo.values().size()).isEqualTo(100);
  }

  private MessageId sendFile(int bytes) {
    return ana.with(replica -> {
      PostWriter writer = replica.kept().writer();
      PostWriter.Upload upload = new PostWriter.Upload(1, "u");
      writer.upload(upload, 0, new byte[bytes], HOUR_S);
      Body caption = new Body(new Payload(new byte[0], true), HOUR_S, "", null);
      var manifest = new PostWriter.Manifest(upload, "file", bytes, new byte[32]);
      MessageId id = writer.send(caption, Priority.NORMAL, manifest).id("ana");
      replica.kept().live().onOutcome(id);
      return id;
    });
  }

  private long heldBytes(MessageId id) {
    return bo.with(replica -> replica.kept().reader().file(id, 0)).heldBytes();
  }
}
