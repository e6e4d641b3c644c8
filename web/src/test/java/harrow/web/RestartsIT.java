package harrow.web;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import harrow.testing.Ports;
import harrow.web.Programs.Job;
import harrow.web.people.OwnCertificate;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Pattern;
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
  void aRestartedServerShowsEachKeptLineOnceAndUndoesNoLeave(@TempDir Path directory)
      throws Exception {
    int anaPort = Ports.claim();
    int benPort = Ports.claim();
    String webCommand = "harrow web --socket ana.sock --listen 127.0.0.1:" + Ports.claim();
    String pub = "harrow pub ops-north --socket ben.sock --keep 1h ";
    try (Programs programs = new Programs(directory);
        Phone phone = new Phone()) {
      programs.run("harrow ca init ca");
      programs.run("harrow ca issue ca --groups 'ops*,medics' --out keys ana ben");
      Job web = programs.start(webCommand);
      programs.start(NODE.formatted("ana", anaPort, benPort));
      programs.start(NODE.formatted("ben", benPort, anaPort) + " --group ops-north");
      phone.open(web.shows("http://\\S+/")).headline("All 2 devices in touch");
      phone.press("medics");
      phone.press("Join");
      phone.headline("Alone");
      phone.press("+");
      phone.element("wanted").sendKeys("ops-north");
      phone.press("Join");
      phone.headline("All 2 devices in touch");
      programs.run(pub + "before");
      phone.row("before");

      web.kill();
      phone.headline("No connection");
      programs.run(pub + "meanwhile");
      programs.start("harrow leave medics --socket ana.sock --wait 1").process().waitFor();
      phone.say("mine");
      programs.start(webCommand);
      phone.row("meanwhile");
      phone.row("mine", "Saved on", "ana and ben");
      assertThat(phone.texts(".text")).containsExactlyInAnyOrder("before", "meanwhile", "mine");
      phone.press("medics");
      phone.headline("You are not in medics");
      Await.until("the way to join", () -> phone.element("join").isDisplayed(), shown -> shown);
    }
  }

  @Test
  void anInvitedPersonGetsBackIntoAGroupThatOnlyAPatternGrants(@TempDir Path directory)
      throws Exception {
    String webCommand =
        "harrow web --socket ana.sock --listen 127.0.0.1:%d --tls-cert %s --tls-key %2$s"
            .formatted(Ports.claim(), OwnCertificate.in(directory));
    try (Programs programs = new Programs(directory);
        Phone phone = new Phone()) {
      programs.run("harrow ca init ca");
      programs.run("harrow ca issue ca --groups 'ops*' --out keys ana");
      Job web = programs.start(webCommand);
      programs.start(NODE.formatted("ana", Ports.claim(), Ports.claim()));
      web.shows("The page is at");
      Job sub = programs.start("harrow sub ops-north --socket ana.sock");
      phone.open(programs.run("harrow web invite Maria --group ops-north").shows("https://\\S+"));
      phone.headline("Alone");
      sub.kill();
      web.kill();
      phone.headline("No connection");
      programs.start(webCommand);

      phone.headline("Alone");
    }
  }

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
      programs.run("harrow ca issue ca --groups ops,medics --out keys ana ben");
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
      phone.row("two", "Saved on", "ana and ben");

      ana.kill();
      phone.headline("The node has stopped");
      phone.reload();
      phone.say("ee");
      phone.say("four");
      phone.reload();
      phone.row("three", "Not sent yet");
      phone.headline("The node has stopped");
      assertThat(phone.texts(".text")).containsExactly("one", "two", "three", "four");
      phone.sleepDuring(() -> {
        programs.start(anaCommand);
        heard.shows("(?s)two.*2 in ops");
      });
      phone.row("four", "Saved on", "ana and ben");
      String log = contentOf(programs.run("harrow log ops --socket ben.sock --json").output());
      assertThat(Pattern.compile("\\[from Maria.*?] (\\w+)").matcher(log).results())
          .map(line -> line.group(1))
          .containsExactly("one", "two", "three", "four");

      Files.writeString(
          directory.resolve("map.png"),
          "<svg xmlns='http://www.w3.org/2000/svg' width='9' height='9'/>");
      programs.run("harrow pub ops --socket ben.sock --keep 1h --file map.png");
      String drawn =
          "const img = document.querySelector('.photo img'); return img?.complete ? img.naturalWidth : null";
      assertThat(Await.until("the file", () -> phone.run(drawn), Objects::nonNull))
          .as("the width of what is no bitmap")
          .isEqualTo(0L);

      phone.press("medics");
      phone.headline("You are not in medics");
      phone.press("Join");
      phone.headline("Alone: no other device can hear you");
      programs.start("harrow leave medics --socket ana.sock");
      phone.headline("You are out of medics");

      programs.run("harrow web withdraw maria");
      phone.headline("You need an invitation");
      assertThat(phone.texts(".line")).isEmpty();
    }
  }
}
