"""The rule about key audits: what the members of a view say of its key must fit together."""

from .history import Entry, Violation

NONE = "0" * 16


def key_audit(history, seen):
    leaves: dict[str, Entry] = {}
    tops: dict[str, Entry] = {}
    for stays in history.by_view.values():
        views = list({stay.view.me: stay.view for stay in stays if stay.view.audit}.values())
        yield from (Violation("a view without an audit", [s.view.line]) for s in stays if not s.view.audit)
        if not views:
            continue
        absent = len(views[0].members) - len(views)
        seen["audits"] += len(views)
        seen["trees with gaps" if absent else "whole trees"] += 1
        for view in views:
            if (other := leaves.setdefault(view.audit["leaf"], view)) is not view:
                yield Violation("a leaf recurs", [other.line, view.line])
            if (other := tops.setdefault(view.audit["top"], view)).view != view.view:
                yield Violation("a top recurs", [other.line, view.line])
        audits = [view.audit for view in views]
        for text in (*flaws_of_key(audits), *flaws_of_tree(audits, absent)):
            yield Violation(text, [view.line for view in views])


def flaws_of_key(audits):
    if len({audit["top"] for audit in audits}) > 1:
        yield "members climbed to different tops"
    if any(audit["origin"] != audit["top"] or audit["top"] == NONE for audit in audits):
        yield "a cipher does not come from its view's tree"
    if len({audit["specimen"] for audit in audits}) < len(audits):
        yield "two members share a nonce"


def flaws_of_tree(audits, absent):
    """Each member that gave no audit may be one unknown parent, and one unknown child or the root."""
    by_leaf = {audit["leaf"]: audit for audit in audits}
    folds = {(audit["leaf"], child) for audit in audits for child in audit["children"]}
    answers = {(audit["parent"], audit["subtree"]) for audit in audits if audit["parent"] in by_leaf}
    roots = sum(audit["parent"] == NONE for audit in audits)
    unknown_parents = {audit["parent"] for audit in audits} - {NONE, *by_leaf}
    if roots > 1:
        yield "a tree has several roots"
    if answers - folds or len(unknown_parents) > absent:
        yield "a member was not folded in"
    if len(folds - answers) > absent - (absent and not roots):
        yield "a stranger was folded in"
    climbing = audits
    for _ in audits:
        climbing = [by_leaf[audit["parent"]] for audit in climbing if audit["parent"] in by_leaf]
    if climbing:
        yield "the folds form a circle"
