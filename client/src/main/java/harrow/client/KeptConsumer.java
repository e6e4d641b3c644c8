package harrow.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.File;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One group's kept messages for one consumer: it drops repeats, and acknowledges. */
final class KeptConsumer {
  /** The node takes 256 bytes. */
  private static final int MAX_DEFAULT_CHARS = 80;

  /** Several socketfuls. Overflow forgets the oldest, which a later run may be told again. */
  private static final int MAX_IN_DOUBT = 4096;

  private final String name;
  private final String group;
  private final BiConsumer<KeptEvent, Runnable> listener;
  private final Consumer<ObjectNode> node;
  private final BooleanSupplier isNodeAway;
  private final LateAcks lateAcks;
  private final KeptIds told = new KeptIds();
  private final KeptIds acknowledged = new KeptIds();

  /** The latest acknowledgements. A node never says which of them it has saved. */
  private final Queue<String> inDoubt = new ArrayDeque<>();

  private volatile @Nullable String cursor;

  /**
   * What earlier runs had handled when this one began. After a reconnection the node cannot tell
   * their word from that of another client under this name, and so tells those again.
   */
  private KeptIds hadEarlier = new KeptIds();

  /** Whether the node has yet to be given what an earlier connection left in doubt. */
  private boolean isCatchingUp = true;

  private boolean isFirstConnection = true;

  KeptConsumer(
      String group,
      String name,
      BiConsumer<KeptEvent, Runnable> listener,
      Consumer<ObjectNode> node,
      BooleanSupplier isNodeAway,
      LateAcks lateAcks) {
    this.isNodeAway = isNodeAway;
    this.lateAcks = lateAcks;
    this.group = group;
    this.name = name;
    this.listener = listener;
    this.node = node;
  }

  /**
   * The main class, jar or source file that this JVM was started with, and a hash of where that is.
   * Programs that shared a name would take each other's messages, while a new name only repeats
   * some.
   */
  static String programName() {
    String command = System.getProperty("sun.java.command", "") + " ";
    String classPath = System.getProperty("java.class.path", "");
    String file =
        System.getProperty(
            "jdk.launcher.sourcefile", command.startsWith(classPath + " ") ? classPath : "");
    String main = file.isEmpty() ? command.substring(0, command.indexOf(' ')) : file;
    String code = file.isEmpty() ? System.getProperty("jdk.module.path", classPath) : file;
    List<String> places =
        Arrays.stream(code.split(File.pathSeparator, -1))
            .map(entry -> Path.of(entry).toAbsolutePath().normalize().toString())
            .toList();
    int start = Math.max(main.lastIndexOf('/') + 1, main.length() - MAX_DEFAULT_CHARS);
    return "java:%s@%08x".formatted(main.substring(start), places.hashCode());
  }

  ObjectNode joining(ObjectNode request) {
    return request.put("kept", true).put("consumer", name).put("after", cursor);
  }

  /** Takes an event from the node's disk. */
  void take(JsonNode json) {
    acknowledgeAgain();
    if (Wire.text(json, "event").equals("kept_had")) {
      hadEarlier = KeptIds.parse("+" + String.join("+", Wire.texts(json, "ids")));
      return;
    }
    if (json.has("cursor")) {
      cursor = Wire.text(json, "cursor");
    }
    KeptWire.event(json).ifPresent(this::tell);
  }

  synchronized void onDisconnected() {
    if (!isCatchingUp) {
      lateAcks.add(inDoubt);
    }
    isCatchingUp = true;
  }

  /** A node that has yet to open its store would ignore them. */
  private synchronized void acknowledgeAgain() {
    if (!isCatchingUp) {
      return;
    }
    Set<String> ids = new LinkedHashSet<>(lateAcks.take());
    if (isFirstConnection) {
      // Later the file may be that of another client, and this one is still owed everything.
      ids.forEach(told::add);
      ids.forEach(acknowledged::add);
    }
    isFirstConnection = false;
    isCatchingUp = false;
    ids.addAll(inDoubt);
    inDoubt.clear();
    ids.forEach(this::deliver);
  }

  /** It counts as had, though the listener is not told. */
  void skip(KeptMessage message) {
    send("id", message.id());
  }

  void tell(KeptEvent event) {
    boolean isNews =
        switch (event) {
          case KeptEvent.Live live -> admit(live.message(), live.message().proved());
          case KeptEvent.Arrived arrived ->
              admit(arrived.message(), true) && !hadEarlier.contains(arrived.message().id());
          default -> true;
        };
    if (isNews) {
      listener.accept(event, acknowledgement(event));
    }
  }

  /** An id that is not sure may be another member's way to silence the true message. */
  private synchronized boolean admit(KeptMessage message, boolean sure) {
    if (told.contains(message.id())) {
      if (acknowledged.contains(message.id())) {
        // The node died before it had saved the first.
        send("id", message.id());
      }
      return false;
    }
    if (sure) {
      told.add(message.id());
    }
    return true;
  }

  /** A program may hold many of these, so none holds its message's payload. */
  private Runnable acknowledgement(KeptEvent event) {
    return switch (event) {
      case KeptEvent.Live live -> acknowledgement(live.message().id(), live.message().proved());
      case KeptEvent.Arrived arrived -> acknowledgement(arrived.message().id(), true);
      case KeptEvent.Expired gap -> () -> send("cursor", gap.cursor());
      case KeptEvent.UpToDate _, KeptEvent.Failed _ -> () -> {};
    };
  }

  private Runnable acknowledgement(String id, boolean sure) {
    return () -> acknowledge(id, sure);
  }

  private synchronized void acknowledge(String id, boolean sure) {
    if (sure) {
      acknowledged.add(id);
      deliver(id);
    } else {
      send("id", id);
    }
  }

  /** The node reads all that was written before it went away, so this asks after the writing. */
  private void deliver(String id) {
    inDoubt.add(id);
    if (inDoubt.size() > MAX_IN_DOUBT) {
      inDoubt.remove();
    }
    send("id", id);
    if (isNodeAway.getAsBoolean()) {
      lateAcks.add(List.of(id));
    }
  }

  private void send(String field, String value) {
    // With a ref that nothing awaits, an older node's refusal troubles no listener.
    ObjectNode ack = KeptWire.request("ack", group).put("ref", Keeping.REF_PREFIX);
    node.accept(ack.put("consumer", name).put(field, value));
  }
}
