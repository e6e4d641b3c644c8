"""The keepers' lines of the sound record. Node c is cut off from 20 s to 40 s, and dead from 60 s to 80 s."""


class Keepers:
    def __init__(self, script):
        self.s = script

    def note(self, what, client, tag=None, **body):
        self.s.add(f"keeper_{what}", tag, client=client, node=client[0], body={"group": "values", **body})

    def open(self, client):
        self.note("open", client)
        self.note("out", client, op="join")
        self.note("out", client, op="watch")

    def view(self, view, *members):
        """Client a1 is member a/1."""
        listed = ["/".join(each) for each in members]
        for client in members:
            self.note("in", client, event="view", view=view, me="/".join(client), members=listed, next_seq=1)

    def status(self, client, view, members, missing="", tag=None):
        roll = {"view": view, "members": ["/".join(each) for each in members], "missing": list(missing)}
        rolls = {"values": roll | {"missing_complete": True, "passing": []}}
        self.note("out", client, op="status")
        self.note("in", client, tag, event="status", revoked=[], rolls=rolls)

    def write(self, client, op, ref, **fields):
        """Its ref is also its stamp."""
        payload = {} if fields.get("clear") else {"id": ref, "payload": ref}
        self.note("out", client, f"write {ref}", op=op, ref=ref, **payload, **fields)
        self.note("in", client, f"stored {ref}", event="stored", ref=ref, stamp=ref)

    def tell(self, clients, author, key, ref, cleared=False):
        value = {"key": key, "stamp": ref, "author": author, "cleared": cleared, "id": "" if cleared else ref}
        for client in clients:
            self.note("in", client, f"{ref} {client}", event="value", payload=ref, **value)


def add_to(s):
    k = Keepers(s)
    everyone, side = ("a1", "b1", "c1"), ("a1", "b1")
    s.t = 2
    for client in everyone:
        k.open(client)
    k.view("w1", *everyone)
    for client in everyone:
        k.status(client, "w1", everyone)
    k.write("a1", "put", "s1", key="level")
    k.tell(everyone, "a", "level", "s1")
    k.write("b1", "claim", "s2", name="pump", key="pump")
    k.write("b1", "claim", "s3", name="gauge", key="gauge")
    k.write("b1", "release", "s4", name="gauge", fire=False)
    k.write("b1", "claim", "s5", name="truck", key="truck")
    for client in everyone:
        k.note("in", client, f"pub {client}", event="message", id="pub", view="w1")
    s.add("keeper_pub", "pub", node="a", id="pub", began=s.t, min_members=3, code=0, view="w1")

    s.t = 22
    k.view("w2", *side)
    k.view("alone", "c1")
    k.status("a1", "w2", side, missing="c")
    k.write("b1", "put", "s6", key="level", clear=True)
    k.tell(side, "b", "level", "s6", cleared=True)
    k.write("a1", "claim", "s7", name="truck", key="truck")
    k.write("a1", "put", "s8", key="truck", claim="truck")
    k.tell(side, "a", "truck", "s8")
    k.note("close", "b1", "hang up")
    k.tell(["a1"], "b", "pump", "s2")
    s.t = 61
    k.note("close", "c1")

    s.t = 82
    for view, members in (("w3", ("a1", "c2")), ("w4", ("a1", "c2", "b2"))):
        k.open(client := members[-1])
        k.view(view, *members)
        k.tell([client], "b", "level", "s6", cleared=True)
        k.tell([client], "a", "truck", "s8")
        k.note("in", client, event="snapshot_end")
        k.tell([client], "b", "pump", "s2")
        k.note("in", client, event="caught_up")
        k.status(client, view, members, missing="" if "b2" in members else "b", tag=f"roll {client}")

    s.t = 90
    k.note("out", "c2", "resign", op="resign")
    k.note("in", "c2", event="resigned", noted_by=["a"])
    k.view("w5", "a1", "b2")
    k.status("a1", "w5", ("a1", "b2"), tag="roll a1")
    s.add("keeper_end", clients=["a1", "b2"])
