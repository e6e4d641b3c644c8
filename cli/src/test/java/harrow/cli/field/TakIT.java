package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.field.Field.Laptop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer.OrderAnnotation;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestInstance.Lifecycle;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** {@code harrow tak} on real nodes, with npm's node-cot and node-tak as its clients. */
class TakIT {
  private static final Path SCRIPTS = Field.ROOT.resolve("tak/scripts");
  static final String LOCAL = "127.0.0.1:8087";

  @BeforeAll
  static void installClients() throws Exception {
    String install =
        "cmp -s package-lock.json node_modules/installed || { npm ci --ignore-scripts --no-audit --no-fund >&2"
            + " && cp package-lock.json node_modules/installed; }";
    // The tests of each runtime may run side by side.
    Process npm =
        new ProcessBuilder("flock", ".", "sh", "-c", install).directory(SCRIPTS.toFile()).start();
    List<String> said = npm.errorReader().lines().toList();
    assertThat(npm.waitFor()).as("npm: %s", said).isZero();
  }

  /** These need a map and nodes of their own. */
  @Nested
  class Sites {
    @TempDir private Path dir;
    private Field field;

    @BeforeEach
    void startNodes() {
      field = new Field(dir);
      field.withNodes();
    }

    @AfterEach
    void close() {
      field.close();
    }

    @Test
    void eachSideKeepsItsMapThroughASplitAHealAndARestart() throws IOException {
      serve(field.ana);
      Job bensServer = serve(field.ben);
      Job hq = client(field.ana, LOCAL);
      Job scout = client(field.ben, LOCAL);
      Job medic = client(field.ben, LOCAL);
      hq.type("marker ford open\nmarker tent up\nposition hq here\nchat hello\n");
      scout.shows("tent up").shows("hq here").shows("chat hello");
      hq.type("marker flare lit 1\n");
      scout.shows("flare lit");

      field.isolate(field.ben);
      hq.type("delete tent 1\nmarker depot full\nchat from-hq\nmarker ford deep\n");
      field.ben.sees(1);
      scout.type("marker slide big\nchat from-valley\nposition scout there\nmarker ford closed\n");
      medic.shows("ford closed").shows("chat from-valley").shows("scout there");
      assertThat(medic.out()).doesNotContain("depot");

      field.heal();
      hq.shows("slide big").shows("chat from-valley").shows("ford closed");
      scout.shows("depot full").shows("chat from-hq").shows("delete tent");

      field.ben.node.kill();
      bensServer.shows("the node is away");
      scout.type("marker camp new\nchat meanwhile\nposition scout on\n");
      medic.shows("scout on");
      field.ben.startNode();
      hq.shows("camp new").shows("chat meanwhile").type("position hq moved\n");
      scout.shows("hq moved");

      assertThat(hq.out().lines())
          .containsExactlyInAnyOrder(
              "slide big", "chat from-valley", "ford closed", "camp new", "chat meanwhile");
      assertThat(scout.out().lines())
          .as("with its own change of a marker that it had been given")
          .containsExactlyInAnyOrder(
              "ford closed",
              "ford open",
              "tent up",
              "hq here",
              "chat hello",
              "flare lit",
              "depot full",
              "chat from-hq",
              "delete tent",
              "hq moved");
      assertThat(field.cho.run("harrow values ops").out() + field.cho.run("harrow log ops").out())
          .contains("tak/camp", "meanwhile")
          .doesNotContain("a-f-G-U-C");

      field.isolate(field.ben);
      field.ben.node.kill();
      scout.type("marker well dry\nchat unsaved\nposition scout last\n");
      medic.shows("scout last");
      bensServer.kill();
      field.ben.startNode();
      serve(field.ben);
      Job newcomer = client(field.ben, LOCAL);
      List<String> map =
          List.of(
              "ford closed",
              "delete tent",
              "depot full",
              "slide big",
              "camp new",
              "well dry",
              "chat unsaved",
              "chat hello",
              "chat from-hq",
              "chat from-valley",
              "chat meanwhile");
      map.forEach(newcomer::shows);
      assertThat(newcomer.out().lines()).containsExactlyInAnyOrderElementsOf(map);
    }

