package harrow.cli.talk;

import harrow.cli.front.Json;
import harrow.cli.front.KeptWords;
import harrow.cli.front.NodeOption;
import harrow.client.Client;
import harrow.client.Receipts;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code harrow receipts}. */
@Command(
    name = "receipts",
    header = "Show who has a kept message, and who is still owed it.",
    description = "Exits 0 only if every device that it is owed to has signed for it.",
    footerHeading = "%nExample:%n",
    footer = "  harrow receipts ops ana.5f0c1d2e3a4b6978.1 --watch")
public final class ReceiptsCommand implements Callable<Integer> {
  /** Those who are present answer within this, even by satellite. */
  private static final long ANSWERS_S = 3;

  @Parameters(index = "0", paramLabel = "GROUP", description = "The group that it was sent to.")
  private String group = "";

  @Parameters(index = "1", paramLabel = "ID", description = "Its id, as harrow log shows it.")
  private String id = "";

  @Option(
      names = "--watch",
      description = "Print each change, until all have it, or it expires or is replaced.")
  private boolean watch;

  @Option(names = "--json", description = "Print lines of JSON.")
  private boolean json;

  @Mixin private final NodeOption node = new NodeOption();

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Client client = watch ? node.attach(_ -> {}) : node.connect(_ -> {})) {
      AtomicReference<Receipts> latest =
          new AtomicReference<>(NodeOption.await(client.keeping().receipts(group, id)));
      // A node can ask the others only while it is in the group.
      NodeOption.await(client.visit(group));
      CompletableFuture<Boolean> all = new CompletableFuture<>();
      try (var watching =
          client
              .keeping()
              .watchReceipts(
                  group,
                  id,
                  receipts -> {
                    latest.set(receipts);
                    if (watch) {
                      print(receipts);
                    }
                    if (receipts.waiting().isEmpty()) {
                      all.complete(true);
                    }
                  })) {
        NodeOption.await(
            watch ? all : all.completeOnTimeout(false, ANSWERS_S, TimeUnit.SECONDS), watching);
      }
      if (!watch) {
        print(Objects.requireNonNull(latest.get()));
      }
      return all.join() ? 0 : 1;
    }
  }

  private void print(Receipts receipts) {
    System.out.println(json ? Json.line(Json.of(receipts)) : KeptWords.receipts(receipts));
  }
}
