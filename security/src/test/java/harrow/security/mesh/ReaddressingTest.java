package harrow.security.mesh;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Address;
import harrow.protocol.api.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** L1: a member's entry in the roster keeps its first address, and so goes stale when it moves. */
class ReaddressingTest {
  private int lastAddress = 0x0a000032;

  static Stream<Object[]> sizesAndFirstMovers() {
    return Stream.of(2, 3, 5)
        .flatMap(size -> IntStream.range(0, size).mapToObj(first -> new Object[] {size, first}));
  }

  @ParameterizedTest
  @MethodSource("sizesAndFirstMovers")
  void laptopsThatMoveInTurnStayTogether(int size, int first) {
    Mesh mesh = new Mesh(first);
    List<Host> laptops =
        mesh.group(IntStream.range(0, size).mapToObj(i -> "n" + i).toArray(String[]::new));
    for (int turn = 0; turn < 2 * size; turn++) {
      Host mover = laptops.get((first + turn) % size);
      mesh.readdress(mover, nextAddress());
      mesh.runFor(10 * SECOND);
      assertThat(Mesh.shareView(GROUP, laptops)).as("together after move " + turn).isTrue();

      mesh.runFor(10 * SECOND);
      assertThat(laptops).anyMatch(other -> other.disk().peers().contains(mover.address()));
    }
  }

  @Test
  void aHintIsTriedBesideTheProvedAddress() {
    Mesh mesh = new Mesh(7);
    List<Host> pair = mesh.group("ana", "ben");
    Host mover = pair.getFirst();
    Host other = pair.getLast();
    Address hinted = mover.address();
    mesh.readdress(mover, nextAddress());
    mesh.runFor(20 * SECOND);

    mover.freeze(true);
    mesh.runFor(10 * SECOND);
    List<Address> tried = new ArrayList<>();
    mesh.eavesdrop(datagram -> tried.add(datagram.to()));
    mesh.runFor(30 * SECOND);

    assertThat(tried).containsOnly(mover.address(), hinted);
    assertThat(other.status().peers())
        .filteredOn(peer -> peer.name().equals(mover.name()))
        .extracting(Status.Peer::address)
        .containsExactly(mover.address());
  }

  private Address nextAddress() {
    return Address.v4(++lastAddress, 7400);
  }
}
