package harrow.cli.talk;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.cli.front.Ink;
import harrow.cli.front.Json;
import harrow.cli.front.KeptWords;
import harrow.cli.front.Lifetime;
import harrow.cli.front.NodeOption;
import harrow.cli.front.Watchdog;
import harrow.cli.front.Words;
import harrow.client.Absence;
import harrow.client.Client;
import harrow.client.Event;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.Priority;
import harrow.client.Saved;
import harrow.client.Send;
import harrow.client.Status;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code harrow pub}. */
@Command(
    name = "pub",
    header = "Send a message, and say who got it.",
    description = {
      "Without MESSAGE, sends each line of standard input.",
      "Names those who are missing from the group, and so did not get it.",
      "Looks for the others for up to 10 s first, and exits 0 only if --min-members hold every message.",
      "With --keep the missing get it later, so it is enough that this node has saved it for somebody.",
      "It then exits 3 if members were met, and even so it is not known who all belong."
    },
    footerHeading = "%nExamples:%n",
    footer = {
      "  harrow pub ops 'the bridge is out'",
      "  harrow pub ops --min-members 3 'all teams: check in'",
      "  harrow pub ops -- \"$text\"    # even if it starts with a dash",
      "  tail -f gauge.log | harrow pub sensors",
      "  harrow pub maps --whole < route.gpx",
      "  harrow pub ops --keep 24h 'all convoys: avoid the ford'",
      "  harrow pub ops --keep 24h --once order-17 'convoy 3: go'    # safe to run again",
      "  harrow pub maps --keep 7d --file valley.pdf"
    })
public final class PubCommand implements Callable<Integer> {
  private static final int RESENDS = 5;

  /** It is not 1, since a script that sent those messages again at once would only repeat them. */
  private static final int KEPT_FOR_TOO_FEW = 3;

  /** What is said of every stable message of a view, until any news but a message is heard. */
  private record Refrain(String view, long news, String words) {}

  @Parameters(index = "0", paramLabel = "GROUP", description = "The group to send to.")
  private String group = "";

  @Parameters(index = "1..*", paramLabel = "MESSAGE", description = "The words to send.")
  private @Nullable List<String> words;

  @Option(names = "--whole", description = "Send all of standard input as one message.")
  private boolean whole;

  @Option(
      names = "--min-members",
      paramLabel = "N",
      description =
          "How many must hold it, counting this one. Default: 2. If given, it is refused rather than sent to fewer.")
  private @Nullable Integer minMembers;

  @Option(
      names = "--hold",
      paramLabel = "SECONDS",
      description = "Give up on a held message after this long. Default: 30.")
  private double holdS = 30;

  @Option(
      names = "--priority",
      paramLabel = "LEVEL",
      description = "urgent, normal or bulk. Default: normal.")
  private Priority priority = Priority.NORMAL;

  @Option(
      names = "--view",
      paramLabel = "ID",
      description = "Send only in this view, as status --json names it; else refuse.")
  private @Nullable String view;

  // Off by default: a second copy may reach a member that joined since, or pass later messages. It
  // saves messages that a view's end left unknown; how many was not measured. Turn it on where a
  // loss is worse than that, and receivers drop repeats. See journal/client-library.md for the
  // mark.
  @Option(names = "--resend", description = "Send again what ends unknown; sub drops repeats.")
  private boolean resend;

  // Off by default: a kept message is written to every member's disk, where a thief can read it
  // until it expires. It gains that nobody who belongs misses it. Turn it on for what must be known
  // late rather than never. See journal/kept-messages.md.
  @Option(
      names = "--keep",
      paramLabel = "TIME",
      converter = Lifetime.class,
      description =
          "Have every member keep it on disk for those who are away, for a time such as 30m, 24h or 7d.")
  private @Nullable Duration keep;

  @Option(
      names = "--key",
      paramLabel = "KEY",
      description = "With --keep: replace this device's last message with that key.")
  private @Nullable String key;

  @Option(
      names = "--once",
      paramLabel = "TOKEN",
      description =
          "With --keep: do not send it again if this device has saved it under that token. Line N of the input has TOKEN:N.")
  private @Nullable String once;

  @Option(
      names = "--file",
      paramLabel = "PATH",
      description = "With --keep: send a file of up to 100 MiB, with MESSAGE as its caption.")
  private @Nullable Path path;

  @Option(names = "--json", description = "Print each outcome as a line of JSON.")
  private boolean json;

  @Mixin private final NodeOption node = new NodeOption();

