package harrow.security.mesh;

import static harrow.protocol.station.Agenda.MS;
import static harrow.protocol.station.Agenda.SECOND;

import harrow.protocol.api.Address;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A link of that rate between two sets of hosts, with a queue of one second each way. */
public final class Bottleneck {
  private record Queued(long dueUs, Mesh.Datagram datagram) {}

  private final Mesh mesh;
  private final Map<Address, Integer> sides = new HashMap<>();
  private final List<ArrayDeque<Queued>> queues = List.of(new ArrayDeque<>(), new ArrayDeque<>());
  private final long[] freeUs = new long[2];
  private final long[] bytesPerSecond = new long[2];
  private long delayUs;

  public Bottleneck(Mesh mesh, List<Host> here, List<Host> there, long rate) {
    Arrays.fill(bytesPerSecond, rate);
    this.mesh = mesh;
    here.forEach(host -> sides.put(host.address(), 0));
    there.forEach(host -> sides.put(host.address(), 1));
    here.forEach(one -> there.forEach(other -> mesh.sever(one, other)));
    mesh.eavesdrop(sent -> {
      Integer from = sides.get(sent.from());
      Integer to = sides.get(sent.to());
      boolean crosses = from != null && to != null && !from.equals(to);
      if (crosses && bytesPerSecond[from] > 0 && freeUs[from] < mesh.nowUs() + SECOND) {
        long takesUs = (sent.bytes().length + 28) * SECOND / bytesPerSecond[from];
        freeUs[from] = Math.max(freeUs[from], mesh.nowUs()) + takesUs;
        queues.get(from).add(new Queued(freeUs[from] + delayUs, sent));
      }
    });
  }

  /** At 0 it is cut. */
  public void setRate(long rate) {
    Arrays.fill(bytesPerSecond, rate);
  }

  /** Only from there to here. */
  public void setRateBack(long rate) {
    bytesPerSecond[1] = rate;
  }

  public Bottleneck withDelay(long oneWayUs) {
    delayUs = oneWayUs;
    return this;
  }

  public void runFor(long durationUs) {
    for (long endUs = mesh.nowUs() + durationUs; mesh.nowUs() < endUs; mesh.runFor(2 * MS)) {
      for (ArrayDeque<Queued> queue : queues) {
        while (!queue.isEmpty() && queue.element().dueUs <= mesh.nowUs()) {
          mesh.inject(queue.remove().datagram);
        }
      }
    }
  }
}
