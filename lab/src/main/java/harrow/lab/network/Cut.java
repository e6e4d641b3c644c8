package harrow.lab.network;

import java.util.BitSet;

/** A silent loss of all packets between some nodes. */
public sealed interface Cut {
  boolean drops(int fromNode, int toNode);

  /** Nodes in different parts cannot reach each other. */
  record Parts(int[] partOfNode) implements Cut {
    @Override
    public boolean drops(int fromNode, int toNode) {
      return partOfNode[fromNode] != partOfNode[toNode];
    }
  }

  /** Only these pairs of different sites are cut. */
  record Pairs(int[] siteOfNode, BitSet fromSites, BitSet toSites, boolean oneWay) implements Cut {
    @Override
    public boolean drops(int fromNode, int toNode) {
      int from = siteOfNode[fromNode];
      int to = siteOfNode[toNode];
      return from != to && (covers(from, to) || (!oneWay && covers(to, from)));
    }

    private boolean covers(int from, int to) {
      return fromSites.get(from) && toSites.get(to);
    }
  }
}
