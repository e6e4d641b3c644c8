"""Faults that are planted among the sound record's kept messages, and the like edits that the promises allow."""

import copy

from .doctoring import change, delay, drop, find, repeat


def add(at, kind, **fields):
    return lambda lines: lines.append({"t": at, "kind": kind, "tag": None, **fields})


def give_to(client, tag):
    return lambda lines: find(lines, tag).update(client=client, node=client[0])


def twice(tag):
    return lambda lines: lines.append(copy.deepcopy(find(lines, tag)) | {"tag": None})


def hole(at, reason="out_of_reach"):
    return repeat("gap c.follower2", at, reason=reason)


O1_LATE = delay(1, "follow o1 c.follower2")
K1_LATE = repeat("follow k1 a.follower", 75), drop("follow k1 a.follower")
K1_HELD = repeat("log k2 a.auditor", 100.005, id="k1", payload="k1", kept_id="a.k1")
TOLD_AGAIN = repeat("kept o1 c.consumer2", 88, id="o2", payload="o2", kept_id="a.o2")
UNORDERED = change("follow o1 c.follower2", unordered=True)
BEFORE_O1 = add(69, "order_in", client="a.follower", node="a", body={
    "event": "gap", "ref": "follow", "reason": "out_of_reach", "devices": ["a"], "cursor": "early",
})  # fmt: skip

