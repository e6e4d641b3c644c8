package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Entropy;
import harrow.node.clients.Pair.Client;
import harrow.node.store.InlineStore;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.store.Draft;
import harrow.store.LiveRecord;
import harrow.store.Will;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A will that was put alone takes its node back into the group until others have it (X9). */
class UnheardWillTest {
  private final Pair net = new Pair();
  @TempDir private Path directory;
  @AutoClose private InlineStore anasDisk;
  @AutoClose private InlineStore cysDisk;

  private Switchboard cy;
  private Client ana;
  private Client truck;

  @BeforeEach
  void claimWithAWill() {
    cy = net.add("cy");
    anasDisk = useStore(net.ana, "ana");
    cysDisk = useStore(cy, "cy");
    ana = net.join(net.ana);
    truck = net.join(cy);
    var will =
        new Will(
            new Draft("truck", new Payload(new byte[1], false), false, Draft.FOR_EVER),
            Priority.NORMAL);
    truck.ask(new Request.ForStore(new StoreRequest.Claim(GROUP, "c", "truck", will)));
    pass(8);
  }

  @Test
  void anEarlierRunsWillIsNotPutAloneButAtTheHeal() {
    cysDisk.close();
    cy = net.restartLast("cy", true);
    net.cutOff.add(cy);
    cysDisk = useStore(cy, "cy");
    pass(30);
    assertThat(cysDisk.replicas.of(GROUP).read(0, Long.MAX_VALUE).values()).isEmpty();

    net.cutOff.clear();
    pass(15);
    assertThat(anasDisk.replicas.of(GROUP).read(0, Long.MAX_VALUE).values()).hasSize(1);
  }

  /** A snapshot from before a discard that ana never heard of would leave the same disk. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAnEarlierRunsWillsArePresumed(boolean restarts) {
    var keyless = new Draft("", new Payload(new byte[1], false), false, Draft.FOR_EVER);
    truck.ask(
        new Request.ForStore(
            new StoreRequest.Claim(GROUP, "d", "van", new Will(keyless, Priority.NORMAL))));
    pass(2);
    if (restarts) {
      cysDisk.close();
      cysDisk = useStore(net.restartLast("cy", true), "cy");
    } else {
      truck.leave();
    }
    pass(15);

    assertThat(ana.all(Notice.Message.class))
        .map(notice -> notice.message().payload())
        .map(sent -> sent.stored() ? LiveRecord.of(sent).record().draft().payload() : sent)
        .map(Payload::presumed)
        .containsExactly(restarts, restarts);
    assertThat(anasDisk.replicas.of(GROUP).read(0, Long.MAX_VALUE).values())
        .map(value -> value.record().draft().payload().presumed())
        .containsExactly(restarts);
  }

  @Test
  void itDoesSoAfterARestartToo() {
    net.cutOff.add(cy);
    truck.awaitMembers(1);
    truck.leave();
    pass(1);
    cysDisk.close();
    cysDisk = useStore(net.restartLast("cy", true), "cy");
    pass(8);
    assertThat(anasDisk.replicas.of(GROUP).read(0, Long.MAX_VALUE).values()).hasSize(1);

    pass(62);
    assertThat(ana.await(Notice.View.class).view().members()).as("once it has spread").hasSize(1);
    assertThat(cysDisk.replicas.of(GROUP).claims().ids()).isEmpty();
  }

  private InlineStore useStore(Switchboard node, String name) {
    var identity = net.identities.get(name);
    var disk = new InlineStore(directory.resolve(name), identity, () -> net.nowUs);
    node.useStore(disk, identity.authority(), Entropy.seeded(1));
    return disk;
  }

  private void pass(int seconds) {
    for (int i = 0; i < seconds; i++) {
      net.runFor(SECOND);
    }
  }
}
