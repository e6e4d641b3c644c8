"""Promise 9: kept messages are genuine, and reach all to whom they are owed, and nobody else."""

from collections import Counter, defaultdict
from collections.abc import Iterator

from .history import Entry, History, Violation, name_of
from .orders import TELLINGS


def kept_is_genuine(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """Each is a send that was not refused, under one id that no other has. One from a disk is proved."""
    orders = history.orders
    ids: dict[str, str] = {}
    labels: dict[str, str] = {}
    for told in (entry for entry in orders.lines if entry.event in TELLINGS):
        seen["kept messages told"] += 1
        order = orders.by_label.get(told.id)
        if (
            not order
            or all(each.was_refused for each in order.attempts)
            or (order.author, order.send.payload) != (name_of(told.sender), told.payload)
        ):
            yield Violation("nobody had this message kept", [told.line])
            continue
        may_have_copies = order.send.once and orders.has_lost_disk(order.author, order.send.line, told.line)
        is_copy = ids.setdefault(told.id, told.kept_id) != told.kept_id
        if labels.setdefault(told.kept_id, told.id) != told.id or (is_copy and not may_have_copies):
            yield Violation("a kept message has two ids, or shares one", [told.line])
        elif told.event != "message" and not told.proved:
            yield Violation("a kept message is not proved", [told.line])


def kept_is_not_lost(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """After the calm each is held, and told to a plain `join`, wherever it is owed, unless all its disks were lost."""
    orders = history.orders
    told: dict[str, set[str]] = defaultdict(set)
    for node, sessions in orders.programs("listener"):
        told[node] = {each.id for session in sessions for each in session.lines if each.event in TELLINGS}
    for label, order in orders.by_label.items():
        if order.stands and orders.survives(order):
            seen["deliveries owed"] += len(order.owed)
            for where, had in (("log", orders.logs), ("joined client", told)):
                if lacking := ", ".join(sorted(node for node in order.owed if label not in had[node])):
                    yield Violation(f"a kept message never reached the {where} of {lacking}", [order.send.line])
    followers = (each for each in orders.sessions.values() if each.role == "follower")
    last = max((each.t for session in followers for each in session.lines if each.event == "logged"), default=0)
    if orders.calm:
        seen["seconds of calm until the last came"] = max(0, round(last - orders.calm.t))


def keys_replace(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """A node ends with one message of a key, unless it says that they conflict, and never goes back to a replaced one."""
    orders = history.orders
    for log in orders.logs.values():
        by_key: dict[tuple[str, str], list[Entry]] = defaultdict(list)
        for held in (each for each in log.values() if each.key):
            by_key[held.sender, held.key].append(held)
        for (author, _), rivals in by_key.items():
            seen["keys held"] += 1
            first, *_ = sends = sorted(orders.by_label[each.id].send.line for each in rivals)
            is_fork = orders.has_lost_disk(author, first, sends[-1]) and all(each.conflicts for each in rivals)
            if len(rivals) > 1 and not is_fork:
                yield Violation("a log holds a message beside its replacement", [each.line for each in rivals])
    for _, following in orders.followings():
        latest: dict[tuple[str, str], Entry] = {}
        for told in (each for each in following if each.key and each.id in orders.by_label):
            before = latest.setdefault((told.sender, told.key), told)
            sent, sent_before = (orders.by_label[each.id].send.line for each in (told, before))
            if sent >= sent_before:
                latest[told.sender, told.key] = told
            elif not orders.has_lost_disk(told.sender, sent, sent_before):
                yield Violation("a message was told after its replacement", [before.line, told.line])


def kept_is_for_members(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """A device gets nothing that was saved before it first joined."""
    joined: dict[str, int] = {}
    for join in (entry for entry in history.orders.lines if entry.op == "join"):
        joined.setdefault(join.node, join.line)
    for order in history.orders.by_label.values():
        if saving := order.saving:
            newcomers = {node for node, line in joined.items() if saving[1].line < line}
            seen["messages from before a newcomer"] += len(newcomers)
            for told in (each for each in order.tellings if each.event != "message" and each.node in newcomers):
                yield Violation("a newcomer got an earlier message", [saving[1].line, told.line])


def receipts_are_true(history: History, seen: Counter[str]) -> Iterator[Violation]:
    """A device that is said to have a message ran between its sending and the receipt, and still has it."""
    orders = history.orders
    by_id = {each.saved.kept_id: orders.by_label[each.request.id] for each in orders.attempts.values() if each.saved}
    lives = history.of_kind("start", "exit")
    for receipts in (entry for entry in orders.lines if entry.event == "receipts"):
        order = by_id[receipts.kept_id]
        lines = [order.send.line, receipts.line]
        last = {entry.node: entry for entry in lives if entry.line < receipts.line}
        for device in receipts.stored:
            seen["receipts"] += 1
            if last[device].kind == "exit" and last[device].line < order.send.line:
                yield Violation(f"{device} is said to have what was sent while it was dead", lines)
            elif order.stands and order.send.id not in orders.logs[device] and not orders.has_lost_disk(device, lines[0]):
                yield Violation(f"{device} signed for a message that it does not hold", lines)
