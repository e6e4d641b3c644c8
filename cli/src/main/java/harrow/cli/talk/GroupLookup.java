package harrow.cli.talk;

import harrow.cli.front.Words;
import harrow.client.Client;
import harrow.client.Status;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.locks.LockSupport;

/** Asks the node about a group, on a client of its own: a listener cannot wait for its own. */
record GroupLookup(Client aside) {
  /** Together they allow for a comparison and an attestation (G12) on the longest round trip. */
  private static final int POLLS = 30;

  private static final Duration POLL = Duration.ofMillis(100);

  List<String> missing(String group) {
    return find(group).map(Status.Group::missing).orElse(List.of());
  }

  boolean knowsAllMissing(String group) {
    return find(group).map(Status.Group::missingComplete).orElse(false);
  }

  /** Gives a node that has just joined time to learn who is missing, and to have that attested. */
  void awaitAllMissing(String group) {
    for (int poll = 0; poll < POLLS && !knowsAllMissing(group); poll++) {
      LockSupport.parkNanos(POLL.toNanos());
    }
  }

  /** The names that belong to the group, whether they are here or not. */
  Set<String> belonging(String group) {
    Set<String> names = new HashSet<>();
    find(group)
        .ifPresent(found -> {
          names.addAll(Words.names(found.members()));
          found.passing().forEach(names::remove);
          names.addAll(found.missing());
        });
    return names;
  }

  private Optional<Status.Group> find(String group) {
    return aside
        .status()
        .thenApply(
            status -> status.groups().stream().filter(each -> each.group().equals(group)).findAny())
        .exceptionally(_ -> Optional.empty())
        .join();
  }
}
