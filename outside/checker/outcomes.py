"""Rules about what each outcome means."""

from .history import Violation, name_of

SIGNAL_S = 0.1  # for a signal to take effect


def ended(history, *results):
    for send in history.sends.values():
        if send.outcomes and send.outcomes[0].result in results:
            yield send, send.outcomes[0]


def one_outcome(history, seen):
    for send in history.sends.values():
        lines = [send.request.line, *(outcome.line for outcome in send.outcomes)]
        if len(send.outcomes) > 1 or not send.outcomes and not send.client.closed:
            yield Violation(f"a send has {len(send.outcomes)} outcomes", lines)
        for outcome in send.outcomes:
            seen[outcome.result] += 1
            if outcome.result not in ("stable", "partial", "unknown", "refused"):
                yield Violation("an outcome of no known kind", lines)
            elif outcome.group != send.request.group:
                yield Violation("an outcome names another group", lines)


def stable_is_saved(history, seen):
    for send, outcome in ended(history, "stable", "partial"):
        delivery, stays = send.delivery, history.by_view[outcome.view]
        if not stays or not delivery or (delivery.view, delivery.seq) != (outcome.view, outcome.seq):
            yield Violation("a confirmed message was not delivered where its outcome says", [outcome.line])
            continue
        view, missing = stays[0].view, set(outcome.missing or ())
        if bool(missing) != (outcome.result == "partial") or not missing <= set(view.members) - {delivery.sender}:
            yield Violation("missing does not fit the result or the view", [view.line, outcome.line])
        present, seq = set(), outcome.seq
        seen["named as missing"] += len(missing)
        seen["of whom delivered it after all"] += len(missing & {s.view.me for s in stays if s.last_seq >= seq})
        for stay in stays:
            present.add(stay.view.me)
            if stay.view.me not in missing:
                seen["obligations"] += 1
                if stay.last_seq < seq and owes(history, stay, outcome):
                    yield Violation(f"{stay.client.name} lacks a confirmed message", [stay.view.line, outcome.line])
        for member in set(view.members) - missing - present:
            if not vanished(history, member, view):
                yield Violation(f"{member} never installed the view of a confirmed message", [view.line, outcome.line])


def owes(history, stay, outcome):
    """A client is excused by a crash, by being put out, or by having gone from a membership that lasted."""
    if stay.after or not stay.left and not stay.client.closed:
        return True
    if not stay.left or stay.left.reason == "slow":
        return False
    asked = [each for each in stay.client.said if each.op == "leave" and each.group == stay.view.group]
    asked_at = max((each.line for each in asked if each.line < stay.left.line), default=0)
    if outcome.line < asked_at:
        return True
    return all(other.last_seq < outcome.seq for other in history.stays_of(stay.view.me, stay.view.view))


def vanished(history, member, view):
    """Whether a member's last events may have been lost with its process or its connection."""
    stays = history.by_member.get((view.group, member))
    if stays:
        last = stays[-1]
        return last.left.reason == "slow" if last.left else bool(last.client.closed)
    return any(each.node == name_of(member) and each.closed for each in history.clients.values())


def no_false_witness(history, seen):
    """A member that did not run at any time between a send and its outcome cannot hold the message."""
    absences = history.spans("pause", "resume", "node")
    deaths: dict[str, float] = {}
    for kill in history.of_kind("kill"):
        for (group, member), stays in history.by_member.items():
            if name_of(member) == kill.node and stays[0].view.line < kill.line:
                deaths.setdefault(member, kill.t)
    for send, outcome in ended(history, "stable", "partial"):
        sent, heard = send.request.t - SIGNAL_S, outcome.t
        for stay in history.by_view[outcome.view][:1]:
            for member in stay.view.members:
                paused = any(start < sent and heard < stop for start, stop in absences.get(name_of(member), ()))
                if paused or deaths.get(member, sent) < sent:
                    seen["absent members"] += 1
                    if member not in (outcome.missing or ()):
                        yield Violation(f"confirmed for {member}, who did not run", [send.request.line, outcome.line])


def unknown_stays_behind(history, seen):
    for send, outcome in ended(history, "unknown"):
        seen["unknown"] += 1
        if not (delivery := send.delivery):
            continue
        seen["delivered on another side"] += 1
        stays = history.by_view[delivery.view]
        went_to = {stay.after.view.view for stay in stays if stay.view.me == delivery.sender and stay.after}
        for stay in stays:
            with_sender = stay.view.me == delivery.sender or stay.after and stay.after.view.view in went_to
            if with_sender and stay.last_seq >= delivery.seq:
                text = f"{stay.client.name} moved with the sender and delivered an unknown message"
                yield Violation(text, [send.request.line, outcome.line, delivery.line])


def refused_never_left(history, seen):
    for send, outcome in ended(history, "refused"):
        seen["refused"] += 1
        if send.delivery:
            yield Violation("a refused message was delivered", [outcome.line, send.delivery.line])
        if not outcome.reason:
            yield Violation("a refusal has no reason", [outcome.line])
