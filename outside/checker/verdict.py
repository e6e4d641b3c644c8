"""Applies every rule, and prints what each judged and the lines that broke it."""

import gc
import json
from collections import Counter

from . import audits, conduct, deadlines, holding, naming, order, outcomes, views
from .history import History

SHOWN = 4
RULES = (
    *(views.one_key, views.only_members, views.moved_with, views.restart_is_new, views.revocation),
    *(audits.key_audit, naming.names_have_causes),
    *(order.no_gaps, order.one_order, order.as_sent, order.sender_order),
    *(outcomes.one_outcome, outcomes.stable_is_saved, outcomes.no_false_witness),
    *(outcomes.unknown_stays_behind, outcomes.refused_never_left),
    *(holding.held_while_rekeying, holding.not_to_the_departed, holding.min_members, holding.hold_ms),
    holding.named_view,
    *(deadlines.deadlines, deadlines.steady, deadlines.leaves_end, deadlines.stall_is_brief),
    *(conduct.socket_manners, conduct.ends_have_causes, conduct.away_is_not_slow, conduct.leaves_no_trace),
)


def judge(history):
    """Yields each rule's name, its violations, and the counts of what it judged."""
    for rule in RULES:
        seen = Counter()
        yield rule.__name__, list(rule(history, seen)), seen


def report(path):
    """Returns the number of violations."""
    gc.disable()  # millions of objects, all live until the end
    with open(path, encoding="utf-8") as file:
        history = History(map(json.loads, file))
    results = list(judge(history))
    wanted = {line for _, violations, _ in results for each in violations[:SHOWN] for line in each.lines}
    with open(path, encoding="utf-8") as file:
        quoted = {number: line.rstrip() for number, line in enumerate(file, 1) if number in wanted}

    for name, violations, seen in results:
        counts = "; ".join(f"{what}: {count:,}" for what, count in seen.items())
        print(f"{len(violations) or 'ok':>6}  {name:22}{counts or 'nothing to judge'}")
        for violation in violations[:SHOWN]:
            print(f"          {violation.text}")
            for line in sorted(set(violation.lines)):
                print(f"            {line}: {quoted[line]}")
    total = sum(len(violations) for _, violations, _ in results)
    print("episodes:", *(entry.name for entry in history.of_kind("episode")))
    print("the recorder's worst lag:", max((f.ms for f in history.of_kind("lag")), default="under 50"), "ms")
    seed = history.of_kind("plan")[0].seed
    print(f"seed {seed}: {len(history.sends):,} sends in {history.end.t:.0f} s, {total} violations")
    return total
