package harrow.security.mesh;

import static harrow.protocol.station.Agenda.SECOND;
import static harrow.security.mesh.Mesh.GROUP;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.api.Payload;
import harrow.protocol.api.Result;
import harrow.protocol.api.Send;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** B90: one client has all the held sends that it may, waiting for members that are not there. */
class HeldForOthersTest {
  private static final Payload PHOTO = new Payload(new byte[62_000], false);

  private final Mesh mesh = new Mesh(1);
  private final List<Host> hosts = mesh.group("ana", "bo");
  private final Host host = hosts.getFirst();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherClientsSendGoesOutAtOnceOrAfterARekey(boolean rekey) {
    for (int token = 100; token < 118; token++) {
      host.engine().send(mesh.nowUs(), GROUP, new Send(token, 2, PHOTO, 3_600_000, 3));
    }
    assertThat(host.results()).singleElement().isInstanceOf(Result.Refused.class);
    if (rekey) {
      host.revoke(mesh.ca.revoke(hosts.getLast().name()).encode());
    }
    host.forgetEvents();

    host.send(GROUP, "hi");
    mesh.runFor(5 * SECOND);

    assertThat(host.results()).singleElement().isInstanceOf(Result.Stable.class);
  }
}
