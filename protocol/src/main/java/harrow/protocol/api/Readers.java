package harrow.protocol.api;

import harrow.crypto.Credential;

/**
 * The only members to whom a kept message may go out live, should it be held beyond the view in
 * which it was saved (H3).
 *
 * @param view that view
 * @param belonging who then belonged, and who was present
 */
public record Readers(String view, Belonging belonging) {
  /**
   * Whether a member of a later view is among them, given whether it now says that it belongs.
   * Another credential of a name may be another device's, so that is left to the store (H2).
   */
  public boolean include(String device, int generation, boolean belongs) {
    boolean wasPresent =
        belonging.present().get(device) instanceof Belonging.Present present
            && (present.generation() == generation
                || (present.credential() instanceof Credential held
                    && held.generation() == generation));
    return belonging.generations().get(device) instanceof Integer listed
        ? belongs && (wasPresent || listed == generation)
        : wasPresent;
  }
}
