package harrow.cli.inspect;

import harrow.cli.front.Ink;
import harrow.cli.front.Json;
import harrow.cli.front.NodeOption;
import harrow.cli.front.Words;
import harrow.client.Client;
import harrow.client.Event;
import harrow.client.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code harrow netcheck}. */
@Command(
    name = "netcheck",
    header = "Say why this node cannot reach another.",
    description = {
      "Tells apart: no answer, one way only, another authority, another version, revoked, not granted, and a twin.",
      "A member that is reached only through others, as behind a NAT, is indirect, and no fault.",
      "Shows the round trip, and the largest UDP payload that gets through: 548, 1232 or 1452 bytes.",
      "Says whether the way is direct, through a relay or over TCP, and what it costs a day.",
      "A silent address of a --peer name that answers at another is unknown: it may be a second node.",
      "Exits 0 only if no fault is found."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  harrow netcheck",
      "  harrow netcheck 192.168.1.12:7400",
      "  harrow netcheck carol --group medics"
    })
public final class NetcheckCommand implements Callable<Integer> {
  private static final Duration POLL = Duration.ofMillis(200);
  // The node says "up" for 2 s after an answer, and "one way" for 2 s after it hears a peer that
  // does not hear it, which may try only every 4 s. So the first 2 s may be old news, and any
  // moment of the next 4 counts.
  private static final int STALE_POLLS = 10;
  private static final int MOST_POLLS = 30;
  private static final int MOST_PEERS = 32;

  @Parameters(
      paramLabel = "PEER",
      description = "A node's name, or its IP:PORT. Default: its peers, and whoever is missing.")
  private List<String> targets = new ArrayList<>();

  @Option(names = "--group", paramLabel = "GROUP", description = "Check that both may join it.")
  private List<String> groups = new ArrayList<>();

  @Option(names = "--json", description = "Print a line of JSON for each peer.")
  private boolean json;

  @Mixin private final NodeOption node = new NodeOption();

  private volatile String refusal = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (Client client = node.connect(this::hear)) {
      Status status = NodeOption.await(client.status());
      status.troubles().stream()
          .filter(trouble -> trouble.peer().isEmpty())
          .forEach(trouble -> System.err.println("warning: " + Words.plain(trouble.text())));
      List<Target> all = chosen(status);
      int checked = 0;
      boolean isWell = true;
      // One fault settles the answer, and thousands may be missing in a split.
      for (List<Target> lot : targets.isEmpty() ? Target.lotsOf(all, MOST_PEERS) : List.of(all)) {
        if (isWell) {
          List<Diagnosis> found = diagnose(client, lot);
          found.forEach(this::print);
          isWell = found.stream().allMatch(Diagnosis::ok);
          checked += lot.size();
        }
      }
      if (checked < all.size()) {
        System.err.println("Checked " + checked + " of " + all.size() + " peers.");
      }
      return isWell ? 0 : 1;
    }
  }

  private void hear(Event event) {
    if (event instanceof Event.Problem(String reason)) {
      refusal = reason;
    }
  }

  private List<Target> chosen(Status status) throws IOException {
    List<Target> chosen = new ArrayList<>();
    for (String target : targets) {
      chosen.add(Target.of(target, status));
    }
    if (targets.isEmpty()) {
      chosen.addAll(Target.known(status));
    }
    if (chosen.isEmpty()) {
      throw new IOException("this node knows no peers; try `harrow netcheck IP:PORT`");
    }
    return chosen;
  }

  private List<Diagnosis> diagnose(Client client, List<Target> chosen)
      throws IOException, InterruptedException {
    Findings findings = new Findings(chosen);
    for (int poll = 1; ; poll++) {
      chosen.forEach(target -> target.addresses().forEach(client::probe));
      Thread.sleep(POLL);
      Status status = NodeOption.await(client.status());
      if (!refusal.isEmpty()) {
        throw new IOException(refusal);
      }
      if (poll > STALE_POLLS) {
        findings.note(status.peers());
      }
      if (findings.areSettled() || poll == MOST_POLLS) {
        return findings.diagnoses(status, groups);
      }
    }
  }

  private void print(Diagnosis found) {
    if (json) {
      System.out.println(Json.line(Json.of(found)));
      return;
    }
    String who =
        Words.plain(found.name())
            + (found.name().isEmpty() || found.address().isEmpty() ? "" : " at ");
    String verdict = (found.ok() ? Ink.GOOD : Ink.BAD).on(found.verdict().replace('_', ' '));
    System.out.println(
        who + found.address() + ": " + verdict + ": " + Words.plain(found.explanation()));
  }
}
