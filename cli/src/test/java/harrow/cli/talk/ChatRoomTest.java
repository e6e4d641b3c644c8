package harrow.cli.talk;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.front.Json;
import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Outcome;
import harrow.client.Payload;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** A person is shown what is proved, and what is not. */
class ChatRoomTest implements ChatScreen {
  private static final Member BEN = Member.parse("ben/1");

  private final List<String> lines = new ArrayList<>();
  private final ChatRoom room = new ChatRoom("g", this, new Narrator());

  @Test
  void aNameThatIsNotProvedIsMarked() {
    room.on(message(true));
    room.on(message(false));
    assertThat(lines).containsExactly("ben: go", "ben (unproved): go");
    assertThat(Json.line(Json.event(message(false)))).contains("\"proved\":false");
  }

  @Test
  void aForgeryIsQuoted() {
    room.on(message(false));
    room.on(new Event.Forgery("g", "v", 1, BEN));
    assertThat(lines.getLast()).isEqualTo("Forgery: ben did not send this in g: go");
    room.on(new Event.Forgery("g", "v", 2, BEN));
    assertThat(lines.getLast())
        .isEqualTo("Forgery: ben disowns an earlier message in g. Trust no unproved name.");
  }

  @Test
  void nobodyCanHaveAnothersWordsShownAsForged() {
    room.on(message(false));
    room.on(new Event.Forgery("g", "v", 1, Member.parse("mallory/1")));
    assertThat(lines.getLast())
        .isEqualTo("Forgery: mallory disowns an earlier message in g. Trust no unproved name.");
  }

  @Test
  void anUnknownOutcomePromisesOnlyWhatIsProved() {
    room.settled(room.said("a"), new Outcome.Unknown(true));
    room.settled(room.said("b"), new Outcome.Unknown(false));
    assertThat(lines.get(0)).contains("unknown: no one who stayed with you has it");
    assertThat(lines.get(1)).contains("unknown: nothing is known");
  }

  private static Event.Message message(boolean proved) {
    OptionalLong none = OptionalLong.empty();
    return new Event.Message("g", "v", 1, BEN, proved, new Payload.Text("go"), none, none);
  }

  @Override
  public void print(String line) {
    lines.add(line.substring("00:00:00 ".length()));
  }

  @Override
  public void printKept(Optional<String> line, Runnable whenShown) {
    line.ifPresent(this::print);
    whenShown.run();
  }

  @Override
  public Optional<String> read() {
    return Optional.empty();
  }

  @Override
  public void showLive(List<String> live) {}

  @Override
  public void close() {}
}
