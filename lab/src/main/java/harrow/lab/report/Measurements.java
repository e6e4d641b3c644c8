package harrow.lab.report;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.OptionalDouble;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/**
 * What a way of running measured from outside the nodes, from time 0 until the end.
 *
 * @param on its name in the report
 * @param uplinks each direction of every uplink that was ever capped
 */
public record Measurements(
    String on,
    List<String> notApplied,
    List<String> notes,
    List<Node> nodes,
    List<Uplink> uplinks) {

  /** One node, over all its lives. Bytes include IP and UDP headers. */
  public record Node(
      long packetsSent, long bytesSent, @Nullable Double cpuCores, @Nullable Double rssMbMax) {}

  /**
   * One direction of a site's uplink.
   *
   * @param kbitS its cap
   * @param bytesEachSecond what it carried, headers included
   * @param packets all that were offered to it, those dropped included
   */
  public record Uplink(
      String site, double kbitS, long[] bytesEachSecond, long packets, long dropped) {
    public double kbitAt(int second) {
      return second < bytesEachSecond.length ? bytesEachSecond[second] / BYTES_PER_KBIT : 0;
    }
  }

  private static final double BYTES_PER_KBIT = 125;

  public Report.Node node(double seconds) {
    double[] cores =
        nodes.stream()
            .map(Node::cpuCores)
            .filter(Objects::nonNull)
            .mapToDouble(Double::doubleValue)
            .toArray();
    return new Report.Node(
        orNull(Arrays.stream(cores).average()),
        max(Arrays.stream(cores)),
        max(
            nodes.stream()
                .map(Node::rssMbMax)
                .filter(Objects::nonNull)
                .mapToDouble(Double::doubleValue)),
        nodes.stream().mapToLong(Node::packetsSent).average().orElse(0) / seconds);
  }

  /** Each figure is that of the uplink and direction that is worst by it. */
  public Report.Uplink uplink(double seconds) {
    return new Report.Uplink(
        max(
            uplinks.stream()
                .mapToDouble(each ->
                    Arrays.stream(each.bytesEachSecond()).sum() / BYTES_PER_KBIT / seconds)),
        max(
            uplinks.stream()
                .mapToDouble(each ->
                    Arrays.stream(each.bytesEachSecond()).max().orElse(0) / BYTES_PER_KBIT)),
        max(
            uplinks.stream()
                .mapToDouble(each -> 100.0 * each.dropped() / Math.max(1, each.packets()))));
  }

  private static @Nullable Double max(DoubleStream values) {
    return orNull(values.max());
  }

  private static @Nullable Double orNull(OptionalDouble value) {
    return value.isPresent() ? value.getAsDouble() : null;
  }
}
