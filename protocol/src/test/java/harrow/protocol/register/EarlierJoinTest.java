package harrow.protocol.register;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.station.Agenda;
import org.junit.jupiter.api.Test;

class EarlierJoinTest {
  /** A revocation takes the registration that would show it. */
  @Test
  void aJoinIsRememberedApartFromTheRegister() {
    LastMembership first = new LastMembership(new Agenda(0));
    first.onJoin();
    assertThat(after(first).hadBelonged()).isFalse();

    first.onBelonging();
    assertThat(first.hadBelonged()).isFalse();
    LastMembership second = after(first);
    second.onJoin();
    assertThat(after(second).hadBelonged()).isTrue();
  }

  private static LastMembership after(LastMembership earlier) {
    LastMembership next = new LastMembership(new Agenda(0));
    earlier.records().forEach(next::restore);
    return next;
  }
}
