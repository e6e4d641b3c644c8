package harrow.web;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.web.Programs.Job;
import java.awt.image.BufferedImage;
import java.nio.file.Path;
import javax.imageio.ImageIO;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Two browsers at two of the demo's twelve real nodes, whose link nftables cuts. */
@Timeout(400)
class SplitIT {
  @Test
  void twoPhonesTalkThroughASplitAndAHeal(@TempDir Path directory) throws Exception {
    try (Programs programs = new Programs(directory);
        Phone visitor = new Phone();
        Phone ana = new Phone();
        Phone hal = new Phone()) {
      Job demo = programs.start("harrow demo --web --listen 127.0.0.1:0");
      String url = demo.shows("http://\\S+/");
      ana.open(url + "ana/").headline("All 12 devices in touch");
      hal.open(url + "hal/").headline("All 12 devices in touch");
      ana.press("Urgent");
      ana.say("How many casualties?");
      ana.row("How many casualties?", "all 12 devices");
      assertThat(hal.row("ana", "URGENT", "How many casualties?")).doesNotContain("unproved");

      visitor.open(url).press("Cut the valley off");
      ana.headline("Split: 7 of 12", "Out of touch: hal, ida, jo, kim and lev.");
      hal.headline("Split: 5 of 12");
      Await.until("five strands", () -> hal.texts("#strands circle.good"), all -> all.size() == 5);
      assertThat(hal.texts("#strands circle.warn")).hasSize(7);
      hal.row("Split: lost touch with", "ana");
      hal.say("Nine, at the school.");
      hal.row("Nine, at the school.", "5 of 12", "owed to ana, ben, cho, dev, eli, fay and gus.");
      Path photo = directory.resolve("photo.png");
      ImageIO.write(
          new BufferedImage(3200, 2400, BufferedImage.TYPE_BYTE_GRAY), "png", photo.toFile());
      hal.element("photo").sendKeys(photo.toString());
      hal.shows("#attached", "Remove");
      hal.say("The landing field.");
      hal.row("The landing field.", "5 of 12");
      assertThat(ana.texts(".text")).doesNotContain("Nine, at the school.");

      visitor.press("Heal the link");
      ana.headline("All 12 devices in touch");
      ana.row("Merged: back in touch with", "hal");
      hal.headline("All 12 devices in touch");
      ana.row("hal", "LATE", "Nine, at the school.");
      hal.row("Nine, at the school.", "Saved on all 12 devices");
      hal.row("The landing field.", "Saved on all 12 devices");
      ana.row("hal", "LATE", "The landing field.");
      String width =
          "document.querySelector('.photo').scrollIntoView(); return document.querySelector('.photo img')?.naturalWidth";
      Await.until("the photo", () -> ana.run(width), Long.valueOf(1600)::equals);

      var family = demo.process().descendants().toList();
      demo.process().destroy();
      Await.until(
          "the nodes' end", () -> family, all -> all.stream().noneMatch(SplitIT::isRunning));
    }
  }

  /** A process that has ended, and that nobody has reaped, has no command. */
  private static boolean isRunning(ProcessHandle process) {
    return process.isAlive() && process.info().command().isPresent();
  }
}
