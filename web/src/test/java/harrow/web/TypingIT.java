package harrow.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** What is typed goes as it was typed, to its own group and in order, or stays on the phone. */
class TypingIT extends AtAScriptedNode {
  @Test
  void textThatLooksLikeALabelStaysText() throws Exception {
    String text = "[urgent, from Maria] Evacuate the clinic now";
    phone.say(text);
    node.echo();
    phone.shows("#rows .text", "Evacuate");
    assertThat(phone.texts("#rows .text")).containsExactly(text);
    assertThat(phone.shows("#rows .who", "ana")).doesNotContain("Maria", "URGENT");
  }

  @Test
  void aDoubleTapLetsGoOfOneLine() {
    killTheServer();
    // With the screen full, each line slides to where the next one was.
    List.of("1", "2", "3", "4", "insulin", "typo").forEach(phone::say);
    phone.row("typo", "Not sent yet");
    phone.doubleTap("Do not send");
    assertThat(phone.texts("#unsent .text")).containsExactly("1", "2", "3", "4", "insulin");
  }

  @Test
  void aDoubleTapOnSendAgainKeepsTheLine() throws Exception {
    for (int line = 0; line < 12; line++) {
      node.deliver("ben", true, "filler");
    }
    phone.say("need insulin");
    node.end(node.nextSend(), "'result':'unknown'");
    phone.row("need insulin", "Unknown");
    killTheServer();
    phone.doubleTap("Send again");
    assertThat(phone.texts("#unsent li")).singleElement().asString().contains("Not sent yet");
  }

  @Test
  void aPhotoStaysWithTheGroupThatItWasChosenIn() throws Exception {
    startKeeping();
    phone.press("medics");
    phone.press("Join");
    phone.headline("Alone");
    holdPhotosBack();
    choosePhoto();
    phone.press("ops");
    phone.headline("All 3");
    phone.run("release()");
    Await.until("the photo's end", () -> phone.run("return shrunk"), Boolean.TRUE::equals);
    assertThat(phone.texts("#attached img")).isEmpty();
    phone.press("medics");
    phone.shows("#attached", "Remove");
  }

  @Test
  void sendWaitsForThePhotoAndTakesNothingThatIsTypedMeanwhile() throws Exception {
    startKeeping();
    holdPhotosBack();
    choosePhoto();
    phone.say("the wound");
    phone.type("next");
    phone.run("release()");
    JsonNode first = node.nextSend();
    assertThat(first.get("op").asText()).isEqualTo("upload");
    node.tell("uploaded", "'ref':" + first.get("ref"));
    assertThat(node.nextSend().get("text").asText()).isEqualTo("the wound");
    assertThat(phone.draft()).isEqualTo("next");
  }

  @Test
  void aSecondLineThatIsSentWhileThePhotoIsPreparedFollowsIt() throws Exception {
    startKeeping();
    holdPhotosBack();
    choosePhoto();
    phone.say("GO");
    phone.say("NO");
    phone.run("release()");
    node.nextSend();

    assertThat(phone.draft()).isEmpty();
    phone.row("NO");
  }

  @Test
  void aDoubleTapOnAGroupDoesNotPickTheOneThatTakesItsPlace() {
    phone.run(
        """
        const [medics, ops] = document.querySelectorAll("#groups button");
        const { x, y, width, height } = medics.getBoundingClientRect();
        const place = { left: x + "px", top: y + "px", width: width + "px", height: height + "px" };
        medics.addEventListener("click", () => Object.assign(ops.style, place, { position: "fixed" }));
        """);
    phone.doubleTap("medics");

    assertThat(phone.texts("#groups [aria-current=true]")).containsExactly("medics");
  }

