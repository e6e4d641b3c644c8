"""Rules about what is called proved, among nodes that are all honest."""

from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterator

from .history import History, Violation, name_of
from .outcomes import ended

QUIET_PER_S = 180
QUIET_FOR_S = 3


def senders_are_proved(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """An urgent message is proved, and so is any in the signed group."""
    for stay in history.stays:
        for delivery in stay.deliveries:
            send = history.sends.get(delivery.id)
            if send and (send.request.priority == "urgent" or send.request.group.endswith("signed")):
                seen["deliveries"] += 1
                if not delivery.proved:
                    yield Violation("a sender's name is not proved", [send.request.line, delivery.line])


def quiet_is_proved(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """A message is proved if its group was sent less, from 3 s before it, than its share of one second allows."""
    share = QUIET_PER_S / (max(map(len, history.grants.values())) + 1)  # the store's group counts too
    offered = defaultdict(list)
    for send in history.sends.values():
        if send.delivery:
            offered[send.request.group].append(send.delivery.t)
    for times in offered.values():
        times.sort()
    for stay in history.stays:
        times = offered[stay.view.group]
        for delivery in stay.deliveries:
            sent = history.sends.get(delivery.id)
            if sent and bisect(times, delivery.t + 1) - bisect(times, sent.request.t - QUIET_FOR_S) < share:
                seen["deliveries"] += 1
                if not delivery.proved:
                    yield Violation("a sender's name is not proved in a quiet group", [delivery.line])


def unknown_is_proved(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """It says whether it is proved. `unknown_stays_behind` judges its truth."""
    for send, outcome in ended(history, "unknown"):
        seen["proved" if outcome.proved else "not proved"] += 1
        if outcome.proved is None:
            yield Violation("an unknown outcome does not say whether it is proved", [send.request.line, outcome.line])


def nobody_is_accused(history: History, seen: Counter[str]) -> Iterator[Violation]:
    for entry in (*history.events, *(entry for _, entry in history.keepers.lines)):
        seen["logs"] += entry.kind == "disk"
        if entry.event == "forgery" or entry.false_receipts:
            yield Violation("a forgery or a false receipt is reported among honest nodes", [entry.line])


def pub_is_true(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """After status 0, enough nodes delivered it. One counts unseen if its keeper was not there for the whole view."""
    holders, views, witnesses = defaultdict(set), {}, defaultdict(set)
    members = {}
    for keeper in history.keepers.by_name.values():
        installed = [each for each in keeper.heard if each.event == "view"]
        members.update({view.view: set(map(name_of, view.members)) for view in installed})
        for view in installed[:-1] if keeper.gone else installed:
            if view.next_seq == 1:
                witnesses[view.view].add(keeper.node)
        for message in (each for each in keeper.heard if each.event == "message"):
            holders[message.id].add(keeper.node)
            views[message.id] = message.view
    for pub in history.keepers.pubs:
        seen["failed" if pub.code else "succeeded"] += 1
        view = views.get(pub.id, pub.view)
        if pub.code == 0 and (view in members or not view):
            possible = holders[pub.id] | members.get(view, set()) - witnesses[view]
            if len(possible) < (pub.min_members or 2):
                yield Violation(f"pub exited with 0, though at most {len(possible)} hold its message", [pub.line])
