package harrow.node.socket;

import static harrow.protocol.station.Agenda.MS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.Entropy;
import harrow.crypto.Identity;
import harrow.node.Alone;
import harrow.node.clients.Notice;
import harrow.node.clients.Switchboard;
import harrow.node.store.InlineStore;
import harrow.protocol.Engine;
import harrow.protocol.api.Address;
import harrow.protocol.api.Memory;
import harrow.protocol.api.Status;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What clients make a node hold is bounded for the node, however many groups they use. */
class MemoryTest {
  private final List<SocketChannel> clients = new ArrayList<>();
  private InlineStore store;
  private Switchboard node;
  private Served served;
  private long nowUs;

  @BeforeEach
  void start(@TempDir Path directory) throws IOException {
    Entropy entropy = Entropy.seeded(1);
    Identity ana = CertificateAuthority.create(entropy).issue("ana", List.of("*"), entropy);
    var settings = new Engine.Settings(ana, Alone.HERE, "", List.of(), List.of());
    node =
        new Switchboard(events ->
            new Engine(settings, Memory.EMPTY, entropy, new Alone(events, events.hasRoom()), 0));
    store = new InlineStore(directory.resolve("store"), ana, () -> nowUs);
    node.useStore(store, ana.authority(), entropy);
    served = new Served(directory, node);
  }

  @AfterEach
  void stop() throws IOException {
    for (SocketChannel client : clients) {
      client.close();
    }
    served.close();
    store.close();
  }

  @Test
  void aClientThatReadsManyGroupsAtOnceGetsAllAndEachHasItsTurn() throws IOException {
    SocketChannel client = connect();
    fill(client, 80, 6);
    for (int group = 0; group < 80; group++) {
      Served.say(client, "{'op':'watch','group':'g%d'}".formatted(group));
    }
    List<String> heard = listen(client, 1500);

    assertThat(heard).noneMatch(line -> line.contains("\"slow\""));
    List<String> values = heard.stream().filter(line -> line.contains("\"value\"")).toList();
    assertThat(values).hasSize(80 * 6);
    assertThat(values.subList(0, 80 * 5))
        .as("the first page of each")
        .anyMatch(line -> line.contains("\"g79\""));
  }

  @Test
  void clientsThatDoNotReadAreGivenNoMorePagesThanTheNodeHolds() throws IOException {
    fill(connect(), 1, 6);
    List<SocketChannel> idle = new ArrayList<>();
    for (int i = 0; i < 240; i++) {
      idle.add(connect());
      Served.say(idle.getLast(), "{'op':'join','group':'g0'}");
    }
    run(5);
    for (SocketChannel client : idle) {
      Served.say(client, "{'op':'watch','group':'g0'}");
    }
    long mostBytes = 0;
    for (int cycle = 0; cycle < 100; cycle++) {
      run(1);
      node.advance(nowUs);
      mostBytes = Math.max(mostBytes, served.clients.budget.usedBytes());
    }
    assertThat(mostBytes).isLessThan(Budget.CEILING_BYTES);
  }

  @Test
  void norMoreAnswersToStatus() throws IOException {
    for (int group = 0; group < 1000; group++) {
      node.stayIn(nowUs, "a-group-with-quite-a-long-name-" + group);
    }
    run(300);
    for (int i = 0; i < 250; i++) {
      Served.say(connect(), "{'op':'status'}");
    }
    run(5);

    assertThat(served.clients.budget.usedBytes()).isLessThan(Budget.CEILING_BYTES);
    assertThat(listen(clients.getLast(), 5).getLast()).contains("error", "no room for the status");
  }

  @Test
  void aStatusPaysForItsAddresses() {
    Map<String, Address> addresses = new TreeMap<>();
    for (int i = 0; i < 300; i++) {
      addresses.put("device-" + i, Alone.HERE);
    }
    // An entry of a TreeMap takes 40 bytes.
    assertThat(weightWith(addresses) - weightWith(Map.of())).isGreaterThanOrEqualTo(300 * 40);
  }

  private static long weightWith(Map<String, Address> addresses) {
    List<String> none = List.of();
    var group =
        new Status.Group(
            "ops",
            "open",
            "",
            "",
            none,
            Status.Absence.UNKNOWN,
            0,
            "",
            none,
            none,
            null,
            addresses);
    var site = new Status.Site("", 0, false);
    var status =
        new Status(
            site,
            List.of(group),
            List.of(),
            List.of(),
            none,
            none,
            Map.of(),
            Map.of(),
            none,
            Map.of(),
            none);
    return new Notice.Report(status, List.of()).weight();
  }

  @Test
  void requestsThatStayOpenAreBoundedOverAllGroups() throws IOException {
    SocketChannel client = connect();
    List<String> heard = new ArrayList<>();
    for (int i = 0; i < 2200; i++) {
      Served.say(client, "{'op':'follow','group':'g%d','ref':'r'}".formatted(i));
      heard.addAll(i % 100 == 99 ? listen(client, 5) : List.of());
    }
    assertThat(heard).anyMatch(line -> line.contains("too many groups"));

    for (int i = 0; i < 10_000; i++) {
      Served.say(client, "{'op':'follow','group':'g%d','ref':'%01000d'}".formatted(i % 10, i));
      heard.addAll(i % 10 == 9 ? listen(client, 2) : List.of());
    }
    assertThat(heard).anyMatch(line -> line.contains("too many requests"));
  }

  private void fill(SocketChannel client, int groups, int values) throws IOException {
    for (int group = 0; group < groups; group++) {
      Served.say(client, "{'op':'join','group':'g%d'}".formatted(group));
    }
    listen(client, 300);
    for (int i = 0; i < groups * values; i++) {
      Served.say(
          client,
          "{'op':'put','group':'g%d','ref':'r','key':'k%d','text':'%s'}"
              .formatted(i % groups, i, "x".repeat(60_000)));
      listen(client, 8);
    }
    listen(client, 100);
  }

  private SocketChannel connect() throws IOException {
    clients.add(served.connect());
    run(1);
    return clients.getLast();
  }

  private void run(int cycles) throws IOException {
    for (int i = 0; i < cycles; i++) {
      nowUs += 20 * MS;
      served.cycle(nowUs);
    }
  }

  /** Returns the lines that came, without their long runs of one character. */
  private List<String> listen(SocketChannel client, int cycles) throws IOException {
    StringBuilder text = new StringBuilder();
    ByteBuffer buffer = ByteBuffer.allocate(64 << 10);
    for (int i = 0; i < cycles; i++) {
      run(1);
      while (client.read(buffer.clear()) > 0) {
        text.append(UTF_8.decode(buffer.flip()));
      }
    }
    return text.toString().replaceAll("[x0]{100,}", "").lines().toList();
  }
}
