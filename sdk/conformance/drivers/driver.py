"""Makes the calls that the conformance suite asks for: see driver_test.go. Its argument is "sync" or "asyncio"."""
import asyncio
import itertools
import queue
import subprocess
import sys
import threading
import uuid
from concurrent.futures import CancelledError, ThreadPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from datetime import datetime, timedelta, timezone
from typing import Any, cast

import verdict

printing = threading.Lock()


def say(number: str, *results: tuple[Any, ...]) -> None:
    words = [",".join([kind, *((f if isinstance(f, bytes) else str(f).encode()).hex() for f in fields)]) for kind, *fields in results]
    with printing:
        sys.stdout.write("\t".join([number, *words]) + "\n")
        sys.stdout.flush()


def describe(result: object) -> tuple[Any, ...]:
    if isinstance(result, verdict.Decision):
        return "won" if result.won else "lost", result.value
    if type(result).__name__ == "ClaimResult":  # which the package of 0.3.0 lacks
        won, name, owner = cast(Any, result)
        return "won" if won else "lost", name, owner
    if isinstance(result, str):
        return "value", result
    if type(result) is tuple:
        return result
    if isinstance(result, verdict.Listed):
        return "listed", result.slot, result.value, result.winner, result.key, round(result.at.timestamp() * 1000)
    if isinstance(result, verdict.Outcome):
        return "ran" if result.ran else "replayed", result.value, result.fence
    if isinstance(result, verdict.OutcomeUnknown):
        return "OutcomeUnknown", result.key
    if isinstance(result, verdict.Failed):
        return "Failed", result.message, result.fence
    if isinstance(result, verdict.NotRecorded):
        return "NotRecorded", result.fence, result.value or b""
    if hasattr(result, "fence"):
        return type(result).__name__, result.fence
    if isinstance(result, verdict.Abandon):
        return ("Abandoned",)
    return ("value", result) if isinstance(result, bytes) else (type(result).__name__, result)


def report(number: str, result: object) -> None:
    say(number, *map(describe, result if isinstance(result, list) else [result]))


def parse(line: str) -> tuple[str, str, float, list[bytes]]:
    number, op, timeout, *args = line.rstrip("\n").split("\t")
    return number, op, int(timeout) / 1000, [bytes.fromhex(arg) for arg in args]


async def collect(found: Any) -> list[object]:
    return [("end",), *[each async for each in found]]


class Seen:
    """What a watch has given."""

    def __init__(self, last: str) -> None:
        self.last, self.until = last, datetime.max.replace(tzinfo=timezone.utc)
        self.events: list[object] = []

    def ends_with(self, update: verdict.Update) -> bool:
        self.events += [*update.decisions, *[("retired", each["prefix"]) for each in update.retired], *[("conflict", slot) for slot in update.conflicts]]
        self.until = min([self.until, *[d.at for d in update.decisions if d.slot == self.last]])
        if ended := not self.last or bool(update.complete and update.complete > self.until):
            self.events.insert(0, ("cursor", update.cursor))
        return ended


def follow(updates: Any, last: str) -> list[object]:
    seen = Seen(last)
    any(map(seen.ends_with, updates))
    return seen.events


async def follow_async(updates: Any, last: str) -> list[object]:
    seen = Seen(last)
    async for update in updates:
        if seen.ends_with(update):
            break
    return seen.events


def retired_in(page: verdict.Page) -> object:
    return "retired", *[each["prefix"] for each in page.retired]


async def retired_in_async(page: Any) -> object:
    return retired_in(await page)


def describe_chain(answer: Any) -> object:
    if isinstance(answer, int):
        return "number", answer
    return "entries", *itertools.chain(*(answer if isinstance(answer, list) else [answer]))


async def describe_chain_async(answer: Any) -> object:
    return describe_chain(await answer)


async def take_async(entries: Any, count: int) -> list[object]:
    return [await anext(entries) for _ in range(count)]


def call_chain(chain: Any, timeout: float, op: bytes, *args: bytes) -> Any:
    if op == b"append":
        return chain.append(args[0], key=args[1].decode(), after=int(args[2]) if args[2] else None, timeout=timeout)
    if op == b"trim":
        return chain.trim(int(args[0]), timeout=timeout)
    if op == b"head":
        return chain.head(timeout=timeout)
    if op == b"read":
        return chain.read(int(args[0]), limit=int(args[1]), timeout=timeout)
    entries, count = chain.follow(int(args[0])), int(args[1])
    return list(itertools.islice(entries, count)) if isinstance(chain, verdict.Chain) else take_async(entries, count)


resigners: dict[str, Any] = {}


def leaders(found: Any) -> object:
    return "leaders", *itertools.chain(*((term, str(held).lower(), holder) for term, held, holder in found))


def call_election(number: str, election: "verdict.Election", timeout: float, op: bytes, *args: bytes) -> object:
    if op != b"campaign":
        return leaders([election.leader(timeout=timeout)] if op == b"leader" else itertools.islice(election.observe(), int(args[0])))
    term = election.campaign(args[0].decode(), lease=int(args[1]) / 1000, timeout=timeout)
    resigners[number] = term.resign
    say(number, ("running", term.number))
    term.wait()
    return "over", str(term.held).lower()


async def call_election_async(number: str, election: "verdict.AsyncElection", timeout: float, op: bytes, *args: bytes) -> object:
    if op != b"campaign":
        return leaders([await election.leader(timeout=timeout)] if op == b"leader" else await take_async(election.observe(), int(args[0])))
    term = await election.campaign(args[0].decode(), lease=int(args[1]) / 1000, timeout=timeout)
    resigners[number] = term.resign
    say(number, ("running", term.number))
    await term.wait()
    return "over", str(term.held).lower()


