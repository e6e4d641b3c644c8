package harrow.bridge;

import harrow.client.Event;
import harrow.client.Member;
import harrow.client.Payload;
import harrow.client.Send;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** Tells when a send of this bridge is delivered to it, which can be long before its outcome. */
final class Echoes {
  private record Key(String group, ByteBuffer bytes) {
    Key(String group, Payload payload) {
      this(group, ByteBuffer.wrap(payload.bytes()));
    }
  }

  private final Map<String, Member> selves = new HashMap<>();

  /** Each holds a place in an {@link Outbox}, which bounds them. Equal sends come back in turn. */
  private final Map<Key, Queue<Runnable>> awaited = new HashMap<>();

  void await(Send send, CompletableFuture<?> outcome, Runnable whenHeard) {
    Key key = new Key(send.group(), send.payload());
    Queue<Runnable> queue = awaited.computeIfAbsent(key, _ -> new ArrayDeque<>());
    queue.add(whenHeard);
    var _ =
        outcome.thenRun(() -> {
          queue.remove(whenHeard);
          awaited.computeIfPresent(key, (_, left) -> left.isEmpty() ? null : left);
        });
  }

  void onView(Event.View view) {
    selves.put(view.group(), view.me());
  }

  void onMessage(Event.Message message) {
    if (!awaited.isEmpty()
        && message.from().equals(selves.get(message.group()))
        && awaited.get(new Key(message.group(), message.payload())) instanceof Queue<Runnable> queue
        && queue.poll() instanceof Runnable whenHeard) {
      whenHeard.run();
    }
  }
}
