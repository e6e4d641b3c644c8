"""A consumer is told each message until it acknowledges it, and then no more."""

from collections import Counter
from collections.abc import Iterator

from .history import Entry, History, Violation
from .orders import Orders, Session


def tellings(session: Session) -> list[Entry]:
    return [each for each in session.lines if each.event in ("message", "kept")]


def handled(sessions: list[Session], until: float = float("inf")) -> set[str]:
    """The labels that one consumer has acknowledged, or that its last connection has been told."""
    labels = {each.kept_id: each.id for session in sessions for each in tellings(session)}
    acks = (each for session in sessions for each in session.lines if each.op == "ack" and each.line < until)
    told = {each.id for each in tellings(sessions[-1]) if each.line < until}
    return told | {labels[each.kept_id] for each in acks if each.kept_id in labels}


def told_until_acknowledged(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """That goes for all that its node holds in the end. A new consumer is told all of it."""
    orders = history.orders
    for role in ("consumer", "auditor"):
        for node, sessions in orders.programs(role):
            had = handled(sessions)
            for label, held in orders.logs[node].items():
                seen["messages held"] += 1
                if orders.by_label[label].stands and label not in had:
                    yield Violation(f"the {role} of {node} is not told a message that it still lacks", [held.line])


def consumers_hear_once(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """Once on a connection. Not on a later one of the same run, if the node has read the `ack` and its disk is sound."""
    orders = history.orders
    for node, sessions in orders.programs("consumer"):
        read: dict[str, Entry] = {}
        for session in sessions:
            here: dict[str, Entry] = {}
            for told in tellings(session):
                seen["messages consumed"] += 1
                if here.setdefault(told.id, told) is not told:
                    yield Violation("a consumer was told twice on one connection", [here[told.id].line, told.line])
                ack, since = read.get(told.kept_id), session.start.line
                if ack and ack.line > since and not orders.had_disk_fault(node, since, told.line):
                    yield Violation("a consumer was told again what it had acknowledged", [ack.line, told.line])
            read |= acks_read(session)
        seen["acks known to be read"] += len(read)


def acks_read(session: Session) -> dict[str, Entry]:
    """A node answers a `status` only after it has read all that came before it."""
    asked = next((each.line for each in session.lines if each.op == "status"), 0)
    was_answered = any(each.event == "status" for each in session.lines)
    return {each.kept_id: each for each in session.lines if each.op == "ack" and each.line < asked and was_answered}


def kept_through_is_true(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """By then the consumer has had all that the node's follower was told up to that cursor."""
    orders = history.orders
    followers = dict(orders.programs("follower"))
    for node, sessions in orders.programs("consumer"):
        for number, session in enumerate(sessions, 1):
            followed = followed_on_its_disk(orders, session, followers.get(node, []))
            places = {each.cursor: place for place, each in enumerate(followed, 1)}
            claims = [each for each in session.lines if each.event == "kept_through" and each.cursor in places]
            for through in claims[:1] + claims[1:][-1:]:
                seen["cursors"] += 1
                had = handled(sessions[:number], through.line)
                if lacking := [each for each in followed[: places[through.cursor]] if each.id not in had]:
                    yield Violation("`kept_through` passed a message by", [lacking[0].line, through.line])


def followed_on_its_disk(orders: Orders, session: Session, followers: list[Session]) -> list[Entry]:
    lines = (each for follower in followers if follower.disk == session.disk for each in follower.lines)
    return [each for each in lines if each.event == "logged" and (order := orders.by_label.get(each.id)) and order.stands]
