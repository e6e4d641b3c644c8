"""The kept messages of the sound record. Node c is dead from 60 s to 80 s, and b joins only at 85 s."""


def note(s, what, node, tag=None, **body):
    s.add(f"order_{what}", tag, node=node, body=body)


def tell(s, node, order, event, ref=None):
    fields = {"id": order, "payload": order, "kept_id": f"a.{order}", "from": "a", "proved": True}
    note(s, "in", node, f"{ref or event} {order} {node}", event=event, ref=ref, **fields)


def add_to(s):
    s.t = 2
    for node in "ac":
        note(s, "out", node, op="join")
        note(s, "in", node, event="view", members=["a/1", "c/1"])
    s.t = 70
    for order in ("o1", "o2"):
        note(s, "out", "a", op="send", ref=order, id=order, payload=order)
        note(s, "in", "a", event="saved", ref=order, kept_id=f"a.{order}")
        tell(s, "a", order, "message")
        tell(s, "a", order, "logged", "follow")
    note(s, "in", "a", "receipts o1", event="receipts", kept_id="a.o1", stored=["a"])
    s.t = 85
    note(s, "out", "b", op="join")
    for order in ("o1", "o2"):
        tell(s, "c", order, "kept")
        tell(s, "c", order, "logged", "follow")
        for node in "ac":
            tell(s, node, order, "logged", "log")
