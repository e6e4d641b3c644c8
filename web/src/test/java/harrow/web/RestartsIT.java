package harrow.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import harrow.testing.Ports;
import harrow.web.Programs.Job;
import harrow.web.people.OwnCertificate;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** An invited person's phone, over TLS, while the real processes beneath it are killed. */
@Timeout(400)
class RestartsIT {
  private static final String NODE =
      "harrow node --credentials keys/%s --socket %1$s.sock --group ops --listen 127.0.0.1:%d"
          + " --peer 127.0.0.1:%d";

  @Test
  void eachTypedLineArrivesOnceAndInOrder(@TempDir Path directory) throws Exception {
    int anaPort = Ports.claim();
    int benPort = Ports.claim();
    String anaCommand = NODE.formatted("ana", anaPort, benPort);
    String webCommand =
        "harrow web --socket ana.sock --listen 127.0.0.1:%d --tls-cert %s --tls-key %2$s"
            .formatted(Ports.claim(), OwnCertificate.in(directory));
    try (Programs programs = new Programs(directory);
        Phone phone = new Phone()) {
      programs.run("harrow ca init ca");
      programs.run("harrow ca issue ca --groups ops --out keys ana ben");
      Job web = programs.start(webCommand);
      Job ana = programs.start(anaCommand);
      programs.start(NODE.formatted("ben", benPort, anaPort));
      phone.open(web.shows("https://\\S+/")).headline("You need an invitation");

      phone.open(programs.run("harrow web invite Maria").shows("https://\\S+"));
      phone.headline("All 2 devices in touch");
      phone.shows("footer", "You are Maria. ana vouches for you.");
      assertThat(phone.run("return location.hash")).isEqualTo("");
      Job heard = programs.start("harrow sub ops --socket ben.sock");
      heard.shows("You are in ops with ana");
      phone.say("one");
      phone.row("Maria", "vouched for by ana", "one", "all 2 devices");

      web.kill();
      phone.headline("No connection: nobody can hear you");
      phone.say("two");
      phone.row("two", "Not sent yet");
      phone.type("thr");
      phone.sleepDuring(() -> programs.start(webCommand).shows("The page is at"));
      phone.row("two", "all 2 devices");

      ana.kill();
      phone.headline("The node has stopped");
      phone.reload();
      phone.say("ee");
      phone.say("four");
      phone.reload();
      phone.row("three", "Not sent yet");
      phone.sleepDuring(() -> {
        programs.start(anaCommand);
        heard.shows("(?s)two.*2 in ops");
      });
      phone.row("four", "all 2 devices");
      heard.shows("four");
      assertThat(
              contentOf(heard.output())
                  .lines()
                  .filter(line -> line.contains("Maria"))
                  .map(line -> line.replaceFirst(", typed .* earlier", "")))
          .containsExactly(
              "[from Maria] one", "[from Maria] two", "[from Maria] three", "[from Maria] four");

      programs.run("harrow web withdraw maria");
      phone.headline("You need an invitation");
      assertThat(phone.texts(".line")).isEmpty();
    }
  }
}
