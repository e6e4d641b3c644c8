package harrow.lab.check;

import harrow.lab.record.Promise;
import harrow.lab.record.SeatRecord;
import harrow.lab.record.SeatRecord.Membership;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Promises 1, 2 and 7, as far as clients can see: one fresh key and one true list for each view.
 */
final class Keys {
  private Keys() {}

  static void check(Evidence evidence) {
    Map<String, View> byKey = new HashMap<>();
    for (View view : evidence.views.values()) {
      checkAgreement(evidence, view);
      checkMembers(evidence, view);
      View earlier = byKey.putIfAbsent(view.keyId(), view);
      if (earlier != null) {
        evidence.breach(
            Promise.ONE_KEY,
            view.firstUs(),
            "view %s has the key %s of view %s".formatted(view.id(), view.keyId(), earlier.id()));
      }
    }
    Set<String> seen = new HashSet<>();
    for (SeatRecord seat : evidence.seats.values()) {
      for (Membership membership : seat.memberships()) {
        if (!membership.me().isEmpty() && !seen.add(membership.me())) {
          evidence.breach(
              Promise.RESTART_IS_NEW,
              membership.joinedUs(),
              "%s joined again as the same incarnation, in view %s"
                  .formatted(membership.me(), membership.tenures().getFirst().view()));
        }
      }
    }
  }

  private static void checkAgreement(Evidence evidence, View view) {
    Holding first = view.holders().getFirst();
    for (Holding holder : view.holders()) {
      SeatRecord.Tenure tenure = holder.tenure();
      String problem = "";
      if (!tenure.keyId().equals(view.keyId())) {
        problem =
            "with the key %s, but %s with %s".formatted(tenure.keyId(), first.me(), view.keyId());
      } else if (!tenure.members().equals(view.roster().members())) {
        problem = "with other members than " + first.me();
      } else if (!holder.isFirstOf(view)) {
        problem = "twice";
      }
      if (!problem.isEmpty()) {
        evidence.breach(
            Promise.ONE_KEY,
            tenure.installedUs(),
            holder.me() + " installed view " + view.id() + " " + problem);
      }
    }
  }

  private static void checkMembers(Evidence evidence, View view) {
    for (int i = 0; i < view.roster().size(); i++) {
      String member = view.roster().members().get(i);
      int node = view.roster().nodeAt(i);
      // An incarnation that ended before its first view never learned its own name.
      if (!evidence.incarnations.containsKey(member)
          && evidence.memberships(node).stream().noneMatch(each -> each.me().isEmpty())) {
        evidence.breach(
            Promise.ONLY_MEMBERS,
            view.firstUs(),
            "view %s lists %s, which never joined".formatted(view.id(), member));
      }
    }
  }
}
