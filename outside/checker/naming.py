"""The rule about whom a node names to its operator as unlisted."""

from .history import Violation, name_of
from .holding import TRANSIT_S

NAMED_AFTER_S = 20  # five marks, at most one in 5 s


def names_have_causes(history, seen):
    """A name takes 20 s from the node's start or from a view that lists the device. No member or revoked device has one."""
    for client in history.clients.values():
        for status in (event for event in client.heard if event.event == "status"):
            for group, entries in (status.unlisted or {}).items():
                seen["lists"] += 1
                seen["names in them"] += len(entries)
                for entry in entries:
                    if objection := objection_to(history, client, status, group, str(entry)):
                        yield Violation(f"{client.node} named {entry} in {group}, {objection}", [status.line])


def objection_to(history, client, status, group, entry):
    device = next((name for name, granted in history.grants.items() if name in entry and group in granted), None)
    if not device:
        return "which is not granted it"
    if device in str(status.revoked):
        return "which it knows to be revoked"
    start = [each for each in history.of_kind("start") if each.node == client.node][client.life - 1]
    if status.t - start.t < NAMED_AFTER_S:
        return "too soon after its own start"
    views = [each for each in client.heard if each.event == "view" and each.group == group and each.line < status.line]
    listing = [view for view in views if device in map(name_of, view.members)]
    if any(status.t - view.t < NAMED_AFTER_S - TRANSIT_S and heard_at_once(history, client, view) for view in listing):
        return "too soon after a view that listed it"
    if listing and listing[-1] is views[-1] and not may_have_left(history, device, group, views[-1], status):
        return "which its view lists"
    return None


def heard_at_once(history, client, event):
    blind = history.spans("pause", "resume", "node")[client.node] + history.spans("stall", "read", "client")[client.name]
    return not any(start < event.t < stop + TRANSIT_S for start, stop in blind)


def may_have_left(history, device, group, view, status):
    return any(
        view.t - NAMED_AFTER_S < entry.t < status.t
        and (entry.kind == "close" or entry.group == group and (entry.op == "leave" or entry.event == "left"))
        for entry in history.events
        if entry.client and history.clients[entry.client].node == device
    )
