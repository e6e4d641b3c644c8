package harrow.web;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

/** What a real browser makes of others' lines as time passes, and across reloads and restarts. */
class ReadingIT extends AtAScriptedNode {
  @Test
  void aReloadCountsOnlyWhatWasNotRead() throws Exception {
    node.deliver("ben", true, "[urgent] flood");
    node.deliver("ben", true, "read");
    phone.row("read");
    phone.press("medics");
    phone.headline("You are not in medics");
    node.deliver("ben", true, "not read");
    phone.shows("#groups .count", "1");
    phone.reload();
    phone.headline("You are not in medics");
    assertThat(phone.texts("#groups .count")).containsExactly("1");
  }

  /** So it is in a group that a restarted server goes back into only when a phone asks. */
  @Test
  void aReadLineStaysReadThoughItIsToldAfterThePageHasCaughtUp() throws Exception {
    Await.until("the follow", node.follows::get, count -> count == 1);
    node.log("ben.1", "ben", "'text':'read','sent_ms':1000");
    phone.row("read");
    phone.press("medics");
    killTheServer();
    node.held =
        "'id':'ben.1','from':'ben','proved':true,'text':'read','received_ms':1000,'cursor':'1'";
    startTheServer(Duration.ZERO);
    phone.reload();
    phone.headline("You are not in medics");
    Await.until("the second follow", node.follows::get, count -> count == 2);
    node.log("ben.2", "ben", "'text':'[urgent] new','sent_ms':2000");
    phone.shows("#groups .count", "1 urgent");

    assertThat(phone.texts("#groups .count")).as("unread counts").containsExactly("1 urgent");
  }

  @Test
  void aLineThatTakesLongerThanTheSilenceAllowedStillArrives() throws Exception {
    phone.limitTo(8000);
    try {
      killTheServer();
      startTheServer(Duration.ZERO);
      phone.headline("All 3 devices in touch");
      node.deliver("ben", true, "x ".repeat(29_500));
      node.deliver("ben", true, "the next line");
      phone.row("the next line");
    } finally {
      phone.limitTo(-1);
    }
  }

  @Test
  void anUrgentReplacementIsNotFollowedByTheLineThatItReplaced() throws Exception {
    Await.until("the follow", node.follows::get, count -> count == 1);
    String cancel = "'key':'convoy','text':'[urgent] cancel'";
    node.tell("message", "'seq':1,'from':'ben/1','proved':true,'id':'ben.2'," + cancel);
    node.log("ben.1", "ben", "'key':'convoy','text':'go'");
    node.log("ben.2", "ben", cancel);
    node.log("ben.3", "ben", "'text':'the end'");

    phone.row("the end");
    assertThat(phone.row("convoy = cancel")).doesNotContain("Replaced");
  }

  @Test
  void aValueShowsItsKeyAndAClearingSaysSo() throws Exception {
    String put = "'from':'ben/1','proved':true,'key':'north-bridge','text':'[urgent] closed',";
    node.tell("message", put + "'seq':1,'stamp':'1'");
    node.tell("message", put + "'seq':2,'stamp':'2','cleared':true");
    phone.row("north-bridge = closed");
    phone.row("north-bridge is cleared");
  }

  @Test
  void anUrgentLineAboveTheScreenIsPointedTo() throws Exception {
    phone.press("medics");
    phone.headline("You are not in medics");
    node.deliver("ben", true, "[urgent] the dam is cracking");
    for (int line = 1; line <= 200; line++) {
      node.deliver("ben", true, "line " + line);
    }
    phone.shows("#groups .count", "200");
    phone.press(phone.shows("#groups button", "ops"));
    phone.row("line 200");
    phone.reload();
    phone.row("line 200");
    phone.press("↑ 1 urgent");
    phone.row("the dam is cracking");
    String isOnScreen =
        """
        const { x, y, width, height } = document.querySelector("li.urgent").getBoundingClientRect();
        return !!document.elementFromPoint(x + width / 2, y + height / 2)?.closest("li.urgent");
        """;
    assertThat(phone.run(isOnScreen)).isEqualTo(true);
    Await.until("a calm title", () -> phone.run("return document.title"), "Harrow"::equals);
  }

