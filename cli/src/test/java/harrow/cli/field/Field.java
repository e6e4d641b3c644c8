package harrow.cli.field;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Three laptops on one switch. Each has its own network and its own /run, inside a user namespace,
 * so nothing here touches the host. They share one working directory, as if by a USB stick.
 */
final class Field implements AutoCloseable {
  static final Path LAUNCHER = Path.of(System.getProperty("harrow.launcher")).toAbsolutePath();
  static final Path ROOT = LAUNCHER.getParent();

  private final Path dir;
  private final Path bin;
  private final List<Job> jobs = new ArrayList<>();
  private final long hub;
  final Laptop ana;
  final Laptop ben;
  final Laptop cho;

  Field(Path dir) {
    this(dir, ROOT);
  }

  /** Takes the directory in which the laptops find {@code harrow}. */
  Field(Path dir, Path bin) {
    this.bin = bin;
    this.dir = dir;
    hub = hold(List.of("unshare", "--user", "--map-root-user", "--net", "--mount"));
    start(enter(hub), "ip link add name switch up type bridge").succeeds();
    ana = new Laptop("ana", "192.168.1.11");
    ben = new Laptop("ben", "192.168.1.12");
    cho = new Laptop("cho", "192.168.1.13");
  }

  List<Laptop> laptops() {
    return List.of(ana, ben, cho);
  }

  /** Enrols all three for {@code ops}, and all but cho for {@code medics}, and starts them. */
  Field withNodes() {
    ana.run("harrow ca init ca && harrow ca issue ca --groups ops --out keys cho");
    ana.run("harrow ca issue ca --groups ops --groups medics --out keys ana ben");
    laptops().forEach(Laptop::startNode);
    laptops().forEach(laptop -> laptop.sees(3));
    return this;
  }

  @Override
  public void close() {
    jobs.reversed().forEach(Job::kill);
  }

  final class Laptop {
    final String name;
    final String ip;
    private final long pid;
    Job node;

    private Laptop(String name, String ip) {
      this.name = name;
      this.ip = ip;
      List<String> unshare = new ArrayList<>(enter(hub));
      unshare.addAll(List.of("unshare", "--net", "--mount"));
      pid = hold(unshare);
      String cable =
          "ip link add name %s type veth peer name eth0 netns %d; ip link set dev %1$s master switch up";
      Field.this.start(enter(hub), cable.formatted(name, pid)).succeeds();
      run("mount -t tmpfs run /run; mkdir /run/user; ip link set lo up");
      run("ip address add " + ip + "/24 dev eth0; ip link set eth0 up");
    }

    Job start(String command) {
      return Field.this.start(enter(pid), command);
    }

    Job run(String command) {
      return start(command).succeeds();
    }

    void startNode() {
      String peer = name.equals("ana") ? "192.168.1.12" : "192.168.1.11";
      node = start("harrow node --credentials keys/%s --peer %s --group ops".formatted(name, peer));
    }

    /** Waits until its node has an open view of {@code ops} with this many members. */
    void sees(int members) {
      String side = "ops +(split, )?" + members + " (here|of)";
      start("until harrow status --watch; do sleep 0.1; done").shows(side).kill();
    }

    /** Silently drops the packets that arrive here and match an nftables expression. */
    void drop(String match) {
      run(
          "nft 'table ip cut { chain in { type filter hook input priority 0; %s drop; }; }'"
              .formatted(match));
    }

    void heal() {
      run("nft flush ruleset");
    }
  }

  /**
   * Moves a laptop to 10.0.0.2 behind a new router, which has that address on the switch and is
   * returned. The flags are those of nftables' masquerade, such as {@code fully-random}.
   */
  Laptop putBehindNat(Laptop inside, String outside, String flags) {
    Laptop router = new Laptop("nat-" + inside.name, outside);
    inside.run("ip link delete eth0");
    router.run("ip link add name lan up type veth peer name eth0 netns " + inside.pid);
    router.run("ip address add 10.0.0.1/24 dev lan; echo 1 > /proc/sys/net/ipv4/ip_forward");
    router.run(
        "nft 'table ip nat { chain out { type nat hook postrouting priority 100; oif eth0 masquerade %s; }; }'"
            .formatted(flags));
    router.drop("iif eth0");
    inside.run("ip address add 10.0.0.2/24 dev eth0; ip link set eth0 up");
    inside.run("ip route add default via 10.0.0.1");
    return router;
  }

  /** Cuts one laptop off from the others, both ways. */
  void isolate(Laptop lost) {
    laptops().forEach(laptop -> laptop.drop(laptop == lost ? "iif eth0" : "ip saddr " + lost.ip));
  }

  /**
   * Gives one laptop's cable a hop with this MTU, which says nothing of what it drops and lets no
   * fragment or ICMP through. The laptops' own interfaces stay at 1,500.
   */
  void narrow(Laptop far, int mtu) {
    String rules =
        """
        table bridge hop {
          chain through {
            type filter hook forward priority 0
            iifname != %1$s oifname != %1$s accept
            ip length > %2$d drop
            ip frag-off & 0x3fff != 0 drop
            ip protocol icmp drop
          }
        }
        """;
    start(enter(hub), "nft flush ruleset; nft '" + rules.formatted(far.name, mtu) + "'").succeeds();
  }

  void heal() {
    laptops().forEach(Laptop::heal);
  }

  /** Keeps new namespaces alive until the test's end, or its JVM's. */
  private long hold(List<String> unshare) {
    return start(unshare, "echo held; exec cat").shows("held").process().pid();
  }

  private static List<String> enter(long pid) {
    return List.of("nsenter", "-t", Long.toString(pid), "-U", "-n", "-m", "--preserve-credentials");
  }

  private Job start(List<String> prefix, String command) {
    try {
      List<String> words = new ArrayList<>(prefix);
      words.addAll(List.of("bash", "-ec", "cd \"$HOME\"; " + command));
      Path out = Files.createTempFile(dir, "out", "");
      Path err = Files.createTempFile(dir, "err", "");
      ProcessBuilder builder = new ProcessBuilder(words);
      var env = builder.redirectOutput(out.toFile()).redirectError(err.toFile()).environment();
      env.remove("HARROW_SOCKET");
      env.put(
          "PATH", String.join(File.pathSeparator, bin.toString(), env.get("PATH"), "/usr/sbin"));
      env.put("HOME", dir.toString());
      env.put("XDG_STATE_HOME", dir.resolve("state").toString());
      env.put("XDG_RUNTIME_DIR", "/run/user");
      env.put("USER", "harrow-field");
      env.put("TERM", "xterm");
      jobs.add(new Job(command, builder.start(), out, err));
      return jobs.getLast();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
