package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.crypto.Revocation;
import harrow.protocol.frame.Codec;
import harrow.protocol.frame.NodeFrame;
import harrow.protocol.station.Promised;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** R2: the stolen cho is revoked at ana together with the relay, her only way to the others. */
class RevokedRelayTest {
  private final Field field = new Field(1);
  private final Machine ana = field.add("ana", "camp");
  private final Machine ben = field.add("ben", "hill");
  private final Machine cho = field.add("cho", "hill");
  private final Machine dan = field.add("dan", "port");

  @ParameterizedTest
  @ValueSource(strings = {"", "*"})
  void theNewsCrossesItAndIsConfirmed(String grantOfTheRelay) {
    Machine relay = form(grantOfTheRelay);

    revokeTogether(relay);
    field.run(Promised.SPLIT_US);

    assertThat(ben.status().revoked()).containsExactly("cho", "relay");
    assertThat(ana.status().informed()).contains("ben").doesNotContain("relay");
    assertThat(dan.status().revoked()).as("in no group of hers").containsExactly("cho", "relay");
  }

  @Test
  void evenIfItsOwnComesFirstAndTheWayFades() {
    Machine relay = form("");
    field.cut((one, _) -> one == relay);
    ana.revoke(relay);
    field.run(Promised.FADE_US);
    ana.revoke(cho);

    partSites(relay);
    field.run(Promised.SPLIT_US);

    assertThat(ben.status().revoked()).containsExactly("cho", "relay");
  }

  @Test
  void aSiteThatIsAwayHearsFromTheRelayLater() {
    Machine relay = form("");
    field.cut((one, other) -> one.site.equals("hill") && !other.site.equals("hill"));
    revokeTogether(relay);
    field.run(Field.MINUTE);

    partSites(relay);
    field.run(Promised.HEAL_US);

    assertThat(ben.status().revoked()).containsExactly("cho", "relay");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "*"})
  void itIsToldNothingElseAndThenNothingAtAll(String grantOfTheRelay) {
    Machine relay = form(grantOfTheRelay);
    List<Class<?>> told = new ArrayList<>();
    revokeTogether(relay);
    field.run(field.farUs + MS);
    relay
        .wiretap()
        .intercept((from, frame) -> {
          if (from.equals("ana")) {
            told.add(Codec.kindOf(frame));
          }
          return List.of(frame);
        });
    field.run(Promised.SPLIT_US);
    long forwarded = ana.status().counters().get("bytes_sent_by_relay");

    field.run(Field.MINUTE);

    assertThat(told)
        .isNotEmpty()
        .isSubsetOf(NodeFrame.Preamble.class, NodeFrame.Compare.class, NodeFrame.Revoked.class);
    assertThat(ana.status().counters()).containsEntry("bytes_sent_by_relay", forwarded);
    field.awaitView(0, List.of(ana));
  }

  private Machine form(String grantOfTheRelay) {
    Machine relay = field.add("relay", "cloud", grantOfTheRelay);
    relay.relay = true;
    relay.start();
    partSites(relay);
    List.of(ana, ben, cho).forEach(member -> member.start(relay).join(GROUP));
    dan.start(relay).join("other");
    field.run(30 * SECOND);
    field.awaitView(0, List.of(ana, ben, cho));
    return relay;
  }

  private void partSites(Machine relay) {
    field.cut((one, other) -> one != relay && other != relay && !one.site.equals(other.site));
  }

  private void revokeTogether(Machine relay) {
    ana.revoke(
        Revocation.batchOf(
            List.of(
                field.authority.revoke(relay.name).encode(),
                field.authority.revoke(cho.name).encode())));
  }
}
