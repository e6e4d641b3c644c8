package harrow.cli.training;

import harrow.crypto.CertificateAuthority;
import harrow.crypto.CredentialFiles;
import harrow.crypto.Entropy;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes one recorded node through a merge, traffic, a leave and a crash, on loopback. What that
 * loads and links is then ready in every node, before its first real view change needs it.
 */
public final class Rehearsal {
  private static final int NODES = 4;

  /**
   * Enough for the path of a message to be compiled, so that every node compiles it at its start.
   */
  private static final int ROUNDS = 40;

  private static final String TEXT = "'text':'" + "a line ".repeat(30) + "'";
  private static final String DATA = "'data':'" + "AAAA".repeat(1000) + "'";

  private final Entropy entropy = Entropy.system();
  private final CertificateAuthority ca = CertificateAuthority.create(entropy);
  private final String launcher;
  private final Path scratch;

  private Rehearsal(String launcher, Path scratch) {
    this.launcher = launcher;
    this.scratch = scratch;
  }

  /** Takes the launcher, an empty directory, and the JVM options that record a node. */
  public static void main(String[] args) throws IOException, InterruptedException {
    Runnable endNodes =
        () -> ProcessHandle.current().descendants().forEach(ProcessHandle::destroyForcibly);
    Runtime.getRuntime().addShutdownHook(new Thread(endNodes));
    new Rehearsal(args[0], Path.of(args[1])).play(args[2]);
  }

  private void play(String recording) throws IOException, InterruptedException {
    List<Actor> cast =
        gather(recording + " -Dharrow.drill=true -D" + NodeClasses.RECORDED + "=true");
    Actor lead = cast.getFirst();
    for (Actor actor : cast) {
      actor.say("{'op':'join','group':'stage'}");
    }
    for (int round = 0; round < ROUNDS; round++) {
      for (Actor actor : cast) {
        actor.converse(NODES, round == 0 ? DATA : TEXT);
      }
    }
    cast.get(1).stop();
    cast.get(2).crash();
    lead.converse(1, TEXT);
    lead.say("{'op':'status'}");
    lead.await("status");
    lead.stop();
  }

  private List<Actor> gather(String recording) throws IOException, InterruptedException {
    List<String> addresses = new ArrayList<>();
    for (int i = 0; i < NODES; i++) {
      try (DatagramSocket probe = new DatagramSocket(0, InetAddress.ofLiteral("127.0.0.1"))) {
        addresses.add("127.0.0.1:" + probe.getLocalPort());
      }
    }
    List<Process> processes = new ArrayList<>();
    for (int i = 0; i < NODES; i++) {
      ProcessBuilder node = node(i, addresses.get(i), addresses.get((i + 1) % NODES));
      node.environment().put("HARROW_JAVA_OPTS", i == 0 ? recording : "");
      processes.add(node.inheritIO().start());
    }
    List<Actor> cast = new ArrayList<>();
    for (int i = 0; i < NODES; i++) {
      cast.add(new Actor(processes.get(i), scratch.resolve(i + ".sock")));
    }
    return cast;
  }

  private ProcessBuilder node(int index, String listen, String peer) throws IOException {
    Path home = scratch.resolve("actor" + index);
    CredentialFiles.saveIdentity(home, ca.issue("actor" + index, List.of("*"), entropy));
    return new ProcessBuilder(
        launcher,
        "node",
        "--credentials=" + home,
        "--listen=" + listen,
        "--peer=" + peer,
        "--site=site" + index % 2,
        "--state=" + home.resolve("state"),
        "--socket=" + scratch.resolve(index + ".sock"));
  }
}
