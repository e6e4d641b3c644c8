package harrow.node.clients;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.node.clients.Pair.Client;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Clients times groups are bounded, within the bounds on each. */
class JoinsTest {
  private static final int GROUPS = 128;

  private final Pair pair = new Pair();
  private final List<Client> full =
      Stream.generate(() -> pair.new Client(pair.ana)).limit(Joins.MOST / GROUPS).toList();

  @BeforeEach
  void fill() {
    full.forEach(client -> join(client, GROUPS));
    assertThat(full).allMatch(client -> client.all(Notice.Rejected.class).isEmpty());
  }

  @Test
  void oneMoreIsRefusedButANewClientStillGetsAFew() {
    Client late = join(pair.new Client(pair.ana), Joins.ASSURED + 1);

    assertThat(late.all(Notice.Rejected.class))
        .containsExactly(new Notice.Rejected(Joins.TOO_MANY, "ops" + Joins.ASSURED, null));
  }

  @Test
  void aLeaveMakesRoom() {
    full.getFirst().ask(new Request.Leave("ops0"));

    Client other =
        full.getLast().ask(new Request.Join("ops-new")).ask(new Request.Join("ops-more"));

    assertThat(other.all(Notice.Rejected.class))
        .map(Notice.Rejected::group)
        .containsExactly("ops-more");
  }

  private static Client join(Client client, int groups) {
    IntStream.range(0, groups).forEach(group -> client.ask(new Request.Join("ops" + group)));
    return client;
  }
}
