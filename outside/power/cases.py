"""Each case has something confirmed, cuts the power in that instant, and returns whether it still holds."""

import asyncio
import base64
import hashlib
from pathlib import Path
from random import Random
from typing import Any

from recorder.session import Event, Session

from .machine import GROUP, Machine

CONTENT = Random(1).randbytes(40_000)
KEPT = {"keep_s": 3600, "text": "go"}
WILLS_APART_S = 10  # those that a node inherits fire together


async def confirm(client: Session, op: str, answer: str, **fields: Any) -> Event:
    event = await client.ask(op, answer, group=GROUP, ref=f"{op} {fields.get('name', '')}", **fields)
    if not event or event["event"] != answer:
        raise OSError(f"`{op}` was answered with {event}")
    return event


async def joined(machine: Machine, *arguments: str, at: Path | None = None) -> Session:
    client = await machine.start_node(*arguments, at=at)
    await confirm(client, "join", "view")
    return client


async def holds(machine: Machine, saved: Event) -> bool:
    """Whether the node has that kept message, once it is started again."""
    client = await machine.start_node()
    logged = client.expect(lambda event: event.get("id") == saved["id"])
    await confirm(client, "log", "log_end")
    return logged.done()


async def send_file(client: Session) -> Event:
    await confirm(client, "upload", "uploaded", upload="u", offset=0, keep_s=3600, data=base64.b64encode(CONTENT).decode())
    about = {"name": "map", "bytes": len(CONTENT), "sha256": hashlib.sha256(CONTENT).hexdigest()}
    return await confirm(client, "send", "saved", upload="u", **about, **KEPT)


async def kept_message(machine: Machine) -> bool:
    client = await joined(machine)
    await machine.before_the_last_step()
    saved = await confirm(client, "send", "saved", **KEPT)
    await machine.cut_power()
    return await holds(machine, saved)


async def token(machine: Machine) -> bool:
    client = await joined(machine)
    await machine.before_the_last_step()
    first = await confirm(client, "send", "saved", once="order", **KEPT)
    await machine.cut_power()
    again = await confirm(await joined(machine), "send", "saved", once="order", **KEPT)
    return (again["id"], again.get("repeat")) == (first["id"], True)


async def file(machine: Machine) -> bool:
    client = await joined(machine)
    await machine.before_the_last_step()
    saved = await send_file(client)
    await machine.cut_power()
    if not await holds(machine, saved):
        return False
    await machine.command("get", GROUP, saved["id"], "--socket", machine.socket, "--out", "map")
    return (machine.disk / "map").read_bytes() == CONTENT


async def receipt(machine: Machine) -> bool:
    """The author is elsewhere, and does not come back."""
    await joined(machine)
    author = await joined(machine, "ben", "--peer", machine.address, at=machine.disk.with_name("elsewhere"))
    await confirm(author, "send", "outcome", text="are you there?", min_members=2)
    await machine.before_the_last_step()
    saved = await confirm(author, "send", "saved", **KEPT)
    author.request("receipts", group=GROUP, ref="receipts", id=saved["id"], follow=True)
    await author.expect(lambda event: "ana" in event.get("stored", ()))
    await machine.cut_power()
    return await holds(machine, saved)


async def value(machine: Machine) -> bool:
    client = await joined(machine)
    await machine.before_the_last_step()
    stored = await confirm(client, "put", "stored", key="level", text="4.2")
    await machine.cut_power()
    client = await joined(machine)
    told = client.expect(lambda event: event.get("stamp") == stored["stamp"])
    await confirm(client, "watch", "snapshot_end")
    return told.done()


async def will_fires(machine: Machine, is_released: bool) -> bool:
    """An earlier will shows when the node has come to fire those that it inherits."""
    client = await joined(machine)
    await confirm(client, "claim", "stored", name="earlier", key="earlier", text="gone")
    await machine.before_the_last_step()
    await confirm(client, "claim", "stored", name="will", key="will", text="gone")
    if is_released:
        await machine.before_the_last_step()
        await confirm(client, "release", "stored", name="will")
    await machine.cut_power()
    client = await joined(machine)
    earlier = client.expect(lambda event: event.get("key") == "earlier")
    fired = client.expect(lambda event: event.get("key") == "will")
    client.request("watch", group=GROUP)
    await earlier
    await asyncio.wait([fired], timeout=WILLS_APART_S)
    return fired.done()


async def claim(machine: Machine) -> bool:
    return await will_fires(machine, is_released=False)


async def release(machine: Machine) -> bool:
    return not await will_fires(machine, is_released=True)


async def resignation(machine: Machine) -> bool:
    client = await joined(machine)
    await confirm(client, "put", "stored", key="level", text="4.2")
    await machine.before_the_last_step()
    await confirm(client, "resign", "resigned")
    await machine.cut_power()
    answer = await (await machine.start_node()).ask("belongs", "belongs", group=GROUP, ref="belongs")
    return bool(answer and answer.get("reason", "").startswith("this device has left"))


async def revocation(machine: Machine) -> bool:
    client = await joined(machine)
    await machine.before_the_last_step()
    await client.ask("revoke", "revoked", data=(machine.keys / "cho.revocation").read_text().split()[1])
    await machine.cut_power()
    status = await (await machine.start_node()).ask("status", "status")
    return bool(status and "cho" in status["revoked"])


async def outlasts_a_cut(machine: Machine, pattern: str, *command: str | Path) -> bool:
    """Whether the files that a command has written, by the time that it exits, are still the same."""

    def contents() -> dict[Path, bytes]:
        return {each: each.read_bytes() for each in machine.disk.glob(pattern) if each.is_file()}

    await machine.before_the_last_step()
    await machine.command(*command)
    if not (written := contents()):
        raise OSError(f"{command[0]} wrote no {pattern}")
    await machine.cut_power()
    return contents() == written


async def new_authority(machine: Machine) -> bool:
    return await outlasts_a_cut(machine, "**/*", "ca", "init", "ca")


async def issued_credential(machine: Machine) -> bool:
    await machine.command("ca", "init", "ca")
    return await outlasts_a_cut(machine, "**/*", "ca", "issue", "ca", "--groups", GROUP, "--out", "keys", "dan")


async def signed_revocation(machine: Machine) -> bool:
    await machine.command("ca", "init", "ca")
    await machine.command("ca", "issue", "ca", "--groups", GROUP, "--out", "keys", "dan")
    return await outlasts_a_cut(machine, "**/*", "ca", "revoke", "ca", "dan")


async def fetched_file(machine: Machine) -> bool:
    saved = await send_file(await joined(machine))
    return await outlasts_a_cut(machine, "map", "get", GROUP, saved["id"], "--socket", machine.socket, "--out", "map")


async def readers_place(machine: Machine) -> bool:
    await confirm(await joined(machine), "send", "saved", **KEPT)
    options = "--socket", machine.socket, "--resume", "place", "--count", "1"
    return await outlasts_a_cut(machine, "place", "sub", GROUP, *options)


# The slowest come first.
CASES = (
    *(claim, release, token, kept_message, file, receipt, value, resignation, revocation),
    *(fetched_file, readers_place, new_authority, issued_credential, signed_revocation),
)
