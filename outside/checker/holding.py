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