    @Test
    void aServerThatWasPutOutAsSlowJoinsAgainThoughItsNodeHasRestartedMeanwhile()
        throws IOException {
      Job server = serve(field.ana);
      serve(field.ben);
      Job near = client(field.ana, LOCAL);
      field.ana.run("kill -STOP " + server.process().pid());
      field.ben.run("yes " + "x".repeat(900) + " | head -12000 | harrow pub ops; sleep 2");
      field.ana.node.process().destroy();
      field.ana.node.exit();
      field.ana.startNode();
      field.ana.run("kill -CONT " + server.process().pid());

      client(field.ben, LOCAL).type("marker ford open\n");
      near.shows("ford open");
    }

    /** Replay another history with {@code -Dharrow.tak.seed}. */
    @Test
    void severalWritersEndWithOneMapThroughRestartsAndSplits() throws Exception {
      new TakHistory(field, field.laptops(), Long.getLong("harrow.tak.seed", 1)).play(60);
    }

    @Test
    void soDoThoseOfServersThatShareANode() throws Exception {
      List<Laptop> laptops = List.of(field.ana, field.ana, field.ben);
      new TakHistory(field, laptops, Long.getLong("harrow.tak.seed", 1)).play(30);
    }

    @Test
    void theManualsCommandsServeOnlyTheInvited() throws IOException {
      String manual = Files.readString(Field.ROOT.resolve("docs/tak.md"));
      List<String> commands =
          manual.lines().filter(line -> line.startsWith("harrow tak ")).toList();
      assertThat(commands).hasSize(4);
      field.ben.start(commands.get(0)).shows("TAK is served");
      Job server = field.ana.start(commands.get(1)).shows("over TLS");
      field.ana.run(commands.get(2));
      assertThat(field.ana.run("stat -c %a maria.zip").out()).isEqualTo("600\n");
      Job local = client(field.ben, LOCAL).type("marker ford open\n");

      Job maria = client(field.cho, "maria.zip").shows("ford open").type("chat hello\n");
      local.shows("chat hello");
      field.cho.run(
          """
          python3 - <<'END'
          import socket, ssl, subprocess, zipfile
          package = zipfile.ZipFile("maria.zip")
          key = package.read(next(name for name in package.namelist() if name.endswith("client.p12")))
          subprocess.run("openssl pkcs12 -nodes -passin pass:atakatak -out maria.pem".split(), input=key, check=True)
          strict = ssl.create_default_context(cafile="maria.pem")
          strict.verify_flags |= ssl.VERIFY_X509_STRICT
          strict.load_cert_chain("maria.pem")
          with strict.wrap_socket(socket.create_connection(("192.168.1.11", 8089)), server_hostname="192.168.1.11") as s:
              assert s.recv(99)
          END
          """);
      field.cho.start("openssl s_client -quiet -connect 192.168.1.11:8089").shows("alert");
      client(field.cho, "192.168.1.11:8089").type("chat stranger\n").shows("closed");
      server.shows("does not use TLS");
      field.ana.run(commands.get(2).replace("ops", "medics").replace("maria.zip", "other.zip"));
      assertThat(start(field.cho, "other.zip").shows("self-signed certificate").out()).isEmpty();

      field.ana.run(commands.get(3));
      maria.shows("closed");
      assertThat(start(field.cho, "maria.zip").shows("closed").out()).isEmpty();
      assertThat(local.out()).isEqualTo("chat hello\n");
    }
  }

  /**
   * These share their nodes and one server, which take longer to start than they do to run. The
   * largest is last, since each new client is given the whole map.
   */
  @Nested
  @TestInstance(Lifecycle.PER_CLASS)
  @TestMethodOrder(OrderAnnotation.class)
  class Clients {
    private Field field;
    private Job watcher;
    private long seen;

