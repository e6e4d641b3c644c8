"""Applies every rule, and prints what each judged and the lines that broke it."""

import gc
import json
from collections import Counter

from . import (
    audits,
    belonging,
    conduct,
    consumers,
    deadlines,
    expiry,
    followers,
    gaps,
    holding,
    kept,
    naming,
    order,
    outcomes,
    overload,
    places,
    proofs,
    tokens,
    values,
    views,
)
from .history import History

SHOWN = 4
ABOUT_TIME = ("deadlines", "steady", "leaves_end", "stall_is_brief", "hold_ms")
RULES = (
    *(views.one_key, views.only_members, views.moved_with, views.restart_is_new, views.revocation),
    *(audits.key_audit, naming.names_have_causes),
    *(order.no_gaps, order.one_order, order.as_sent, order.sender_order),
    *(outcomes.one_outcome, outcomes.stable_is_saved, outcomes.no_false_witness),
    *(outcomes.unknown_stays_behind, outcomes.refused_never_left),
    *(holding.held_while_rekeying, holding.not_to_the_departed, holding.min_members, holding.hold_ms),
    *(holding.named_view, holding.leaver_reads_nothing, places.sites_are_found),
    *(overload.overload_is_refused, overload.priority_goes_first),
    *(deadlines.deadlines, deadlines.steady, deadlines.leaves_end, deadlines.stall_is_brief),
    *(conduct.socket_manners, conduct.ends_have_causes, conduct.away_is_not_slow, conduct.leaves_no_trace),
    *(gaps.gaps_are_told, gaps.arrival_is_told, gaps.rejoining_is_told),
    *(gaps.bare_returns_are_told, gaps.calm_causes_no_gap),
    *(belonging.missing_is_remembered, belonging.missing_has_causes),
    *(proofs.senders_are_proved, proofs.quiet_is_proved, proofs.unknown_is_proved),
    *(proofs.nobody_is_accused, proofs.pub_is_true),
    *(values.values_are_genuine, values.values_converge, values.stored_survives, values.later_put_wins),
    *(values.caught_up_is_true, values.wills_fire),
    *(kept.kept_is_genuine, kept.kept_is_not_lost, kept.keys_replace),
    *(kept.kept_is_for_members, kept.receipts_are_true),
    *(followers.kept_comes_once, followers.followers_skip_nothing, followers.authors_order),
    *(consumers.told_until_acknowledged, consumers.consumers_hear_once, consumers.kept_through_is_true),
    *(tokens.tokens_are_remembered, tokens.repeats_are_owned_up_to, tokens.one_copy_of_a_token),
    *(expiry.expiry_is_on_time, expiry.the_expired_leave_a_gap, expiry.gaps_are_true),
)
# What is left goes by the order of the record's lines alone, so a slow machine cannot break it.
# The exception is `arrival_is_told`, which only picks by the clock the stays that are long enough to judge.
TIMED = (
    *(naming.names_have_causes, outcomes.no_false_witness, holding.hold_ms, places.sites_are_found),
    *(overload.overload_is_refused, overload.priority_goes_first, conduct.away_is_not_slow),
    *(gaps.bare_returns_are_told, gaps.calm_causes_no_gap),
    *(proofs.quiet_is_proved, values.caught_up_is_true),
    *(expiry.expiry_is_on_time, expiry.the_expired_leave_a_gap, expiry.gaps_are_true),
    *(deadlines.deadlines, deadlines.steady, deadlines.leaves_end, deadlines.stall_is_brief),
)
UNTIMED = tuple(rule for rule in RULES if rule not in TIMED)


def judge(history, rules=RULES):
    """Yields each rule's name, its violations, and the counts of what it judged."""
    for rule in rules:
        seen: Counter[str] = Counter()
        yield rule.__name__, list(rule(history, seen)), seen


def lateness_near(history, t):
    """How late the machine ran over the time that a deadline covers. This excuses nothing; it is for the reader."""
    near = [entry for entry in history.of_kind("lag", "starved") if t - 1 < entry.t < t + deadlines.HEAL_S + 3]
    lag, starved = (max((each.ms for each in near if each.kind == kind), default=0) for kind in ("lag", "starved"))
    return f"meanwhile the recorder ran up to {lag} ms late, and a node's thread waited {starved} ms between two looks"


def report(path, rules):
    """Returns the number of violations."""
    gc.disable()  # millions of objects, all live until the end
    with open(path, encoding="utf-8") as file:
        history = History(map(json.loads, file))
    results = list(judge(history, rules))
    wanted = {line for _, violations, _ in results for each in violations[:SHOWN] for line in each.lines}
    with open(path, encoding="utf-8") as file:
        quoted = {number: line.rstrip() for number, line in enumerate(file, 1) if number in wanted}

    for name, violations, seen in results:
        counts = "; ".join(f"{what}: {count:,}" for what, count in seen.items())
        print(f"{len(violations) or 'ok':>6}  {name:25}{counts or 'nothing to judge'}")
        for violation in violations[:SHOWN]:
            print(f"          {violation.text}")
            if name in ABOUT_TIME:
                print(f"            {lateness_near(history, json.loads(quoted[violation.lines[0]])['t'])}")
            for line in sorted(set(violation.lines)):
                print(f"            {line}: {quoted[line]}")
    total = sum(len(violations) for _, violations, _ in results)
    print("episodes:", *(entry.name for entry in history.of_kind("episode")))
    print("the recorder's worst lag:", max((f.ms for f in history.of_kind("lag")), default="under 50"), "ms")
    starved = max((each.ms for each in history.of_kind("starved")), default="under 100")
    print("a node's longest wait for a core between two looks:", starved, "ms")
    seed = history.of_kind("plan")[0].seed
    print(f"seed {seed}: {len(history.sends):,} sends in {history.end.t:.0f} s, {total} violations")
    return total
