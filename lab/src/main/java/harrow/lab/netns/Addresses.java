package harrow.lab.netns;

import harrow.lab.linux.Programs;
import harrow.lab.plan.Plan;
import harrow.lab.real.Endpoint;
import java.util.List;

/** The namespace's address plan: every site has a /20 of 10/8, all of which is local. */
public final class Addresses {
  private static final int PORT = 7400;
  private static final int SITE_BITS = 12;

  private Addresses() {}

  /** Lets any process of this namespace bind and reach any node's address. */
  public static void claim() {
    Programs.run("", "ip", "route", "add", "local", "10.0.0.0/8", "dev", "lo");
  }

  public static List<Endpoint> of(Plan plan) {
    return plan.nodes().stream()
        .map(node -> at(node.site(), 1 + node.index() - plan.sites().get(node.site()).firstNode()))
        .toList();
  }

  static String prefix(int site) {
    return at(site, 0).host() + "/" + (32 - SITE_BITS);
  }

  private static Endpoint at(int site, int position) {
    return new Endpoint(10 << 24 | site << SITE_BITS | position, PORT);
  }
}