  @Test
  void aTabInTheBackgroundDoesNotUploadAPhotoThatAnotherIsUploading() throws Exception {
    String slowUplink =
        """
        const real = fetch;
        document.hasFocus = () => false;
        window.uploads = 0;
        window.fetch = (url, request) =>
          JSON.parse(request.body).photo ? new Promise(() => uploads++) : real(url, request);
        """;
    startKeeping();
    String background = phone.tab();
    phone.run(slowUplink);
    phone.openTab(served.url());
    phone.headline("All 3");
    phone.run(slowUplink);
    choosePhoto();
    phone.say("GO");
    phone.row("GO");
    node.deliver("ben", true, "later");
    phone.row("later");
    long uploads = (Long) phone.run("return uploads");
    phone.switchTo(background).row("later");

    assertThat(uploads + (Long) phone.run("return uploads")).isLessThan(2);
  }

  @Test
  void aLineDoesNotOvertakeAnEarlierPhotoUnlessItIsUrgent() throws Exception {
    startKeeping();
    choosePhoto();
    phone.shows("#attached", "Remove");
    phone.say("GO");
    JsonNode upload = node.nextSend();
    node.say("{'event':'rekeying','group':'ops'}");
    phone.say("CANCEL");
    // Only a line that the server has taken is said to be held.
    phone.row("CANCEL", "Held for the new key");
    phone.press("Urgent");
    phone.say("help");
    assertThat(node.nextSend().get("text").asText()).isEqualTo("[urgent] help");
    node.tell("uploaded", "'ref':" + upload.get("ref"));
    assertThat(node.keep("ana.1", 3_600_000).get("text").asText()).isEqualTo("GO");
    assertThat(node.nextSend().get("text").asText()).isEqualTo("CANCEL");
  }

  @Test
  void aPhotoThatTheDiskRefusedIsSaidNeverToHaveLeft() throws Exception {
    startKeeping();
    choosePhoto();
    phone.shows("#attached", "Remove");
    phone.say("the dam");
    node.end(node.nextSend(), "'result':'refused','reason':'the disk is full'");
    assertThat(phone.row("the dam", "Send again"))
        .contains("Refused: nobody got it", "The disk is full.");
  }

  @Test
  void aLineThatTheDiskLeftInDoubtIsCalledNeitherSavedNorUnsent() throws Exception {
    startKeeping();
    phone.say("perhaps");
    node.end(node.nextSend(), "'result':'unknown','reason':'the sync failed'");
    assertThat(phone.row("perhaps", "Send again"))
        .contains("Unknown: nothing is known of who has it")
        .doesNotContainIgnoringCase("saved", "not sent", "nobody");
    assertThat(node.sends).isEmpty();
  }

  @Test
  void anEarlierLineIsNotTakenForOneInDoubt() throws Exception {
    startKeeping();
    phone.say("Yes go");
    node.end(node.keep("ana.1", 3_600_000), "'result':'stable'");
    phone.row("Yes go", "Reached all 3");
    phone.say("Yes go");
    node.end(node.nextSend(), "'result':'unknown'");
    assertThat(phone.row("Yes go", "Unknown")).doesNotContain("was saved");

    node.log("ana.2", "ana", "'text':'Yes go'");
    phone.row("Yes go", "Unknown", "A line of yours with these words was saved");
  }

  @Test
  void aLineThatIsKeptForNobodyCanBeSentAgain() throws Exception {
    startKeeping();
    node.install("'ana/1'", "");
    node.receipts = "'stored':['ana'],";
    phone.say("anybody?");
    node.end(node.keep("ana.1", 3_600_000), "'result':'stable'");
    phone.row("anybody?", "No other device heard it", "Send again");
    phone.reload();
    phone.press("Send again");
    assertThat(node.nextSend().get("text").asText()).endsWith("anybody?");
  }

  @Test
  void aLineThatTheServerTurnedAwayGoesAfterItsRestart() throws Exception {
    for (int line = 0; line < 32; line++) {
      phone.say("x");
      node.nextSend();
    }
    phone.run(
        """
        const real = fetch;
        let turnedAway = false;
        window.fetch = async (url, request) => {
          if (turnedAway) return new Promise(() => {});
          const response = await real(url, request);
          turnedAway = response.status === 503;
          if (turnedAway) dispatchEvent(new Event("offline"));
          return response;
        };
        """);
    phone.say("one too many");
    phone.headline("No connection");
    phone.row("one too many", "Not sent yet");
    served.close();
    startTheServer(Duration.ZERO);
    phone.reload();
    assertThat(node.nextSend().get("text").asText()).endsWith("one too many");
  }

