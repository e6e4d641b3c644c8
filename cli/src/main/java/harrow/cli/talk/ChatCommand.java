package harrow.cli.talk;

import harrow.cli.front.Ink;
import harrow.cli.front.Lifetime;
import harrow.cli.front.NodeOption;
import harrow.cli.front.Words;
import harrow.client.Client;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.Send;
import harrow.client.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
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

  @Option(
      names = "--keep",
      paramLabel = "TIME",
      converter = Lifetime.class,
      description =
          "Keep what you type for those who are away, for a time such as 24h. Default: the node's --keep-chat.")
  private Duration keep = Duration.ZERO;

  @Mixin private final NodeOption node = new NodeOption();

  private final Queue<CompletableFuture<?>> open = new ConcurrentLinkedQueue<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (ChatScreen screen = ChatScreen.open()) {
      Narrator narrator = new Narrator();
      ChatRoom room = new ChatRoom(group, screen, narrator);
      Stay stay = new Stay();
      try (Client client =
          node.attach(event -> {
            room.on(event);
            stay.on(event);
          })) {
        client.onAbsence(narrator.absences::note);
        client.store().listen(room::onValue);
        client.keeping().consume(group, "harrow chat", room::onKept);
        ExitHook.install(client, List.of(group), screen::finishAtSignal);
        Stay.begin(client.join(group));
        for (Status.Disk disk : stores(client, stay)) {
          if (keep.isZero() && disk.group().equals(group)) {
            keep = Duration.ofSeconds(disk.keepChatS());
          }
        }
        if (!keep.isZero()) {
          screen.print(
              Ink.NOTE.on("What you type is kept on every member's disk, for those who are away."));
        }
        try {
          stay.during(() -> converse(client, screen, room));
        } finally {
          open.forEach(CompletableFuture::join);
          screen.finish();
        }
      }
      // A person has seen what became of each line, but a script has only this.
      return room.allConfirmed() || Ink.onTerminal() ? 0 : 1;
    }
  }

  /** A node that restarts just now is waited for, as it would be later on. */
  private static List<Status.Disk> stores(Client client, Stay stay) throws InterruptedException {
    while (!stay.isOver()) {
      try {
        return client.status().get().stores();
      } catch (ExecutionException _) {
        Thread.sleep(Duration.ofMillis(250));
      }
    }
    return List.of();
  }

  private void converse(Client client, ChatScreen screen, ChatRoom room) {
    for (Optional<String> line = screen.read(); line.isPresent(); line = screen.read()) {
      if (!line.get().isBlank()) {
        Payload text = new Payload.Text(line.get());
        ChatRoom.Line shown = room.said(Words.payload(text));
        open.removeIf(CompletableFuture::isDone);
        open.add(
            send(client, line.get())
                .thenAccept(fate -> {
                  if (fate.id() instanceof String id) {
                    room.kept(shown, fate.outcome(), id);
                  } else {
                    room.settled(shown, fate.outcome());
                  }
                }));
      }
    }
  }

  private CompletableFuture<Fate> send(Client client, String line) {
    if (Words.isGarbled(line)) {
      return CompletableFuture.completedFuture(
          new Fate(new Outcome.Refused("it is not text in this locale"), null));
    }
    Send send = Send.text(group, line);
    return keep.isZero()
        ? Fate.ofPlain(client.send(send))
        : Fate.ofKept(client.keeping().send(send, keep));
  }
}
