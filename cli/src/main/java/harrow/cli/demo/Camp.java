package harrow.cli.demo;

import harrow.lab.linux.Programs;
import harrow.lab.netns.Addresses;
import harrow.lab.real.Endpoint;
import harrow.lab.real.Firewall;
import harrow.lab.real.NodeCommand;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** The demo's nodes, enrolled and started with the commands that a user would type. */
final class Camp implements AutoCloseable {
  static final String GROUP = "medics";

  static final List<String> NAMES =
      List.of("ana", "ben", "cho", "dev", "eli", "fay", "gus", "hal", "ida", "jo", "kim", "lev");
  private static final int AT_HQ = 7;
  private static final int PORT = 7400;

  private final Path directory;
  private final Path sockets;
  private final List<Person> people = new ArrayList<>();
  private final Firewall firewall;

  Camp(Path directory, Path sockets) {
    this.sockets = sockets;
    this.directory = directory;
    Addresses.claim();
    List<Integer> all = IntStream.range(0, NAMES.size()).boxed().toList();
    firewall = new Firewall(all.stream().map(Camp::endpoint).toList(), all);
  }

  static Path socket(Path sockets, String name) {
    return sockets.resolve(name + ".socket");
  }

  void start() throws IOException, InterruptedException {
    String harrow = NodeCommand.harrow().getFirst();
    Programs.run("", harrow, "ca", "init", path("ca"));
    List<String> issue =
        new ArrayList<>(
            List.of("ca", "issue", path("ca"), "--groups", GROUP, "--out", path("keys")));
    issue.addAll(NAMES);
    Programs.run("", harrow, issue.toArray(String[]::new));
    for (int i = 0; i < NAMES.size(); i++) {
      String name = NAMES.get(i);
      List<String> node = new ArrayList<>(NodeCommand.harrow());
      node.addAll(List.of("--credentials", path("keys/" + name), "--state", path(name + ".state")));
      node.addAll(
          List.of("--listen", endpoint(i).toString(), "--site", i < AT_HQ ? "hq" : "valley"));
      node.addAll(List.of("--peer", endpoint((i + 1) % NAMES.size()).toString()));
      node.addAll(List.of("--peer", endpoint(i < AT_HQ ? AT_HQ : 0).toString()));
      people.add(new Person(name, node, directory, socket(sockets, name)));
    }
    for (Person person : people) {
      person.attach();
    }
  }

  List<Person> everyone() {
    return people;
  }

  List<Person> hq() {
    return people.subList(0, AT_HQ);
  }

  List<Person> valley() {
    return people.subList(AT_HQ, people.size());
  }

  void cut() {
    firewall.apply((from, to) -> (from < AT_HQ) == (to < AT_HQ));
  }

  void heal() {
    firewall.apply((_, _) -> true);
  }

  @Override
  public void close() {
    people.forEach(Person::close);
    firewall.close();
  }

  private String path(String name) {
    return directory.resolve(name).toString();
  }

  private static Endpoint endpoint(int node) {
    return new Endpoint(10 << 24 | (node < AT_HQ ? 1 : 2) << 8 | (node + 1), PORT);
  }
}
