package harrow.protocol.field;

import static harrow.protocol.field.Field.GROUP;
import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import harrow.protocol.network.Network.Weather;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

  /** B870. Whatever their view lists, each radio must carry one copy. */
  @ParameterizedTest
  @CsvSource({"true", "false"})
  void radiosThatWereOnceWideCarryWhatThinOnesDo(boolean hasSubnet) {
    field.nearUs = 10 * MS;
    List<Machine> posts = crew("post", hasSubnet);
    start(posts);
    assertThat(sitesOf(posts)).hasSize(1);
    field.add("late", "hq").start(hq).join(GROUP);
    field.awaitView(10 * SECOND, field.machines);
    field.run(5 * SECOND);
    int views = hq.viewsInstalled;

    posts.forEach(post -> post.uplinkRate = 16_000);
    for (int i = 0; i < 1800; i++) {
      posts.get(i % posts.size()).send();
      field.run(SECOND / 30);
    }

    assertThat(posts.stream().mapToInt(post -> post.sendsNotStable).sum()).isLessThan(3 * 30);
    assertThat(hq.viewsInstalled).isEqualTo(views);
  }

  /** B70, B871. */
  @ParameterizedTest
  @CsvSource({"125000,false", "400000,false", "125000,true", "0,true"})
  void aLocalNetworkIsFoundIfItIsWiderThanTheUplink(int rate, boolean metered) {
    field.nearUs = 10 * MS;
    field.set(new Weather(0, 4 * MS, 0, 0));
    field.uplinkRates.put("crew", 32_000);
    List<Machine> crew = crew("crew", true);
    for (Machine machine : crew) {
      machine.uplinkRate = rate;
      machine.metered = metered;
    }
    start(crew);
    field.run(20 * SECOND);

    assertThat(sitesOf(crew)).hasSize(1);
  }

  /** B871. Headquarters' own thin link must not make theirs seem free either. */
  @ParameterizedTest
  @CsvSource({"false", "true"})
  void meteredDevicesOnOneSubnetPayLittleForEachOther(boolean thinBeyond) {
    field.nearUs = 30 * MS;
    if (thinBeyond) {
      field.uplinkRates.put("post", 32_000);
    }
    List<Machine> posts = crew("post", true);
    posts.forEach(post -> post.metered = true);
    start(posts);
    field.run(3 * Field.MINUTE);
    Map<List<Object>, Integer> bytes = new HashMap<>();
    for (Machine post : posts) {
      post.tap = (to, sent) -> bytes.merge(List.of(post, to), sent.length + 28, Integer::sum);
    }

    field.run(10 * Field.MINUTE);

    assertThat(Collections.max(bytes.values()) * 2 * 144).as("a day").isLessThan(10_000_000);
  }

  @Test
  void aMeteredCrewPaysForOneWatchHoweverManyGroupsItIsIn() {
    field.nearUs = 6 * MS;
    field.uplinkRates.put("crew", 32_000);
    List<Machine> crew = crew("crew", true);
    crew.forEach(machine -> machine.metered = true);
    start(crew);
    for (Machine machine : crew) {
      hq.join(machine.name);
      machine.join(machine.name);
    }
    field.run(3 * Field.MINUTE);
    long[] bytes = {0};
    for (Machine from : field.machines) {
      from.tap = (to, sent) -> bytes[0] += from == hq || hq.isAt(to, from) ? sent.length + 28 : 0;
    }

    field.run(4 * Field.MINUTE);

    assertThat(bytes[0] * 360).as("a day").isLessThan(10_000_000);
    crew.getFirst().sleep();
    field.awaitView(5 * SECOND, List.of(hq, crew.get(1), crew.get(2), crew.get(3)));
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
