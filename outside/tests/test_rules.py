"""Every rule passes a sound record, and fails a doctored one for the reason that it should."""

import copy
import unittest

from checker import verdict
from checker.history import History
from checker.sides import components

from . import planted_orders, sound
from .doctoring import change, delay, drop, find, rename, repeat


def misstate(tag, **fields):
    return lambda lines: find(lines, tag)["body"]["audit"].update(fields)


def misreport(tag, **fields):
    return lambda lines: find(lines, tag)["body"]["rolls"]["values"].update(fields)


def rival(asked=120, answered=120.1, confirmed=True, node="b", group="g"):
    """A further client, which asks to leave just before b does, at 120.001."""

    def doctor(lines):
        s = sound.Script()
        s.t = 110
        s.add("open", client="rival", node=node)
        s.hear("rival", "hello", node=node, protocol=1)
        s.say("rival", "join", group=group)
        s.say("rival", "leave", group=group)
        s.hear("rival", "left", group=group, reason="requested", confirmed=confirmed)
        s.lines[-2]["t"], s.lines[-1]["t"] = asked, answered
        s.t = 130
        s.add("close", client="rival", by="client")
        lines[0]["grants"][node].append(group)
        lines += s.lines

    return doctor


def forerunner(lines):
    """Node c starts sooner, and another client joins there and loses its connection."""
    next(line for line in lines if line["kind"] == "start" and line["t"] > 80)["t"] = 69
    s = sound.Script()
    s.t = 70
    s.add("open", client="early", node="c")
    s.say("early", "join")
    s.lines.append(copy.deepcopy(find(lines, "v6 C")) | {"t": 71, "tag": None, "client": "early"})
    s.t = 72
    s.add("close", client="early", by="client")
    lines += s.lines


def named(device, at, by="a", revoked=()):
    body = {"event": "status", "revoked": list(revoked), "unlisted": {"g": [device]}}
    return lambda lines: lines.append({"t": at, "kind": "in", "tag": None, "client": by, "body": body})


def sites(a, b, truth="xy"):
    """Without labels, a and b say which site they are in."""

    def doctor(lines):
        lines[0].update(sites=dict(zip("abc", truth + "z")), labelled=False, round_trip_ms=80)
        find(lines, "status")["body"]["site"] = b
        for client, site in (("a", a), ("b", b)):
            body = {"event": "status", "revoked": [], "unlisted": {}, "site": site}
            lines.append({"t": 12, "kind": "in", "tag": None, "client": client, "body": body})

    return doctor


def flood(urgent=0.1, normal=0.2, bulk=None, because="the uplink is full"):
    """A bulk flood with one probe. Each priority is delivered after so many seconds, or refused."""

    def doctor(lines):
        s = sound.Script()
        s.t = 3
        s.add("flood", group="g", priority="bulk", seconds=5)
        waits = {"bulk": bulk, "normal": normal, "urgent": urgent}
        for priority in waits:
            s.send("a", priority, priority=priority)
        s.add("probe", client="a", group="g", refs={priority: priority for priority in waits})
        s.hear("a", "status", revoked=[], unlisted={}, held_because={"g": because} if because else {})
        for priority, wait in waits.items():
            s.t = 3.1 + (wait or 0)
            if wait:
                s.deliver("a", priority, "v1", 3, "a")
            s.outcome("a", priority, "stable" if wait else "refused", reason="overload")
        lines += s.lines

    return doctor


PUT_OUT = repeat("revoked", 154, event="left", reason="slow")
UNCONFIRMED = change("left", confirmed=False)
SWAPPED = change("m1 b", id="m2"), change("m2 b", id="m1")
BOTH_OF_V2 = ["a/1", "b/1"]
ALL_OF_V1 = ["a/1", "b/1", "c/1"]

