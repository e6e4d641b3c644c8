"""No kept message expires early, none is skipped without a gap, and a gap's reason is true (docs/kept.md)."""

from collections import Counter
from collections.abc import Iterator

from .consumers import handled
from .history import Entry, History, Violation, name_of
from .orders import TELLINGS, Orders, Session

ROUNDING_S = 0.5
# A node that shares a view with the author for so long on both sides of a gap had it within reach.
WITHIN_REACH_S = 4


def gaps_of(sessions: list[Session]) -> list[Entry]:
    return [each for session in sessions for each in session.lines if each.event == "gap" and each.cursor]


def expiry_is_on_time(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """Whatever the wall clocks say, the true time left lies between `fresh_ms` and `expires_ms`, and then it is deleted."""
    orders = history.orders
    for session in orders.sessions.values():
        hello = next((each for each in session.lines if each.event == "hello"), None)
        for told in (each for each in session.lines if each.event in TELLINGS and each.id in orders.by_label):
            order = orders.by_label[told.id]
            if not (hello and (saving := order.saving)):
                continue
            seen["times told"] += 1
            attempt, saved = saving
            lines = [attempt.request.line, told.line]
            earliest = max(session.start.t, session.opened.t - ROUNDING_S) + (told.clock_ms - hello.clock_ms) / 1000
            latest = hello.t + (told.clock_ms - hello.clock_ms) / 1000
            if latest + told.expires_ms / 1000 < attempt.request.t + order.send.keep_s - ROUNDING_S:
                yield Violation("a message is to expire early", lines)
            elif told.fresh_ms and earliest + told.fresh_ms / 1000 > saved.t + order.send.keep_s + ROUNDING_S:
                yield Violation("a message is called fresh for too long", lines)
            elif told.ref == "log" and order.is_brief:
                yield Violation("an expired message is still held after the calm", lines)


def the_expired_leave_a_gap(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """A follower that had a cursor, and a consumer that had joined, get the message or an `expired` gap."""
    orders = history.orders
    brief = [each for each in orders.by_label.values() if each.is_brief and each.saving]
    for role in ("follower", "consumer"):
        for node, sessions in orders.programs(role):
            lines = [each for session in sessions for each in session.lines]
            had = handled(sessions) if role == "consumer" else {each.id for each in lines}
            since = next((each.line for each in lines if each.cursor), float("inf"))
            gaps = [each for each in gaps_of(sessions) if each.reason == "expired"]
            for order in brief:
                send = order.send
                is_owed = node in order.owed and since < send.line and send.id not in had
                if is_owed and not any(orders.has_lost_disk(each, send.line) for each in (node, order.author)):
                    seen["messages gone without"] += 1
                    expiry = send.t + send.keep_s - ROUNDING_S
                    if not any(order.author in gap.devices and gap.t > expiry for gap in gaps):
                        yield Violation(f"the {role} of {node} got neither a message nor its gap", [send.line])


def gaps_are_true(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """Each has the cause that it names, and after the calm no log is still waiting for anything."""
    orders = history.orders
    for session in orders.sessions.values():
        for gap in gaps_of([session]):
            for author in gap.devices:
                seen[gap.reason] += 1
                if not has_its_cause(orders, session, gap, author):
                    yield Violation(f"a gap says `{gap.reason}` of {author} without cause", [gap.line])
        for end in (each for each in session.lines if each.event == "log_end" and each.ref == "log"):
            if end.failure or any(each["reason"] == "pending" for each in end.gaps or ()):
                yield Violation("a log is still incomplete after the calm", [end.line])


def has_its_cause(orders: Orders, session: Session, gap: Entry, author: str) -> bool:
    sends = [each.send for each in orders.by_label.values() if each.author == author and each.send.line < gap.line]
    match gap.reason:
        case "expired":
            return any(each.t + each.keep_s < gap.t + ROUNDING_S for each in sends)
        case "damaged":
            return orders.has_been_damaged(gap.node)
        case "may_have_belonged":
            return any(gap.node not in orders.by_label[each.id].owed for each in sends)
        case "out_of_reach":
            is_news = any(each.event == "log_end" and each.line < gap.line for each in session.lines)
            is_excused = orders.has_lost_disk(author, 0, gap.line) or orders.had_disk_fault(author, 0, gap.line)
            return not is_news or is_excused or not is_within_reach(orders, gap, author)
    return False  # no device of this group is revoked


def is_within_reach(orders: Orders, gap: Entry, author: str) -> bool:
    sessions = [each for each in orders.sessions.values() if (each.node, each.role) == (gap.node, "author")]
    lines = [each for session in sessions for each in session.lines if each.event in ("hello", "rekeying", "view")]
    before = [each for each in lines if each.t < gap.t + WITHIN_REACH_S][-1:]
    return any(
        each.event == "view" and each.t < gap.t - WITHIN_REACH_S and author in map(name_of, each.members)
        for each in before
    )
