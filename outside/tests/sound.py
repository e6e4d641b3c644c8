"""A small record, written by hand, that keeps every promise. Lines have tags, so that tests can doctor them."""

from checker.audits import NONE

from . import sound_orders, sound_store


class Script:
    def __init__(self):
        self.lines = []
        self.t = 0.0

    def add(self, kind, tag=None, **fields):
        self.t = round(self.t + 0.001, 3)
        self.lines.append({"t": self.t, "kind": kind, "tag": tag, **fields})

    def say(self, client, op, tag=None, **body):
        self.add("out", tag, client=client, body={"op": op, "group": "g", **body})

    def hear(self, client, event, tag=None, **body):
        self.add("in", tag, client=client, body={"event": event, "group": "g", **body})

    def start(self, node, client):
        self.add("start", node=node, disk="empty")
        self.add("open", client=client, node=node)
        self.hear(client, "hello", f"hello {client}", node=node, protocol=1)
        self.say(client, "join", f"join {client}")

    def hear_view(self, view, *parts):
        """Each part is the clients that move together."""
        members = [member(client) for part in parts for client in part]
        for part in parts:
            for client in part:
                body = {"me": member(client), "members": members, "moved_with": [member(each) for each in part]}
                body["audit"] = audit(view, member(client), members)
                self.hear(client, "view", f"{view} {client}", view=view, key_id=f"key {view}", next_seq=1, **body)

    def gap(self, view, reason, clients):
        for client in clients:
            self.hear(client, "gap", f"gap {view} {client}", view=view, reason=reason)

    def send(self, client, ref, **options):
        self.say(client, "send", f"send {ref}", ref=ref, id=ref, payload=f"text:9:{ref}", **options)

    def deliver(self, sender, ref, view, seq, receivers):
        for client in receivers:
            body = {"from": member(sender), "id": ref, "payload": f"text:9:{ref}", "proved": True}
            self.hear(client, "message", f"{ref} {client}", view=view, seq=seq, **body)

    def outcome(self, client, ref, result, **body):
        self.hear(client, "outcome", f"outcome {ref}", ref=ref, result=result, **body)

    def stable(self, client, ref, view, seq, receivers):
        self.send(client, ref)
        self.deliver(client, ref, view, seq, receivers)
        self.outcome(client, ref, "stable", view=view, seq=seq)


def member(client):
    """Client C is the second life of node c."""
    return f"{client.lower()}/{2 if client.isupper() else 1}"


def audit(view, me, members):
    """The first member is the root, and folds in all the others."""
    root, *others = members
    if me == root:
        place = {"subtree": NONE, "parent": NONE, "children": [f"{view} {other}" for other in others]}
    else:
        place = {"subtree": f"{view} {me}", "parent": f"{view} {root}", "children": []}
    return {"leaf": f"{view} {me}", "top": f"top {view}", "origin": f"top {view}", "specimen": me, **place}


def record():
    s = Script()
    s.add("plan", seed=0, round_trip_ms=0, grants={"a": ["g"], "b": ["g"], "c": ["g"]})
    for node in "abc":
        s.start(node, node)
    s.hear_view("v1", "a", "b", "c")
    s.stable("a", "m1", "v1", 1, "abc")
    s.stable("a", "m2", "v1", 2, "abc")
    s.t = 15
    s.add("fade", pairs=[["a", "b"]], ms=500)

    s.t = 20
    s.add("cuts", "split", pairs=[["a", "c"], ["c", "b"]])
    s.send("a", "m3")
    s.send("c", "m4")
    s.deliver("a", "m3", "v1", 3, "ab")
    s.hear("a", "rekeying", "rekeying")
    s.send("a", "m5", min_members=2)
    s.send("b", "m6", hold_ms=0)
    s.outcome("b", "m6", "refused", reason="rekeying")
    s.hear_view("v2", "ab")
    s.hear_view("v3", "c")
    s.gap("v3", "split", "c")
    s.outcome("a", "m3", "partial", view="v1", seq=3, missing=["c/1"])
    s.outcome("c", "m4", "unknown", view="v1", proved=True)
    s.deliver("a", "m5", "v2", 1, "ab")
    s.outcome("a", "m5", "stable", view="v2", seq=1)

    s.t = 40
    s.add("cuts", "heal", pairs=[])
    s.hear_view("v4", "ab", "c")
    s.gap("v4", "merge", "c")
    s.hear("c", "status", revoked=[], unlisted={})

    s.t = 60
    s.add("kill", "kill", node="c")
    s.add("exit", "exit", node="c", code=-9)
    s.add("close", client="c", by="node")
    s.t = 60.5
    s.send("a", "m7")
    s.deliver("a", "m7", "v4", 1, "ab")
    s.hear_view("v5", "ab")
    s.outcome("a", "m7", "partial", view="v4", seq=1, missing=["c/1"])
    s.t = 80
    s.start("c", "C")
    s.hear_view("v6", "ab", "C")

    s.t = 100
    s.add("stall", client="b")
    s.stable("a", "m8", "v6", 1, "aC")
    s.t = 105
    s.add("read", client="b")
    s.deliver("a", "m8", "v6", 1, "b")

    s.t = 120
    s.say("b", "leave", "leave")
    s.hear_view("v7", "aC")
    s.hear("b", "left", "left", reason="requested", confirmed=True)
    s.stable("a", "m9", "v7", 1, "aC")

    s.t = 140
    s.add("revoke", "revoke", node="a", victim="c")
    s.hear("a", "revoked", "revoked")
    s.hear("b", "status", "status", revoked=["c"], unlisted={"g": []})
    s.hear_view("v8", "a")

    s.t = 151
    s.add("stall", client="a")
    s.add("pause", node="a")
    s.add("read", "read", client="a")
    s.t = 153
    s.add("resume", node="a")

    s.t = 160
    s.add("disk", "disk", node="a", with_payloads=[])
    s.add("end", "end", seen=100, oversized=0, other_port=0)
    sound_store.add_to(s)
    sound_orders.add_to(s)
    return s.lines