# As in test_rules.py: the rule that must object, words of its objection, and the edits.
DOCTORED = {
    "an altered order": ("kept_is_genuine", "nobody had", change("kept o1 c.consumer1", payload="other")),
    "a refused order": ("kept_is_genuine", "nobody had", change("saved o2", event="outcome", result="refused")),
    "an id that is used twice": ("kept_is_genuine", "shares one", change("message o2 a.consumer", kept_id="a.o1")),
    "a second id without a lost disk": ("kept_is_genuine", "two ids", change("kept t1 c.consumer1", kept_id="a.9")),
    "an unproved order": ("kept_is_genuine", "not proved", change("kept o1 c.consumer1", proved=False)),
    "an order that a disk lost": ("kept_is_not_lost", "log of a", drop("log o1 a.auditor")),
    "an order that a plain join lacks": ("kept_is_not_lost", "joined client of c", drop("kept o1 c.listener2")),
    "a key's last that never came": ("kept_is_not_lost", "log of c", drop("log k2 c.auditor")),
    "a replaced order that is still held": ("keys_replace", "beside its replacement", K1_HELD),
    "a replaced order that is told last": ("keys_replace", "after its replacement", *K1_LATE),
    "history for a newcomer": ("kept_is_for_members", "newcomer", give_to("b.author", "kept o1 c.consumer1")),
    "a receipt from the dead": ("receipts_are_true", "while it was dead", change("receipts o1", stored=["a", "c"])),
    "a receipt without the message": ("receipts_are_true", "does not hold", drop("log o1 a.auditor")),
    "an order followed twice": ("kept_comes_once", "twice", repeat("follow o1 c.follower2", 86)),
    "an order listed twice": ("kept_comes_once", "listed twice", twice("log o1 c.auditor")),
    "both copies of a token followed": ("kept_comes_once", "twice", repeat("follow t2 a.follower", 86, kept_id="c.9")),
    "an order that a cursor skipped": ("followers_skip_nothing", "follower of c", drop("follow o1 c.follower2")),
    "an order that a new follower lacks": ("followers_skip_nothing", "auditor of c", drop("follow o1 c.auditor")),
    "two orders swapped": ("authors_order", "follower was told", O1_LATE),
    "swapped for a new follower": ("authors_order", "follower was told", delay(0.0015, "follow o1 a.auditor")),
    "swapped long after another gap": ("authors_order", "follower was", BEFORE_O1, delay(1, "follow o1 a.follower")),
    "swapped, with the gap too late": ("authors_order", "follower was told", O1_LATE, hole(85.9)),
    "swapped after a final gap": ("authors_order", "follower was told", O1_LATE, hole(84, "expired")),
    "swapped, with a mark that has no cause": (
        *("authors_order", "follower was told"),
        *(delay(1, "follow o1 a.follower"), change("follow o1 a.follower", unordered=True)),
    ),
    "a log out of order": ("authors_order", "a log is", delay(0.0015, "log o1 c.auditor")),
    "a log out of order, with no `saved`": (
        *("authors_order", "a log is"),
        *(delay(0.0015, "log o2 c.auditor"), drop("saved o2")),
    ),
    "an order that is not told again": ("told_until_acknowledged", "consumer of c", drop("kept o1 c.consumer2")),
    "an order that a new consumer lacks": ("told_until_acknowledged", "auditor of c", drop("kept o1 c.auditor")),
    "an order consumed twice": ("consumers_hear_once", "one connection", repeat("kept o1 c.consumer2", 88)),
    "an ack that was forgotten": ("consumers_hear_once", "had acknowledged", TOLD_AGAIN),
    "a cursor that is ahead": ("kept_through_is_true", "passed", delay(1, "kept k2 c.consumer1")),
    "a repeat that is sent": ("tokens_are_remembered", "first one's id", change("saved t1 again", repeat=None)),
    "a repeat with another id": ("tokens_are_remembered", "first one's id", change("saved t1 again", kept_id="a.9")),
    "a token for two payloads": ("tokens_are_remembered", "another payload", change("send t1 again", payload="other")),
    "a first send that is dropped": ("repeats_are_owned_up_to", "called a repeat", change("saved t1", repeat=True)),
    "a silent second copy": ("repeats_are_owned_up_to", "may_repeat", change("saved t2 again", may_repeat=None)),
    "both copies consumed": ("one_copy_of_a_token", "two copies", repeat("message t2 a.consumer", 86, kept_id="c.9")),
    "an early expiry": ("expiry_is_on_time", "early", change("kept o1 c.consumer1", expires_ms=3_000_000)),
    "time away that is not counted": ("expiry_is_on_time", "fresh", change("kept o1 c.consumer1", fresh_ms=3_600_000)),
    "an order that outlives its time": (
        *("expiry_is_on_time", "still held"),
        repeat("log o1 a.auditor", 100.004, id="e1", payload="e1", kept_id="a.e1"),
    ),
    "a follower's silent loss": ("the_expired_leave_a_gap", "follower of c", drop("gap c.follower2")),
    "a consumer's silent loss": ("the_expired_leave_a_gap", "consumer of c", drop("gap c.consumer2")),
    "a gap that names another": ("the_expired_leave_a_gap", "consumer of c", change("gap c.consumer2", devices=["b"])),
    "a gap before the expiry": ("gaps_are_true", "`expired`", delay(-4.5, "gap c.follower2")),
    "a sound disk called damaged": ("gaps_are_true", "`damaged`", hole(96, "damaged")),
    "a member called revoked": ("gaps_are_true", "`revoked`", hole(96, "revoked")),
    "a known device called a stranger": ("gaps_are_true", "`may_have_belonged`", hole(96, "may_have_belonged")),
    "a present author called out of reach": ("gaps_are_true", "`out_of_reach`", hole(96)),
    "a wait without end": ("gaps_are_true", "incomplete", change("log_end c", gaps=[{"reason": "pending"}])),
}

# The rule that must not object, and the edits.
ALLOWED = {
    "an order that follows its gap": ("authors_order", O1_LATE, hole(84)),
    "a marked order after a lost disk": ("authors_order", O1_LATE, UNORDERED),
    "an ack that may not have been read": ("consumers_hear_once", TOLD_AGAIN, drop("acks read")),
    "an ack on a full disk": ("consumers_hear_once", TOLD_AGAIN, add(84, "disk_fault", node="c", how="full")),
    "an author that has only just come": ("gaps_are_true", hole(84)),
}
