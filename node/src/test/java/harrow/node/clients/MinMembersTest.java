package harrow.node.clients;

import static harrow.node.clients.Pair.GROUP;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Entropy;
import harrow.node.store.InlineStore;
import harrow.node.store.MachineTime;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.store.Limits;
import java.nio.file.Path;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ana is passing, and sends to at least two. Bo comes as a visitor. */
class MinMembersTest {
  private final Pair net = new Pair();
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSendThatCountsNoVisitorsWaitsUntilHeBelongs(boolean kept) {
    var identity = net.identities.get("ana");
    var time = new MachineTime(() -> net.nowUs, () -> net.nowUs, "boot", 0);
    Entropy entropy = Entropy.seeded(1);
    try (var disk = new InlineStore(directory, identity, time, entropy, Limits.DEFAULT)) {
      net.ana.useStore(disk, identity.authority(), entropy);
      Request.Send send = toTwo(false);
      Pair.Client ana =
          visit(net.ana)
              .ask(kept ? new Request.ForStore(new KeptRequest.Keep(send, 60, "", null)) : send);
      Pair.Client bo = visit(net.bo);
      ana.awaitMembers(2);
      net.runFor(8 * SECOND);
      assertThat(ana.all(Notice.Outcome.class)).isEmpty();
      assertThat(ana.all(Notice.FromStore.class)).as("a word that it is saved").isEmpty();

      bo.ask(new Request.Belong(GROUP, null));
      assertThat(ana.await(Notice.Outcome.class).result()).isInstanceOf(Result.Stable.class);
    }
  }

  @Test
  void anyOtherCountsHim() {
    Pair.Client ana = visit(net.ana).ask(toTwo(true));
    visit(net.bo);

    assertThat(ana.await(Notice.Outcome.class).result()).isInstanceOf(Result.Stable.class);
  }

  private Pair.Client visit(Switchboard node) {
    return net.new Client(node).ask(new Request.Join(GROUP, Optional.empty(), true));
  }

  private static Request.Send toTwo(boolean countsVisitors) {
    Payload payload = new Payload(new byte[1], false);
    return new Request.Send(
        GROUP,
        "r",
        payload,
        30_000,
        2,
        countsVisitors,
        Priority.NORMAL,
        "",
        OptionalLong.empty(),
        "");
  }
}
