package harrow.protocol.api;

import java.util.Map;

/**
 * The only members to whom a kept message may go out live, should it be held beyond the view in
 * which it was saved (H3).
 *
 * @param view that view
 * @param belonging who then belonged, and who was present
 */
public record Readers(String view, Belonging belonging) {
  /** Whether a member of a later view is among them, given whether it now says that it belongs. */
  public boolean include(String device, boolean belongs) {
    Map<String, Integer> recipients = belonging.generations();
    return recipients.containsKey(device) ? belongs : belonging.present().containsKey(device);
  }
}
