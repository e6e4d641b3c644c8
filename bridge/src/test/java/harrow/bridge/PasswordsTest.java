package harrow.bridge;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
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

  @TempDir Path directory;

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

  private Passwords read(List<String> lines, boolean anonymous) throws IOException {
    return Passwords.read(Files.write(directory.resolve("passwords"), lines), anonymous);
  }
}
