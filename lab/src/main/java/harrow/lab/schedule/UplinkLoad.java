package harrow.lab.schedule;

import harrow.lab.network.Links;
import harrow.lab.plan.Demand;
import harrow.lab.plan.Plan;
import harrow.lab.scenario.Scenario;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What the groups and their traffic ask of one site's uplink.
 *
 * @param messageUs how long the largest message that may be in flight takes on it
 */
public record UplinkLoad(Grade grade, long messageUs) {
  private static final UplinkLoad UNCAPPED = new UplinkLoad(Grade.WITHIN, 0);

  /** For each site, at this time after time 0, given each group's members. */
  static List<UplinkLoad> of(
      Plan plan, Links links, List<Demand> demands, List<BitSet> members, long atUs) {
    List<int[]> sitesOfGroup =
        members.stream()
            .map(nodes -> nodes.stream().map(plan::siteOf).distinct().toArray())
            .toList();
    int[] groups = new int[plan.sites().size()];
    sitesOfGroup.stream().flatMapToInt(IntStream::of).forEach(site -> groups[site]++);
    double[] trafficKbitS = new double[groups.length];
    int[] largestBytes = new int[groups.length];
    for (Demand demand : demands) {
      Scenario.Flow flow = demand.flow();
      int[] sites = sitesOfGroup.get(demand.group());
      if (sites.length == 1) {
        continue;
      }
      for (int site : sites) {
        if (flowsWithin(flow, atUs, 0) && !flow.handling().perishable()) {
          trafficKbitS[site] += demand.perS() * flow.bytes().mean() * 8 / 1000;
        }
        if (flowsWithin(flow, atUs, History.QUIET_US)) {
          largestBytes[site] = Math.max(largestBytes[site], flow.bytes().max());
        }
      }
    }
    return IntStream.range(0, groups.length)
        .mapToObj(site -> of(links, site, trafficKbitS[site], groups[site], largestBytes[site]))
        .toList();
  }

  static List<Grade> grades(List<UplinkLoad> uplinks) {
    return uplinks.stream().map(UplinkLoad::grade).toList();
  }

  private static UplinkLoad of(
      Links links, int site, double trafficKbitS, int groups, int largestBytes) {
    if (links.uplinkKbitS(site).isEmpty()) {
      return UNCAPPED;
    }
    double kbitS = links.uplinkKbitS(site).getAsDouble();
    return new UplinkLoad(
        Grade.ofUplink(kbitS, links.uplink(site).queueMs(), trafficKbitS, groups),
        Math.round(largestBytes * 8000.0 / kbitS));
  }

  private static boolean flowsWithin(Scenario.Flow flow, long atUs, long marginUs) {
    return flow.fromUs() <= atUs + marginUs && atUs - marginUs < flow.untilUs();
  }
}
