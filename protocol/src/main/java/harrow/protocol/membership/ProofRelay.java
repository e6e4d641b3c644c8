package harrow.protocol.membership;

import harrow.protocol.frame.Proof;
import harrow.protocol.frame.TreeFrame.Proved;
import harrow.protocol.frame.TreeFrame.Report;
import harrow.protocol.link.Link;
import harrow.protocol.ordering.View;
import harrow.protocol.overlay.Tree;
import java.util.ArrayList;
import java.util.List;

/**
 * Carries the proofs of who has installed a view that joins members of several (V17). They go up in
 * reports, so the root has them all once the view is settled. A report that speaks of a subject is
 * also a request for the root's proofs on it, and is repeated to each new parent until they come.
 */
final class ProofRelay {
  private final String group;
  private final Tree tree;
  private final Views views;

  /** The root's proofs, as far as this member or its subtree has asked for them. */
  private List<Proof> complete = List.of();

  ProofRelay(String group, Tree tree, Views views) {
    this.group = group;
    this.tree = tree;
    this.views = views;
  }

  void onInstalled() {
    complete = List.of();
  }

  void onProved(Link from, Proved proved) {
    if (tree.edge(from) != null && proved.view() == views.id()) {
      take(proved.proofs());
    }
  }

  void poll() {
    if (views.current() instanceof View view
        && view.followers().covered().cardinality() == view.roster().size()) {
      take(unanswered());
    }
    for (Tree.Child child : complete.isEmpty() ? List.<Tree.Child>of() : tree.children()) {
      if (child.report instanceof Report report
          && report.view() == views.id()
          && !report.proofs().isEmpty()
          && !child.link.isFlooded()) {
        List<Proof> answer = Proof.answering(complete, report.proofs());
        if (!answer.isEmpty()) {
          new Proved(group, report.view(), answer).sendTo(child.link);
          child.report = report.with(Proof.beyond(report.proofs(), complete));
        }
      }
    }
  }

  /** The subtree's proofs, on the subjects of which the root's have yet to come. */
  List<Proof> unanswered() {
    List<Proof> all = new ArrayList<>(views.proofOfInstall());
    for (Tree.Child child : tree.children()) {
      if (child.report instanceof Report report && report.view() == views.id()) {
        all.addAll(report.proofs());
      }
    }
    return all.isEmpty() ? all : views.condense(Proof.beyond(all, complete));
  }

  private void take(List<Proof> proofs) {
    if (!proofs.isEmpty()) {
      List<Proof> all = new ArrayList<>(complete);
      all.addAll(Proof.beyond(proofs, complete));
      complete = views.condense(all);
      views.onInstallsProved(proofs);
    }
  }
}
