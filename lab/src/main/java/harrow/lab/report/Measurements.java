package harrow.lab.report;

import java.util.List;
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
      String site, double kbitS, long[] bytesEachSecond, long packets, long dropped) {}
}
