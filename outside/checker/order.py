"""Rules about what is delivered, where, and in which order."""

from .history import Delivery, Violation, name_of


def no_gaps(history, seen):
    for stay in history.stays:
        view = stay.view
        seen["clients attached in mid-view"] += view.next_seq != 1
        if stay.before and view.next_seq != 1:
            yield Violation("a client skipped the start of a view", [view.line])
        for expected, delivery in enumerate(stay.deliveries, view.next_seq):
            seen["deliveries"] += 1
            if (delivery.view, delivery.seq) != (view.view, expected):
                yield Violation(f"expected seq {expected} of the current view", [view.line, delivery.line])
                break


def one_order(history, seen):
    """A place holds one message, and a message has one place: so nothing is ever sent again."""
    by_place: dict[tuple, Delivery] = {}
    by_id: dict[str, Delivery] = {}
    for stay in history.stays:
        for delivery in stay.deliveries:
            place = delivery.view, delivery.seq
            there = by_place.setdefault(place, delivery)
            same = by_id.setdefault(delivery.id, delivery)
            if (there.id, there.sender) != (delivery.id, delivery.sender):
                yield Violation("two messages in one place", [there.line, delivery.line])
            elif (same.view, same.seq) != place:
                yield Violation("one message in two places", [same.line, delivery.line])
    seen["messages"] = len(by_id)


def as_sent(history, seen):
    for stay in history.stays:
        members = set(stay.view.members)
        for delivery in stay.deliveries:
            send = history.sends.get(delivery.id)
            if not send:
                yield Violation("nobody sent this", [delivery.line])
                continue
            lines = [send.request.line, delivery.line]
            if delivery is send.delivery:
                form, size, _ = delivery.payload.split(":")
                seen[form] += 1
                seen["of 64 KiB"] += size == "65536"
            if (send.request.group, send.request.payload) != (stay.view.group, delivery.payload):
                yield Violation("a payload changed its bytes, form or group", lines)
            elif name_of(delivery.sender) != send.client.node or delivery.sender not in members:
                yield Violation("a message is not from its sender, or from outside the view", lines)


def sender_order(history, seen):
    """One client's messages to a group keep their order within a priority."""
    latest: dict[tuple, tuple[int, int]] = {}
    for stay in history.stays:
        for delivery in stay.deliveries:
            if send := history.sends.get(delivery.id):
                stream = stay.client, stay.view.group, send.client, send.request.priority or "normal"
                sent_at, delivered_at = latest.get(stream, (0, 0))
                if send.request.line < sent_at:
                    yield Violation("one client's messages changed places", [delivered_at, delivery.line])
                latest[stream] = send.request.line, delivery.line
    seen["streams"] = len(latest)
