package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.field.Field.Laptop;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VersionIT {
  @TempDir Path dir;

  @Test
  void aNodeGivesTheVersionOfItsBuildEverywhere() {
    try (Field field = new Field(dir)) {
      Laptop ana = field.ana;
      String version = ana.run("harrow --version").out().split("\\s")[1];
      assertThat(version).matches("[0-9.]+\\+[0-9a-f]{12}");

      ana.run("harrow ca init ca && harrow ca issue ca --groups ops --out keys ana");
      ana.startNode();
      ana.node.shows("ready node=ana .* version=" + Pattern.quote(version));
      String inJson = "\"version\":\"" + version + "\"";
      assertThat(ana.run("harrow status").out()).contains("version " + version);
      assertThat(ana.run("harrow status --json").out()).contains(inJson);
      ana.start("socat -u UNIX:/run/user/harrow.sock -")
          .shows("\"hello\".*" + Pattern.quote(inJson));
    }
  }

  @Test
  void onlyTheNamesAndContentsOfTheSourcesCount() {
    try (Field field = new Field(dir)) {
      String hash = Field.ROOT + "/packaging/source-hash src";
      String first =
          field.ana.run("mkdir -p a/src; cd a; echo 1 >src/one; echo 2 >src/Two; " + hash).out();
      String elsewhere = "mkdir -p b/src; cd b; echo 2 >src/Two; echo 1 >src/one; touch src/.swp; ";

      assertThat(field.ana.run(elsewhere + hash).out()).isEqualTo(first);
      assertThat(field.ana.run("cd a; echo 3 >src/Two; " + hash).out()).isNotEqualTo(first);
      assertThat(field.ana.run("cd b; mv src/one src/uno; " + hash).out()).isNotEqualTo(first);
    }
  }
}
