"""Rules about keys, member lists and incarnations. Each yields violations, and counts what it judged."""

from .history import Entry, Violation, name_of


def one_key(history, seen):
    views_of_keys: dict[str, Entry] = {}
    for stay in history.stays:
        view, first = stay.view, history.by_view[stay.view.view][0].view
        seen["views"] += view is first
        seen["installs"] += 1
        if (view.group, view.key_id, set(view.members)) != (first.group, first.key_id, set(first.members)):
            yield Violation("one view with two keys, lists or groups", [first.line, view.line])
        other = views_of_keys.setdefault(view.key_id, view)
        if other.view != view.view:
            yield Violation("two views share a key", [other.line, view.line])
        earlier = stay.before
        while earlier:
            if earlier.view.view == view.view:
                yield Violation("a view was installed twice", [earlier.view.line, view.line])
            earlier = earlier.before


def only_members(history, seen):
    asked: dict[tuple[str, str], int] = {}
    for entry in history.events:
        if entry.op == "join":
            node = history.clients[entry.client].node
            seen["joins without a grant"] += entry.group not in history.grants[node]
            asked.setdefault((entry.group, node), entry.line)
    for stay in history.stays:
        view = stay.view
        if view.me not in view.members or name_of(view.me) != stay.client.node:
            yield Violation("a view does not list its installer", [view.line])
        for name in map(name_of, view.members):
            seen["listings"] += 1
            if asked.get((view.group, name), view.line) >= view.line or view.group not in history.grants[name]:
                yield Violation(f"a view lists {name}, who had not joined or is not granted", [view.line])


def moved_with(history, seen):
    for stay in history.stays:
        view, before = stay.view, stay.before
        if not set(view.moved_with) <= set(view.members):
            yield Violation("moved_with names a stranger", [view.line])
        if not before:
            continue
        if not set(view.moved_with) <= set(before.view.members):
            yield Violation("moved_with names one who was not in the old view", [before.view.line, view.line])
        for other in history.by_view[view.view]:
            lines = [before.view.line, view.line, other.view.line]
            named = other.view.me in view.moved_with
            if other.before:
                seen["pairs"] += 1
                together = other.before.view.view == before.view.view
                if named != together:
                    yield Violation(f"moved_with is wrong about {other.view.me}", lines + [other.before.view.line])
                elif together and other.before.last_seq != before.last_seq:
                    counts = f"{before.last_seq} and {other.before.last_seq}"
                    yield Violation(f"members that moved together delivered {counts}", lines)
            elif named and not history.stays_of(other.view.me, before.view.view):
                yield Violation(f"moved_with names {other.view.me}, who never was in the old view", lines)


def restart_is_new(history, seen):
    for stays in history.by_member.values():
        seen["incarnations"] += 1
        first = stays[0]
        alone = len({stay.client for stay in stays}) == 1
        ended = next((stay.left for stay in stays if stay.left and (alone or stay.left.confirmed)), None)
        for stay in stays:
            if stay.client.life != first.client.life:
                yield Violation("an incarnation outlived its process", [first.view.line, stay.view.line])
            elif ended and not stay.before and stay.view.line > ended.line:
                yield Violation("an incarnation returned after it left", [ended.line, stay.view.line])
            if stay.before and stay.before.view.me != stay.view.me:
                yield Violation("a member changed without leaving", [stay.before.view.line, stay.view.line])
    for start in history.of_kind("start"):
        seen[f"starts on {start.disk} disks"] += 1
    for (_, member), stays in history.by_member.items():
        first = stays[0].view
        if first.next_seq != 1 or set(first.moved_with) - {member}:
            yield Violation("a new member's first view has a past", [first.line])


def revocation(history, seen):
    """Once a node has said that it knows, it installs no view with the device. `deadlines` times the spread."""
    for handed in history.of_kind("revoke"):
        if not any(entry.event == "revoked" and entry.line > handed.line for entry in history.events):
            yield Violation("a revocation was not acknowledged", [handed.line])
        for client in history.clients.values():
            if client.node == handed.victim:
                continue
            knows = None
            for event in client.heard:
                if event.event == "revoked" or event.event == "status" and handed.victim in str(event.revoked):
                    knows = knows or event
                elif event.event == "view" and knows:
                    seen["views after knowing"] += 1
                    if handed.victim in map(name_of, event.members):
                        yield Violation("a view lists a device known to be revoked", [knows.line, event.line])
            seen["clients whose node knew"] += bool(knows)
            if not knows and not client.closed:
                yield Violation(f"{client.node} never learned of the revocation", [handed.line])
