package harrow.web;

import harrow.testing.Ports;
import java.awt.image.BufferedImage;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a real browser on the page of a node that the test plays. */
@Timeout(200)
abstract class AtAScriptedNode {
  static Phone phone;

  @TempDir Path directory;
  ScriptedNode node;
  Served served;

  @BeforeAll
  static void startTheBrowser() {
    phone = new Phone();
  }

  @AfterAll
  static void closeTheBrowser() {
    phone.close();
  }

  @BeforeEach
  void openThePage() throws Exception {
    node = new ScriptedNode(directory);
    served = Served.on(Ports.claim(), node, Duration.ZERO, Door.OPEN);
    phone.open(served.url()).headline("All 3 devices in touch", "ben and cho can hear you.");
  }

  @AfterEach
  void close() throws Exception {
    phone.closeOtherTabs();
    served.close();
    node.close();
  }

  void killTheServer() {
    served.close();
    phone.headline("No connection");
  }

  void startTheServer(Duration keep) throws Exception {
    served = Served.on(served.port(), node, keep, Door.OPEN);
  }

  void startKeeping() throws Exception {
    served.close();
    startTheServer(Duration.ofHours(1));
    phone.shows("footer", "Lines are kept for 60 min.");
    phone.headline("All 3 devices in touch");
  }

  void choosePhoto() throws IOException {
    Path photo = directory.resolve("photo.png");
    ImageIO.write(new BufferedImage(64, 48, BufferedImage.TYPE_BYTE_GRAY), "png", photo.toFile());
    phone.element("photo").sendKeys(photo.toString());
  }

  /** Makes the browser as slow to decode a photo as the test wants. */
  static void holdPhotosBack() {
    phone.run(
        """
        const decode = createImageBitmap;
        const released = new Promise((resume) => (window.release = resume));
        window.shrunk = false;
        window.createImageBitmap = async (file) => {
          const image = await decode(file);
          await released;
          setTimeout(() => (window.shrunk = true));
          return image;
        };
        """);
  }
}
