"""The truth about a group, from the faults and requests alone: when it was touched, and its sides since."""

from collections import defaultdict, namedtuple

RIDDEN_OUT_S = 0.5

# `sides` is None while a stall lasts.
Touch = namedtuple("Touch", "entry sides")


def components(names, cuts):
    left = set(names)
    while left:
        side, edge = set(), {left.pop()}
        while edge:
            side |= edge
            edge = {b for b in left if any((a, b) not in cuts and (b, a) not in cuts for a in edge)}
            left -= edge
        yield frozenset(side)


class World:
    def __init__(self, history):
        self._history = history
        self._pauses = history.spans("pause", "resume", "node")
        self._cuts = set()
        self._running = set()
        self._paused = set()
        self._stalled = set()
        self._joined = defaultdict(set)
        self._victim = None
        self._knowing = set()
        self._spread = False

    def apply(self, entry):
        client = self._history.clients.get(entry.client)
        match entry.op or entry.event or entry.kind:
            case "cuts":
                self._cuts = set(map(tuple, entry.pairs))
            case "open":
                self._running.add(entry.node)
            case "kill" | "terminate" | "exit":
                self._running.discard(entry.node)
                self._knowing.discard(entry.node)
            case "pause" if not self._is_brief(entry):
                self._paused.add(entry.node)
            case "resume":
                self._paused.discard(entry.node)
            case "stall":
                self._stalled.add(client)
            case "read":
                self._stalled.discard(client)
            case "join" if entry.group in self._history.grants[client.node]:
                self._joined[entry.group].add(client)
            case "leave":
                self._joined[entry.group].discard(client)
            case "left" if entry.reason == "slow":
                self._joined[entry.group].discard(client)
            case "close":
                for clients in (self._stalled, *self._joined.values()):
                    clients.discard(client)
            case "revoke" if entry.kind == "revoke":
                self._victim = entry.victim
                self._knowing.add(entry.node)
            case _:
                return False
        self._spread_revocation()
        return True

    def state(self, group):
        """Changes exactly when the group is touched. Its first part is the sides."""
        members = {client.node for client in self._joined[group]} & self._awake()
        links = frozenset(pair for pair in self._cuts if members.issuperset(pair))
        if self._stalled & self._joined[group]:
            return None, links, frozenset(members)
        sides = set()
        for side in components(members, self._cuts):
            if self._victim in side and side & self._knowing:
                sides.update(components(side - {self._victim}, self._cuts))
            elif self._victim not in side or not self._spread:
                sides.add(side)
        return frozenset(sides), links, frozenset(members)

    def _spread_revocation(self):
        """After it has reached everyone, a side of the device and restarted nodes alone may or may not know."""
        if self._victim:
            for side in components(self._awake() - {self._victim}, self._cuts):
                if side & self._knowing:
                    self._knowing |= side
            self._spread |= self._knowing >= self._running - {self._victim}

    def _awake(self):
        return self._running - self._paused

    def _is_brief(self, pause):
        return any(start == pause.t and stop - start <= RIDDEN_OUT_S for start, stop in self._pauses[pause.node])


def touches(history):
    """For each group, its touches in order. The end of the run is the last."""
    groups = sorted({group for granted in history.grants.values() for group in granted})
    world = World(history)
    states: dict[str, tuple] = {}
    found: dict[str, list[Touch]] = {group: [] for group in groups}
    for entry in history.events:
        if world.apply(entry):
            for group in groups:
                if (state := world.state(group)) != states.get(group):
                    states[group] = state
                    found[group].append(Touch(entry, state[0]))
    return {group: [*each, Touch(history.end, None)] for group, each in found.items()}