    @BeforeAll
    void startServer(@TempDir Path dir) {
      field = new Field(dir);
      field.withNodes();
      serve(field.ana);
      watcher = client(field.ana, LOCAL);
    }

    @BeforeEach
    void countWhatIsOnTheMap() {
      seen = watcher.out().lines().count();
    }

    @AfterAll
    void close() {
      field.close();
    }

    @Test
    @Order(1)
    void whatIsAddressedOrBrokenReachesNobodyElse() throws IOException {
      Job group = field.cho.start("harrow sub ops").shows("You are in ops");
      Job sender = client(field.ana, LOCAL);
      sender
          .type("chatTo maria secret\nmarkerFor maria ambush\n")
          .shows("(chat Not sent: .*\n){2}");
      client(field.ana, LOCAL)
          .type("raw <event><secret></event>\n")
          .shows("malformed")
          .shows("closed");
      client(field.ana, LOCAL)
          .type("marker big secret" + "x".repeat(60_000) + "\n")
          .shows("over 60000 bytes")
          .shows("closed");
      client(field.ana, LOCAL).type("raw POST / HTTP/1.1\n").shows("closed");
      field.cho.run("harrow pub ops '<event></event>'; harrow pub ops --keep 1h '<event'");

      sender.type("ping\nchat end\n").shows("pong");
      assertThat(watcher.shows("chat end").out().lines().skip(seen)).containsExactly("chat end");
      assertThat(group.shows(">end<").out()).doesNotContain("secret");
      group.kill();
    }

    /** It closes as soon as its own kernel holds nothing, and never reads the pongs. */
    @Test
    @Order(2)
    void aFeedThatClosesWithoutWaitingLosesNothingThatHadArrived() {
      field.ana.run(
          """
          python3 - <<'END'
          import fcntl, socket, termios
          times = "time='2027-01-01T00:00:00Z' start='2027-01-01T00:00:00Z' stale='2027-01-02T00:00:00Z'"
          event = "<event version='2.0' uid='%s' type='%s' " + times + "><point lat='1' lon='2' hae='0' ce='1' le='1'/></event>"
          ping = event % ("p", "t-x-c-t")
          with socket.create_connection(("127.0.0.1", 8087)) as feed:
              feed.sendall(ping.encode())
              feed.recv(9999)
              feed.sendall("".join(event % (f"b{i}", "u-d-p") + ping for i in range(1000)).encode())
              while any(fcntl.ioctl(feed, termios.TIOCOUTQ, bytes(4))):
                  pass
          END
          """);

      Job.until(() -> watcher.out().lines().count() == seen + 1000, watcher::toString);
    }

    /** The sleeper is owed 15 MB, which is more than the kernel holds for it. */
    @Test
    @Order(3)
    void aClientThatDoesNotReadHoldsUpNobodyAndThenCatchesUp() throws IOException {
      Job sleeper = client(field.ana, LOCAL);
      Job feed = client(field.ana, LOCAL);
      field.ana.run("kill -STOP " + sleeper.process().pid());
      for (int unit = 0; unit < 300; unit++) {
        feed.type("position unit" + unit + " " + "x".repeat(50_000) + "\n");
      }
      feed.type("marker last one\n");
      watcher.shows("last one");

      field.ana.run("kill -CONT " + sleeper.process().pid());
      assertThat(sleeper.shows("last one").out().lines().count()).isEqualTo(seen + 301);
    }
  }

  static Job serve(Laptop laptop) {
    return laptop.start("exec harrow tak --group ops").shows("TAK is served");
  }

  static Job client(Laptop laptop, String target) {
    return start(laptop, target).shows("connected");
  }

  private static Job start(Laptop laptop, String target) {
    return laptop.start("exec node '%s/client.js' %s".formatted(SCRIPTS, target));
  }
}
