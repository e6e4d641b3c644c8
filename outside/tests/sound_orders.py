"""The kept messages of the sound record.

Node c is dead from 60 s to 80 s, and returns on an empty disk. Node b joins only at 85 s. Its author a
sends o1 and o2, k1 and then k2 under one key, t1 twice under a token, and e1, which expires before c has it.
"""

LASTING = ("o1", "o2", "k2", "t1")
OPTIONS = {"k1": {"key": "k"}, "k2": {"key": "k"}, "t1": {"once": "t1"}, "t2": {"once": "t2"}, "e1": {"keep_s": 2}}


def say(s, client, op, tag=None, **body):
    s.add("order_out", tag, client=client, node=client[0], body={"op": op, **body})


def hear(s, client, event, tag=None, **body):
    s.add("order_in", tag, client=client, node=client[0], body={"event": event, **body})


def connect(s, client, op="join"):
    """A client's name is its node, a dot and its role, perhaps with a number."""
    s.add("order_open", client=client, node=client[0], role=client[2:].rstrip("12"))
    hear(s, client, "hello", clock_ms=round(s.t * 1000))
    say(s, client, op, f"{op} {client}")
    if "author" in client:
        hear(s, client, "view", f"view {client}", members=["a/1", "c/1"])
    elif op == "follow":
        hear(s, client, "log_end", ref="follow", cursor="0")


def send(s, client, label, ref=None, **saved):
    ref, options = ref or label, {"keep_s": 3600} | OPTIONS.get(label, {})
    say(s, client, "send", f"send {ref}", ref=ref, id=label, payload=label, **options)
    hear(s, client, "saved", f"saved {ref}", ref=ref, **({"kept_id": f"{client[0]}.{label}"} | saved))


def tell(s, client, event, label, ref=None, author="a", tag=None):
    options = OPTIONS.get(label, {})
    fields = {"id": label, "payload": label, "kept_id": f"{author}.{label}", "from": author, "proved": True}
    times = {"clock_ms": round(s.t * 1000), "expires_ms": options.get("keep_s", 3600) * 1000, "fresh_ms": 0}
    tag = tag or f"{ref or event} {label} {client}"
    hear(s, client, event, tag, ref=ref, key=options.get("key"), cursor=f"at {label}", **fields, **times)


def add_to(s):
    s.t = 2
    for node in "ac":
        connect(s, f"{node}.author")
        connect(s, f"{node}.follower", "follow")
        connect(s, f"{node}.consumer")
        connect(s, f"{node}.listener")

    s.t = 50
    send(s, "c.author", "t2")
    tell(s, "a.follower", "logged", "t2", "follow", author="c")
    tell(s, "a.consumer", "message", "t2", author="c")

    s.t = 70
    for label in ("o1", "o2", "k1", "k2", "t1"):
        send(s, "a.author", label)
        tell(s, "a.consumer", "message", label)
        tell(s, "a.follower", "logged", label, "follow")
    send(s, "a.author", "t1", "t1 again", repeat=True)
    hear(s, "a.author", "receipts", "receipts o1", kept_id="a.o1", stored=["a"])

    s.t = 82
    connect(s, "c.author2")
    send(s, "c.author2", "t2", "t2 again", kept_id="c.t2 again", may_repeat=True)
    connect(s, "c.follower2", "follow")
    connect(s, "c.consumer1")
    s.t = 85
    connect(s, "b.author")
    for label in LASTING:
        s.t += 0.1
        tell(s, "c.follower2", "logged", label, "follow")
        tell(s, "c.consumer1", "kept", label)
    hear(s, "c.consumer1", "kept_through", "through", cursor="at t1")
    for label in ("o2", "k2", "t1"):
        say(s, "c.consumer1", "ack", f"ack {label}", kept_id=f"a.{label}")
    say(s, "c.consumer1", "status")
    hear(s, "c.consumer1", "status", "acks read")
    s.t = 87
    connect(s, "c.consumer2")
    tell(s, "c.consumer2", "kept", "o1")
    tell(s, "c.consumer2", "kept", "t2", author="c")
    tell(s, "c.follower2", "logged", "t2", "follow", author="c")

    s.t = 90
    send(s, "a.author", "e1")
    tell(s, "a.follower", "logged", "e1", "follow")
    tell(s, "a.consumer", "message", "e1")
    s.t = 95
    for client, ref in (("c.follower2", "follow"), ("c.consumer2", None)):
        hear(s, client, "gap", f"gap {client}", ref=ref, reason="expired", devices=["a"], cursor="at e1")

    s.t = 98
    connect(s, "c.listener2")
    for client in ("a.listener", "c.listener2"):
        tell(s, client, "kept", "t2", author="c")
        for label in LASTING:
            tell(s, client, "kept", label)

    s.t = 100
    s.add("order_calm")
    for node in "ac":
        connect(s, auditor := f"{node}.auditor", "log")
        for event, ref in (("logged", "log"), ("logged", "follow"), ("kept", None)):
            tell(s, auditor, event, "t2", ref, author="c")
            for label in LASTING:
                tell(s, auditor, event, label, ref)
        hear(s, auditor, "log_end", f"log_end {node}", ref="log", gaps=[])
    s.add("order_end")
