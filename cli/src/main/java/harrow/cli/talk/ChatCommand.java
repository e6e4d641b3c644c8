package harrow.cli.talk;

import harrow.cli.front.Ink;
import harrow.cli.front.NodeOption;
import harrow.cli.front.Words;
import harrow.client.Client;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.Send;
import java.io.IOException;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** {@code harrow chat}. */
@Command(
    name = "chat",
    header = "Talk in a group.",
    description = {
      "Each line that you type shows whether it is held, is stable, or who missed it.",
      "The arrow keys edit and recall lines. Ctrl-D leaves."
    },
    footerHeading = "%nExample:%n",
    footer = "  harrow chat ops")
public final class ChatCommand implements Callable<Integer> {
  @Parameters(paramLabel = "GROUP", description = "The group to talk in.")
  private String group = "";

  @Mixin private final NodeOption node = new NodeOption();

  private final Queue<CompletableFuture<?>> open = new ConcurrentLinkedQueue<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Client aside = node.connect(_ -> {});
        ChatScreen screen = ChatScreen.open()) {
      ChatRoom room = new ChatRoom(group, screen, Narrator.asking(aside));
      Stay stay = new Stay();
      try (Client client =
          node.connect(event -> {
            room.on(event);
            stay.on(event);
          })) {
        NodeOption.await(client.join(group));
        try {
          stay.during(() -> converse(client, screen, room));
        } finally {
          open.forEach(CompletableFuture::join);
        }
      }
      // A person has seen what became of each line, but a script has only this.
      return room.allConfirmed() || Ink.onTerminal() ? 0 : 1;
    }
  }

  private void converse(Client client, ChatScreen screen, ChatRoom room) {
    for (Optional<String> line = screen.read(); line.isPresent(); line = screen.read()) {
      if (!line.get().isBlank()) {
        Payload text = new Payload.Text(line.get());
        ChatRoom.Line shown = room.said(Words.payload(text));
        CompletableFuture<Outcome> outcome =
            Words.isGarbled(line.get())
                ? CompletableFuture.completedFuture(
                    new Outcome.Refused("it is not text in this locale"))
                : client.send(Send.of(group, text));
        open.removeIf(CompletableFuture::isDone);
        open.add(outcome.thenAccept(result -> room.settled(shown, result)));
      }
    }
  }
}
