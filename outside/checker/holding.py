"""Rules about when a send may go out, and for how long it may wait."""

from .history import Violation, name_of

DEFAULT_HOLD_MS = 30_000
TRANSIT_S = 1.0  # for a request to reach its node, and the answer to be read, on a busy machine


def held_while_rekeying(history, seen):
    for send in history.sends.values():
        stay = send.stay
        if stay and stay.rekeying and stay.rekeying.line < send.request.line:
            seen["sends while rekeying"] += 1
            if view_of(send) == stay.view.view:
                yield Violation("sent in a view after its end", [stay.rekeying.line, send.request.line])


def not_to_the_departed(history, seen):
    """After a confirmed leave, nobody of the leaver's last view sends in a view that lists the leaver."""
    leaves = {}
    for stay in history.stays:
        if stay.left and stay.left.confirmed:
            seen["confirmed leaves"] += 1
            leaves[stay.view.group, stay.view.me] = stay
    for send in history.sends.values():
        for stay in history.by_view[view_of(send)][:1]:
            for member in stay.view.members:
                last = leaves.get((stay.view.group, member))
                if last and last.left.line < send.request.line:
                    sender = next((each for each in stay.view.members if name_of(each) == send.client.node), None)
                    if sender in last.view.members:
                        lines = [last.view.line, last.left.line, send.request.line, stay.view.line]
                        yield Violation(f"sent under a key of {member}, whose leave was confirmed", lines)
                    else:
                        seen["sent by one outside the leaver's last view"] += 1


def min_members(history, seen):
    for send in history.sends.values():
        if send.request.min_members:
            for stay in history.by_view[view_of(send)][:1]:
                seen["sent"] += 1
                if len(stay.view.members) < send.request.min_members:
                    yield Violation("sent in too small a view", [send.request.line, stay.view.line])


def named_view(history, seen):
    for send in history.sends.values():
        if send.request.view and view_of(send):
            seen["sent"] += 1
            if view_of(send) != send.request.view:
                yield Violation("sent in another view than it named", [send.request.line])
        elif send.request.view and send.outcomes:
            seen["refused"] += 1
            stay, outcome = send.stay, send.outcomes[0]
            if stay and stay.view.view == send.request.view and is_patient(send.request):
                ends = [each.t for each in (stay.rekeying, stay.left, stay.after and stay.after.view) if each]
                seen["refused in an open view"] += min(ends, default=history.end.t) > outcome.t + TRANSIT_S


def is_patient(request):
    return request.hold_ms is None and not request.min_members


def leaver_reads_nothing(history, seen):
    """No client of a member is given what was sent after that member's leave was confirmed."""
    for (group, member), stays in history.by_member.items():
        for left in (stay.left for stay in stays if stay.left and stay.left.confirmed):
            seen["confirmed leaves"] += 1
            soon = (send.request for send in history.sends.values() if left.line < send.request.line)
            seen["sends within 0.1 s of one"] += sum(each.group == group and each.t < left.t + 0.1 for each in soon)
            for delivery in (each for stay in stays for each in stay.deliveries):
                send = history.sends.get(delivery.id)
                if send and send.request.line > left.line:
                    yield Violation(f"{member} read what was sent after its leave", [left.line, delivery.line])


def hold_ms(history, seen):
    pauses, stalls = history.spans("pause", "resume", "node"), history.spans("stall", "read", "client")
    for send in history.sends.values():
        request = send.request
        if send.outcomes and send.outcomes[0].result == "refused":
            released = send.outcomes[0]
        else:
            released = next((s.view for s in history.by_view[view_of(send)] if s.client is send.client), None)
        blind = pauses[send.client.node] + stalls[send.client.name]
        if released and not any(start < released.t and request.t < stop + TRANSIT_S for start, stop in blind):
            seen["with hold_ms 0" if request.hold_ms == 0 else "others"] += 1
            allowed_ms = DEFAULT_HOLD_MS if request.hold_ms is None else request.hold_ms
            if released.t - request.t > allowed_ms / 1000 + TRANSIT_S:
                yield Violation("held for longer than hold_ms", [request.line, released.line])


def view_of(send):
    return send.delivery.view if send.delivery else send.outcomes[0].view if send.outcomes else None
