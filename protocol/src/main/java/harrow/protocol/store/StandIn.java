package harrow.protocol.store;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a record says that a node has signed in place of a revoked device's value (X1). It is
 * written where a value names its claim, so that every build carries it.
 *
 * @param device the revoked one, or empty if the key is known to have been put after a revocation
 * @param voidUs the time of that device's value
 * @param putUs when the honest value was put whose payload it has, or which it awaits; or else 0
 */
public record StandIn(String device, long voidUs, long putUs) {
  private static final String RESTORED = "revoked /restored";
  private static final Pattern FORM = Pattern.compile("revoked (\\S+)(?: ([0-9]{1,18}))?");

  static StandIn restored(long putUs) {
    return new StandIn("", 0, putUs);
  }

  public static @Nullable StandIn of(Content content) {
    if (content.claimant().isEmpty() || content.kind() != RecordKind.VALUE) {
      return null;
    }
    if (content.claimant().equals(RESTORED)) {
      return restored(content.claimedUs());
    }
    Matcher form = FORM.matcher(content.claimant());
    if (!content.draft().clear() || !form.matches()) {
      return null;
    }
    long voidUs = form.group(2) == null ? content.timeUs() : Long.parseLong(form.group(2));
    return new StandIn(form.group(1), voidUs, content.claimedUs());
  }

  static @Nullable StandIn of(Held held) {
    return of(held.record().content());
  }

  /** When a client put what that record holds. */
  static long putUs(Held value) {
    return of(value) instanceof StandIn standIn ? standIn.putUs : value.record().stamp().timeUs();
  }

  public boolean isRestored() {
    return device.isEmpty();
  }

  Content at(long timeUs, Draft draft) {
    String claimant =
        isRestored() ? RESTORED : "revoked " + device + (timeUs == voidUs ? "" : " " + voidUs);
    return new Content(RecordKind.VALUE, timeUs, draft, claimant, putUs);
  }
}
