package harrow.lab.network;

import java.util.BitSet;

/** A silent loss of all packets between some nodes. */
public sealed interface Cut {
  boolean drops(Placement placement, int fromNode, int toNode);

  /** Nodes in different parts cannot reach each other. */
  record Parts(int[] partOfNode) implements Cut {
    @Override
    public boolean drops(Placement placement, int fromNode, int toNode) {
      return partOfNode[fromNode] != partOfNode[toNode];
    }
  }

  /** The same for sites, and so for whichever nodes are in them at the time. */
  record SiteParts(int[] partOfSite) implements Cut {
    @Override
    public boolean drops(Placement placement, int fromNode, int toNode) {
      return partOfSite[placement.siteOf(fromNode)] != partOfSite[placement.siteOf(toNode)];
    }
  }

  /** Only these pairs of different sites are cut. */
  record Pairs(BitSet fromSites, BitSet toSites, boolean oneWay) implements Cut {
    @Override
    public boolean drops(Placement placement, int fromNode, int toNode) {
      int from = placement.siteOf(fromNode);
      int to = placement.siteOf(toNode);
      return from != to && (covers(from, to) || (!oneWay && covers(to, from)));
    }

    private boolean covers(int from, int to) {
      return fromSites.get(from) && toSites.get(to);
    }
  }
}
