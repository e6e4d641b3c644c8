package harrow.lab.check;

import harrow.lab.record.KeyAudit;
import harrow.lab.record.Promise;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Promises 1 and 2, as far as the members' audits show them: fresh leaves, one tree, a cipher that
 * comes from its top, and nonces that differ. The audits are the nodes' own word.
 */
final class KeyAudits {
  /** One member's audit of one view. */
  record Account(String member, String view, long atUs, KeyAudit audit) {}

  private final Evidence evidence;
  private final Map<Long, Account> byLeaf = new HashMap<>();
  private final Map<Long, Account> byTop = new HashMap<>();

  private KeyAudits(Evidence evidence) {
    this.evidence = evidence;
  }

  static void check(Evidence evidence, Findings findings) {
    KeyAudits audits = new KeyAudits(evidence);
    for (View view : evidence.views.values()) {
      List<Account> accounts = new ArrayList<>();
      for (Holding holder : view.holders()) {
        KeyAudit audit = holder.tenure().audit();
        if (audit == null) {
          findings.unaudited++;
        } else if (holder.isFirstOf(view)) {
          accounts.add(new Account(holder.me(), view.id(), holder.tenure().installedUs(), audit));
        }
      }
      if (!accounts.isEmpty()) {
        findings.auditedViews++;
        audits.checkLeaves(accounts);
        audits.checkOrigins(accounts);
        audits.checkNonces(accounts);
        KeyTree.check(evidence, view, accounts);
      }
    }
  }

  private void checkLeaves(List<Account> accounts) {
    for (Account account : accounts) {
      Account earlier = byLeaf.putIfAbsent(account.audit.leaf(), account);
      if (earlier != null) {
        breach(
            Promise.ONE_KEY,
            account,
            "used the leaf of %s in view %s".formatted(earlier.member, earlier.view));
      }
    }
  }

  private void checkOrigins(List<Account> accounts) {
    Account first = accounts.getFirst();
    Account earlier = byTop.putIfAbsent(first.audit.top(), first);
    if (earlier != null) {
      breach(Promise.ONE_KEY, first, "climbed to the secret of view " + earlier.view);
    }
    for (Account account : accounts) {
      KeyAudit audit = account.audit;
      if (audit.top() != first.audit.top()) {
        breach(Promise.ONE_KEY, account, "climbed to another secret than " + first.member);
      } else if (audit.origin() != audit.top()) {
        Account source = byTop.get(audit.origin());
        String whence = source == null ? "no key tree" : "the tree of view " + source.view;
        breach(Promise.ONE_KEY, account, "has a cipher whose key comes from " + whence);
      }
    }
  }

  /** Under one key, equal tags of the empty message mean equal nonces. */
  private void checkNonces(List<Account> accounts) {
    Map<Long, Account> bySpecimen = new HashMap<>();
    for (Account account : accounts) {
      Account other = bySpecimen.putIfAbsent(account.audit.specimen(), account);
      if (other != null) {
        breach(Promise.ONLY_MEMBERS, account, "seals with the nonces of " + other.member);
      }
    }
  }

  private void breach(Promise promise, Account account, String what) {
    evidence.breach(
        promise, account.atUs, "in view %s, %s %s".formatted(account.view, account.member, what));
  }
}