  private @Nullable FileSend file;
  private final Phaser open = new Phaser(1);
  private final Printer printer = new Printer();
  private final Stay stay = new Stay();
  private final Absences absences = new Absences();
  private final FirstReports reports = new FirstReports();
  private Quorum quorum = new Quorum(1);
  private Duration search = Duration.ZERO;
  private final AtomicLong fellShort = new AtomicLong();
  private final AtomicBoolean saidListMayBeShort = new AtomicBoolean();
  private final AtomicLong news = new AtomicLong();

  /** The ids of the repeats whose holders are yet to be counted. */
  private final Queue<String> repeats = new ConcurrentLinkedQueue<>();

  private volatile @Nullable Refrain refrain;
  private volatile @Nullable Thread listener;
  private Event.@Nullable View current;
  private volatile boolean allConfirmed = true;
  private volatile boolean keptForTooFew;
  private volatile boolean keptForAbsentees;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int needed = minMembers == null ? 2 : minMembers;
    if (needed < 1 || !(holdS >= 0)) {
      throw new IllegalArgumentException("--min-members starts at 1, and --hold at 0");
    }
    if (words != null && whole) {
      throw new IllegalArgumentException("--whole sends standard input, so give no MESSAGE");
    }
    if (words != null && words.stream().anyMatch(Words::isGarbled)) {
      throw new IllegalArgumentException(
          "the message is not text in this locale: send it on standard input, which takes any bytes");
    }
    if (key != null && Words.isGarbled(key)) {
      throw new IllegalArgumentException("the key is not text in this locale");
    }
    if (once != null && (once.isEmpty() || Words.isGarbled(once))) {
      throw new IllegalArgumentException("the token is empty, or is not text in this locale");
    }
    if ((key != null || once != null || path != null) && keep == null) {
      throw new IllegalArgumentException(
          "--key, --once and --file need --keep, such as --keep 24h");
    }
    if (key != null && once != null) {
      throw new IllegalArgumentException("--once goes without --key");
    }
    if ((keep != null && resend) || (path != null && (key != null || whole))) {
      throw new IllegalArgumentException(
          "--keep goes without --resend, and --file without --key or --whole");
    }
    file = path == null ? null : FileSend.of(path);
    quorum = new Quorum(needed);
    Path socket = node.socket();
    if (!isStream()) {
      Watchdog.watch(socket, hold());
    }
    try (Client client = NodeOption.connect(socket, this::hear)) {
      // A node that knows of no other has nobody to find, and a later view is no use to --view.
      if (view == null && !NodeOption.await(client.status()).peers().isEmpty()) {
        search = Collections.min(List.of(Quorum.SEARCH, hold()));
      }

      client.onAbsence(this::hearAbsence);
      client.afterEachBatch(printer::flush);
      NodeOption.await(client.visit(group));
      try {
        stay.during(() -> sendAll(client));
      } finally {
        if (isStream()) {
          // A stream outlasts any pause of the node, until its input has ended.
          Watchdog.watch(socket, hold());
        }
        open.arriveAndAwaitAdvance();
        printer.flush();
      }
      Holders holders = new Holders(client, group, needed, hold());
      for (String id : repeats) {
        if (!holders.await(id)) {
          throw new IOException(
              id + " is saved, but fewer than " + needed + " members are known to have it");
        }
      }
      if (keptForAbsentees && isRefused(client)) {
        throw new IOException(
            "a peer says that this node is revoked, so what it keeps may reach nobody");
      }
    }
    if (fellShort.get() > 0) {
      throw new IOException(
          "%s may have reached %s"
              .formatted(
                  Words.count(fellShort.get(), "message"),
                  needed == 2 ? "nobody else in " + group : "fewer than " + needed + " members"));
    }
    return !allConfirmed ? 1 : keptForTooFew ? KEPT_FOR_TOO_FEW : 0;
  }

  /** Lines under a token wait for the node one by one, so their end would never be read. */
  private boolean isStream() {
    return words == null && file == null && once == null;
  }

  private static boolean isRefused(Client client) {
    return client.status().thenApply(Status::isSaidToBeRevoked).exceptionally(_ -> false).join();
  }

  private Duration hold() {
    return Duration.ofMillis(Math.round(holdS * 1000));
  }

  private void hearAbsence(Absence absence) {
    absences.note(absence);
    news.incrementAndGet();
    if (current instanceof Event.View same && same.view().equals(absence.view())) {
      count(same);
    }
    if (absence.complete()) {
      reports.release();
    }
  }

  private void count(Event.View present) {
    quorum.on(present, absences.from(group, present.view()).passing());
  }

  private void hear(Event event) {
    if (event instanceof Event.View next) {
      current = next;
      count(next);
    } else if (event instanceof Event.Left) {
      quorum.onLeft();
    }
    stay.on(event);
    if (!(event instanceof Event.Message)) {
      listener = Thread.currentThread();
      news.incrementAndGet();
    }
  }

  private void sendAll(Client client) throws IOException, InterruptedException {
    if (words != null) {
      send(client, String.join(" ", words).getBytes(UTF_8), 0);
    } else if (file != null) {
      send(client, new byte[0], 0);
    } else if (whole) {
      send(client, System.in.readNBytes(Payload.MAX_BYTES + 1), 0);
    } else {
      InputLines lines = InputLines.ofStandardInput();
      long number = 0;
      for (byte[] line = lines.next(); line != null && !stay.isOver(); line = lines.next()) {
        number++;
        if (once != null && lines.mayBeCutShort()) {
          throw new IOException(
              label(number) + "not sent, since it has no newline and may have been cut short");
        }
        send(client, line, number);
      }
      if (number == 0) {
        System.err.println("harrow pub: the input was empty, so nothing was sent");
      }
    }
  }

  private void send(Client client, byte[] bytes, long line)
      throws IOException, InterruptedException {
    if (bytes.length > Payload.MAX_BYTES) {
      throw new IOException(
          label(line) + "too large: a message holds at most 64 KiB, so split it up");
    }
    Duration holdLeft = hold().minus(quorum.await(search));
    if (minMembers != null && view == null) {
      // A node of an earlier build counts visitors too, and would send it now.
      holdLeft = quorum.holdBesideVisitors(holdLeft);
    }
    if (minMembers != null && once == null && quorum.isMadeUpByVisitors()) {
      open.register();
      report(
          line,
          new Fate(new Outcome.Refused("too few members are here, apart from visitors"), null));
      return;
    }
    Send send =
        Send.of(group, Payload.of(bytes))
            .holdingFor(holdLeft.isNegative() ? Duration.ZERO : holdLeft)
            .resending(resend ? RESENDS : 0)
            .withPriority(priority);
    if (view != null) {
      send = send.onlyInView(view);
    }
    if (minMembers != null) {
      send = send.toAtLeast(minMembers).notCountingVisitors();
    }
    if (once != null) {
      send = send.once(line == 0 ? once : once + ":" + line);
    }
    if (keep != null && file != null) {
      sendFile(client, file, file.handOver(client, send, keep));
      return;
    }
    open.register();
    if (keep == null) {
      var _ = client.send(send).thenAccept(outcome -> report(line, new Fate(outcome, null)));
      return;
    }
    var saved =
        key == null ? client.keeping().send(send, keep) : client.keeping().send(send, keep, key);
    var _ = Fate.ofKept(saved).thenAccept(fate -> report(line, fate));
    // A later line that was saved without this one would come before it after the next run.
    if (once != null && line > 0 && !saved.handle((_, failure) -> failure == null).join()) {
      throw new IOException("stopped at line " + line + ", so that the lines keep their order");
    }
  }

  private void sendFile(Client client, FileSend sent, Saved saved)
      throws IOException, InterruptedException {
    Outcome outcome = NodeOption.await(saved.outcome());
    open.register();
    report(0, new Fate(outcome, saved));
    if (!(outcome instanceof Outcome.Confirmed confirmed) || confirmed.alone()) {
      return;
    }
    if (minMembers != null
        && minMembers > 1
        && quorum.holds(confirmed)
        && !new Holders(client, group, minMembers, hold()).await(saved.id())) {
      throw new IOException(
          "the file is saved, but fewer than " + minMembers + " members have it yet");
    }
    if (Ink.writesToTerminal() && !json) {
      reports.release();
      sent.follow(client, group, saved.id(), Words.names(confirmed.reached()));
    }
  }

  private void report(long line, Fate fate) {
    Outcome outcome = fate.outcome();
    reports.make(
        () -> print(line, fate),
        outcome instanceof Outcome.Confirmed sent
            && !sent.alone()
            && !absences.knowsAllAway(group, outcome));
  }

  private void print(long line, Fate fate) {
    Outcome outcome = fate.outcome();
    String id = fate.id();
    if (fate.saved() instanceof Saved first && first.repeat()) {
      describeRepeat(line, outcome, first);
    } else if (outcome instanceof Outcome.Stable stable
        && refrain instanceof Refrain known
        && known.view().equals(stable.view())
        && known.news() == news.get()) {
      printer.line(label(line) + known.words());
    } else if (keep != null && id == null && outcome instanceof Outcome.Unknown) {
      // Of a kept message, that outcome would say that it is saved.
      allConfirmed = false;
      complain(
          line,
          "the node did not say whether it saved this; "
              + (once == null
                  ? "look in `harrow log " + group + "`"
                  : "run the same command again"));
    } else {
      describe(line, outcome, id, fate.mayRepeat());
    }
    // Only the listener's thread comes to the end of a batch.
    if (!Thread.currentThread().equals(listener)) {
      printer.flush();
    }
    open.arriveAndDeregister();
  }

  private void describeRepeat(long line, Outcome outcome, Saved first) {
    if (first.mayHaveLapsed()) {
      allConfirmed = false;
      complain(
          line,
          "not sent: its token was used on %s, and this node cannot prove that it has run out;"
                  .formatted(KeptWords.time(first.sent()))
              + " if this is a new message, give it a new token");
    } else if (minMembers == null) {
      fellShort.addAndGet(first.forNobody() ? 1 : 0);
      keptForAbsentees = true;
    } else if (minMembers > 1) {
      repeats.add(first.id());
    }
    if (json) {
      var result = Json.outcome(outcome).put("group", group).put("id", first.id());
      result.put("repeat", true);
      if (first.mayHaveLapsed()) {
        result.put("may_have_lapsed", true);
      }
      printer.line(line == 0 ? result : result.put("line", line));
    } else if (!first.mayHaveLapsed()) {
      printer.line(label(line) + "kept before, so not sent again; id " + first.id());
    }
  }

  private void describe(long line, Outcome outcome, @Nullable String id, boolean mayRepeat) {
    long newsSoFar = news.get();
    boolean isEnoughToKeep = id != null && minMembers == null;
    // It may have had no live copy, so only receipts can show who has it.
    boolean needsReceipts = mayRepeat && !isEnoughToKeep && outcome instanceof Outcome.Unknown;
    if (needsReceipts && id != null) {
      repeats.add(id);
    }
    boolean confirmed = outcome instanceof Outcome.Confirmed || isEnoughToKeep || needsReceipts;
    if (!confirmed) {
      allConfirmed = false;
    }

    boolean complete = absences.knowsAllAway(group, outcome);
    List<String> away = absences.away(group, outcome);
    if (outcome instanceof Outcome.Confirmed sent
        && !quorum.holds(sent)
        && !(isEnoughToKeep && away.size() + sent.missing().size() > 0)) {
      fellShort.incrementAndGet();
    }
    if (id != null && !complete && outcome instanceof Outcome.Confirmed heard && !heard.alone()) {
      keptForTooFew = true;
    }
    if (id != null
        && outcome instanceof Outcome.Confirmed heard
        && (heard.alone() || !away.isEmpty())) {
      keptForAbsentees = true;
    }
    if (json) {
      var result = Json.outcome(outcome).put("group", group);
      if (id != null) {
        result.put("id", id);
      }
      if (mayRepeat) {
        result.put("may_repeat", true);
      }
      away.forEach(result.putArray("away")::add);
      result.put("away_complete", complete);
      absences.unconfirmed(group, outcome).forEach(result.putArray("away_unconfirmed")::add);
      printer.line(line == 0 ? result : result.put("line", line));
      return;
    }
    if (id != null && !complete && !saidListMayBeShort.getAndSet(true)) {
      complain(
          0,
          "harrow pub: this node has yet to learn who belongs to "
              + group
              + "; any device that it has not heard of gets the message later, or else a gap");
    }
    String text =
        id == null
            ? Words.outcome(outcome, away, complete) + absences.caveat(group, outcome)
            : KeptWords.outcome(outcome, away)
                + absences.caveat(group, outcome)
                + (file == null ? "" : "; the file itself follows")
                + (mayRepeat ? "; it could not ask everybody whether the token is new" : "")
                + "; id "
                + id;
    if (confirmed) {
      printer.line(label(line) + text);
    } else {
      complain(line, text);
    }
    if (keep == null && complete && outcome instanceof Outcome.Stable sent && quorum.holds(sent)) {
      refrain = new Refrain(sent.view(), newsSoFar, text);
    }
  }

  private void complain(long line, String text) {
    printer.flush();
    System.err.println(label(line) + text);
  }

  /** Lines count from 1; a message that is not one of many has line 0. */
  private static String label(long line) {
    return line == 0 ? "" : "line " + line + ": ";
  }
}
