package harrow.web;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.web.people.Person;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** A typed line never vanishes, goes unasked, or is said to be owed when it is not. */
class UnsentLinesIT extends AtAScriptedNode {
  private final Map<String, Person> invited = new ConcurrentHashMap<>();

  /** B2195. */
  @Test
  void anInvitationInOtherCapitalsFindsThePersonsLinesAndDraft() throws Exception {
    enterAs("Maria", "first");
    killTheServer();
    phone.say("the ford is out");
    phone.type("and the");
    phone.row("the ford is out", "Not sent yet");
    phone.open("about:blank");

    invited.clear();
    enterAs("maria", "second");

    assertThat(node.nextSend().get("text").asText()).endsWith("the ford is out");
    assertThat(phone.draft()).isEqualTo("and the");
  }

  /** B2196. */
  @Test
  void aPhotoWhoseConnectionFallsSilentIsTriedAgainAndHoldsUpNoLine() throws Exception {
    startKeeping();
    phone.run(
        """
        const [realFetch, realSet] = [fetch, setTimeout];
        window.setTimeout = (task, ms) => realSet(task, ms >= 10_000 ? ms / 30 : ms);
        let isFirst = true;
        window.fetch = (url, request) => {
          if (url !== "api/say" || !isFirst) return realFetch(url, request);
          isFirst = false;
          return new Promise((_, fail) => request.signal.addEventListener("abort", fail));
        };
        """);
    choosePhoto();
    phone.say("the ford");
    phone.say("is out");

    assertThat(node.nextSend().get("op").asText()).isEqualTo("upload");
    phone.row("is out", "Sending");
  }

  /** B2197. */
  @Test
  void aDeadLinkLeavesThePhoneItsInvitation() throws Exception {
    enterAs("Maria", "good");

    phone.open("about:blank").open(served.url() + "#t=old");
    phone.shows("footer", "You are Maria");
    phone.open("about:blank").open(served.url());
    phone.shows("footer", "You are Maria");
  }

  /** B2198. */
  @Test
  void aLineThatExpiresWhileTheServerIsDownIsNoLongerOwed() throws Exception {
    startKeeping();
    node.receipts = "'stored':['ana'],'waiting':['ben','cho'],";
    phone.say("hold");
    node.end(node.keep("ana.1", 3000), "'result':'partial','missing':['ben/1','cho/1']");
    phone.row("hold", "Still owed to ben and cho");

    killTheServer();
    startTheServer(Duration.ofHours(1));

    phone.row("hold", "No longer kept");
  }

  @Test
  void itsAuthorIsToldSoAfterAReloadToo() throws Exception {
    startKeeping();
    node.receipts = "'stored':['ana'],'waiting':['ben','cho'],";
    phone.say("hold");
    node.end(node.keep("ana.1", 3000), "'result':'partial','missing':['ben/1','cho/1']");
    phone.row("hold", "Still owed to ben and cho");

    killTheServer();
    phone.open("about:blank");
    startTheServer(Duration.ofHours(1));
    phone.open(served.url());

    phone.row("hold", "No longer kept");
    assertThat(phone.texts("#scroller li")).noneMatch(row -> row.contains("Gap"));
  }

  /** B2774. */
  @Test
  void aRestartedServerRepeatsNoGapOfKeptLines() throws Exception {
    String gap = "'reason':'expired','devices':['ben'],'cursor':'7'";
    Await.until("a follower", node.follows::get, follows -> follows == 1);
    node.tellFollower("gap", gap);
    phone.row("Gap: kept lines from ben have expired");

    startKeeping();
    Await.until("a follower", node.follows::get, follows -> follows == 2);
    node.tellFollower("gap", gap);
    node.log("ben.2", "ben", "'text':'later'");
    phone.row("later");

    assertThat(phone.texts("#scroller li")).filteredOn(row -> row.contains("Gap")).hasSize(1);
  }

  /** B2199. */
  @Test
  void aLineThatMeetsAWithdrawalWaitsForItsAuthor() throws Exception {
    enterAs("Maria", "first");
    killTheServer();
    phone.say("cross now");
    invited.clear();
    serveTheInvited();
    phone.headline("You need an invitation");

    enterAs("Maria", "second");
    phone.row("cross now", "Not sent", "Do not send");
    phone.say("wait");

    assertThat(node.nextSend().get("text").asText()).endsWith("wait");
  }

  /** B2541. Ben's tab is refused both while it is open and after a reload. */
  @Test
  void aWithdrawalStopsNoLineOfAnotherPersonOnThePhone() throws Exception {
    enterAs("Maria", "hers");
    String marias = phone.tab();
    invited.put("his", new Person("Ben", List.of()));
    String bens = phone.openTab(served.url() + "#t=his");
    phone.shows("footer", "You are Ben");
    phone
        .switchTo(marias)
        .run(
            """
            const realFetch = fetch;
            window.isHeld = true;
            window.fetch = (url, request) =>
              url === "api/say" && isHeld ? Promise.reject(new Error()) : realFetch(url, request);
            """);
    killTheServer();
    phone.say("the ford is out");
    phone.row("the ford is out", "Not sent yet");

    invited.remove("his");
    serveTheInvited();
    phone.switchTo(bens).headline("You need an invitation");
    phone.reload();
    phone.headline("You need an invitation");
    phone.switchTo(marias).run("window.isHeld = false");

    assertThat(node.nextSend().get("text").asText()).endsWith("the ford is out");
  }

  @Test
  void aLineWaitsForItsAuthorIfThePageIsOpenedOnlyAfterTheWithdrawal() throws Exception {
    enterAs("Maria", "first");
    killTheServer();
    phone.say("cross now");
    phone.row("cross now", "Not sent yet");
    phone.open("about:blank");
    invited.clear();
    serveTheInvited();
    phone.open(served.url()).headline("You need an invitation");

    enterAs("Maria", "second");
    phone.row("cross now", "Not sent", "Do not send");
  }

  private void enterAs(String name, String token) throws Exception {
    invited.put(token, new Person(name, List.of()));
    phone.open("about:blank");
    served.close();
    serveTheInvited();
    phone.open(served.url() + "#t=" + token).headline("All 3 devices in touch");
  }

  private void serveTheInvited() throws Exception {
    served =
        Served.on(
            served.port(), node, Duration.ZERO, token -> Optional.ofNullable(invited.get(token)));
  }
}
