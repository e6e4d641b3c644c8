package harrow.security.mesh;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Event;
import harrow.protocol.api.Payload;
import harrow.protocol.api.Priority;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import harrow.protocol.frame.StreamFrame.Ordered;
import harrow.protocol.frame.StreamFrame.Submit;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B27: a long message travels in pieces, and is delivered whole or not at all (O15). */
class LongMessageTest {
  private final Mesh mesh = new Mesh(1);
  private long token;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void everyLengthArrivesAsItWasSent(boolean signed) {
    Host sender = mesh.start(mesh.enrol("ana", GROUP), "").join(GROUP);
    Host reader = mesh.start(mesh.enrol("bo", GROUP), "", signed ? GROUP : "other").join(GROUP);
    mesh.awaitView(10 * SECOND, List.of(sender, reader));
    List<byte[]> sent = new ArrayList<>();
    for (int length : new int[] {4097, 0, 4095, 4096, 8192, 8193, Payload.MAX_BYTES}) {
      for (Priority priority : Priority.values()) {
        sent.add(send(sender, priority, length));
      }
    }
    mesh.runFor(5 * SECOND);

    assertThat(sender.results()).hasSameSizeAs(sent).allMatch(Result.Stable.class::isInstance);
    assertThat(reader.all(Event.Message.class))
        .map(message -> message.payload().bytes())
        .containsExactlyInAnyOrderElementsOf(sent);
  }

  @Test
  void oneThatTheViewEndsInTheMiddleOfIsUnknownAndNotDelivered() {
    List<Host> hosts = new ArrayList<>(mesh.group("ana", "bo", "cy"));
    Host sender = hosts.get(1);
    new Implant(hosts.getFirst())
        .rewrite(
            Submit.class,
            submit ->
                Fields.with(
                    submit,
                    "entries",
                    submit.entries().stream().filter(entry -> entry.counter() < 3).toList()));
    // Its hold runs out before the view ends, or it would be sealed anew (V22).
    send(sender, Priority.NORMAL, 20_000, 500);
    mesh.runFor(SECOND);

    hosts.removeLast().leave(GROUP);
    mesh.runFor(SECOND);
    byte[] next = send(sender, Priority.NORMAL, 5000);
    mesh.runFor(SECOND);

    assertThat(sender.results())
        .hasExactlyElementsOfTypes(Result.Unknown.class, Result.Stable.class);
    assertThat(hosts.getFirst().all(Event.Message.class))
        .map(message -> message.payload().bytes())
        .containsExactly(next);
  }

  @Test
  void unlessItMayStillGoOutAndIsThenDeliveredWholeAndOnce() {
    List<Host> hosts = new ArrayList<>(mesh.group("ana", "bo", "cy"));
    Host sender = hosts.get(1);
    long first = sender.internals().view(GROUP).id();
    new Implant(hosts.getFirst())
        .rewrite(
            Submit.class,
            submit ->
                Fields.with(
                    submit,
                    "entries",
                    submit.entries().stream()
                        .filter(entry -> submit.view() != first || entry.counter() < 3)
                        .toList()));
    byte[] sent = send(sender, Priority.NORMAL, 20_000);
    mesh.runFor(SECOND);
    assertThat(sender.results()).isEmpty();

    hosts.removeLast().leave(GROUP);
    mesh.runFor(2 * SECOND);

    assertThat(sender.results()).hasExactlyElementsOfTypes(Result.Stable.class);
    for (Host host : hosts) {
      assertThat(host.all(Event.Message.class))
          .map(message -> message.payload().bytes())
          .containsExactly(sent);
    }
  }

  @Test
  void oneThatLacksAPieceIsNotDelivered() {
    List<Host> hosts = mesh.group("ana", "bo");
    new Implant(hosts.getLast())
        .rewrite(
            Ordered.class,
            run ->
                Fields.with(
                    run,
                    "entries",
                    run.entries().stream()
                        .map(entry -> entry.counter() == 2 ? entry.with(new byte[40]) : entry)
                        .toList()));

    send(hosts.getFirst(), Priority.NORMAL, 20_000);
    mesh.runFor(SECOND);

    assertThat(hosts.getLast().heard()).isEmpty();
  }

  private byte[] send(Host sender, Priority priority, int length) {
    return send(sender, priority, length, 30_000);
  }

  private byte[] send(Host sender, Priority priority, int length, int holdMs) {
    byte[] bytes = new byte[length];
    new Random(++token).nextBytes(bytes);
    sender
        .engine()
        .send(
            mesh.nowUs(),
            GROUP,
            new Send(token, 1, new Payload(bytes, false), holdMs, 0, priority, ""));
    return bytes;
  }
}
