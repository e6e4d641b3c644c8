"""A send under a token is made once (docs/once.md). `kept_comes_once` holds followers to one copy of it."""

from collections import Counter
from collections.abc import Iterator

from .consumers import tellings
from .history import Entry, History, Violation
from .orders import Attempt


def tokens_are_remembered(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """A disk that has saved a token answers its repeats with that id, and refuses it another payload."""
    first: dict[tuple[str, int, str], tuple[Attempt, Entry]] = {}
    for attempt in history.orders.attempts.values():
        if not (attempt.request.once and (saved := attempt.saved)):
            continue
        token = attempt.session.node, attempt.session.disk, attempt.request.once
        original, answer = first.setdefault(token, (attempt, saved))
        if original is attempt:
            continue
        seen["repeats"] += 1
        lines = [answer.line, attempt.request.line, saved.line]
        # A disk that said `may_repeat` can fetch back the earlier message, and then has two under the token.
        if not saved.repeat or (saved.kept_id != answer.kept_id and not answer.may_repeat):
            yield Violation("a repeat was not answered with the first one's id", lines)
        elif attempt.request.payload != original.request.payload and not answer.may_repeat:
            yield Violation("a token was taken with another payload", lines)


def repeats_are_owned_up_to(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """`repeat` needs an earlier send. A second id, while some disk holds the first, needs `may_repeat`."""
    orders = history.orders
    for order in (each for each in orders.by_label.values() if each.send.once):
        for attempt in order.attempts:
            if not (saved := attempt.saved):
                continue
            seen["sends under a token"] += 1
            if saved.repeat and attempt is order.attempts[0]:
                yield Violation("a new message was called a repeat", [attempt.request.line, saved.line])
            elif not saved.repeat and not saved.may_repeat:
                copies = (each for each in order.tellings if each.event == "logged" and each.kept_id != saved.kept_id)
                held = (each for each in copies if not orders.has_lost_disk(each.node, each.line))
                if earlier := next((each for each in held if each.line < attempt.request.line), None):
                    yield Violation("a second copy was saved without `may_repeat`", [earlier.line, saved.line])


def one_copy_of_a_token(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """Each disk tells its consumer only of the copy that reached it first."""
    first: dict[tuple[str, int, str], Entry] = {}
    for session in (each for each in history.orders.sessions.values() if each.role == "consumer"):
        for told in tellings(session):
            if (order := history.orders.by_label.get(told.id)) and order.send.once:
                seen["copies told"] += 1
                earlier = first.setdefault((session.node, session.disk, told.id), told)
                if earlier.kept_id != told.kept_id:
                    yield Violation("a consumer was told two copies of one token", [earlier.line, told.line])
