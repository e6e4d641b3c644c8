package harrow.cli.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.client.Client;
import harrow.client.Event;
import harrow.client.Outcome;
import harrow.client.Payload;
import harrow.client.Put;
import harrow.client.Store;
import harrow.client.StoreEvent;
import harrow.client.Stored;
import harrow.client.Value;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** A program that joins {@code ops} and mirrors its values, as docs/store.md says to. */
public final class Mirror implements AutoCloseable {
  final List<Object> heard = Collections.synchronizedList(new ArrayList<>());
  final Map<String, Value> values = new ConcurrentHashMap<>();
  final Client client;
  public final Store store;
  private volatile int members;

  public Mirror(Path socket) throws IOException {
    client = Client.connect(socket, this::hear);
    store = client.store();
    store.watch("ops", this::hear);
    client.join("ops").join();
  }

  private void hear(Object event) {
    switch (event) {
      case StoreEvent.Changed changed -> keep(changed.value());
      case StoreEvent.Live live -> keep(live.value());
      case StoreEvent.Dropped dropped ->
          values.computeIfPresent(
              dropped.key(), (_, held) -> held.stamp().equals(dropped.stamp()) ? null : held);
      case Event.View view -> members = view.members().size();
      default -> {}
    }
    heard.add(event);
  }

  private void keep(Value value) {
    values.merge(
        value.key(), value, (held, other) -> held.stamp().isAfter(other.stamp()) ? held : other);
  }

  public static Put of(String key, String text) {
    return Put.of("ops", key, new Payload.Text(text));
  }

  /** Waits until every member has it. */
  public Stored put(Put put) {
    Stored stored = store.put(put).join();
    assertThat(stored.outcome().join()).isInstanceOf(Outcome.Confirmed.class);
    return stored;
  }

  public Map<String, String> texts() {
    return values.values().stream()
        .filter(value -> !value.cleared())
        .collect(Collectors.toMap(Value::key, value -> textOf(value.payload())));
  }

  /** The texts of all messages, with or without a key, in the order of their delivery. */
  public List<String> delivered() {
    return List.copyOf(heard).stream()
        .map(event -> event instanceof StoreEvent.Live live ? live.message() : event)
        .filter(Event.Message.class::isInstance)
        .map(message -> textOf(((Event.Message) message).payload()))
        .toList();
  }

  <T> List<T> all(Class<T> kind) {
    return List.copyOf(heard).stream().filter(kind::isInstance).map(kind::cast).toList();
  }

  public Mirror withMembers(int count) throws InterruptedException {
    return until(() -> members == count);
  }

  Mirror caughtUp() throws InterruptedException {
    return until(() -> !all(StoreEvent.CaughtUp.class).isEmpty());
  }

  public Mirror comesToHold(Map<String, String> expected) throws InterruptedException {
    for (int i = 0; i < 3000 && !texts().equals(expected); i++) {
      Thread.sleep(20);
    }
    assertThat(texts()).isEqualTo(expected);
    return this;
  }

  public Mirror until(BooleanSupplier done) throws InterruptedException {
    while (!done.getAsBoolean()) {
      Thread.sleep(10);
    }
    return this;
  }

  private static String textOf(Payload payload) {
    return new String(payload.bytes(), UTF_8);
  }

  @Override
  public void close() {
    client.close();
  }
}
