"""Records calls through the Python, Node and Java packages until SIGTERM, as the request lines of a record.

Its argument is what sdk/install-for-tests made; run it with that folder's python/bin/python.
Two packages race for each slot, a third reads it meanwhile, and a fourth repeats one of the proposals later.
At the end every slot is read back.
"""
import asyncio, base64, itertools, json, os, random, signal, sys
from datetime import datetime, timezone

SLOTS_A_SECOND, PATIENCE_MS = 40, 90_000
OUTCOMES = {"won": "won", "lost": "decided", "value": "decided", "Undecided": "undecided", "Unavailable": "no answer", "OutcomeUnknown": "no answer"}
numbers = itertools.count()


def now():
    return datetime.now(timezone.utc).isoformat()


class Package:
    async def start(self, name, *command):
        self.name, self.calls = name, {}
        environment = {**os.environ, "PYTHONPATH": f"{sys.argv[1]}/python"}
        self.process = await asyncio.create_subprocess_exec(*command, stdin=-1, stdout=-1, env=environment, limit=1 << 24)
        self.reader = asyncio.create_task(self.read())
        await self.call("read", b"warm-up")
        return self

    async def read(self):
        async for line in self.process.stdout:
            number, *results = line.decode().rstrip("\n").split("\t")
            self.calls.pop(number).set_result([result.split(",") for result in results])

    async def call(self, op, *args, number=None, patience_ms=PATIENCE_MS):
        number = str(next(numbers)) if number is None else number
        self.calls[number] = answer = asyncio.get_running_loop().create_future()
        self.process.stdin.write(("\t".join([number, op, str(patience_ms), *(arg.hex() for arg in args)]) + "\n").encode())
        return await answer

    def record(self, slot, key, start, kind, field=""):
        request = {"Node": -1, "Client": self.name, "Slot": slot, "Start": start, "End": now(), "Outcome": OUTCOMES.get(kind, "garbled")}
        if key:
            request.update(Propose=True, Key=key, Value=base64.b64encode(key.encode()).decode())
        if kind in ("won", "lost", "value"):
            request["Answer"] = base64.b64encode(bytes.fromhex(field)).decode()
        print(json.dumps({"request": request}))

    async def ask(self, slot, key=None):
        start = now()
        [result] = await (self.call("propose", slot.encode(), key.encode(), key.encode()) if key else self.call("read", slot.encode()))
        self.record(slot, key, start, *result)


async def contest(packages, slot):
    first, second, reader, last = random.sample(packages, 4)
    await asyncio.gather(first.ask(slot, "first"), second.ask(slot, "second"), reader.ask(slot))
    await asyncio.sleep(random.uniform(0, 3))
    await last.ask(slot, random.choice(["first", "second"]))


def drivers(sdks):
    return [("python", sys.executable, f"{sdks}/python/driver.py", "sync"),
            ("asyncio", sys.executable, f"{sdks}/python/driver.py", "asyncio"),
            ("node", "node", f"{sdks}/node/driver.mjs"),
            ("java", "java", "-cp", f"{sdks}/java:{sdks}/java/verdict-client.jar", "Driver")]


async def main(sdks):
    packages = await asyncio.gather(*(Package().start(*driver) for driver in drivers(sdks)))
    stop = asyncio.Event()
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, stop.set)
    prefix, slots, contests = os.urandom(4).hex(), [], []
    while not stop.is_set():
        slots.append(f"{prefix}/{len(slots)}")
        contests.append(asyncio.create_task(contest(packages, slots[-1])))
        await asyncio.sleep(1 / SLOTS_A_SECOND)
    await asyncio.gather(*contests)
    for at in range(0, len(slots), 200):
        package, start = random.choice(packages), now()
        for slot, result in zip(slots[at:at + 200], await package.call("readMany", *map(str.encode, slots[at:at + 200])), strict=True):
            package.record(slot, None, start, *result)
    for package in packages:
        package.process.kill()
        await package.process.wait()


if __name__ == "__main__":
    asyncio.run(main(sys.argv[1]))
