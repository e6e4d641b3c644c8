package harrow.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;

import harrow.bridge.Retained.Value;
import harrow.client.Event;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.Priority;
import harrow.client.Send;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;

/**
 * Brings a group's bridges to the same retained values within one view.
 *
 * <p>Each announces a digest of what it held when the view began. If they differ, the first to
 * announce each digest sends its values again, with their ages at that moment, and on each topic
 * the youngest wins. All see the same ages in the same order, so they agree whatever their clocks
 * say. What is published in the view itself is younger than any.
 */
final class Reconciliation {
  private final Event.View view;
  private final long beganMs;
  private final Retained retained;
  private final Groups groups;
  private final List<Value> brought;
  private final String digest;
  private final String self = UUID.randomUUID().toString();

  /** By topic, the youngest that lost to a value whose age only this bridge's clock has told. */
  private final Map<String, Value> rivals = new HashMap<>();

  /** At most the digest and one value. */
  private final List<Runnable> retries = new ArrayList<>();

  private boolean announced;
  private Optional<String> speaker = Optional.empty();
  private boolean differs;
  private boolean resending;
  private boolean ended;

  Reconciliation(Event.View view, long nowMs, Retained retained, Groups groups) {
    this.view = view;
    this.beganMs = nowMs;
    this.retained = retained;
    this.groups = groups;
    brought = retained.of(view.group());
    String ids = brought.stream().map(Value::id).sorted().collect(Collectors.joining(" "));
    digest = UUID.nameUUIDFromBytes(ids.getBytes(UTF_8)).toString();
    // A group in which nothing is retained never sees any of this.
    if (!brought.isEmpty() && view.members().size() > 1) {
      announce();
    }
  }

  private void announce() {
    announced = true;
    send(Envelope.wrap(view.group(), new Envelope.Digest(digest, self)), () -> {});
  }

  void onDigest(Envelope.Digest heard) {
    if (!heard.digest().equals(digest)) {
      differs = true;
    } else if (speaker.isEmpty()) {
      speaker = Optional.of(heard.bridge());
    }
    if (!announced && speaker.isEmpty()) {
      announce();
    }
    if (differs && !resending && speaker.equals(Optional.of(self))) {
      resending = true;
      resend(brought.iterator());
    }
  }

  /** One at a time, so that the sensors' own publications keep their room in the client. */
  private void resend(Iterator<Value> rest) {
    while (!ended && rest.hasNext()) {
      Value value = rest.next();
      Payload payload =
          Envelope.wrap(
              new Envelope.Again(value.publication(), value.id(), beganMs - value.sinceMs()));
      if (payload.bytes().length <= Payload.MAX_BYTES) {
        send(payload, () -> resend(rest));
        return;
      }
    }
  }

  /** Returns the publication that has replaced this bridge's value, if one has. */
  Optional<Publication> onAgain(Envelope.Again again) {
    String topic = again.publication().topic();
    Value heard =
        new Value(
            again.publication(), again.id(), beganMs - Math.max(1, again.ageMs()), view.view());
    Optional<Value> own = retained.on(topic);
    if (own.isPresent() && !own.get().datedIn().equals(view.view())) {
      heard = younger(rivals.getOrDefault(topic, heard), heard);
      if (!own.get().id().equals(again.id()) && own.get().sinceMs() >= heard.sinceMs()) {
        rivals.put(topic, heard);
        return Optional.empty();
      }
      rivals.remove(topic);
    } else if (own.isPresent()) {
      heard = younger(own.get(), heard);
    }
    retained.keep(heard);
    boolean isNews =
        own.isPresent()
            ? !own.get().id().equals(heard.id())
            : heard.publication().body().length > 0;
    return isNews ? heard.servedAt(beganMs) : Optional.empty();
  }

  /** A tie goes to the one that was delivered first. */
  private static Value younger(Value first, Value second) {
    return second.sinceMs() > first.sinceMs() ? second : first;
  }

  void end() {
    ended = true;
  }

  /** A busy node refuses bulk first, and each delivery shows that it may have room again. */
  void retry() {
    List<Runnable> due = List.copyOf(retries);
    retries.clear();
    due.forEach(Runnable::run);
  }

  private void send(Payload payload, Runnable next) {
    Send send = Send.of(view.group(), payload).withPriority(Priority.BULK).onlyInView(view.view());
    var _ =
        groups
            .send(send)
            .thenAccept(outcome -> {
              if (outcome instanceof Outcome.Refused) {
                retries.add(() -> send(payload, next));
              } else {
                next.run();
              }
            });
  }
}
