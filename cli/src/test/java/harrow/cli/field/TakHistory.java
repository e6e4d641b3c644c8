package harrow.cli.field;

import harrow.cli.field.Field.Laptop;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * A seeded history in which two clients at each of several servers change the same few markers,
 * among kills of nodes and servers, and splits. In the end every client must have each marker's
 * last change.
 */
final class TakHistory {
  private static final int MARKERS = 8;

  /** Changes at two sites are further apart than their clocks could differ, so one is the later. */
  private static final long APART_MS = 500;

  private final Field field;
  private final Random random;
  private final List<Site> sites = new ArrayList<>();
  private final Map<String, String> expected = new TreeMap<>();
  private final List<String> story = new ArrayList<>();
  private final Set<Laptop> withoutNode = new HashSet<>();
  private int serial;

  private final class Site {
    final Laptop laptop;
    final String address;
    final List<Job> clients = new ArrayList<>();
    Job server;

    Site(Laptop laptop) {
      this.laptop = laptop;
      address =
          "127.0.0.1:" + (8087 + sites.stream().filter(it -> it.laptop.equals(laptop)).count());
      serve();
    }

    void serve() {
      server =
          laptop.start("exec harrow tak --group ops --listen " + address).shows("TAK is served");
      clients.clear();
      clients.add(TakIT.client(laptop, address));
      clients.add(TakIT.client(laptop, address));
    }

    void startNode() {
      if (withoutNode.remove(laptop)) {
        laptop.startNode();
      }
    }
  }

  /** A laptop has a server for each time that it is named. */
  TakHistory(Field field, List<Laptop> laptops, long seed) {
    this.field = field;
    random = new Random(seed);
    laptops.forEach(laptop -> sites.add(new Site(laptop)));
  }

  void play(int steps) throws IOException, InterruptedException {
    for (int step = 0; step < steps; step++) {
      Site site = sites.get(random.nextInt(sites.size()));
      switch (random.nextInt(12)) {
        case 0, 1 -> toggleNode(site);
        case 2 -> {
          note(site, "server killed");
          site.server.kill();
          site.startNode();
          site.serve();
        }
        case 3 -> {
          note(site, "cut off");
          field.heal();
          field.isolate(site.laptop);
        }
        default -> change(site);
      }
    }
    field.heal();
    sites.forEach(Site::startNode);
    for (Site site : sites) {
      site.clients.add(TakIT.client(site.laptop, site.address));
    }
    awaitTheMap();
  }

  private void toggleNode(Site site) {
    if (withoutNode.add(site.laptop)) {
      note(site, "node killed");
      site.laptop.node.kill();
    } else {
      note(site, "node started");
      site.startNode();
    }
  }

  /** Makes a few changes at once. A position behind them shows that the server has read them. */
  private void change(Site site) throws IOException, InterruptedException {
    int writer = random.nextInt(2);
    String uid = "m" + random.nextInt(MARKERS);
    StringBuilder lines = new StringBuilder();
    for (int left = 1 + random.nextInt(3); left > 0; left--) {
      if (random.nextInt(4) == 0) {
        expected.remove(uid);
        lines.append("delete %s\n".formatted(uid));
      } else {
        expected.put(uid, "v" + ++serial);
        lines.append("marker %s v%d\n".formatted(uid, serial));
      }
    }
    note(site, lines.toString().strip().replace("\n", ", "));
    site.clients.get(writer).type(lines + "position unit p%d.\n".formatted(++serial));
    site.clients.get(1 - writer).shows("unit p%d\\.".formatted(serial));
    Thread.sleep(APART_MS);
  }

  private void awaitTheMap() {
    String map =
        expected.entrySet().stream()
            .map(each -> each.getKey() + "," + each.getValue())
            .collect(Collectors.joining(" "));
    List<Job> all = sites.stream().flatMap(site -> site.clients.stream()).toList();
    Job.until(
        () -> all.stream().allMatch(client -> mapOf(client).equals(map)),
        () ->
            "%s at every client, but %s, after:%n%s"
                .formatted(map, all.stream().map(this::mapOf).toList(), String.join("\n", story)));
  }

  /** Its markers, without the position. */
  private String mapOf(Job client) {
    String label = "map " + ++serial;
    try {
      String said = client.type(label + "\n").shows(label + ":.*\n").err();
      return said.substring(said.indexOf(label + ": ") + label.length() + 2)
          .replaceFirst("unit,\\S*", "")
          .strip();
    } catch (IOException e) {
      return e.toString();
    }
  }

  private void note(Site site, String what) {
    story.add(site.laptop.name + " " + site.address + ": " + what);
  }
}