# What was done to the record: the rule that must object, words of its objection, and the edits.
DOCTORED = {
    "a member with another key": ("one_key", "two keys", change("v1 b", key_id="other")),
    "a member with another list": ("one_key", "two keys", change("v1 b", members=BOTH_OF_V2)),
    "a side that kept the key": ("one_key", "share a key", change("v3 c", key_id="key v1")),
    "a view id used again": ("one_key", "installed twice", rename("v5", "v2")),
    "a member that never joined": ("only_members", "had not joined", drop("join b")),
    "a view without its installer": ("only_members", "installer", change("v3 c", members=["a/1"])),
    "a false companion": ("moved_with", "wrong about c/1", change("v4 a", moved_with=ALL_OF_V1)),
    "a companion left out": ("moved_with", "wrong about b/1", change("v4 a", moved_with=["a/1"])),
    "a skipped flush": ("moved_with", "moved together", drop("m3 b")),
    "an incarnation from disk": ("restart_is_new", "outlived", rename("c/2", "c/1")),
    "an incarnation after a leave": ("restart_is_new", "returned", repeat("v6 b", 125, view="v9")),
    "a joiner with a past": ("restart_is_new", "has a past", change("v6 C", next_seq=4)),
    "a revoked device listed": ("revocation", "known to be", change("v8 a", members=["a/1", "c/2"])),
    "a revocation that stayed put": ("revocation", "never learned", drop("status")),
    "a stranger named": ("names_have_causes", "not granted", named("z", 35)),
    "a revoked device named": ("names_have_causes", "revoked", named("c", 158, revoked="c")),
    "a name from before a restart": ("names_have_causes", "own start", named("a", 85, by="C")),
    "a name that a view did not clear": ("names_have_causes", "after a view", named("c", 45)),
    "a member named": ("names_have_causes", "view lists", named("b", 110)),
    "no audit": ("key_audit", "without an audit", change("v1 b", audit=None)),
    "a leaf used again": ("key_audit", "leaf recurs", misstate("v3 c", leaf="v1 c/1")),
    "a tree used again": ("key_audit", "top recurs", misstate("v3 c", top="top v1", origin="top v1")),
    "a member with another tree": ("key_audit", "different tops", misstate("v1 b", top="x", origin="x")),
    "a cipher from an old key": ("key_audit", "does not come from", misstate("v3 c", origin="top v1")),
    "one lane of nonces": ("key_audit", "share a nonce", misstate("v1 b", specimen="a/1")),
    "a second root": ("key_audit", "several roots", misstate("v1 b", parent=sound.NONE)),
    "a leaf left out": ("key_audit", "not folded in", misstate("v1 a", children=["v1 b/1"])),
    "a member dropped after its fold": ("key_audit", "stranger", misstate("v2 a", children=["v2 b/1", "v2 c/1"])),
    "a tree without a root": ("key_audit", "circle", misstate("v2 a", parent="v2 b/1")),
    "a gap": ("no_gaps", "expected seq 1", drop("m1 b")),
    "a delivery in a later view": ("no_gaps", "expected seq 2", repeat("m3 a", 30, seq=2)),
    "two orders": ("one_order", "one place", change("m1 b", id="m2"), change("m2 b", id="m1")),
    "a message sent again": ("one_order", "two places", repeat("m3 a", 30, view="v2", seq=2)),
    "a changed byte": ("as_sent", "changed", change("m1 b", payload="text:9:x")),
    "text that became data": ("as_sent", "changed", change("m1 b", payload="data:9:m1")),
    "an impersonation": ("as_sent", "its sender", change("m1 b", **{"from": "c/1"})),
    "a message from nowhere": ("as_sent", "nobody sent", change("m1 b", id="m0")),
    "overtaking": ("sender_order", "changed places", *SWAPPED),
    "overtaking within a priority": ("sender_order", "changed places", *SWAPPED, change("send m2", priority="normal")),
    "no outcome": ("one_outcome", "0 outcomes", drop("outcome m1")),
    "two outcomes": ("one_outcome", "2 outcomes", repeat("outcome m1", 5)),
    "stable lost on another side": ("stable_is_saved", "c lacks", drop("m2 c")),
    "stable over the survivors": ("stable_is_saved", "c lacks", change("outcome m3", result="stable", missing=None)),
    "stable lost by a leaver": ("stable_is_saved", "b lacks", drop("m8 b")),
    "stable in a view passed over": ("stable_is_saved", "never installed", drop("v2 b", "m5 b")),
    "stable in the wrong place": ("stable_is_saved", "where its outcome", change("outcome m1", seq=2)),
    "stable for the dead": ("no_false_witness", "c/1", change("outcome m7", result="stable", missing=None)),
    "unknown yet delivered": ("unknown_stays_behind", "b moved", change("outcome m3", result="unknown")),
    "refused yet delivered": ("refused_never_left", "delivered", change("outcome m1", result="refused")),
    "a held send under the old key": ("held_while_rekeying", "after its end", change("m5 a", view="v1")),
    "a send to a leaver": ("not_to_the_departed", "b/1", change("m9 a", view="v6")),
    "too small a view": ("min_members", "too small", change("send m5", min_members=3)),
    "a send for the old view": ("named_view", "another view", change("send m5", view="v1")),
    "a leaver that read on": ("leaver_reads_nothing", "b/1 read", change("m8 b", id="m9")),
    "two sites taken for one": ("sites_are_found", "sharing", sites("~p", "~p")),
    "one site taken for two": ("sites_are_found", "sharing", sites("~p", "~q", truth="xx")),
    "no site": ("sites_are_found", "neither", sites(None, "~q")),
    "a flood that was only queued": ("overload_is_refused", "0 were refused", flood(bulk=2)),
    "a collapse": ("overload_is_refused", "0 carried", flood(None, None)),
    "a hold without a reason": ("overload_is_refused", "no status", flood(because=None)),
    "urgent refused first": ("priority_goes_first", "refused 1 to 0", flood(urgent=None)),
    "urgent behind normal": ("priority_goes_first", "urgent against normal", flood(urgent=0.9)),
    "one queue for all": ("priority_goes_first", "0 passed", flood(2, 2, 2)),
    "a late refusal": ("hold_ms", "longer", delay(2, "outcome m6")),
    "held in spite of hold_ms 0": ("hold_ms", "longer", change("send m5", hold_ms=0), delay(2, "v2 a")),
    "a slow split": ("deadlines", "split of g to ['c']", delay(5, "v3 c")),
    "a slow heal": ("deadlines", "heal of g", delay(10, "v4 b")),
    "a split never noticed": ("deadlines", "never", drop("v3 c")),
    "a view that ends before it is due": ("deadlines", "split of g to ['a', 'b']", repeat("rekeying", 22)),
    "a rekey that never ends": ("steady", "steady", repeat("rekeying", 55)),
    "a slow revocation": ("deadlines", "split of g to ['a']", delay(5, "v8 a")),
    "a fade that changed the view": ("steady", "steady", repeat("v1 a", 15.6, view="v0")),
    "an endless leave": ("leaves_end", "did not end", delay(7, "left")),
    "a lone leave unconfirmed": ("leaves_end", "not confirmed", UNCONFIRMED),
    "confirmed to neither client": ("leaves_end", "not confirmed", UNCONFIRMED, rival(confirmed=False)),
    "confirmed to both clients": ("leaves_end", "several clients", rival()),
    "confirmed to one already gone": ("leaves_end", "not confirmed", UNCONFIRMED, rival(119.5, 119.9)),
    "confirmed to one that asked long before": ("leaves_end", "not confirmed", UNCONFIRMED, rival(118.9)),
    "confirmed at another node": ("leaves_end", "not confirmed", UNCONFIRMED, rival(node="a")),
    "confirmed for another group": ("leaves_end", "not confirmed", UNCONFIRMED, rival(group="h")),
    "confirmed late to the other client": ("leaves_end", "did not end", UNCONFIRMED, rival(answered=127)),
    "a reader that blocks its group": ("stall_is_brief", "held g up", delay(3, "outcome m8")),
    "no hello": ("socket_manners", "hello", drop("hello a")),
    "a message after leaving": ("socket_manners", "outside any", repeat("m8 b", 125)),
    "a needless error": ("socket_manners", "sound request", repeat("rekeying", 30, event="error")),
    "a crash": ("ends_have_causes", "by itself", drop("kill")),
    "an eviction": ("ends_have_causes", "without cause", drop("leave")),
    "a bad exit": ("ends_have_causes", "SIGTERM", change("kill", kind="terminate")),
    "a reader blamed for a pause": ("away_is_not_slow", "away", PUT_OUT),
    "one that read in the instant of the pause": ("away_is_not_slow", "away", PUT_OUT, change("read", t=151.002)),
    "a payload on disk": ("leaves_no_trace", "payload", change("disk", with_payloads=["memory"])),
    "a large packet": ("leaves_no_trace", "1,452", change("end", oversized=1)),
    "a split without a gap": ("gaps_are_told", "not told", drop("gap v3 c")),
    "a merge without a gap": ("gaps_are_told", "not told", drop("gap v4 c")),
    "an arrival without a gap": ("arrival_is_told", "who is away", misreport("roll c2", view="v6")),
    "a short stay without one": ("arrival_is_told", "who is away", misreport("roll c2", view="v6"), delay(-15, "m8 C")),
    "a first join that never ends": ("arrival_is_told", "who is away", misreport("roll c2", view="v6", missing=["d"])),
    "a newcomer that the view names": (
        "arrival_is_told",
        "who is away",
        misreport("roll c2", view="v6", missing=["d"]),
        change("v6 C", missing=["d"]),
        delay(-15, "m8 C"),
    ),
    "a return without a gap": ("rejoining_is_told", "no gap", change("join C", after_view="v4", after_seq=0)),
    "a gap at an exact return": (
        "rejoining_is_told",
        "for nothing",
        change("join C", after_view="v6", after_seq=0),
        repeat("v6 C", 81, event="gap", reason="rejoin"),
    ),
    "a bare return without a gap": ("bare_returns_are_told", "no gap", forerunner),
    "a gap at a first join": ("bare_returns_are_told", "for nothing", repeat("v1 a", 9, event="gap", reason="rejoin")),
    "a gap for a calm leave": ("calm_causes_no_gap", "calmly", repeat("v7 a", 121, event="gap", reason="split", devices=["b"])),
    "a gap for a companion": ("calm_causes_no_gap", "companion", repeat("v6 a", 81, event="gap", reason="merge", devices=["b"])),
    "a device that was forgotten": ("missing_is_remembered", "a forgot that c", drop("resign")),
    "an empty disk that did not relearn": ("missing_is_remembered", "c forgot that b", misreport("roll c2", missing=[])),
    "an invented device": ("missing_has_causes", "without cause", misreport("roll a1", missing=["d"])),
    "a device that is missed after its leave": ("missing_has_causes", "noted", misreport("roll a1", missing=["c"])),
    "an urgent message that is not proved": (
        "senders_are_proved",
        "not proved",
        change("send m1", priority="urgent"),
        change("m1 b", proved=False),
    ),
    "a quiet group that is not proved": ("quiet_is_proved", "not proved", change("m1 b", proved=False)),
    "an unknown that claims nothing": ("unknown_is_proved", "does not say", change("outcome m4", proved=None)),
    "a forgery": ("nobody_is_accused", "honest", repeat("v1 b", 5, event="forgery")),
    "a false receipt": ("nobody_is_accused", "honest", change("disk", false_receipts=1)),
    "a pub that reached too few": ("pub_is_true", "at most 2", drop("pub c1")),
    "a pub that reached nobody else": ("pub_is_true", "at most 1", change("pub", min_members=None), drop("pub b1", "pub c1")),
    "an altered value": ("values_are_genuine", "not what was put", change("s1 b1", payload="other")),
    "an invented value": ("values_are_genuine", "nobody put", change("s1 b1", id="other", stamp="s0")),
    "a cleared key that came back": ("values_are_genuine", "went back", repeat("s1 a1", 45)),
    "nodes that disagree in the end": ("values_converge", "b lacked", drop("s2 b2")),
    "a snapshot without a stored value": ("stored_survives", "later snapshot", delay(1, "s6 b2")),
    "a stored value that all lost": ("stored_survives", "in the end", drop("s8 a1", "s8 b1", "s8 b2", "s8 c2")),
    "a put below what it had seen": ("later_put_wins", "loses", change("stored s6", stamp="s0")),
    "catching up too soon": ("caught_up_is_true", "lacks this value of pump", delay(1, "s2 c2")),
    "a will that never fired": ("wills_fire", "never", drop("s2 a1", "s2 b2", "s2 c2")),
    "a will that fired too soon": ("wills_fire", "claim stood", delay(1, "hang up")),
    "a discarded will that fired": ("wills_fire", "discarded", repeat("s2 a1", 45, id="s3", key="gauge")),
    "a will over a later connection": ("wills_fire", "later connection", repeat("s8 a1", 45, id="s5", stamp="s9")),
    **planted_orders.DOCTORED,
}


