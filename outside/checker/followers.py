"""A follower is told each message once, and each author's in order."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from .history import Entry, History, Violation
from .orders import Order, Orders

# The gaps after which a message may still come.
HOLES = ("out_of_reach", "may_have_belonged", "damaged")


def kept_comes_once(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """For each disk of its node, however often it reconnects, and under whichever id a token's copy has. So in a `log`."""
    for _, following in history.orders.followings():
        first: dict[str, Entry] = {}
        for told in (each for each in following if each.event == "logged"):
            seen["messages followed"] += 1
            if first.setdefault(told.id, told) is not told:
                yield Violation("a kept message was told twice", [first[told.id].line, told.line])
    for session in history.orders.sessions.values():
        listed: dict[str, Entry] = {}
        for held in (each for each in session.lines if each.event == "logged" and each.ref == "log"):
            seen["messages listed"] += 1
            if listed.setdefault(held.id, held) is not held:
                yield Violation("a kept message was listed twice", [listed[held.id].line, held.line])


def followers_skip_nothing(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """All that a node holds in the end has been told to its follower, and is told to a new one."""
    orders = history.orders
    for role in ("follower", "auditor"):
        for node, sessions in orders.programs(role):
            told = {each.id for session in sessions for each in session.lines if each.ref == "follow"}
            for label, held in orders.logs[node].items():
                seen["messages held"] += 1
                if orders.by_label[label].stands and label not in told:
                    yield Violation(f"the {role} of {node} was never told a message that it holds", [held.line])


def authors_order(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """A message follows a later one only after a gap in its place, or with a mark that a lost disk explains."""
    orders = history.orders
    for node, following in orders.followings():
        told_of: dict[str, list[Entry]] = defaultdict(list)
        holes: dict[str, list[int]] = defaultdict(list)
        for entry in following:
            if entry.event == "gap" and entry.reason in HOLES:
                for author in entry.devices:
                    holes[author].append(entry.line)
            elif entry.event == "logged" and (order := orders.by_label.get(entry.id)):
                seen["messages followed"] += 1
                later = next((each for each in told_of[order.author] if order.precedes(orders.by_label[each.id])), None)
                told_of[order.author].append(entry)
                if not later:
                    continue
                seen["after a later one"] += 1
                was_announced = any(order.send.line < hole < later.line for hole in holes[order.author])
                if not was_announced and not (entry.unordered and may_hide_the_order(orders, node, order.send)):
                    yield Violation("a follower was told out of the author's order", [later.line, entry.line])
    for log in orders.logs.values():
        yield from disorder_in(orders, list(log.values()))


def may_hide_the_order(orders: Orders, reader: str, send: Entry) -> bool:
    return orders.has_lost_disk(send.node) or orders.has_lost_disk(reader, send.line)


def disorder_in(orders: Orders, log: list[Entry]) -> Iterator[Violation]:
    """A log goes by the authors' clocks, which only a lost disk can set back."""
    listed: dict[str, list[Entry]] = defaultdict(list)
    for held in log:
        order = orders.by_label[held.id]
        was_set_back = order.author in orders.misdated and orders.has_lost_disk(order.author, order.send.line)
        later = next((each for each in listed[order.author] if is_earlier(order, orders.by_label[each.id])), None)
        if later and not was_set_back:
            yield Violation("a log is out of its author's order", [later.line, held.line])
        listed[order.author].append(held)


def is_earlier(order: Order, other: Order) -> bool:
    """One that was sent only once has the place of that send, even if no `saved` came."""
    return order.precedes(other) or (len(order.attempts) == 1 and order.send.line < other.send.line)