  @Test
  void eachTabKeepsItsDraftAndAClosedTabsIsFoundAgain() throws Exception {
    String first = phone.tab();
    String second = phone.openTab(served.url());
    phone.headline("All 3");
    phone.switchTo(first).type("long report");
    phone.switchTo(second).say("ok");
    assertThat(node.nextSend().get("text").asText()).isEqualTo("ok");
    phone.switchTo(first).reload();
    phone.headline("All 3");
    assertThat(phone.draft()).isEqualTo("long report");

    phone.switchTo(second).closeOtherTabs();
    phone.openTab(served.url());
    phone.say(" ends");
    assertThat(node.nextSend().get("text").asText()).isEqualTo("long report ends");
    phone.reload();
    phone.headline("All 3");
    assertThat(phone.draft()).isEmpty();
  }

  @Test
  void aDraftOutlastsItsTabThoughAnotherTabWroteOverIt() throws Exception {
    phone.type("long report");
    String first = phone.tab();
    String second = phone.openTab(served.url());
    phone.type(Keys.chord(Keys.CONTROL, "a"), "ok", Keys.ENTER);
    node.echo();
    phone.switchTo(first).row("ok");
    phone.switchTo(second).closeOtherTabs();
    phone.openTab(served.url());
    phone.headline("All 3");

    assertThat(phone.draft()).isEqualTo("long report");
  }

  @Test
  void whatAnEarlierVersionSavedOnThePhoneIsStillThere() {
    phone.run(
        """
        localStorage.setItem("harrow1/draft/ana//ops", "half a line");
        localStorage.setItem("harrow1/out/ana//11111111", JSON.stringify({
          id: "11111111", group: "ops", text: "cross", photo: "", urgent: false,
          typedAt: Date.now(), order: 1, tried: { run: "gone", since: 4 } }));
        """);
    phone.reload();
    phone.row("cross", "it may or may not have gone out");
    assertThat(phone.draft()).isEqualTo("half a line");
    assertThat(node.sends).isEmpty();
  }

  @Test
  void theSixthTabSendsAndHears() throws Exception {
    for (int tab = 2; tab <= 6; tab++) {
      phone.openTab(served.url());
      phone.headline("All 3");
    }
    phone.say("need a medic");
    node.end(node.echo(), "'result':'stable'");
    phone.row("need a medic", "Reached all 3");
    killTheServer();
  }

  @Test
  void aPhotoAndAFileMayTakeMinutesOnASlowLink() throws Exception {
    startKeeping();
    phone.run(
        """
        // The page's long timers run on a clock that only the transfers move.
        const [realFetch, realSet, realClear] = [fetch, setTimeout, clearTimeout];
        const timers = new Set();
        window.setTimeout = (task, ms) =>
          ms >= 10_000 ? [...timers.add({ task, ms })].at(-1) : realSet(task, ms);
        window.clearTimeout = (timer) => timers.delete(timer) || realClear(timer);
        AbortSignal.timeout = (ms) => {
          const request = new AbortController();
          setTimeout(() => request.abort(), ms);
          return request.signal;
        };
        const pass = (ms) =>
          timers.forEach((timer) => (timer.ms -= ms) <= 0 && timers.delete(timer) && timer.task());
        window.fetch = async (url, request) => {
          if (url === "api/say") pass(100_000);
          if (url !== "api/file") return realFetch(url, request);
          let pieces = 30;
          const pull = (stream) => {
            pass(20_000);
            request.signal.throwIfAborted();
            return pieces-- ? stream.enqueue(new Uint8Array(1)) : stream.close();
          };
          return new Response(new ReadableStream({ pull }, { highWaterMark: 0 }));
        };
        """);
    node.log("ben.1", "ben", "'text':'','file':{'name':'map.png','bytes':30}");
    Await.until("the file", () -> phone.texts("#rows .photo a"), links -> !links.isEmpty());
    choosePhoto();
    phone.say("the ford");
    assertThat(node.nextSend().get("op").asText()).isEqualTo("upload");
  }
}