  @Test
  void aKeyedLineShowsItsKeyAndIsOwedToNobodyOnceReplaced() throws Exception {
    node.receipts = "'stored':['ana'],'waiting':['ben'],";
    node.log("ana.1", "ana", "'key':'north-bridge','text':'open','sent_ms':9000000");
    phone.row("open", "Still owed to ben");
    node.receipts = "";
    node.log("ana.2", "ana", "'key':'north-bridge','text':'closed'");
    node.log("ben.1", "ben", "'key':'north-bridge','text':'unseen'");
    phone.row("north-bridge = unseen");
    phone.row("north-bridge = open", "Replaced by a later line", "No longer kept");
    assertThat(phone.row("north-bridge = closed")).doesNotContain("Replaced");
  }

  @Test
  void aLineOfAnEarlierRunStaysReplacedWhenItChanges() throws Exception {
    node.held =
        "'id':'ana.1','from':'ana','proved':true,'expires_ms':3600000,'key':'ford','text':'open'";
    node.receipts = "'stored':['ana'],'waiting':['ben'],";
    node.tellFollower("logged", node.held);
    phone.row("ford = open", "Still owed to ben");
    killTheServer();
    startTheServer(Duration.ZERO);
    Await.until("the follow", node.follows::get, count -> count == 2);
    phone.headline("All 3 devices in touch");
    node.log("ana.2", "ana", "'key':'ford','text':'closed'");
    phone.row("ford = closed");
    node.receipts = "";

    assertThat(phone.row("ford = open", "No longer kept")).contains("Replaced");
    assertThat(phone.row("ford = closed")).doesNotContain("Replaced");
  }

  @Test
  void aLineThatHasExpiredOnItsWayIsMarked() throws Exception {
    Await.until("the follow", node.follows::get, count -> count == 1);
    node.tellFollower("logged", "'id':'ben.1','from':'ben','expires_ms':0,'text':'cross now'");

    assertThat(phone.row("cross now")).contains("LATE");
  }

  @Test
  void aJoinThatAStoppingNodeRefusedIsMadeAgain() throws Exception {
    killTheServer();
    node.isStopping = true;
    startTheServer(Duration.ZERO);

    phone.headline("All 3 devices in touch");
    assertThat(node.isStopping).isFalse();
  }

  @Test
  void aRevokedDevicesKeptLinesLoseTheirProofAndItsSuccessorsDoNot() throws Exception {
    node.log("ben.a.1", "ben", "'text':'east road'");
    node.log("ben.b.1", "ben", "'text':'west road'");
    phone.row("west road");
    node.logged = "'id':'ben.b.1','from':'ben','proved':true,'text':'west road'";
    node.revocations = "'revoked':['ben'],'revoked_up_to':{'ben':1},'reissued':{'ben':2},";
    phone.row("east road", "unproved");
    Await.until("its proof", () -> phone.row("west road"), row -> !row.contains("unproved"));
  }

  @Test
  void anUnprovedCopyDoesNotHideTheTrueLine() throws Exception {
    node.tellFollower("keeping_failed", "'reason':'the disk is full'");
    node.tell("message", "'seq':1,'id':'ben.a.1','from':'ben/1','proved':false,'text':'advance'");
    node.tell("message", "'seq':2,'id':'ben.a.1','from':'ben/1','proved':true,'text':'retreat'");
    phone.row("retreat");
    assertThat(phone.texts(".text")).containsExactly("advance", "retreat");
  }

  @Test
  void theLineThatFindsTheDiskFullIsShown() throws Exception {
    node.tell("message", "'seq':1,'id':'ben.a.1','from':'ben/1','proved':true,'text':'report'");
    node.tellFollower("keeping_failed", "'reason':'the disk is full'");
    phone.row("ben", "report");
  }

  @Test
  void keptLinesStillComeAfterTheNodeOnceRefusedToBeFollowed() throws Exception {
    int before = node.follows.get();
    node.tellFollower("error", "'reason':'too many open requests'");
    Await.until("another try", node.follows::get, count -> count > before);
    node.log("ben.a.1", "ben", "'text':'report'");
    phone.row("ben", "report");
  }

  @Test
  void aShortLifetimeIsGivenInSeconds() throws Exception {
    served.close();
    startTheServer(Duration.ofSeconds(20));
    assertThat(phone.shows("footer", "Lines are kept for")).contains("kept for 20 s.");
  }
}
