"""Has the Python, Node and Java packages race to run actions and take them over until SIGTERM, and prints what became of the promises of docs/once.md.

It is run as packages.py is. Every three seconds one package's process is killed, with the actions that it is running.
"""
import asyncio, collections, itertools, random, signal, sys

from cluster import probe
from packages import Package, drivers, numbers

runs, told, odd, mismatches = collections.defaultdict(list), collections.defaultdict(set), [], []
released, declared = collections.defaultdict(set), {}  # the runs that said that nothing happened, and how each run ended


class Killable(Package):
    async def read(self):
        await super().read()
        for answer in self.calls.values():
            answer.set_result([["killed"]])

    async def ask(self, op, *args, **options):
        if self.reader.done():
            return ["killed"]
        [[kind, *fields]] = await self.call(op, *args, **options)
        return [kind, *(bytes.fromhex(field).decode() for field in fields)]


async def once(package, job, fence, patience_ms, request=b"pay"):
    number = str(next(numbers))
    kind, *fields = await package.ask("once", f"job/{job}".encode(), request, b"%d" % fence, number=number, patience_ms=patience_ms)
    if kind == "running":
        runs[job].append(int(fields[0]))
        declared[job, fields[0]] = how = random.choice([b"return", b"return", b"fail", b"abandon", b"release", b"error"])
        if how == b"release":
            released[job].add(int(fields[0]))
        await asyncio.sleep(random.random() / runs[job][-1])
        kind, *fields = await package.ask("end", how, b"run " + fields[0].encode(), number=number)
    if kind in ("ran", "replayed", "Failed"):
        told[job].add((kind == "Failed", *fields))
    elif kind not in ("InProgress", "Abandoned", "Released", "NotRecorded", "Unavailable", "OutcomeUnknown", "killed") and request == b"pay":
        odd.append((package.name, job, kind, fields))
    return kind, fields


async def caller(packages, index, job):
    """Every third job is never taken over."""
    fence = 0
    for attempt in range(1, 9):
        kind, fields = await once(packages[index], job, fence, 300 * attempt)
        if kind in ("ran", "replayed", "Failed"):
            return
        if kind == "InProgress" and job % 3:
            fence = int(fields[0])
        await asyncio.sleep(0.5 if kind == "killed" else 0)


async def main(sdks):
    packages = await asyncio.gather(*(Killable().start(*driver) for driver in drivers(sdks)))
    stop, callers = asyncio.Event(), []
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)

    async def kill():
        for index in itertools.cycle(range(len(packages))):
            await asyncio.sleep(3)
            if stop.is_set():
                return
            packages[index].process.kill()
            packages[index] = await Killable().start(*drivers(sdks)[index])

    killing = asyncio.create_task(kill())
    for job in itertools.count():
        if stop.is_set():
            break
        callers += [asyncio.create_task(caller(packages, index, job)) for index in range(len(packages))]
        await asyncio.sleep(0.1)
    await asyncio.gather(killing, *callers)
    ended = list(told)
    for package in packages:
        replays = await asyncio.gather(*(once(package, job, 0, 20_000) for job in ended))
        odd.extend((package.name, kind) for kind, _ in replays if kind not in ("replayed", "Failed"))
        mismatches.extend(await asyncio.gather(*(once(package, job, job % 2, 20_000, b"refund") for job in ended)))
        package.process.kill()
        await package.process.wait()

    assert sum(len(fences) > 1 for fences in runs.values()) > 10, "too few runs were taken over to show anything"
    print(len(runs), "jobs,", sum(map(len, runs.values())), "runs,", len(ended), "ended", file=sys.stderr)
    for promise, wrong in {
        "once: all callers get the same result for ever": [(job, told[job]) for job in ended if len(told[job]) > 1] + odd,
        "once: without a takeover the action runs at most once, unless it declares that nothing happened":
            # A number is skipped if its caller's time ran out before the action began.
            [(job, fences, released[job]) for job, fences in runs.items() if job % 3 == 0 and (fences != sorted(set(fences)) or set(fences[:-1]) - released[job])],
        "once: a failure is recorded only if the action declares one":
            [(job, told[job]) for job in ended for failed, _, fence in told[job] if declared.get((job, fence)) != (b"fail" if failed else b"return")],
        "once: no fencing number is given twice": [(job, fences) for job, fences in runs.items() if len(set(fences)) < len(fences)],
        "once: what is recorded came from the highest run": [(job, runs[job], told[job]) for job in ended for last in [max(runs[job], default=0)]
                                                             if {answer[1:] for answer in told[job]} != {(f"run {last}", str(last))}],
        "once: another request is a mismatch": [answer for answer in mismatches if answer[0] != "Mismatch"],
    }.items():
        probe(promise, not wrong, wrong[:10])


asyncio.run(main(sys.argv[1]))
