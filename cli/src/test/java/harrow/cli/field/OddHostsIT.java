package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThat;

import harrow.cli.field.Field.Laptop;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a machine lacks does not stop its node, and is named as the cause. */
class OddHostsIT {
  private static final String NODE = "harrow node --credentials keys/ana --group ops ";

  private Field field;
  private Laptop ana;

  @BeforeEach
  void layCables(@TempDir Path dir) {
    field = new Field(dir);
    ana = field.ana;
    ana.run("harrow ca init ca && harrow ca issue ca --groups 'ops*' --out keys ana ben");
  }

  @AfterEach
  void packUp() {
    field.close();
  }

  @Test
  void addressesThatComeLateAreWaitedFor() {
    ana.run("ip address flush eth0");
    Job node = ana.start(NODE + "--listen 192.168.1.11 --metrics 192.168.1.11").shows("ready");
    field.ben.startNode();
    assertThat(ana.run("harrow status").out())
        .contains("cannot serve metrics", "no interface of this machine has the address");

    ana.run("ip address add 192.168.1.11/24 dev eth0");

    ana.sees(2);
    node.shows("mended: cannot serve metrics").shows("mended: no interface");
    ana.run("exec 3<>/dev/tcp/192.168.1.11/9740");
    assertThat(ana.run("harrow status --json").out()).contains("\"troubles\":[]");
  }

  @Test
  void aKernelWithoutIpv6LeavesIpv4() {
    // Only the JVM heeds this property, so the launcher must be free to choose it.
    String without = "HARROW_RUNTIME= HARROW_JAVA_OPTS=-Djava.net.preferIPv4Stack=true ";
    ana.start(without + NODE + "--listen '[::]'")
        .shows("has no IPv6")
        .shows("ready.* listen=0.0.0.0");
  }

  @Test
  void anAccountWithoutANameOrAHomeRunsANodeAndFindsIt() {
    ana.run("mount -t tmpfs tmp /var/tmp");
    String bare =
        "unshare --map-user=54321 --map-group=54321 env -u HOME -u XDG_STATE_HOME -u XDG_RUNTIME_DIR USER=harrow-bare-"
            + ProcessHandle.current().pid()
            + " ";
    ana.run("chmod 500 keys/ana; mount -o remount,ro /run");
    try {
      ana.start(bare + NODE).shows("the state is in /var/tmp/harrow-").shows("ready");
      assertThat(ana.run(bare + "harrow status").out()).contains("for want of a home");
    } finally {
      ana.run("chmod 700 keys/ana; " + bare + "sh -c 'rm -rf \"/tmp/harrow-$USER\"'");
    }
  }

  @Test
  void oneWithoutANameKeepsItsStateInItsHomeAndAbandonsNoStore() {
    ana.run("mount -t tmpfs tmp /var/tmp");
    String check =
        "unshare --map-user=54321 --map-group=54321 env -u XDG_STATE_HOME " + NODE + "--check";
    String atHome = ".local/state/harrow/ana";
    String beside = "keys/ana/node-state";
    assertThat(ana.run(check).out()).contains(atHome);

    ana.run("mkdir -p " + atHome);
    Job node = ana.start(NODE + "--state " + beside).shows("ready");
    ana.run("harrow pub ops --keep 1h --min-members 1 go");
    node.kill();
    assertThat(ana.run(check).out()).contains(beside);

    ana.run("cp -a %s/store %s".formatted(beside, atHome));
    assertThat(ana.start(check).complaint()).contains(atHome, beside, "--state");
  }

  @Test
  void netcheckNamesThisMachinesFirewallEitherWay() {
    Job node = ana.start(NODE).shows("ready");
    ana.drop("udp dport 7400");
    node.shows("a firewall on this machine");
    assertThat(netcheck()).contains("no answer: a firewall on this machine");

    ana.heal();
    ana.run(
        "nft 'table ip t { chain out { type filter hook output priority 0; udp dport 7400 drop; }; }'");
    assertThat(netcheck()).contains("cannot send to 192.168.1.12:7400", "its own firewall");
  }

  @Test
  void aCheckRefusesWhatAStartWouldAndIsSafeBesideTheNodeItself() {
    ana.run("echo 'socket = \"\"' > empty.toml; touch file");
    assertThat(refusal("--config empty.toml")).contains("the socket must be");
    assertThat(refusal("--socket file")).contains("not a socket");
    assertThat(refusal("--socket file/below")).contains("not a directory");
    assertThat(refusal("--state file/below")).contains("a file is there");
    ana.run("mkdir -p other/store; touch other/store/0123456789abcdef.db");
    assertThat(refusal("--state other")).contains("--abandon-store");

    ana.start(NODE).shows("ready");
    ana.run(NODE + "--check");
    assertThat(refusal("--state second")).contains("cannot listen on");
    assertThat(refusal("--state second --listen 0.0.0.0:7401")).contains("in use by another node");
  }

  @Test
  void aReloadJoinsAnAddedGroupAndSaysWhatMustWait() {
    startFromFile("groups = [\"ops\"]");
    writeFile("groups = [\"ops\", \"ops-2\"]\nsite = \"hill\"");

    assertThat(ana.run("harrow reload").err()).contains("wait for a restart: site");

    assertThat(ana.run("harrow status").out()).contains("ops-2");
    writeFile("groups = [\"medics\"]");
    assertThat(ana.start("harrow reload").complaint()).contains("not granted the group medics");
  }

  @Test
  void ofALeaveAndANamingInTheSettingsTheLaterStands() {
    Job node = startFromFile("groups = [\"ops\"]");
    field.ben.startNode();
    ana.sees(2);
    ana.run("harrow leave ops");
    node.kill();

    startFromFile("groups = [\"ops\"]").shows("has since left it");
    assertThat(ana.run("harrow status --json").out()).contains("\"groups\":[]");

    writeFile("");
    ana.run("harrow reload");
    writeFile("groups = [\"ops\"]");
    ana.run("harrow reload");
    ana.sees(2);
  }

  @Test
  void theBridgeSaysWhyNoClientCouldGetIn() {
    ana.start(NODE).shows("ready");
    ana.run("echo '# nobody' > passwords");
    assertThat(ana.start("harrow mqtt --password-file passwords").complaint())
        .contains("nobody could connect");

    ana.run(
        "faketime -f -9d openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
            + " -days 1 -subj /CN=ana -keyout key.pem -out cert.pem");
    ana.start("harrow mqtt --tls-cert cert.pem --tls-key key.pem")
        .shows("CN=ana is valid from")
        .shows("subjectAltName");
  }

  private String netcheck() {
    Job check = ana.start("harrow netcheck 192.168.1.12:7400");
    assertThat(check.exit()).isOne();
    return check.out();
  }

  private String refusal(String flags) {
    return ana.start(NODE + "--check " + flags).complaint();
  }

  private void writeFile(String text) {
    ana.run("echo '%s' > node.toml".formatted(text));
  }

  private Job startFromFile(String text) {
    writeFile(text);
    return ana.start("harrow node --credentials keys/ana --config node.toml").shows("ready");
  }
}
