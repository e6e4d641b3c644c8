package harrow.node.settings;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigFileTest {
  @TempDir Path directory;

  @Test
  void thePackagedFileIsValidWithEveryExampleSwitchedOn() throws IOException {
    String packaged = Files.readString(Path.of("../packaging/harrow.toml"));
    Options options = read(packaged.replaceAll("(?m)^# (\\w+ = )", "$1"));
    assertThat(options).hasNoNullFieldsOrProperties();
    assertThat(options.peers()).hasSize(2);
  }

  @Test
  void pathsStartFromTheFile() throws IOException {
    assertThat(read("state = 'state'").state()).isEqualTo(directory.resolve("state"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "lisen = \"x\"|'lisen' is not a setting",
        "listen = 7400|'listen' must be a string",
        "groups = \"medics\"|'groups' must be a list",
        "site = |harrow.toml:1"
      })
  void aMistakeIsNamed(String text, String message) {
    assertThatIOException().isThrownBy(() -> read(text)).withMessageContaining(message);
  }

  private Options read(String text) throws IOException {
    return ConfigFile.read(Files.writeString(directory.resolve("harrow.toml"), text));
  }
}