def objections(*edits):
    lines = sound.record()
    for edit in edits:
        edit(lines)
    history = History(sorted(lines, key=lambda line: line["t"]))
    return {name: [each.text for each in found] for name, found, _ in verdict.judge(history) if found}


class RulesTest(unittest.TestCase):
    def test_a_sound_record_passes(self):
        self.assertEqual(objections(), {})

    def test_each_doctored_record_fails(self):
        for what, (rule, words, *edits) in DOCTORED.items():
            with self.subTest(what):
                self.assertIn(words, "\n".join(objections(*edits).get(rule, [])))

    def test_every_rule_is_shown_to_fail(self):
        self.assertEqual({case[0] for case in DOCTORED.values()}, {rule.__name__ for rule in verdict.RULES})

    def test_what_the_promises_of_kept_messages_allow(self):
        for what, (rule, *edits) in planted_orders.ALLOWED.items():
            with self.subTest(what):
                self.assertNotIn(rule, objections(*edits))

    def test_a_higher_priority_may_overtake(self):
        self.assertNotIn("sender_order", objections(*SWAPPED, change("send m2", priority="urgent")))

    def test_a_send_may_go_out_in_the_view_that_it_named(self):
        self.assertEqual(objections(change("send m1", view="v1")), {})

    def test_sites_may_have_any_names(self):
        self.assertNotIn("sites_are_found", objections(sites("~p", "~q")))
        self.assertNotIn("sites_are_found", objections(sites("~p", "~p", truth="xx")))

    def test_only_a_device_that_has_been_revoked_may_lose_its_site(self):
        apart = sites("~p", "~q", truth="xx")
        self.assertNotIn("sites_are_found", objections(apart, change("revoke", victim="b", t=11)))
        self.assertIn("sites_are_found", objections(apart, change("revoke", victim="b", t=13)))
        self.assertIn("sites_are_found", objections(apart, change("revoke", t=11)))

    def test_a_flood_may_be_refused_from_the_lowest_priority_up(self):
        self.assertFalse({"overload_is_refused", "priority_goes_first"} & objections(flood()).keys())

    def test_deadlines_may_be_used_to_the_full(self):
        self.assertEqual(objections(delay(4.9, "v3 c", "gap v3 c", "outcome m4"), delay(9.9, "v4 b")), {})

    def test_leaves_that_are_open_together_may_be_read_in_either_order(self):
        self.assertEqual(objections(rival(confirmed=False)), {})
        self.assertEqual(objections(rival(), UNCONFIRMED), {})

    def test_a_reader_that_stalls_on_through_a_pause_may_be_put_out(self):
        self.assertNotIn("away_is_not_slow", objections(PUT_OUT, change("read", t=153.5)))

    def test_a_device_that_was_kept_out_for_long_may_be_named(self):
        self.assertEqual(objections(named("c", 35)), {})

    def test_an_empty_disk_may_say_that_it_does_not_know_who_is_missing(self):
        self.assertEqual(objections(misreport("roll c2", missing=[], missing_complete=False)), {})

    def test_a_first_join_that_is_under_way_needs_no_gap(self):
        joining = misreport("roll c2", view="v6", missing=["d"])
        self.assertNotIn("arrival_is_told", objections(joining, delay(-15, "m8 C")))

    def test_a_crash_excuses_a_member(self):
        stable = change("outcome m7", result="stable", missing=None)
        self.assertNotIn("stable_is_saved", objections(stable))

    def test_sides_are_chains_of_two_way_links(self):
        self.assertCountEqual(components("abc", {("a", "c")}), [set("abc")])
        self.assertCountEqual(components("abc", {("a", "c"), ("c", "b")}), [set("ab"), set("c")])
