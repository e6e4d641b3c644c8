package harrow.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** A draft is in one box at a time, and its photo is never dropped without a word. */
class DraftsIT extends AtAScriptedNode {
  @Test
  void aDraftIsPostedOnceThoughSendIsPressedInEveryTabAndAfterReloads() throws Exception {
    phone.type("go");
    String first = phone.tab();
    String second = phone.openTab(served.url());
    for (String tab : List.of(second, first, second, first)) {
      phone.switchTo(tab).type(Keys.ENTER);
      phone.reload();
    }
    phone.say("the end");

    assertThat(node.nextSend().get("text").asText()).isEqualTo("go");
    assertThat(node.nextSend().get("text").asText()).isEqualTo("the end");
  }

  @Test
  void aDraftThatWasClearedDoesNotReturn() {
    phone.type("wrong");
    String first = phone.tab();
    String second = phone.openTab(served.url());
    for (String tab : List.of(second, first)) {
      phone.switchTo(tab).type(Keys.chord(Keys.CONTROL, "a"), Keys.BACK_SPACE);
      phone.reload();
      phone.headline("All 3");
      assertThat(phone.draft()).isEmpty();
    }
  }

  @Test
  void aDuplicatedTabDoesNotGetACopyOfTheDraft() {
    phone.type("go");
    Object memory = phone.run("return JSON.stringify(sessionStorage)");
    String first = phone.tab();
    phone.openTab(served.url() + "icon.svg");
    phone.run("Object.assign(sessionStorage, JSON.parse(arguments[0]))", memory);
    phone.open(served.url()).headline("All 3");

    assertThat(phone.draft()).isEmpty();
    assertThat(phone.switchTo(first).draft()).isEqualTo("go");
  }

  @Test
  void aDraftThatAnEarlierVersionKeptInItsTabIsThereOnce() {
    phone.run(
        """
        for (const [ending, value] of [["", "half a line"], ["/urgent", "yes"]]) {
          sessionStorage.setItem("harrow1/draft/ana//ops" + ending, value);
          localStorage.setItem("harrow1/draft/ana//ops 1234" + ending, value);
        }
        localStorage.setItem("harrow1/draft/ana//ops 0000", "a closed tab's");
        """);
    phone.reload();
    phone.type(Keys.ENTER);
    assertThat(node.nextSend().get("text").asText()).isEqualTo("[urgent] half a line");
    phone.reload();
    phone.type(Keys.ENTER);
    assertThat(node.nextSend().get("text").asText()).isEqualTo("a closed tab's");
    phone.reload();
    phone.headline("All 3");
    assertThat(phone.draft()).isEmpty();
  }

  @Test
  void aDraftThatAnEarlierVersionKeptOnlyInItsTabIsStillThere() {
    phone.run("sessionStorage.setItem('harrow1/draft/ana//ops', 'half a line')");
    phone.reload();
    phone.headline("All 3");
    assertThat(phone.draft()).isEqualTo("half a line");
  }

  @Test
  void aPhotoThatIsBeingPreparedOutlastsAReload() throws Exception {
    startKeeping();
    holdPhotosBack();
    choosePhoto();
    awaitOriginals(1);
    phone.reload();

    Await.until("the photo", () -> phone.texts("#attached img"), found -> found.size() == 1);
    awaitOriginals(0);
  }

  @Test
  void aLineThatWasSentWithSuchAPhotoGoesWithItAfterAReload() throws Exception {
    startKeeping();
    holdPhotosBack();
    choosePhoto();
    phone.say("the wound");
    assertThat(phone.draft()).isEmpty();
    phone.row("the wound", "Its photo is being prepared.");
    awaitOriginals(1);
    phone.reload();

    JsonNode upload = node.nextSend();
    assertThat(upload.get("op").asText()).isEqualTo("upload");
    node.tell("uploaded", "'ref':" + upload.get("ref"));
    assertThat(node.nextSend().get("text").asText()).isEqualTo("the wound");
  }

  @Test
  void aPhotoThatAReloadCameTooSoonForIsSaidToBeLost() throws Exception {
    startKeeping();
    holdPhotosBack();
    phone.run("indexedDB.open = () => ({})");
    choosePhoto();
    phone.say("the wound");
    choosePhoto();
    phone.reload();

    phone.shows("#attached", "The photo was lost");
    phone.row("the wound", "Not sent", "The photo was lost");
    phone.say("the ford");
    phone.shows("#problem", "Not sent: choose the photo again");
    assertThat(node.sends).isEmpty();
    phone.press("Send without it");
    assertThat(node.nextSend().get("text").asText()).isEqualTo("the wound");
  }

  @Test
  void aFileThatIsNoPictureIsRefusedInItsOwnDraft() throws Exception {
    startKeeping();
    phone.element("photo").sendKeys(Files.writeString(directory.resolve("a.png"), "a").toString());
    phone.shows("#attached", "not a picture", "Remove");
  }

  @Test
  void aDraftThatCannotBeSavedSaysSo() {
    phone.run("Storage.prototype.setItem = () => { throw new Error('full'); }");
    phone.type("long report");
    phone.sees("footer p", "a reload would lose this draft");
  }

  @Test
  void halfAnEmojiDoesNotStopALine() {
    phone.type("help ");
    phone.run("text.value += String.fromCharCode(0xd83d); text.dispatchEvent(new Event('input'))");
    phone.type(Keys.ENTER);
    assertThat(node.nextSend().get("text").asText()).isEqualTo("help \uFFFD");
  }

  private static void awaitOriginals(long count) {
    String counting =
        """
        return new Promise((resolve) => {
          indexedDB.open("harrow1/").onsuccess = ({ target: { result } }) => {
            const request = result.transaction("originals").objectStore("originals").count();
            request.onsuccess = () => resolve(request.result);
          };
        });
        """;
    Await.until("the originals", () -> phone.run(counting), Long.valueOf(count)::equals);
  }
}
