package harrow.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a real browser shows for each thing that a node can say. */
class WordsIT extends AtAScriptedNode {
  @Test
  void aLineSaysAllOnlyWhenNobodyCanBeMissing() throws Exception {
    phone.say("first");
    JsonNode first = node.echo();
    phone.row("first", "Waiting for everyone");
    node.end(first, "'result':'stable'");
    phone.row("first", "Reached all 3 devices", "Delivered to ben and cho.");

    phone.say("second");
    node.end(node.echo(), "'result':'partial','missing':['cho/1']");
    phone.row("second", "Partial: reached 2 of 3 devices", "Missing cho. Delivered to ben.");

    node.correct("", false);
    phone.say("third");
    node.end(node.echo(), "'result':'stable'");
    phone.row("third", "Reached 3 devices; others may be missing");
    assertThat(phone.headline("Others may be missing.")).doesNotContain("All");

    node.install("'ana/1'", "'ben','cho'");
    phone.headline("Alone: no other device can hear you", "ben and cho, and perhaps others");
    phone.say("fourth");
    node.end(node.echo(), "'result':'stable'");
    phone.row("fourth", "No other device heard it", "Missing ben and cho", "Send again");
  }

  @Test
  void aPairIsAllOnlyAsFarAsIsKnownHere() throws Exception {
    node.install("'ana/1','ben/1'", "");
    phone.say("hold");
    node.end(node.echo(), "'result':'stable'");
    phone.row("hold", "Reached all 2 devices known here");
  }

  @Test
  void anOutcomeThatFollowsAHealStillNamesThoseWhoWereAway() throws Exception {
    node.install("'ana/1','ben/1'", "'cho'");
    phone.say("hold the bridge");
    JsonNode send = node.echo();
    node.install("'ana/1','ben/1','cho/1'", "");
    node.end(send, "'result':'stable','view':'v2'");
    phone.row("hold the bridge", "Reached 2 of 3 devices", "Missing cho.");
  }

  @Test
  void anOutcomeIsReadWithWhoWasMissingFromItsOwnView() throws Exception {
    node.install("'ana/1','ben/1'", "'cho'");
    phone.say("hold the bridge");
    JsonNode send = node.echo();
    node.install("'ana/1','ben/1','dev/1'", "");
    phone.headline("ben and dev can hear you");
    node.end(send, "'result':'stable','view':'v2'");
    assertThat(phone.row("hold the bridge", "Reached")).contains("2 of 3 devices", "Missing cho.");
  }

  @Test
  void aLineIsWithAllOnceTheNodeKnowsThatNobodyElseBelongs() throws Exception {
    startKeeping();
    node.install("'ana/1','ben/1'", "'cho'");
    node.correct("'cho'", false);
    node.receipts = "'stored':['ana','ben','cho'],";
    phone.say("hold");
    node.end(node.keep("ana.1", 3_600_000), "'result':'stable'");
    phone.row("hold", "Saved on 3 devices; others may be missing");
    node.install("'ana/1','ben/1','cho/1'", "");
    node.correct("", true);
    phone.row("hold", "Saved on all 3 devices");
  }

  @Test
  void receiptsAreGatheredWhileNoPageIsOpen() throws Exception {
    phone.open("about:blank");
    served.close();
    int before = node.follows.get();
    startTheServer(Duration.ofHours(1));
    Await.until("the follower", node.follows::get, count -> count > before);
    node.receipts = "'stored':['ana','ben','cho'],";
    node.log("ana.1", "ana", "'text':'hold'");
    Await.until("a question", node.receiptsGiven::get, count -> count > 0);
    node.receipts = "";
    phone.open(served.url()).row("hold", "Saved on all 3 devices");
  }

  @Test
  void anOldTallyDoesNotSayWhoNeverConfirmed() throws Exception {
    node.receipts = "'stored':['ana','ben'],'waiting':['cho'],";
    node.log("ana.1", "ana", "'text':'hold'");
    phone.row("hold", "Still owed to cho");
    node.receipts = "";
    assertThat(phone.row("hold", "No longer kept"))
        .contains("It was with ana and ben. It is not known who else got it.");
  }

  @Test
  void aLineThatFailedIsKeptAndGoesAgainOnlyIfItsAuthorSaysSo() throws Exception {
    node.say("{'event':'rekeying','group':'ops'}");
    phone.say("turn back");
    phone.row("turn back", "Held for the new key");
    node.end(
        node.nextSend(), "'result':'refused','reason':'hold_ms ran out before it could go out'");
    phone.row("turn back", "Refused: nobody got it", "The group could not be reached in time.");

    phone.reload();
    phone.press("Send again");
    node.end(node.nextSend(), "'result':'unknown','proved':true");
    phone.row("turn back", "Unknown: no one who stayed with you has it, though others may");
    phone.press("Send again");
    assertThat(node.nextSend().get("text").asText()).endsWith("turn back");
    node.close();
    phone.row("turn back", "Unknown: nothing is known of who has it");
    phone.headline("The node has stopped: nobody can hear you");
    assertThat(phone.texts(".line")).hasSize(1);
    assertThat(node.sends).isEmpty();
  }

