package harrow.crypto;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An authority is copied on its first day, and both are used later. */
class LedgerOriginTest {
  private static final Instant BORN = Instant.parse("2030-01-01T00:00:00Z");
  private static final GenerationClock CLOCK =
      GenerationClock.of(GenerationClock.seedBornAt(BORN, Entropy.seeded(1)));

  @TempDir Path original;
  @TempDir Path copy;

  @BeforeEach
  void makeAndCopy() throws IOException {
    LedgerOrigin.UNSAVED.save(Files.createFile(original.resolve("ledger")));
    Files.createFile(copy.resolve("ledger"));
    Files.copy(original.resolve("origin"), copy.resolve("origin"));
  }

  @ParameterizedTest
  @CsvSource({"0, 1", "30, 7", "365, 45", "3650, 400", "14000, 1600"})
  void theLaterCommandHasTheLaterGeneration(int days, int secondsApart) {
    Instant first = BORN.plus(Duration.ofDays(days));
    Instant second = first.plusSeconds(secondsApart);

    assertThat(present(copy, second)).isGreaterThan(present(original, first));
    assertThat(present(original, second))
        .isGreaterThan(present(copy, first))
        .isLessThan(900_000_000);
  }

  @Test
  void aCopyWhoseClockWasNeverSetStillOutrunsTheOriginal() {
    assertThat(present(copy, Instant.EPOCH))
        .isGreaterThan(present(original, BORN.plus(Duration.ofDays(3650))));
  }

  @Test
  void oneThatHasOnlyTheKeyAndTheLedgerKeepsTheSameClock() throws IOException {
    Files.delete(copy.resolve("origin"));

    assertThat(present(copy, BORN.plusSeconds(60)))
        .isStrictlyBetween(present(original, BORN), present(original, BORN.plusSeconds(120)));
  }

  @Test
  void aSlowClockDoesNotTakeTheOriginalAheadOfItsCopies() {
    assertThat(present(original, Instant.EPOCH)).isLessThan(present(copy, BORN.plusSeconds(1)));
  }

  @Test
  void aCopyLeapsEvenIfItsFloorIsAheadOfTheClock() throws IOException {
    Files.writeString(copy.resolve("origin"), "harrow-origin-1 copy 800000000\n");

    assertThat(present(copy, BORN)).isGreaterThan(800_000_000 + Credential.BLOCK);
  }

  @Test
  void aSlowClocksGuessIsNotSaved(@TempDir Path home) throws IOException {
    CredentialFiles.saveCa(home, CredentialFiles.newCa(Entropy.seeded(1)));
    Instant tomorrow = Instant.now().plus(Duration.ofDays(1));
    Files.writeString(home.resolve("origin"), "harrow-origin-2 0 0 " + tomorrow.toEpochMilli());

    CertificateAuthority slow = CredentialFiles.loadCa(home);
    CredentialFiles.saveLedger(home, slow);

    assertThat(
            LedgerOrigin.load(home.resolve("ledger"), GenerationClock.of(slow.seed()), tomorrow)
                .present())
        .isLessThan(slow.origin().present());
  }

  private static int present(Path authority, Instant now) {
    return LedgerOrigin.load(authority.resolve("ledger"), CLOCK, now).present();
  }
}
