package harrow.store;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a record says that a node has signed in place of a revoked device's value (X13). It is
 * written where a value names its claim. Only earlier formats signed any with a payload or a {@code
 * putUs}.
 *
 * @param device the revoked one, or empty if the key is known to have been put after a revocation
 * @param voidUs the values before this time may have been rightly replaced by that device
 * @param putUs when the honest value was put whose payload it has, or which it awaits; or else 0
 */
public record StandIn(String device, long voidUs, long putUs) {
  private static final String RESTORED = "revoked /restored";
  private static final Pattern FORM = Pattern.compile("revoked (\\S+)(?: ([0-9]{1,18}))?");

  public static @Nullable StandIn of(Content content) {
    if (content.claimant().isEmpty() || content.kind() != RecordKind.VALUE) {
      return null;
    }
    if (content.claimant().equals(RESTORED)) {
      return new StandIn("", 0, content.claimedUs());
    }
    Matcher form = FORM.matcher(content.claimant());
    if (!content.draft().clear() || !form.matches()) {
      return null;
    }
    long voidUs = form.group(2) == null ? content.timeUs() : Long.parseLong(form.group(2));
    return new StandIn(form.group(1), voidUs, content.claimedUs());
  }

  /** What that record says if it is a voiding, which no client has put and which clears its key. */
  static @Nullable StandIn voiding(Held held) {
    SignedRecord record = held.record();
    return record.draft().clear() && record.ancestryOrNone().writer() == Ancestry.EARLIER_FORMATS
        ? of(record.content())
        : null;
  }

  /** The time of the earliest value that stands in spite of it. */
  long standsFromUs() {
    return isRestored() ? putUs : voidUs;
  }

  public boolean isRestored() {
    return device.isEmpty();
  }

  Content at(long timeUs, Draft draft) {
    String claimant = "revoked " + device + (timeUs == voidUs ? "" : " " + voidUs);
    return new Content(RecordKind.VALUE, timeUs, draft, claimant, putUs);
  }
}
