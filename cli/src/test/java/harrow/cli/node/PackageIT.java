package harrow.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.node.Machine.Device;
import harrow.cli.node.Machine.Ended;
import java.nio.file.Files;
import java.nio.file.Path;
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
      sender.send("hello");
      assertThat(receiver.await("message").get("text").asText()).isEqualTo("hello");
      sender.say("{'op':'put','group':'ops','ref':'1','key':'river','text':'high'}");
      receiver.say("{'op':'watch','group':'ops'}");
      assertThat(receiver.await("value").get("text").asText()).isEqualTo("high");
      assertThat(ana.log() + bo.log()).doesNotContain("warning", "error");
      assertThat(files.get(0)).matches(".*/harrow_[0-9.]+_\\w+\\.deb");
      assertThat(machine.run("", machine.launcher, "--version").output()).contains("wire version ");

      Path awkward = Files.move(tar, directory.resolve("12:00"));
      assertThat(machine.run("", awkward + "/bin/harrow", "--version").output())
          .hasLineCount(1)
          .contains("a colon");
    }
  }
}
