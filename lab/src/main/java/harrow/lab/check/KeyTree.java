package harrow.lab.check;

import static harrow.lab.record.KeyAudit.NONE;

import harrow.lab.check.KeyAudits.Account;
import harrow.lab.record.KeyAudit;
import harrow.lab.record.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Joins the audits of one view, which must give one tree over exactly its members. A member that
 * never installed the view, or whose machine was lost, is <i>silent</i>, and can fill one gap.
 */
final class KeyTree {
  private record Edge(long parent, long subtree) {}

  private final Evidence evidence;
  private final View view;
  private final List<Account> accounts;
  private final Map<Long, Account> byLeaf = new HashMap<>();

  private KeyTree(Evidence evidence, View view, List<Account> accounts) {
    this.evidence = evidence;
    this.view = view;
    this.accounts = accounts;
    accounts.forEach(account -> byLeaf.put(account.audit().leaf(), account));
  }

  static void check(Evidence evidence, View view, List<Account> accounts) {
    KeyTree tree = new KeyTree(evidence, view, accounts);
    accounts.forEach(tree::checkWayUp);
    tree.checkGaps();
  }

  private void checkWayUp(Account account) {
    Account above = byLeaf.get(account.audit().parent());
    if (above != null && !above.audit().children().contains(account.audit().subtree())) {
      breach(Promise.ONE_KEY, above.member() + " did not fold in its child " + account.member());
    }
    for (int steps = 0; above != null; steps++) {
      if (steps == accounts.size()) {
        breach(Promise.ONE_KEY, "the parents of " + account.member() + " go round in a circle");
        return;
      }
      above = byLeaf.get(above.audit().parent());
    }
  }

  private void checkGaps() {
    List<String> roots = new ArrayList<>();
    Set<Long> unknownParents = new HashSet<>();
    for (Account account : accounts) {
      long parent = account.audit().parent();
      if (parent == NONE) {
        roots.add(account.member());
      } else if (!byLeaf.containsKey(parent)) {
        unknownParents.add(parent);
      }
    }
    List<String> hosts = hostsOfUnknownChildren();
    Set<String> silent = new HashSet<>(view.roster().members());
    accounts.forEach(account -> silent.remove(account.member()));

    if (roots.size() > 1) {
      breach(Promise.ONE_KEY, "each of " + roots + " is a root");
    } else if (hosts.size() + (roots.isEmpty() ? 1 : 0) > silent.size()) {
      String where = hosts.isEmpty() ? "at the root" : "below one of " + hosts;
      breach(Promise.ONLY_MEMBERS, "someone who is not listed is in the key, " + where);
    } else if (unknownParents.size() > silent.size()) {
      breach(Promise.ONLY_MEMBERS, "someone who is not listed is in the key, as a parent");
    } else if (!roots.isEmpty() && hosts.isEmpty() && !silent.isEmpty()) {
      breach(Promise.ONE_KEY, "the tree has no place for " + silent.stream().sorted().toList());
    }
  }

  /** For each key that was folded in and that no account owns, who folded it in. */
  private List<String> hostsOfUnknownChildren() {
    Set<Edge> owned = new HashSet<>();
    accounts.forEach(each -> owned.add(new Edge(each.audit().parent(), each.audit().subtree())));
    List<String> hosts = new ArrayList<>();
    for (Account account : accounts) {
      KeyAudit audit = account.audit();
      for (long child : audit.children()) {
        if (!owned.contains(new Edge(audit.leaf(), child))) {
          hosts.add(account.member());
        }
      }
    }
    return hosts;
  }

  private void breach(Promise promise, String what) {
    evidence.breach(promise, view.firstUs(), "in view " + view.id() + ", " + what);
  }
}
