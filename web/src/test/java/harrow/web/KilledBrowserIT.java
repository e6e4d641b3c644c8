package harrow.web;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.testing.Ports;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Keys;

/** A browser writes its local storage seconds late, so a kill takes that back to before Send. */
@Timeout(200)
class KilledBrowserIT {
  @TempDir Path directory;
  private Path profile;
  private ScriptedNode node;
  private Served served;
  private Phone phone;

  @BeforeEach
  void sendALineWhoseFirstHalfIsOnTheDisk() throws Exception {
    profile = directory.resolve("profile");
    node = new ScriptedNode(directory);
    served = Served.on(Ports.claim(), node, Duration.ZERO, Door.OPEN);
    startTheBrowser();
    phone.type("open the sluice");
    Await.until("the draft on the disk", () -> isOnTheDisk("open the sluice"), found -> found);
    phone.type(" at noon", Keys.ENTER);
    assertThat(node.nextSend().get("text").asText()).isEqualTo("open the sluice at noon");
    phone.kill(profile);
  }

  @AfterEach
  void close() throws Exception {
    phone.close();
    served.close();
    node.close();
  }

  @Test
  void wordsThatWereSentAreNoDraftAndDoNotGoAgain() throws Exception {
    startTheBrowser();

    assertThat(phone.draft()).isEmpty();
    phone.row("open the sluice at noon");
    phone.say("the end");
    assertThat(node.nextSend().get("text").asText()).isEqualTo("the end");
  }

  @Test
  void theirAuthorStillHasThemWholeIfTheServerHasForgottenThem() throws Exception {
    served.close();
    served = Served.on(served.port(), node, Duration.ZERO, Door.OPEN);
    startTheBrowser();

    assertThat(phone.draft()).isEmpty();
    phone.row("open the sluice at noon", "Send again");
    phone.say("the end");
    assertThat(node.nextSend().get("text").asText()).isEqualTo("the end");
  }

  private void startTheBrowser() {
    phone = new Phone("--user-data-dir=" + profile);
    phone.open(served.url()).headline("All 3 devices in touch");
  }

  private boolean isOnTheDisk(String words) {
    try (Stream<Path> files = Files.walk(profile.resolve("Default"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (file.toString().contains("Local")
            && Files.readString(file, ISO_8859_1).contains(words)) {
          return true;
        }
      }
      return false;
    } catch (IOException | UncheckedIOException replacedMeanwhile) {
      return false;
    }
  }
}
