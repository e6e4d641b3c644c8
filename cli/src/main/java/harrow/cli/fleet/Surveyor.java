package harrow.cli.fleet;

import harrow.client.Client;
import harrow.client.Status;
import harrow.node.fleet.FleetList;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Takes looks at a fleet, or at some of its devices and sites. One thread uses it. */
final class Surveyor implements AutoCloseable {
  /** A node that is silent for so long has been put out of its views, so they prove nothing. */
  private static final Duration FROZEN = Duration.ofSeconds(5);

  private final Desk desk;
  private final List<String> devices;
  private final List<String> sites;
  private final Duration wait;
  private final Stopwatch clock;
  private Optional<Survey> last = Optional.empty();

  /** The visits that go on between looks, and the list that they were made for. */
  private Optional<Stay> stay = Optional.empty();

  private record Stay(FleetList list, Lookout lookout) {}

  Surveyor(Desk desk, List<String> devices, List<String> sites, Duration wait, Stopwatch clock) {
    this.desk = desk;
    this.devices = devices;
    this.sites = sites;
    this.wait = wait;
    this.clock = clock;
  }

  boolean isOfAll() {
    return devices.isEmpty() && sites.isEmpty();
  }

  /** If it {@code stays} in the groups, the next look is quick, and costs nothing more. */
  Survey look(boolean stays) throws IOException, InterruptedException {
    try {
      Survey survey = stay.isPresent() ? lookAgain(stay.get()) : lookAfresh(stays);
      last = Optional.of(last.map(survey::after).orElse(survey));
      return last.get();
    } catch (IOException e) {
      close();
      throw e;
    }
  }

  private Survey lookAgain(Stay held) throws IOException, InterruptedException {
    Status status = statusOf(held.lookout.client);
    // A fresh look takes seconds, for which the last must not pass for the present.
    if (held.lookout.isInterrupted()) {
      throw new IOException("the node has restarted, or has put this command out of a group");
    } else if (!desk.list(status).equals(held.list)) {
      throw new IOException("the list of the fleet has changed");
    }
    return survey(held.lookout, status, held.list);
  }

  private Survey lookAfresh(boolean stays) throws IOException, InterruptedException {
    Status status;
    try (Client client = desk.node.attach(_ -> {})) {
      status = statusOf(client);
    }
    FleetList list = desk.list(status);
    Set<String> sought =
        chosenFrom(list).stream()
            .map(FleetList.Device::name)
            .filter(it -> !Desk.isRevoked(status, it))
            .collect(Collectors.toSet());
    List<List<String>> lots = Lookout.lotsOf(new FleetList(chosenFrom(list)).groups());
    Optional<Survey> whole = Optional.empty();
    for (List<String> groups : lots) {
      Set<String> homes = Set.copyOf(groups);
      List<FleetList.Device> here =
          chosenFrom(list).stream().filter(it -> homes.contains(it.fleet())).toList();
      Lookout lookout =
          new Lookout(desk.node.socket(), list, Lookout.withFormer(groups, here), clock);
      stay = Optional.of(new Stay(list, lookout));
      lookout.settle(wait, at -> homes.contains(at.group), it -> !sought.contains(it));
      Survey part = survey(lookout, statusOf(lookout.client), list);
      whole = Optional.of(whole.map(earlier -> earlier.and(part)).orElse(part));
      if (!stays || lots.size() > 1) {
        close();
      }
    }
    return whole.orElseThrow(() -> new IOException("the list of the fleet is empty"));
  }

  private List<FleetList.Device> chosenFrom(FleetList list) {
    return isOfAll() ? list.devices() : Desk.choose(list, devices, sites);
  }

  private Survey survey(Lookout lookout, Status status, FleetList list) {
    List<FleetList.Device> chosen = chosenFrom(list);
    Predicate<String> isRevoked = device -> Desk.isRevoked(status, device);
    return lookout
        .read(all -> Survey.of(clock.nowMs(), status.node(), isRevoked, chosen, isOfAll(), all))
        .failing(Desk.doubts(status));
  }

  private static Status statusOf(Client client) throws IOException, InterruptedException {
    try {
      return client.status().get(FROZEN.toMillis(), TimeUnit.MILLISECONDS);
    } catch (ExecutionException e) {
      throw new IOException("the node is not running", e);
    } catch (TimeoutException e) {
      throw new IOException("the node is not answering", e);
    }
  }

  /** Ends its visits. It can still take another look. */
  @Override
  public void close() {
    stay.ifPresent(held -> held.lookout.close());
    stay = Optional.empty();
  }
}
