package harrow.node.socket;

import static java.util.stream.Collectors.toUnmodifiableMap;
import static java.util.stream.Collectors.toUnmodifiableSet;

import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The requests that a node serves, and the fields of each. A request with any other field is
 * refused, since its sender counts on something that would not happen. {@code hello} lists these.
 */
enum Op {
  JOIN("group after_view after_seq first passing kept consumer after"),
  LEAVE("group"),
  SEND(
      "group text data hold_ms min_members count_passing priority view date_ms chain"
          + " keep_s key once upload name bytes sha256"),
  PUT(
      "group key text data clear expiry_s claim stamp date_ms after"
          + " hold_ms min_members priority view chain"),
  WATCH("group again"),
  CLAIM("group name text data key clear expiry_s priority even_unsaved"),
  RELEASE("group name fire"),
  LOG("group"),
  FOLLOW("group after"),
  ACK("group id cursor consumer"),
  RECEIPTS("group id follow"),
  UPLOAD("group upload offset keep_s text data hold_ms priority"),
  DOWNLOAD("group id part"),
  CANCEL("group"),
  BELONG("group"),
  BELONGS("group"),
  RESIGN("group"),
  STATUS("groups peers"),
  RELOAD(""),
  REVOKE("data"),
  PROBE("address");

  /** The fields that any request has. */
  static final Set<String> ALL_FIELDS =
      Arrays.stream(values()).flatMap(op -> op.allowed.stream()).collect(toUnmodifiableSet());

  private static final Map<String, Op> BY_WORD =
      Arrays.stream(values()).collect(toUnmodifiableMap(op -> op.word, op -> op));

  final String word = name().toLowerCase(Locale.ROOT);

  /** All but {@code op}. Every request may have a {@code ref}, which an error then repeats. */
  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable
  final List<String> fields;

  @SuppressWarnings("ImmutableEnumChecker") // Set.of is immutable
  private final Set<String> allowed;

  Op(String fields) {
    this.fields = List.of(("ref " + fields).split(" "));
    allowed = Set.of(("op ref " + fields).split(" "));
  }

  static @Nullable Op named(String word) {
    return BY_WORD.get(word);
  }

  boolean allows(String field) {
    return allowed.contains(field);
  }

  /** Whether a refusal of it is an {@code outcome}, and not an {@code error}. */
  boolean isOwedOutcome() {
    return switch (this) {
      case SEND, PUT, CLAIM, RELEASE, UPLOAD -> true;
      default -> false;
    };
  }
}
