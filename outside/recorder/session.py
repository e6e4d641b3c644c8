"""One connection of a program that uses kept messages. Its lines have kinds of their own in the record."""

import asyncio
import json
from collections.abc import Callable
from pathlib import Path
from typing import Any, cast

from .record import Record, condense

Event = dict[str, Any]


def for_the_record(body: Event) -> Event:
    """In the record `id` is the label that a payload starts with, so the node's own id is `kept_id`."""
    if body.get("event") == "status":
        return {"event": "status"}
    return condense({"kept_id" if field == "id" else field: each for field, each in body.items() if field != "audit"})


class Session(asyncio.Protocol):
    _transport: asyncio.Transport  # once it is connected

    def __init__(self, record: Record, name: str, node: str, role: str, listener: Callable[[Event], None]) -> None:
        self.closed = False
        self._record = record
        self._names = {"client": name, "node": node}
        self._role = role
        self._listener = listener
        self._waiting: list[tuple[Callable[[Event], bool], asyncio.Future[Event | None]]] = []
        self._rest = b""

    async def connect(self, socket: Path) -> bool:
        try:
            await asyncio.get_running_loop().create_unix_connection(lambda: self, str(socket))
        except (FileNotFoundError, ConnectionError):
            return False  # its node is down
        return True

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._record.add("order_open", **self._names, role=self._role)

    def connection_lost(self, error: Exception | None) -> None:
        self.close()

    def data_received(self, data: bytes) -> None:
        *lines, self._rest = (self._rest + data).split(b"\n")
        for line in lines:
            if not self.closed:
                self._hear(json.loads(line))

    def _hear(self, event: Event) -> None:
        recorded = for_the_record(event)
        self._record.add("order_in", **self._names, body=recorded)
        self._listener(recorded)
        for is_awaited, answer in self._waiting:
            if not answer.done() and is_awaited(event):
                answer.set_result(event)
        self._waiting = [each for each in self._waiting if not each[1].done()]

    def request(self, op: str, **fields: Any) -> None:
        if not self.closed:
            body = {"op": op, **fields}
            self._record.add("order_out", **self._names, body=for_the_record(body))
            self._transport.write(json.dumps(body).encode() + b"\n")

    def expect(self, is_awaited: Callable[[Event], bool]) -> asyncio.Future[Event | None]:
        """The next such event, or None if the connection ends first."""
        answer: asyncio.Future[Event | None] = asyncio.get_running_loop().create_future()
        if self.closed:
            answer.set_result(None)
        self._waiting.append((is_awaited, answer))
        return answer

    async def ask(self, op: str, *answers: str, **fields: Any) -> Event | None:
        """Returns the first event of those kinds, or an `error`, that bears no other request's ref."""
        self.request(op, **fields)
        refs = (None, fields.get("ref"))
        return await self.expect(lambda event: event["event"] in (*answers, "error") and event.get("ref") in refs)

    def close(self) -> None:
        if not self.closed:
            self.closed = True
            self._record.add("order_close", **self._names)
            self._transport.abort()
            for _, answer in self._waiting:
                if not answer.done():
                    answer.set_result(None)
