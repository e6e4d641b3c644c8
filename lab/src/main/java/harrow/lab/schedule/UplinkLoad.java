package harrow.lab.schedule;

import harrow.lab.network.Links;
import harrow.lab.network.Placement;
import harrow.lab.network.Uplink;
import harrow.lab.plan.Demand;
import harrow.lab.plan.Plan;
import harrow.lab.plan.Zipf;
import harrow.lab.scenario.Scenario;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.OptionalDouble;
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
      Plan plan,
      Links links,
      Placement placement,
      List<Demand> demands,
      List<BitSet> members,
      long atUs) {
    if (IntStream.range(0, plan.sites().size()).allMatch(s -> links.uplinkKbitS(s).isEmpty())) {
      return Collections.nCopies(plan.sites().size(), UNCAPPED);
    }
    List<int[]> sitesOfGroup =
        members.stream()
            .map(nodes -> nodes.stream().map(placement::siteOf).distinct().toArray())
            .toList();
    int[] groups = new int[plan.sites().size()];
    sitesOfGroup.stream().flatMapToInt(IntStream::of).forEach(site -> groups[site]++);
    double[] leavingKbitS = new double[groups.length];
    double[] enteringKbitS = new double[groups.length];
    int[] largestBytes = new int[groups.length];
    for (Demand demand : demands) {
      Scenario.Flow flow = demand.flow();
      int[] sites = sitesOfGroup.get(demand.group());
      if (sites.length == 1 || IntStream.of(sites).allMatch(s -> links.uplinkKbitS(s).isEmpty())) {
        continue;
      }
      double kbitS = demand.perS() * flow.bytes().mean() * 8 / 1000;
      double[] shares = sharesOfSites(plan, placement, demand, members.get(demand.group()));
      for (int site : sites) {
        if (flowsWithin(flow, atUs, 0) && !flow.handling().perishable()) {
          leavingKbitS[site] += kbitS * shares[site];
          enteringKbitS[site] += kbitS * (1 - shares[site]);
        }
        if (flowsWithin(flow, atUs, History.QUIET_US)) {
          largestBytes[site] = Math.max(largestBytes[site], flow.bytes().max());
        }
      }
    }
    return IntStream.range(0, groups.length)
        .mapToObj(site ->
            of(
                links,
                site,
                leavingKbitS[site],
                enteringKbitS[site],
                groups[site],
                largestBytes[site]))
        .toList();
  }

  static List<Grade> grades(List<UplinkLoad> uplinks) {
    return uplinks.stream().map(UplinkLoad::grade).toList();
  }

  /** What part each site sends. What falls to one that has left is spread over the members. */
  private static double[] sharesOfSites(
      Plan plan, Placement placement, Demand demand, BitSet members) {
    int[] ranked =
        IntStream.concat(IntStream.of(demand.senders(plan, demand.dice(plan))), members.stream())
            .distinct()
            .toArray();
    Zipf zipf = new Zipf(demand.flow().senderSkew(), ranked.length);
    double[] shares = new double[plan.sites().size()];
    double spare = 0;
    for (int rank = 0; rank < ranked.length; rank++) {
      if (members.get(ranked[rank])) {
        shares[placement.siteOf(ranked[rank])] += zipf.share(rank);
      } else {
        spare += zipf.share(rank);
      }
    }
    double each = spare / members.cardinality();
    members.stream().forEach(node -> shares[placement.siteOf(node)] += each);
    return shares;
  }

  private static UplinkLoad of(
      Links links, int site, double leaving, double entering, int groups, int largestBytes) {
    if (links.uplinkKbitS(site).isEmpty()) {
      return UNCAPPED;
    }
    Uplink uplink = links.uplink(site);
    return new UplinkLoad(
        grade(uplink, uplink.leavingKbitS(), leaving, groups)
            .worse(grade(uplink, uplink.enteringKbitS(), entering, groups)),
        Math.round(largestBytes * 8000.0 / links.uplinkKbitS(site).getAsDouble()));
  }

  private static Grade grade(Uplink uplink, OptionalDouble kbitS, double trafficKbitS, int groups) {
    return kbitS.isEmpty()
        ? Grade.WITHIN
        : Grade.ofUplink(kbitS.getAsDouble(), uplink.queueMs(), trafficKbitS, groups);
  }

  private static boolean flowsWithin(Scenario.Flow flow, long atUs, long marginUs) {
    return flow.fromUs() <= atUs + marginUs && atUs - marginUs < flow.untilUs();
  }
}
