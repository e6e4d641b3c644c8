package harrow.cli.demo;

import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Outcome;
import harrow.client.Send;
import java.io.IOException;
import java.io.PrintStream;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** The demo's script. Every line that it prints is what the clients were told, or it fails. */
final class Story {
  private static final long PATIENCE_NS = 30_000_000_000L;
  private static final long POLL_MS = 2;

  /** Lets a person read one scene before the next begins. */
  private static final long BEAT_MS = 1500;

  private final Camp camp;
  private final PrintStream out;
  private final Set<String> keys = new HashSet<>();
  private long sceneNs;

  Story(Camp camp, PrintStream out) {
    this.camp = camp;
    this.out = out;
  }

  void tell() throws IOException, InterruptedException {
    scene("1. Twelve node processes start, 7 at hq and 5 in the valley, and join \"medics\".");
    camp.start();
    for (Person person : camp.everyone()) {
      var _ = person.client().join(Camp.GROUP);
    }
    settle("all", camp.everyone());
    Person ana = camp.hq().getFirst();
    Person hal = camp.valley().getFirst();
    say(ana, "Convoy leaves at noon.");
    say(hal, "Valley copies. We need saline.");

    Thread.sleep(BEAT_MS);
    scene("2. nftables rules silently drop every packet between hq and the valley.");
    camp.cut();
    settle("hq", camp.hq());
    settle("valley", camp.valley());
    String unheard = "Bridge is out; we move to the school.";
    say(ana, "Lost the valley. Load the saline anyway.");
    say(hal, unheard);

    Thread.sleep(BEAT_MS);
    scene("3. The rules are removed.");
    camp.heal();
    settle("all", camp.everyone());
    say(hal, "We are back, at the school now.");
    if (camp.hq().stream().anyMatch(person -> person.hasHeard(unheard))) {
      throw new IOException("hq received what the valley said while it was cut off");
    }
    out.printf(
        "%nFour views, %d different keys, each made from a fresh secret of every member.%n"
            + "What a side said during the split stayed on that side.%n",
        keys.size());
  }

  private void scene(String title) {
    out.printf("%n%s%n", title);
    sceneNs = System.nanoTime();
  }

  /** Waits until these people share one view of exactly themselves. */
  private void settle(String side, List<Person> people) throws IOException, InterruptedException {
    await(side + " to agree on a view", () -> agreed(people).isPresent());
    String key = agreed(people).map(Event.View::keyId).orElse("");
    if (key.isEmpty() || !keys.add(key)) {
      throw new IOException(side + " did not keep a fresh key");
    }
    line("%-6s  key %s  %2d members: %s".formatted(side, key, people.size(), names(people)));
  }

  private void say(Person sender, String text) throws IOException, InterruptedException {
    CompletableFuture<Outcome> outcome = sender.client().send(Send.text(Camp.GROUP, text));
    await("an outcome", outcome::isDone);
    if (!(outcome.join() instanceof Outcome.Stable stable)) {
      throw new IOException(sender.name + "'s message came back " + outcome.join());
    }
    await("its delivery", () -> hearers(text) >= stable.reached().size());
    line("%-6s  \"%s\"  stable, heard by %d".formatted(sender.name, text, hearers(text)));
  }

  private long hearers(String text) {
    return camp.everyone().stream().filter(person -> person.hasHeard(text)).count();
  }

  static Optional<Event.View> agreed(List<Person> people) {
    Set<String> names = people.stream().map(person -> person.name).collect(Collectors.toSet());
    return people
        .getFirst()
        .view()
        .filter(
            v -> v.members().stream().map(Member::name).collect(Collectors.toSet()).equals(names))
        .filter(v -> people.stream().allMatch(person -> holds(person, v)));
  }

  private static boolean holds(Person person, Event.View view) {
    return person.view().filter(own -> own.keyId().equals(view.keyId())).isPresent();
  }

  static void await(String what, BooleanSupplier done) throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + PATIENCE_NS;
    while (!done.getAsBoolean()) {
      if (System.nanoTime() > deadlineNs) {
        throw new IOException("gave up waiting for " + what);
      }
      Thread.sleep(POLL_MS);
    }
  }

  private void line(String text) {
    out.printf(Locale.ROOT, "   +%.2f s  %s%n", (System.nanoTime() - sceneNs) / 1e9, text);
  }

  private static String names(List<Person> people) {
    return people.stream().map(person -> person.name).collect(Collectors.joining(" "));
  }
}
