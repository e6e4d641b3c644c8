package harrow.cli.talk;

import harrow.cli.front.Ink;
import harrow.cli.front.KeptWords;
import harrow.cli.front.ValueWords;
import harrow.cli.front.Words;
import harrow.client.Event;
import harrow.client.KeptEvent;
import harrow.client.KeptMessage;
import harrow.client.Outcome;
import harrow.client.Repeats;
import harrow.client.StoreEvent;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a chat shows. A typed line stays live until its outcome, then joins the transcript. */
final class ChatRoom {
  private static final DateTimeFormatter CLOCK = DateTimeFormatter.ofPattern("HH:mm:ss");
  private static final int MOST_LIVE_LINES = 5;

  /** A typed line that has no outcome yet. */
  static final class Line {
    private final String text;
    private boolean echoed;

    private Line(String text) {
      this.text = text;
    }
  }

  private final String group;
  private final ChatScreen screen;
  private final Narrator narrator;
  private final Repeats repeats = new Repeats();
  private final List<Line> open = new ArrayList<>();

  /** The ids of typed lines that did not go out live, and so will come back as late ones. */
  private final Set<String> unechoed = new HashSet<>();

  private Event.@Nullable View view;
  private String name = "";
  private boolean rekeying;
  private boolean allConfirmed = true;

  ChatRoom(String group, ChatScreen screen, Narrator narrator) {
    this.group = group;
    this.screen = screen;
    this.narrator = narrator;
  }

  synchronized void on(Event event) {
    narrator.tell(event).ifPresent(sentence -> print(Narrator.ink(event).on(sentence)));
    switch (event) {
      case Event.Connected(String node) -> name = node;
      case Event.Message message -> repeats.admit(message).ifPresent(this::heard);
      case Event.Rekeying _ -> rekeying = true;
      case Event.View next -> {
        view = next;
        rekeying = false;
      }
      case Event.Left _ -> view = null;
      case Event.Gap _, Event.Forgery _, Event.Disconnected _, Event.Problem _ -> {}
    }
    redraw();
  }

  synchronized void onKept(KeptEvent event, Runnable whenShown) {
    Optional<String> line =
        switch (event) {
          case KeptEvent.Live live -> heard(live.message());
          case KeptEvent.Arrived arrived -> heard(arrived.message());
          default -> KeptWords.warning(event).map(Ink.WARN::on);
        };
    screen.printKept(line.map(ChatRoom::timed), whenShown);
  }

  synchronized void onValue(StoreEvent.Live live) {
    print(ValueWords.line(live));
  }

  synchronized void kept(Line line, Outcome outcome, String id) {
    open.remove(line);
    if (!line.echoed) {
      unechoed.add(id);
    }
    redraw();
    print(
        Ink.BOLD.on(name + ":")
            + " "
            + line.text
            + "  ["
            + KeptWords.outcome(outcome, narrator.absences.away(group, outcome))
            + "]");
  }

  synchronized Line said(String text) {
    Line line = new Line(text);
    open.add(line);
    redraw();
    return line;
  }

  synchronized void settled(Line line, Outcome outcome) {
    open.remove(line);
    allConfirmed &= outcome instanceof Outcome.Confirmed;
    redraw();
    boolean complete = narrator.absences.knowsAllAway(group, outcome);
    String ending =
        Words.outcome(outcome, narrator.absences.away(group, outcome), complete)
            + narrator.absences.caveat(group, outcome);
    print(Ink.BOLD.on(name + ":") + " " + line.text + "  [" + ending + "]");
  }

  synchronized boolean allConfirmed() {
    return allConfirmed;
  }

  private void heard(Event.Message message) {
    String text = Words.payload(message.payload());
    if (!isEcho(message.from().name(), text)) {
      print(Ink.BOLD.on(Words.sender(message)) + " " + text);
    }
  }

  private Optional<String> heard(KeptMessage message) {
    String text = KeptWords.body(message);
    return unechoed.remove(message.id()) || isEcho(message.from(), text)
        ? Optional.empty()
        : Optional.of(
            KeptWords.lateness(message) + Ink.BOLD.on(KeptWords.sender(message)) + " " + text);
  }

  /** Other programs on this node send under its name too, and their messages are shown. */
  private boolean isEcho(String sender, String text) {
    if (sender.equals(name)) {
      for (Line line : open) {
        if (!line.echoed && line.text.equals(text)) {
          line.echoed = true;
          return true;
        }
      }
    }
    return false;
  }

  private void print(String line) {
    screen.print(timed(line));
  }

  private static String timed(String line) {
    return Ink.FAINT.on(LocalTime.now(ZoneId.systemDefault()).format(CLOCK)) + " " + line;
  }

  private void redraw() {
    List<String> live = new ArrayList<>();
    String state = Ink.WARN.on(rekeying ? "held for the new key" : "waiting for everyone");
    open.stream()
        .skip(Math.max(0, open.size() - MOST_LIVE_LINES))
        .forEach(line -> live.add("         " + name + ": " + line.text + "  [" + state + "]"));
    live.add(Ink.FAINT.on("-- " + group + ": " + summary()));
    screen.showLive(live);
  }

  private String summary() {
    if (view == null) {
      return "not joined";
    }
    return rekeying
        ? "agreeing a new key"
        : Words.list(Words.names(view.members())) + ", key " + Words.key(view.keyId());
  }
}