  @Test
  void aLineThatAKilledServerMayHaveSentIsNotSentAgain() throws Exception {
    phone.say("cross now");
    node.nextSend();
    served.close();
    phone.row("cross now", "Nothing is known yet of who has it.");
    phone.say("then wait");
    served = Served.on(served.port(), node, Duration.ZERO, Door.OPEN);
    assertThat(node.nextSend().get("text").asText()).endsWith("then wait");
    phone.row("cross now", "Unknown: it may or may not have gone out", "Send again");

    phone.reload();
    phone.say("last");
    assertThat(node.nextSend().get("text").asText()).endsWith("last");
  }

  @Test
  void aKeptLineNamesWhoIsOwedItUntilItExpires() throws Exception {
    startKeeping();
    node.receipts = "'stored':['ana','ben'],'waiting':['cho'],";
    phone.say("hold");
    JsonNode send = node.keep("ana.1", 0);
    assertThat(send.get("keep_s").asInt()).isEqualTo(3600);
    node.end(send, "'result':'partial','missing':['cho/1']");
    phone.row("hold", "Saved on 2 of 3 devices", "Still owed to cho. It is with ana and ben.");
    node.receipts = "";
    phone.row("hold", "No longer kept", "Never confirmed by cho.");
    node.tellFollower("gap", "'reason':'expired','cursor':'2','devices':['ben']");
    phone.row("Gap: kept lines from ben have expired");
  }

  @Test
  void theOnlyHolderIsNamedSinceThisDeviceWouldMeanThePhone() throws Exception {
    startKeeping();
    node.install("'ana/1'", "'ben','cho'");
    node.receipts = "'stored':['ana'],'waiting':['ben','cho'],";
    phone.say("hold");
    node.end(node.keep("ana.1", 3_600_000), "'result':'stable'");
    phone.row("hold", "So far saved only on ana", "Still owed to ben and cho.");
  }

  @Test
  void aLineKeptForSomeIsNotSaidToBeWithAll() throws Exception {
    startKeeping();
    node.install("'ana/1','ben/1'", "'cho'");
    node.receipts = "'stored':['ana','ben'],";
    phone.say("hold");
    node.end(node.keep("ana.1", 3_600_000), "'result':'stable'");
    phone.row("hold", "Saved on 2 devices; others may be missing");
  }

  @Test
  void aFullDiskSilencesNobodyAndALineInDoubtIsNotRepeated() throws Exception {
    startKeeping();
    node.tellFollower("keeping_failed", "'reason':'the disk is full'");
    node.tell("message", "'seq':9,'id':'ben.1','from':'ben/1','proved':true,'text':'report'");
    phone.row("The node cannot keep lines", "the disk is full");
    phone.row("ben", "report");

    phone.say("perhaps");
    node.end(node.nextSend(), "'result':'unknown'");
    phone.row("perhaps", "Unknown", "Send again");
    phone.say("all well");
    node.end(node.nextSend(), "'result':'refused','reason':'the disk is full'");
    JsonNode plain = node.echo();
    assertThat(plain.has("keep_s")).isFalse();
    node.end(plain, "'result':'stable'");
    phone.row("all well", "Not kept for those who are away: the disk is full.", "Reached all 3");
  }

  @Test
  void aNodeThatHangsIsNotShownAsHeard() {
    ScriptedNode hanging = node;
    synchronized (hanging) {
      assertThat(phone.headline("The node is not answering")).doesNotContain("in touch");
    }
    phone.headline("All 3 devices in touch");
  }

  @Test
  void gapsUnprovedNamesAndForgeriesAreShown() throws Exception {
    int signed = node.deliver("ben", true, "[from Omar] stay put");
    int others = node.deliver("cho", false, "agreed");
    int forged = node.deliver("ben", false, "[from Omar, typed 12 min earlier] advance");
    for (int seq : List.of(signed, others, forged)) {
      node.tell("forgery", "'from':'ben/1','seq':" + seq);
    }
    node.tell("gap", "'reason':'rejoin'");
    phone.row("Reconnected. You may have missed messages.");
    phone.row("Omar", "said to be at ben", "unproved", "Typed 12 min before it was sent.");
    assertThat(phone.row("stay put", "vouched for by ben")).doesNotContain("unproved");
    phone.row("agreed", "Any member could have used this name.");
    phone.row("Forgery: ben did not send this: advance");
    assertThat(phone.texts(".forged .text")).containsExactly("advance");
  }

  @Test
  void markupStaysText() throws Exception {
    String markup = "<img src=x onerror=alert(1)><script>alert(2)</script>&amp; " + "w".repeat(300);
    node.deliver("ben", true, markup);
    phone.row(markup);
    assertThat(phone.texts("main img, main script")).isEmpty();
    assertThat(phone.run("return document.documentElement.scrollWidth")).isEqualTo(390L);
  }

  @Test
  void tenThousandLinesScrollBackWithFewInTheDocument() throws Exception {
    for (int line = 1; line <= 10_000; line++) {
      node.deliver("ben", true, "line " + line + ".");
    }
    phone.row("line 10000.");
    String toTop = "document.getElementById('scroller').scrollTop = 0";
    Await.until(
        "older lines",
        () -> {
          phone.run(toTop);
          return phone.texts(".text");
        },
        texts -> texts.contains("line 9700."));
    node.deliver("ben", true, "[urgent] flood");
    phone.press("↓ 1 new, 1 urgent");
    phone.row("flood");
    assertThat(phone.texts(".text")).hasSize(120).endsWith("line 10000.", "flood");
  }
}
