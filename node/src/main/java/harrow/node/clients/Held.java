package harrow.node.clients;

import harrow.protocol.api.Status;
import java.util.List;
import java.util.function.Function;

/** The sends of one group that wait in the node, before the protocol has them. */
record Held(int sends, String because) {
  static final Held NONE = new Held(0, "");

  /** Where the protocol holds sends too, its reason stands. */
  static Status addTo(Status status, Function<String, Held> heldIn) {
    List<Status.Group> groups =
        status.groups().stream().map(group -> heldIn.apply(group.group()).addTo(group)).toList();
    return new Status(
        status.site(),
        groups,
        status.peers(),
        status.givenPeers(),
        status.twins(),
        status.revoked(),
        status.revokedUpTo(),
        status.reissued(),
        status.informed(),
        status.counters(),
        status.overruled());
  }

  Held plus(Held other) {
    return new Held(sends + other.sends, sends > 0 ? because : other.because);
  }

  private Status.Group addTo(Status.Group group) {
    Held all = new Held(group.heldSends(), group.heldBecause()).plus(this);
    return sends == 0
        ? group
        : new Status.Group(
            group.group(),
            group.phase(),
            group.view(),
            group.keyId(),
            group.members(),
            group.absence(),
            all.sends,
            all.because,
            group.waitingFor(),
            group.unlisted(),
            group.bottleneck(),
            group.addresses());
  }
}
