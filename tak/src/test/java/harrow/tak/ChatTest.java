package harrow.tak;

import static harrow.tak.Events.parse;
import static harrow.tak.Events.xml;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.KeptEvent;
import harrow.tak.CotParser.Malformed;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Chat that is missing brings a notice, and chat that has come brings none. */
class ChatTest extends PlayedGroup {
  private static KeptEvent gap(String author, String cursor) {
    return new KeptEvent.Expired("ops", List.of(author), cursor);
  }

  @Test
  void aGapFromBeforeTheStartIsToldAndIsTheSameLineAfterARestart() throws IOException {
    followers.get("").accept(gap("cy", "1"));
    List<String> news = ana.news();
    assertThat(news).singleElement().asString().contains("Some chat from cy has not come");
    pass(1000);

    killAndStart();
    assertThat(ana.news()).isEqualTo(news);
  }

  @Test
  void onlyTheGapsAfterTheBookmarkAreNew() throws IOException {
    followers.get("").accept(new KeptEvent.UpToDate("ops", "5"));
    pass(1000);
    killAndStart();

    followers.get("").accept(gap("shown", "5"));
    followers.get("").accept(gap("missed", "6"));
    followers.get("").accept(new KeptEvent.UpToDate("ops", "6"));
    assertThat(followers).containsOnlyKeys("5");
    followers.get("5").accept(gap("missed", "6"));
    assertThat(ana.news()).singleElement().asString().contains("from missed");
  }

  @Test
  void aDamagedBookmarkHidesNoGap() throws IOException {
    Files.writeString(directory.resolve("1/chat"), "1\n5\nrubbish");
    killAndStart();
    followers.get("").accept(gap("cy", "1"));
    assertThat(ana.news()).hasSize(1);
  }

  @Test
  void aFailedDiskIsToldOnceAndSoIsItsRecovery() {
    followers.get("").accept(new KeptEvent.Failed("ops", "the disk is full"));
    followers.get("").accept(new KeptEvent.Failed("ops", "the disk is still full"));
    assertThat(ana.news())
        .singleElement()
        .asString()
        .contains("may not have come: the disk is full");
    followers.get("").accept(new KeptEvent.UpToDate("ops", "1"));
    assertThat(ana.news()).singleElement().asString().contains("has recovered");
  }

  @Test
  void aClientThatIsTooLateForSomeChatIsToldSo() throws Malformed {
    for (int i = 0; i < 600; i++) {
      picture.show(
          parse(xml("" + i, "b-t-f", "h-e", "x".repeat(58_000))),
          Source.ELSEWHERE,
          Duration.ofHours(1));
      assertThat(ana.news()).hasSize(1);
    }
    assertThat(bo.news().getFirst()).contains("left out");
    assertThat(bo.news()).isEmpty();

    picture.show(parse(xml("last", "b-t-f", "h-e", "")), Source.ELSEWHERE, Duration.ofHours(1));
    pass(3_600_000);
    assertThat(ana.news()).singleElement().asString().contains("last");
    picture.sweep();
    assertThat(bo.news()).singleElement().asString().contains("left out");
    assertThat(new Phone().news()).isEmpty();
  }
}
