package harrow.client;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * Drops second copies of messages sent with {@link Send#resending}. Not thread-safe.
 *
 * <p>Such a payload starts with {@code [once UUID] }, so that a receiver in any language can do the
 * same. The last 65,536 marks are remembered.
 */
public final class Repeats {
  private static final int REMEMBERED = 65_536;
  private static final Pattern MARK = Pattern.compile("\\[once [0-9a-f-]{36}] ");
  private static final int MARK_BYTES = 44;

  // A mark counts for its sender alone, or one member could silence another by copying it.
  private record Seen(String group, String sender, String mark) {}

  private final SequencedSet<Seen> seen = new LinkedHashSet<>();

  /** Returns the message without its mark, or nothing if it has been here before. */
  public Optional<Event.Message> admit(Event.Message message) {
    if (!isMarked(message.payload())) {
      return Optional.of(message);
    }
    if (!seen.add(new Seen(message.group(), message.from().name(), beginning(message.payload())))) {
      return Optional.empty();
    }
    if (seen.size() > REMEMBERED) {
      seen.removeFirst();
    }
    Payload bare =
        switch (message.payload()) {
          case Payload.Text(String text) -> new Payload.Text(text.substring(MARK_BYTES));
          case Payload.Data(byte[] bytes) ->
              new Payload.Data(Arrays.copyOfRange(bytes, MARK_BYTES, bytes.length));
        };
    return Optional.of(
        new Event.Message(
            message.group(),
            message.view(),
            message.seq(),
            message.from(),
            message.proved(),
            bare,
            message.dateMs(),
            message.sureDateMs(),
            message.earliestDateMs(),
            message.presumed()));
  }

  static boolean isMarked(Payload payload) {
    String beginning = beginning(payload);
    return beginning.startsWith("[") && MARK.matcher(beginning).matches();
  }

  /** As much as a mark would take. A mark is ASCII, so its characters and its bytes are as many. */
  private static String beginning(Payload payload) {
    return switch (payload) {
      case Payload.Text(String text) -> text.substring(0, Math.min(text.length(), MARK_BYTES));
      case Payload.Data(byte[] bytes) ->
          new String(bytes, 0, Math.min(bytes.length, MARK_BYTES), ISO_8859_1);
    };
  }

  static Payload mark(Payload payload) {
    String mark = "[once " + UUID.randomUUID() + "] ";
    return switch (payload) {
      case Payload.Text(String text) -> new Payload.Text(mark + text);
      case Payload.Data(byte[] bytes) -> {
        byte[] marked = Arrays.copyOf(mark.getBytes(ISO_8859_1), MARK_BYTES + bytes.length);
        System.arraycopy(bytes, 0, marked, MARK_BYTES, bytes.length);
        yield new Payload.Data(marked);
      }
    };
  }
}
