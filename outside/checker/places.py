"""The rule about sites. No deadline is promised for finding one, so a heal's is borrowed."""

from .deadlines import HEAL_S
from .history import Entry, Violation

UPSETS = ("start", "kill", "terminate", "cuts", "pause", "resume")


def sites_are_found(history, seen):
    """Once things are calm, two nodes name the same site exactly if they are in the same one."""
    (plan,) = history.of_kind("plan")
    if not plan.sites or not plan.labelled and not plan.round_trip_ms:
        return
    answers = [event for client in history.clients.values() for event in client.heard if event.event == "status"]
    revocations = history.of_kind("revoke")
    calm_from, is_cut, wrong = 0, False, set()
    latest: dict[str, Entry] = {}
    for entry in sorted(answers + history.of_kind(*UPSETS), key=lambda each: each.line):
        if entry.kind in UPSETS:
            calm_from, latest = entry.t + HEAL_S, {}
            is_cut = bool(entry.pairs) if entry.kind == "cuts" else is_cut
        elif entry.t > calm_from and not is_cut:
            node = history.clients[entry.client].node
            if any(each.victim == node and each.line < entry.line for each in revocations):
                continue  # it has no links left, and so no neighbours
            seen["answers"] += 1
            latest[node] = entry
            if not (entry.site == plan.sites[node] if plan.labelled else (entry.site or "").startswith("~")):
                yield Violation(f"{node}'s site is neither its label nor a found name", [entry.line])
            for other, answer in latest.items():
                pair = calm_from, frozenset((node, other))
                if (answer.site == entry.site) != (plan.sites[node] == plan.sites[other]) and pair not in wrong:
                    wrong.add(pair)
                    yield Violation(f"{node} and {other} are wrong about sharing a site", [answer.line, entry.line])
