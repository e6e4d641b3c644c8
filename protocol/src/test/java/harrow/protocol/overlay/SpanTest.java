package harrow.protocol.overlay;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SpanTest {
  private final Span span = new Span();

  SpanTest() {
    span.follow(0, 700 * MS, true);
  }

  @Test
  void aBusyStartIsForgottenInCalm() {
    assertThat(span.follow(SECOND, 80 * MS, true)).isFalse();
    assertThat(span.us()).isEqualTo(700 * MS);
    assertThat(span.follow(4 * SECOND, 80 * MS, true)).isTrue();
    assertThat(span.us()).isEqualTo(80 * MS);
  }

  @Test
  void edgesThatWereLostAreRememberedUntilTheViewHasChanged() {
    span.follow(SECOND, 0, false);
    span.follow(10 * SECOND, 0, false);
    assertThat(span.us()).isEqualTo(700 * MS);
  }
}
