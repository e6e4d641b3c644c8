package harrow.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PasswordsTest {
  /** The hashes were made by mosquitto_passwd 2.0.11. */
  private static final List<String> LINES =
      List.of(
          "# sensors",
          "plain:a:b",
          "gauge:$7$101$+3zKoJyiIUnmlYxt$ckXqulqUzQ1Lt+MiciTW5V35wlaXMRYNmyGZl4qe"
              + "p3lsQlrdcTcnqoytkx5a1PiKKFXOsDPQh1BYG9lS4R3EpQ==",
          "old:$6$ka9yLCQuaZPveFXb$Z5ZMm+s+0y4oAHa5D4ILDvBb3sKCjBJPaZCglo3pF1Spg7"
              + "Lin7KW6jmnRV1JbJGw7a8hiMmtHMWTvY6kzNYoDg==");

  @ParameterizedTest
  @CsvSource({"plain, a:b", "gauge, sécret", "old, hunter2"})
  void onlyAUsersOwnPasswordLetsItIn(String user, String password) throws IOException {
    Passwords passwords = read(LINES, false);
    assertThat(passwords.admit(user, password.getBytes(UTF_8))).isTrue();
    assertThat(passwords.admit(user, (password + "x").getBytes(UTF_8))).isFalse();
    assertThat(passwords.admit(user, new byte[0])).isFalse();
    assertThat(passwords.admit(user, null)).isFalse();
    assertThat(passwords.admit("nobody", password.getBytes(UTF_8))).isFalse();
    assertThat(passwords.admit(null, password.getBytes(UTF_8))).isFalse();
  }

  @Test
  void whereAnonymousClientsAreAllowedANameIsStillChecked() throws IOException {
    Passwords passwords = read(LINES, true);
    assertThat(passwords.admit(null, null)).isTrue();
    assertThat(passwords.admit("plain", new byte[1])).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"ana", "ana:", ":x", "ana:$", "ana:$argon2id$x$y", "ana:$6$AA==$", "a:b\na:c"})
  void aLineThatIsNotUnderstoodIsAnError(String line) {
    assertThatIOException()
        .isThrownBy(() -> read(List.of(line), false))
        .withMessageContaining("line");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"gauge: %s", " gauge\t:\t%s \r\n", "gauge:\u00a0%s", "a:b\n\ufeffgauge:\u200b%s"})
  void spaceAroundAFieldChangesNothing(String form) throws IOException {
    String line = form.formatted(LINES.get(2).substring("gauge:".length()));
    Passwords passwords = read(List.of(line), false);
    assertThat(passwords.admit("gauge", "sécret".getBytes(UTF_8))).isTrue();
    String field = line.substring(line.lastIndexOf(':') + 1);
    assertThat(passwords.admit("gauge", field.getBytes(UTF_8))).isFalse();
    assertThat(passwords.admit("gauge", field.strip().getBytes(UTF_8))).isFalse();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"%s\"",
        ":%s",
        "gauge:%s",
        "!%s",
        "%s # by the river",
        "{SHA}W6ph5Mm5Pz8GgiULbPgzG37mj9g=",
        "'$2y$05$c4WoMPo3SXsafkva.HHa6uXQZWr7oboPiC2bT/r7q1BB8I2s0BRqC'"
      })
  void aHashIsNeverTakenForAPlainPassword(String form) {
    String line = "gauge:" + form.formatted(LINES.get(2).substring("gauge:".length()));
    assertThatIOException()
        .isThrownBy(() -> read(List.of("# sensors", line), false))
        .withMessageStartingWith("passwords, line 2: its password looks like a hash");
  }

  private Passwords read(List<String> lines, boolean anonymous) throws IOException {
    return Passwords.parse(Path.of("passwords"), String.join("\n", lines), anonymous);
  }
}
