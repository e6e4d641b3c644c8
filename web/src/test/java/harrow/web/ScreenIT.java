package harrow.web;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.openqa.selenium.Keys;

/** At a phone's size, what is cut off or out of sight says so, in words that a person knows. */
class ScreenIT extends AtAScriptedNode {
  @Test
  void noPartOfALongLineIsHiddenInsideIt() throws Exception {
    node.deliver("ben", true, rows(27));
    phone.row("row 27");
    String hidden =
        "const t = document.querySelector('.text'); return t.scrollHeight - t.clientHeight";
    assertThat(phone.run(hidden)).isEqualTo(0L);
  }

  @Test
  void anUrgentLineThatIsTallerThanTheScreenIsPointedToAtItsBeginning() throws Exception {
    node.deliver("ben", true, "[urgent] " + rows(40));
    phone.press("↑ 1 urgent");
    phone.sees("li.urgent .who", "URGENT");
  }

  @Test
  void aLineThatBeginsAboveTheScreenSaysSo() throws Exception {
    node.deliver("ben", true, rows(40));
    phone.press("↑ Start of this line");
    phone.sees("#rows .who", "ben");
  }

  @Test
  void aDraftThatIsTallerThanItsBoxSaysSo() {
    phone.type("a", Keys.chord(Keys.SHIFT, Keys.ENTER).repeat(20), "b");
    phone.sees("footer .more", "↑ Scroll for more");
  }

  @Test
  void aRosterThatIsCutOffSaysSo() throws Exception {
    String others = IntStream.range(0, 90).mapToObj("'unit%d/1'"::formatted).collect(joining(","));
    node.install("'ana/1'," + others, "");
    phone.element("headline").click();
    phone.sees("#presence .more", "↓ Scroll for more");
  }

  @Test
  void aQuoteThatIsCutOffSaysSo() throws Exception {
    node.tell("forgery", "'from':'ben/1','seq':" + node.deliver("ben", false, "go ".repeat(90)));
    assertThat(phone.shows(".note", "did not send this")).endsWith("…");
  }

  @Test
  void aFailedLineAboveTheScreenIsPointedTo() throws Exception {
    phone.say("need insulin");
    node.end(node.echo(), "'result':'unknown'");
    for (int line = 0; line < 30; line++) {
      node.deliver("ben", true, "filler");
    }
    phone.press("↑ 1 unsent");
    phone.sees(".actions button", "Send again");
  }

  @Test
  void aTapThatIsTakenForHalfOfADoubleOneSaysSo() {
    killTheServer();
    IntStream.range(0, 6).forEach(line -> phone.say("line " + line));
    phone.row("line 5", "Not sent yet");
    phone.run("window.setTimeout = () => 0");
    phone.doubleTap("Do not send");
    String signs =
        "return [...document.querySelectorAll('button')].map((b) => getComputedStyle(b, '::after').content)";
    assertThat(String.valueOf(phone.run(signs))).containsOnlyOnce("Tap again");
  }

  @Test
  void aRefusalIsNeverInTheSocketsWords() throws Exception {
    phone.say("one");
    node.end(node.nextSend(), "'result':'refused','reason':'text is not Unicode; send it as data'");
    assertThat(phone.row("one", "Refused")).contains("broken character").doesNotContain("data");
    phone.say("two");
    node.end(node.nextSend(), "'result':'refused','reason':'some new_field is wrong'");
    assertThat(phone.row("two", "Refused")).contains("operator").doesNotContain("new_field");
    node.tellFollower("keeping_failed", "'reason':'the disk that holds the store /a/b.db is full'");
    phone.row("The node cannot keep lines", "the disk is full.");
    node.tell("left", "'reason':'resigned'");
    assertThat(phone.headline("You are out of ops")).contains("This device has left the group.");
  }

  private static String rows(int count) {
    return IntStream.rangeClosed(1, count).mapToObj("row %d"::formatted).collect(joining("\\n"));
  }
}
