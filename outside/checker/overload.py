"""Rules about floods that the uplinks cannot carry. Overtaking cannot be seen for one message, so probes are compared."""

from itertools import combinations
from math import inf
from statistics import median

from .history import Violation

PRIORITIES = ("urgent", "normal", "bulk")
CHANCE = 0.05  # the share of the probes that may be refused out of turn, as at the edge of a rekey
CHANCE_S = 0.1
QUEUED_S = 1.0  # a median wait that only a queue explains
LINGERS_S = 5


def is_refused(send):
    return bool(send.outcomes) and send.outcomes[0].result == "refused"


def wait_of(send):
    return send.delivery.t - send.request.t if send.delivery else inf


def overload_is_refused(history, seen):
    """What cannot be carried is refused, some of it is still carried, and `status` says why sends wait."""
    for flood in history.of_kind("flood"):
        stop = flood.t + flood.seconds
        sends = [s for s in history.sends.values() if s.request.group == flood.group and flood.t < s.request.t < stop]
        refused = sum(map(is_refused, sends))
        carried = sum(bool(send.delivery) for send in sends)
        seen.update({"floods": 1, "offered": len(sends), "carried": carried, "refused": refused})
        longest = max((send.outcomes[0].t - send.request.t for send in sends if send.outcomes), default=0)
        seen["slowest outcome, ms"] = max(seen["slowest outcome, ms"], round(longest * 1000))
        if not refused or not carried:
            yield Violation(f"of a flood, {refused} were refused and {carried} carried", [flood.line])
        heard = (event for client in history.clients.values() for event in client.heard if flood.t < event.t < stop)
        if not any(flood.group in (event.held_because or ()) for event in heard):
            yield Violation("no status said what held a flood back", [flood.line])


def priority_goes_first(history, seen):
    """Of like probes, a higher priority is refused no more and waits no longer, and passes a lower one that queues."""
    for flood in history.of_kind("flood"):
        during = [each for each in history.of_kind("probe") if 0 < each.t - flood.t < flood.seconds + LINGERS_S]
        for client, group in sorted({(probe.client, probe.group) for probe in during}):
            alike = [probe for probe in during if (probe.client, probe.group) == (client, group)]
            sends = {priority: [history.sends[probe.refs[priority]] for probe in alike] for priority in PRIORITIES}
            refused = {priority: sum(map(is_refused, each)) for priority, each in sends.items()}
            waits = {priority: median(map(wait_of, each)) for priority, each in sends.items()}
            for priority in PRIORITIES:
                seen[f"{priority} refused"] += refused[priority]
            seen["probes of each"] += len(sends["urgent"])
            for higher, lower in combinations(PRIORITIES, 2):
                what = f"from {client} in {group}, under a {flood.priority} flood, {higher} against {lower}"
                if refused[higher] > refused[lower] + CHANCE * len(sends[lower]):
                    yield Violation(f"{what}: refused {refused[higher]} to {refused[lower]}", [flood.line])
                is_slower = waits[higher] > waits[lower] + CHANCE_S
                must_pass = lower == flood.priority and group == flood.group and waits[lower] > QUEUED_S
                passed = sum(wait_of(a) + CHANCE_S < wait_of(b) for a, b in zip(sends[higher], sends[lower]))
                seen["passed a lower one"] += passed
                if is_slower or must_pass and not passed:
                    text = f"{what}: median wait {waits[higher]:.2f} s to {waits[lower]:.2f} s, {passed} passed"
                    yield Violation(text, [flood.line])
