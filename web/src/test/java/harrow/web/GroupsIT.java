package harrow.web;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** Only the person changes the group that Send will use, and the screen always names it. */
class GroupsIT extends AtAScriptedNode {
  private static final String LONG = "z-" + "northern-district-".repeat(3) + "boats";

  @Test
  void theLateAnswerToAJoinLeavesThePersonWhereTheyAre() {
    holdJoinsBack();
    phone.type("need ");
    phone.press("medics");
    phone.press("Join");
    phone.press("ops");
    phone.headline("All 3");
    phone.run("release()");
    Await.until("the answer", () -> phone.run("return answered"), Boolean.TRUE::equals);
    phone.awaitDrawing();
    phone.say("insulin");

    assertSent("ops", "need insulin");
  }

  @Test
  void aJoinIsShownToBeUnderWay() {
    holdJoinsBack();
    phone.press("medics");
    phone.press("Join");
    phone.headline("Joining medics…");
    phone.run("release()");
    phone.headline("Alone");
  }

  @Test
  void anotherTabsChoiceDoesNotMoveThisOneAtItsReload() {
    String first = phone.tab();
    phone.openTab(served.url());
    joinMedics();
    phone.switchTo(first).reload();
    phone.say("hold");

    assertSent("ops", "hold");
  }

  @Test
  void aReloadOnAServerThatHasDroppedTheGroupPutsNoOtherInItsPlace() throws Exception {
    joinMedics();
    phone.type("for medics");
    restartWithOnlyOps();
    phone.headline("This page does not offer you medics");
    phone.reload();
    phone.headline("This page does not offer you medics");
    phone.say(" only");

    phone.shows("#problem", "Not sent: you are not in medics.");
    assertThat(phone.draft()).isEqualTo("for medics only");
    assertThat(node.sends).isEmpty();
  }

  /** B2774. */
  @Test
  void aComplaintOfNotBeingInAGroupEndsWhenThePersonIs() throws Exception {
    phone.type("for ops");
    killTheServer();
    served = Served.on(served.port(), node, Duration.ZERO, Door.OPEN, List.of("medics"));
    phone.headline("This page does not offer you ops");
    phone.say(" only");
    phone.shows("#problem", "you are not in ops");

    killTheServer();
    startTheServer(Duration.ZERO);
    phone.headline("All 3");
    assertThat(phone.element("problem").isDisplayed()).isFalse();
  }

  @Test
  void aJoinByKeyboardEndsInTheBox() {
    joinMedics();
    phone.awaitDrawing();
    assertThat(phone.run("return document.activeElement.id")).isEqualTo("text");
  }

  @Test
  void escapeClosesTheFieldForAGroupsName() throws Exception {
    node.grants = "'ops','team-*'";
    killTheServer();
    startTheServer(Duration.ZERO);
    phone.press("+");
    phone.element("wanted").sendKeys("team", Keys.ESCAPE);
    phone.awaitDrawing();

    assertThat(phone.element("wanted").isDisplayed()).isFalse();
    assertThat(phone.run("return document.activeElement.id")).isEqualTo("plus");
  }

  @Test
  void aRestartedServersPageOffersOnlyItsOwnGroups() throws Exception {
    restartWithOnlyOps();
    phone.headline("All 3");
    assertThat(phone.texts("#groups button:not([hidden])")).containsExactly("ops");
  }

  @Test
  void aGroupThatIsNoLongerGrantedIsNoLongerOffered() {
    phone.press("medics");
    phone.sees("#join", "Join");
    node.grants = "'ops','fleet.valley'";
    phone.headline("This page does not offer you medics");
    assertThat(phone.element("join").isDisplayed()).isFalse();
    assertThat(phone.texts("#groups button:not([hidden])")).doesNotContain("fleet.valley");
  }

  @Test
  void aLineInDoubtCanBeDecidedThoughItsGroupIsGone() throws Exception {
    joinMedics();
    phone.say("cross now");
    node.nextSend();
    restartWithOnlyOps();
    phone.row("cross now", "it may or may not have gone out", "Let it go");
  }

  @Test
  void aNameThatIsBeingTypedOutlastsNewsOfTheShownGroup() throws Exception {
    phone.press("+");
    phone.element("wanted").sendKeys("med");
    node.tell("left", "'reason':'resigned'");
    phone.headline("You are out of ops");
    assertThat(phone.element("wanted").getDomProperty("value")).isEqualTo("med");
  }

  @Test
  void aQuickTapOnTheNeighbourCorrectsAWrongOne() throws Exception {
    joinMedics();
    node.deliver("ben", true, "[urgent] flood");
    phone.shows("#groups .count", "1 urgent");
    phone.tapTwice(phone.placeOf("ops", 0.1), phone.placeOf("medics", 0.9), 0.55);
    phone.say("hold");

    assertSent("medics", "hold");
  }

  @Test
  void noBadgeMovesATab() throws Exception {
    joinMedics();
    List<?> before = phone.placeOf("+", 0.5);
    node.deliver("ben", true, "[urgent] flood");
    phone.shows("#groups .count", "1 urgent");
    assertThat(phone.placeOf("+", 0.5)).isEqualTo(before);
  }

  @Test
  void amongManyGroupsTheOneInUseIsNamedAndOthersCallForAttention() throws Exception {
    node.grants = "'ops','air','boats','medics','water','sanitation','shelter','" + LONG + "'";
    phone.say("unheard");
    node.end(node.nextSend(), "'result':'unknown'");
    phone.press(LONG);
    phone.press("Join");
    phone.type("a draft");
    node.deliver("ben", true, "[urgent] flood");
    phone.reload();

    phone.sees("footer b", LONG);
    phone.sees("#groups [aria-current=true]", LONG);
    phone.sees("header .count", "1 urgent");
    phone.sees("header .count", "unsent");
    phone.element("all").click();
    phone.sees("#groups .count", "1 urgent");
    phone.element("text").sendKeys(Keys.ENTER);
    assertSent(LONG, "a draft");
  }

  private void assertSent(String group, String text) {
    JsonNode send = node.nextSend();
    assertThat(List.of(send.get("group").asText(), send.get("text").asText()))
        .containsExactly(group, text);
  }

  private void joinMedics() {
    phone.press("medics");
    phone.press("Join");
    phone.headline("Alone");
  }

  private void restartWithOnlyOps() throws Exception {
    killTheServer();
    served = Served.on(served.port(), node, Duration.ZERO, Door.OPEN, List.of("ops"));
  }

  private static void holdJoinsBack() {
    phone.run(
        """
        const real = fetch;
        const released = new Promise((resume) => (window.release = resume));
        window.answered = false;
        window.fetch = async (url, request) => {
          if (url !== "api/join") return real(url, request);
          await released;
          return real(url, request).finally(() => (window.answered = true));
        };
        """);
  }
}