def invoke(client: Any, number: str, op: str, timeout: float, args: list[bytes], action: object) -> Any:
    if op == "propose":
        return client.propose(args[0].decode(), args[1], key=args[2].decode(), timeout=timeout)
    if op == "claim":
        return client.claim(args[0].decode(), [name.decode() for name in args[2:]], key=args[1].decode(), timeout=timeout)
    if op == "chain":
        answer = call_chain(client.chain(args[0].decode()), timeout, *args[1:])
        return describe_chain(answer) if isinstance(client, verdict.Client) else describe_chain_async(answer)
    if op == "election":
        call: Any = call_election if isinstance(client, verdict.Client) else call_election_async
        return call(number, client.election(args[0].decode()), timeout, *args[1:])
    if op == "proposeMany":
        return client.propose_many([(slot.decode(), value) for slot, value in zip(args[::2], args[1::2])], timeout=timeout)
    if op == "readMany":
        return client.read_many([slot.decode() for slot in args], timeout=timeout)
    if op == "list":
        since = datetime.fromtimestamp(int(args[1]) / 1000, timezone(timedelta(hours=2)))
        found = client.list_decisions(args[0].decode(), since=since, timeout=timeout)
        return [("end",), *found] if isinstance(client, verdict.Client) else collect(found)
    if op == "retired":
        page = client.list_page(args[0].decode(), timeout=timeout)
        return retired_in(page) if isinstance(client, verdict.Client) else retired_in_async(page)
    if op == "watch":
        updates = client.watch(args[0].decode(), cursor=args[1].decode(), from_now=bool(args[2]), timeout=timeout)
        return (follow if isinstance(client, verdict.Client) else follow_async)(updates, args[3].decode())
    if op in ("once", "onceNow"):
        lease = int(args[3]) / 1000 if args[3:] else None
        now = {"wait": False} if op == "onceNow" else {}  # the package of 0.3.0 has no such argument
        return client.once(args[0].decode(), args[1], action, take_over=int(args[2]) or None, take_over_after=lease, timeout=timeout, **now)
    return getattr(client, op)(args[0].decode(), timeout=timeout)


class Unprintable:
    def __str__(self) -> str:
        raise ValueError


def end_action(how: bytes, value: bytes) -> Any:
    results = {b"return": value, b"nothing": None, b"object": {"receipt": 7}, b"surrogate": "\ud800"}
    if how in results:
        return results[how]
    if how == b"wait in vain":
        with verdict.Client() as client:
            return client.wait("never", timeout=1)
    if how == b"fail unprintably":
        raise verdict.FinalFailure(Unprintable())
    if how == b"lose a step's result":
        with verdict.Client() as client:
            client.once(f"step/{uuid.uuid4()}", "", lambda _: bytes(65_001))
    if how == b"run":
        return subprocess.check_output(["sh", "-c", value])
    errors = {
        b"abandon": verdict.Abandon(), b"time out": TimeoutError(), b"cancel": CancelledError(), b"interrupt": InterruptedError(),
        b"no answer": verdict.Unavailable("the client is closed"), b"lose a worker": BrokenProcessPool(),
        b"fail": verdict.FinalFailure(value.decode()), b"release": verdict.NothingHappened(value.decode()),
    }
    error = errors.get(how, RuntimeError(value.decode()))
    if value == b"nested":
        with verdict.Client() as client:
            client.once(f"step/{uuid.uuid4()}", "", lambda _: bytes(end_action(how, b"")))
    if value == b"wrapped":
        raise RuntimeError("no payment") from error
    if value == b"among others" and sys.version_info >= (3, 11):
        raise ExceptionGroup("no payment", [ValueError(), error])
    raise error


endings: dict[str, "queue.Queue[list[bytes]]"] = {}


def act(number: str, fence: int) -> Any:
    ending = endings[number] = queue.Queue()
    say(number, ("running", fence))
    return end_action(*ending.get())


def serve_sync() -> None:
    def call(number: str, op: str, timeout: float, args: list[bytes]) -> None:
        try:
            report(number, invoke(client, number, op, timeout, args, lambda fence: act(number, fence)))
        except Exception as error:
            report(number, error)

    with verdict.Client() as client, ThreadPoolExecutor(1000) as threads:
        for number, op, timeout, args in map(parse, sys.stdin):
            if op == "end" and number in resigners:
                resigners.pop(number)()
            elif op == "end":
                endings[number].put(args)
            elif op == "close":
                client.close()
                say(number, ("closed",))
            else:
                threads.submit(call, number, op, timeout, args)


async def serve_asyncio() -> None:
    asyncio.get_running_loop().set_default_executor(ThreadPoolExecutor(1000))  # for the actions

    async def call(number: str, op: str, timeout: float, args: list[bytes]) -> None:
        try:
            report(number, await invoke(client, number, op, timeout, args, lambda fence: asyncio.to_thread(act, number, fence)))
        except asyncio.CancelledError:
            say(number, ("cancelled",))
        except Exception as error:
            report(number, error)
        del calls[number]

    lines = asyncio.StreamReader(limit=1 << 28)
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(lines), sys.stdin)
    calls: dict[str, asyncio.Task[None]] = {}
    async with verdict.AsyncClient() as client:
        async for line in lines:
            number, op, timeout, args = parse(line.decode())
            if op == "end" and number in resigners:
                await resigners.pop(number)()
            elif op == "end":
                endings[number].put(args)
            elif op == "close":
                await client.close()
                say(number, ("closed",))
            elif op == "cancel":
                calls[number].cancel()
            else:
                calls[number] = asyncio.create_task(call(number, op, timeout, args))


if sys.argv[1] == "sync":
    serve_sync()
else:
    asyncio.run(serve_asyncio())
