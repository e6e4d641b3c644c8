package harrow.cli.field;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a machine's own interfaces, queues and buffers do to a node's datagrams. */
class OwnQueuesIT {
  private Field field;

  @BeforeEach
  void layCables(@TempDir Path dir) {
    field = new Field(dir);
  }

  @AfterEach
  void packUp() {
    field.close();
  }

  @Test
  void anInterfaceThatStandsStillCostsTheOthersNothing() {
    addRadioThatQueues(100_000);
    Job ben = listenAtBen();
    // That is several times what any socket holds.
    Job ana = field.ana.run(Burst.command("10.7.0.2 1400 20000 192.168.1.12 1400 1"));
    assertThat(ana.out()).isEqualTo("unsent 0\n");
    ben.shows("hello");
  }

  @Test
  void whatItsQueueDropsIsCountedAndLogged() {
    addRadioThatQueues(10);
    assertThat(field.ana.run(Burst.command("10.7.0.2 1400 111")).out())
        .contains("cannot send to 10.7.0.2:7400")
        .endsWith("unsent 100\n");
  }

  @Test
  void aPeerThatAnswersWithIcmpCostsTheOthersNothing() {
    Job ben = listenAtBen();
    Job ana = field.ana.run(Burst.command("192.168.1.13 10 50 192.168.1.12 10 1 ".repeat(5)));
    assertThat(ana.out()).isEqualTo("unsent 0\n");
    ben.shows("(?s)(hello.*){5}");
  }

  @Test
  void onlyTheLeastSizeIsEverFragmentedAndALongerOneIsNoCauseForAlarm() {
    field.ana.run("ip link set eth0 mtu 500");
    Job ben = listenAtBen();
    Job ana = field.ana.run(Burst.command("192.168.1.12 1232 3 192.168.1.12 548 1"));
    assertThat(ana.out()).isEqualTo("unsent 0\n");
    assertThat(ben.shows("hello").out()).hasSize(548);
  }

  @Test
  void whatOverflowsTheSocketIsCountedAndLogged() {
    field.ana.run("harrow ca init ca && harrow ca issue ca --groups ops --out keys ben");
    Job ben = field.ben.start("exec harrow node --credentials keys/ben").shows(" ready ");
    field.ben.run("kill -STOP " + ben.process().pid());
    field.ana.run(Burst.command("192.168.1.12 1400 20000"));
    field.ben.run("kill -CONT " + ben.process().pid());
    ben.shows("dropped \\d+ datagrams that came faster than the node read them");
  }

  private Job listenAtBen() {
    return field.ben.start("socat -d -d -u UDP-RECV:7400 -").shows("starting data transfer");
  }

  /** It sends one datagram, and holds so many more for good. */
  private void addRadioThatQueues(int packets) {
    field.ana.run(
        """
        ip link add radio type veth peer name air; ip link set radio addrgenmode none
        ip link set radio up; ip link set air up
        ip address add 10.7.0.1/24 dev radio
        ip neighbour add 10.7.0.2 dev radio lladdr 02:00:00:00:00:02 nud permanent
        tc qdisc add dev radio root handle 1: tbf rate 8bit burst 1600 limit 1600
        tc qdisc add dev radio parent 1:1 pfifo limit %d
        """
            .formatted(packets));
  }
}
