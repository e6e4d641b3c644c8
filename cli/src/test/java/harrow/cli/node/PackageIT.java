package harrow.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.field.WalkThroughIT;
import harrow.cli.node.Machine.Device;
import harrow.cli.node.Machine.Ended;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.zip.ZipEntry;
import java.util.zip.ZipFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class PackageIT {
  @Test
  void aNodeFromTheTarballTalksToOneFromTheDeb(@TempDir Path directory) throws Exception {
    try (Machine machine = new Machine(directory)) {
      Ended made = machine.run("", machine.launcher, "package", directory.toString());
      assertThat(made.status()).as(made.output()).isZero();
      var files = made.output().lines().toList().reversed();
      Path tar = Files.createDirectory(directory.resolve("any place"));
      Path deb = directory.resolve("deb");
      machine.run("", "tar", "-xf", files.get(1), "-C", tar.toString(), "--strip-components=1");
      machine.run("", "dpkg", "-x", files.get(0), deb.toString());

      machine.launcher = tar.resolve("bin/harrow").toString();
      Device ana = machine.device("ana").with("metrics", Machine.freeTcpAddress()).start();
      machine.launcher = deb.resolve("usr/bin/harrow").toString();
      Device bo = machine.device("bo").with("peer", ana.listen);
      bo.with("config", deb.resolve("etc/harrow/harrow.toml")).start();

      Line sender = ana.connect().join();
      Line receiver = bo.connect().join();
      sender.awaitMembers(2);
      for (Line line : List.of(sender, receiver)) {
        assertThat(line.status().get("runtime").asText())
            .isEqualTo(System.getenv("HARROW_RUNTIME"));
      }
      sender.send("hello");
      assertThat(receiver.await("message").get("text").asText()).isEqualTo("hello");
      sender.say("{'op':'put','group':'ops','ref':'1','key':'river','text':'high'}");
      receiver.say("{'op':'watch','group':'ops'}");
      assertThat(receiver.await("value").get("text").asText()).isEqualTo("high");
      assertThat(ana.log() + bo.log()).doesNotContain("warning", "error");
      assertThat(files.get(0)).matches(".*/harrow_[0-9.]+_\\w+\\.deb");
      assertThat(machine.run("", machine.launcher, "--version").output()).contains("wire version ");

      Path portable = Files.createDirectory(directory.resolve("portable"));
      machine.run(
          "", "tar", "-xf", files.get(2), "-C", portable.toString(), "--strip-components=1");
      assertThat(portable.resolve("runtime")).doesNotExist();
      machine.launcher = portable.resolve("bin/harrow").toString();
      Device cy = machine.device("cy").with("peer", ana.listen);
      cy.environment.put("JAVA_HOME", System.getProperty("java.home"));
      cy.environment.put("HARROW_RUNTIME", "");
      Line latecomer = cy.start().connect().join();
      latecomer.say("{'op':'watch','group':'ops'}");
      assertThat(latecomer.await("value").get("text").asText()).isEqualTo("high");
      assertThat(cy.log()).doesNotContain("warning", "error");
      assertThat(Path.of("/proc/" + cy.process.pid() + "/maps"))
          .content()
          .containsPattern("/portable/lib/\\w+/libsqlitejdbc.so");
      assertThat(portable.resolve("lib/aarch64/libsqlitejdbc.so")).exists();
      checkGuides(deb.resolve("usr/share/doc/harrow"));
      checkNotices(portable);

      Path awkward = Files.move(tar, directory.resolve("12:00"));
      assertThat(machine.run("", awkward + "/bin/harrow", "--version").output())
          .hasLineCount(1)
          .contains("a colon");
    }
    Path field = Files.createDirectory(directory.resolve("field"));
    WalkThroughIT.walkThrough(field, directory.resolve("deb/usr/bin"));
  }

  private static void checkGuides(Path guides) throws IOException {
    Pattern link = Pattern.compile("]\\(([\\w./-]+\\.md)");
    for (String name : List.of("README.md", "SECURITY.md", "docs/operations.md", "docs/web.md")) {
      Path guide = guides.resolve(name);
      assertThat(link.matcher(Files.readString(guide)).results())
          .isNotEmpty()
          .allSatisfy(found -> assertThat(guide.resolveSibling(found.group(1))).exists());
    }
  }

  /** A new library needs its row in packaging/NOTICES.md. */
  private static void checkNotices(Path image) throws IOException {
    Path notices = image.resolve("share/notices");
    String table = Files.readString(notices.resolve("NOTICES.md"));
    String listed =
        Pattern.compile("\\| `(.*)`")
            .matcher(table)
            .results()
            .map(row -> row.group(1))
            .collect(Collectors.joining("|"));
    Pattern known = Pattern.compile("(harrow|META-INF|" + listed + ")/.*");
    try (ZipFile jar = new ZipFile(image.resolve("lib/harrow.jar").toFile())) {
      assertThat(
              jar.stream()
                  .map(ZipEntry::getName)
                  .filter(name -> name.endsWith(".class") && !known.matcher(name).matches()))
          .isEmpty();
    }
    assertThat(notices).isDirectoryRecursivelyContaining("glob:**/bcprov*/META-INF/LICENSE*");
    assertThat(Pattern.compile("]\\((.*?)\\)").matcher(table).results())
        .isNotEmpty()
        .allSatisfy(link -> assertThat(notices.resolve(link.group(1))).isNotEmptyFile());
  }
}
