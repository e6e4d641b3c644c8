"""Rules about what is called proved, among nodes that are all honest."""

from bisect import bisect
from collections import Counter, defaultdict
from collections.abc import Iterator

from .history import History, Violation, name_of
from .holding import TRANSIT_S
from .outcomes import ended

QUIET_PER_S = 180
QUIET_FOR_S = 3  # a group is surely quiet if it carries less in this long than its share of one second
SILENCE_S = 10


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
    """A message that ends a silence is proved. So is any of a quiet group, unless a path between sites is congested.

    A client cannot see congestion, so the second part is judged only where there is no delay between sites.
    """
    share = QUIET_PER_S / (max(map(len, history.grants.values())) + 1)  # the store's group counts too
    is_local = not history.of_kind("plan")[0].round_trip_ms
    carried = defaultdict(list)
    for send in history.sends.values():
        carried[send.request.group].append((send.delivery or send.request).t)
    for times in carried.values():
        times.sort()
    for stay in history.stays:
        times = carried[stay.view.group]
        for delivery in (each for each in stay.deliveries if each.id in history.sends):
            sent, so_far = history.sends[delivery.id].request.t, bisect(times, delivery.t + TRANSIT_S)
            ends_silence = so_far - bisect(times, sent - SILENCE_S - QUIET_FOR_S) == 1
            if so_far - bisect(times, sent - QUIET_FOR_S) < share:
                seen["proved" if delivery.proved else "not proved"] += 1
                seen["after a silence"] += ends_silence
                if not delivery.proved and (is_local or ends_silence):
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
