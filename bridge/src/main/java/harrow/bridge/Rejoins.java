package harrow.bridge;

import static harrow.client.HarrowException.PASSING;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The groups that the bridge is in, or will be in again when it can. */
final class Rejoins {
  private static final String HAS_LEFT = "this device has left";

  private final Groups groups;
  private final Lanes lanes;
  private final KeptCursors cursors;
  private final Consumer<String> log;
  private final Set<String> used = new LinkedHashSet<>();

  /** Those that only an earlier run was in. The device may have left them since. */
  private final Set<String> inherited = new HashSet<>();

  Rejoins(Groups groups, Lanes lanes, KeptCursors cursors, Consumer<String> log) {
    this.groups = groups;
    this.lanes = lanes;
    this.cursors = cursors;
    this.log = log;
  }

  List<String> all() {
    return List.copyOf(used);
  }

  void inherit(String group) {
    if (used.add(group)) {
      inherited.add(group);
      rejoin(group);
    }
  }

  void onView(String group) {
    used.add(group);
    inherited.remove(group);
    cursors.follow(group);
  }

  void onLeft(String group, String reason) {
    if (!PASSING.contains(reason)) {
      used.remove(group);
      inherited.remove(group);
    }
  }

  void rejoin(String group) {
    if (!inherited.contains(group)) {
      join(group);
      return;
    }
    var _ =
        groups
            .checkBelongs(group)
            .thenAccept(refusal -> {
              String reason = refusal.orElse("");
              if (reason.startsWith(HAS_LEFT)) {
                if (inherited.contains(group)) {
                  log.accept("not back in " + group + ": " + reason);
                  onLeft(group, reason);
                }
              } else if (!PASSING.contains(reason)) {
                cursors.follow(group);
                join(group);
              }
            });
  }

  private void join(String group) {
    var _ =
        lanes
            .of(group)
            .join()
            .thenAccept(joined -> {
              if (!joined.succeeded()) {
                log.accept("not back in " + group + ": " + joined.reason());
                if (inherited.contains(group)) {
                  onLeft(group, joined.reason());
                }
              }
            });
  }
}
