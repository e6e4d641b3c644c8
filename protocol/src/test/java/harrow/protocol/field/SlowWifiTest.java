package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.network.Network.Weather;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** B540, D12: nodes without labels find their site, however slow its local network is. */
class SlowWifiTest {
  private final Field field = new Field(1);
  private final Machine hq = field.add("hq", "hq");

  @ParameterizedTest
  @CsvSource({"2,true", "9,true", "40,true", "90,true", "2,false", "9,false", "40,false"})
  void aCrewIsOneSiteWithOrWithoutASubnet(int roundTripMs, boolean hasSubnet) {
    field.nearUs = roundTripMs * MS / 2;
    field.farUs = 60 * MS;
    field.set(new Weather(0, 4 * MS, 0.01, 0));
    List<Machine> crew = crew("crew", hasSubnet);
    start(crew);

    assertThat(sitesOf(crew)).hasSize(1).doesNotContainAnyElementsOf(sitesOf(List.of(hq)));
  }

  @Test
  void lossDoesNotSendItsLinksThroughARelay() {
    field.nearUs = field.farUs = 10 * MS;
    field.set(new Weather(0, 4 * MS, 0.03, 0));
    hq.relay = true;
    List<Machine> crew = crew("crew", true);
    start(crew);

    int apart = 0;
    for (int i = 0; i < 600; i++) {
      crew.get(i % crew.size()).send();
      field.run(50 * MS);
      apart += crew.stream().anyMatch(one -> isRelayedToAnyOf(one, crew)) ? 1 : 0;
    }
    assertThat(apart).isLessThan(60);
  }

  @Test
  void wiredSitesThatAreCloseStayApart() {
    field.farUs = 10 * MS;
    hq.extraUs = 300 * MS;
    List<Machine> north = crew("north", false);
    List<Machine> south = crew("south", false);
    start(field.machines.subList(1, field.machines.size()));

    assertThat(sitesOf(north)).hasSize(1).doesNotContainAnyElementsOf(sitesOf(south));
  }

  /** B546: a mesh of radios may well be one subnet. */
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void soDoLoneNodesOnThinUplinks(boolean hasSubnet) {
    field.nearUs = 10 * MS;
    List<Machine> posts = crew("post", hasSubnet);
    posts.forEach(post -> post.uplinkRate = 125_000);
    start(posts);

    assertThat(sitesOf(posts)).hasSameSizeAs(posts);
  }

  @Test
  void aGuessIsGivenUpOnceItsPathIsABottleneck() {
    field.nearUs = 10 * MS;
    List<Machine> posts = crew("post", false);
    start(posts);
    assertThat(sitesOf(posts)).hasSize(1);

    posts.forEach(post -> post.uplinkRate = 32_000);
    for (int i = 0; i < 1000; i++) {
      posts.get(i % posts.size()).send();
      field.run(10 * MS);
    }
    field.await(
        30 * SECOND, "outcomes", () -> posts.stream().allMatch(post -> post.sendsNotStable == 0));
    assertThat(sitesOf(posts)).hasSameSizeAs(posts);
  }

  private List<Machine> crew(String site, boolean hasSubnet) {
    List<Machine> crew = IntStream.range(0, 4).mapToObj(i -> field.add(site + i, site)).toList();
    crew.forEach(machine -> machine.pointToPoint = !hasSubnet);
    return crew;
  }

  /** Each is given all who were added before it. */
  private void start(List<Machine> machines) {
    field.machines.forEach(machine -> machine.labelled = false);
    hq.start();
    if (!hq.relay) {
      hq.join(GROUP);
    }
    for (Machine machine : machines) {
      List<Machine> earlier = field.machines.subList(0, field.machines.indexOf(machine));
      machine.start(earlier.toArray(Machine[]::new)).join(GROUP);
    }
    field.run(10 * SECOND);
    field.awaitView(10 * SECOND, hq.relay ? machines : field.machines);
  }

  private static boolean isRelayedToAnyOf(Machine one, List<Machine> others) {
    return others.stream()
        .map(other -> one.internals().links().find(other.name))
        .anyMatch(link -> link != null && link.routeAddress().isRelayed());
  }

  private static List<String> sitesOf(List<Machine> machines) {
    return machines.stream().map(machine -> machine.status().site().name()).distinct().toList();
  }
}
