package harrow.security.attack;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Bulk;
import harrow.protocol.api.Neighbour;
import harrow.protocol.frame.StoreFrame;
import harrow.security.mesh.Host;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** X5: only members of the present view take part in the store's exchange. */
class StoreAccessTest {
  /** An offer that asks to be taken as a neighbour from outside the tree. */
  private static final StoreFrame DETOUR = new StoreFrame(GROUP, new byte[] {2, 1, 0, 1});

  private final Set<String> neighbours = new HashSet<>();
  private int pieces;

  @ParameterizedTest
  @EnumSource
  void anIntruderIsNeitherHeardNorANeighbour(Intruder kind) {
    Siege siege = new Siege(kind);
    for (Host member : siege.members) {
      member
          .engine()
          .bulk()
          .listen(
              new Bulk.Listener() {
                @Override
                public void onNeighbours(String group, Bulk.View view, List<Neighbour> all) {
                  all.forEach(neighbour -> neighbours.add(neighbour.name()));
                }

                @Override
                public void onPiece(String group, long neighbour, byte[] piece) {
                  pieces++;
                }
              });
      member.engine().bulk().open(GROUP);
    }
    siege.sayToAll(List.of(DETOUR));
    siege.mesh.runFor(3 * SECOND);
    assertThat(pieces).isZero();
    assertThat(neighbours)
        .containsExactlyInAnyOrderElementsOf(siege.members.stream().map(Host::name).toList());

    siege.implants.get(siege.members.get(1)).say(siege.members.get(2), DETOUR);
    siege.mesh.runFor(3 * SECOND);
    assertThat(pieces).as("the same from a member").isOne();
  }
}
