"""Clients that have the store pruned, and jobs that need files which only the chip still has. They may run through any fault, and do not judge."""
import asyncio, contextlib, glob, json, os, random, zlib
from record import find, save
from rig import PATIENCE, now, numbers

SIZE, WAYS = 200000, 5  # as in sleeper.c
unfreed = []  # the collected Sleepers whose programs have outlived their censuses


async def prune(rig, host):
    """Returns whether it reports a census. On a chip that is down, that means nothing."""
    id = rig.history.begin("prune", machine=host.name)
    status, _, said = await host.ask("image", "prune")
    rig.history.end(id, status=status, said=said[-400:], counted=(counted := status == 0 and "kept all" not in said))
    rig.censuses += counted
    return counted


async def census(rig):
    id, deadline = rig.history.begin("census"), now() + PATIENCE
    while not (done := await prune(rig, random.choice(rig.hosts))) and now() < deadline: await asyncio.sleep(0.3)
    rig.history.end(id, done=done)


class Sleeper:
    """A detached job of sleeper.c. The host removes its program and its files as soon as it sleeps."""

    def __init__(self, load):
        self.load, self.rig, self.place = load, load.rig, f"/tmp/sleeper{next(numbers)}"

    def _machine(self): return random.choice([m for m in self.rig.machines if m.on] or self.rig.machines)

    async def _sh(self, text):
        while True:
            status, out, _ = await self._machine().ask("exec", "--", "sh", "-c", f"{text}; true")
            if status == 0: return out
            await asyncio.sleep(0.5)

    async def _await(self, path):
        """Waits until the job has made path, or has ended."""
        while not await self._sh(f"ls -d {path}"):
            status, out, _ = await self._machine().ask("jobs", "--json")
            if status == 0 and not any(self.place in j["args"] and j.get("status") is None for j in json.loads(out) or []): return
            await asyncio.sleep(0.2)

    async def start(self, kernel=-1, files=0):
        """Returns None if a fault has kept the job from starting."""
        top, program = f"{self.rig.root}/{os.path.basename(self.place)}", open(f"{os.environ['SLIM']}/sleeper", "rb").read()
        self.data, at = [random.randbytes(SIZE) for _ in range(1 + files)], program.index(b"the ballast begins here")
        self.program, self.home = program[:at] + self.data[0] + program[at + SIZE:], self._machine()
        self.folder, names = f"{top}/folder", {f"f{n}": data for n, data in enumerate(self.data[1:])}
        save(self.folder, names), save(top, {"program": self.program}), os.chmod(f"{top}/program", 0o755)
        status, out, _ = await self.home.ask("exec", "--detach", *["--dir", self.folder] * bool(files), f"{top}/program", self.place, kernel, *names)
        self.job = out.strip() if status == 0 else await find(self.rig, self.place, self._machine)
        os.remove(f"{top}/program")
        if self.job is None: return None
        await self._await(self.place)
        for name in names: os.remove(f"{self.folder}/{name}")
        self.censuses = self.rig.censuses
        return self

    async def wake(self, **tags):
        id = self.rig.history.begin("sleeper", place=self.place, files=len(self.data) - 1, censuses=self.rig.censuses - self.censuses,
                                    right="".join(f"{zlib.adler32(data)}\n" for data in self.data), **tags)
        await self._sh(f"touch {self.place}/go"), await self._await(f"{self.place}/sums")
        out = await self._sh(f"cat {self.place}/sums")
        while True:
            status, _, said = await self.home.ask("attach", self.job)
            if status == 0 or await find(self.rig, self.place, self._machine) is None: break
            await asyncio.sleep(0.5)
        self.rig.history.end(id, out=out, status=status, said=said[-600:])
        await self._sh(f"rm -r {self.place}")

    def is_stored(self):
        """Whether any host has its program, in the store or the state folder."""
        for path in [p for h in self.rig.hosts for folder in (h.store, f"{h.state}/files") for p in glob.glob(f"{folder}/objects/*")]:
            with contextlib.suppress(FileNotFoundError):
                if os.path.getsize(path) == len(self.program) and open(path, "rb").read() == self.program: return True
        return False

    async def free(self):
        """Prunes until the program of the collected job has gone, which shows that a later fault meets a chip without it."""
        id, tries = self.rig.history.begin("freed", place=self.place, machine=self.home.name), 0
        while (tries := tries + 1) <= 3 and self.is_stored(): await census(self.rig)
        unfreed[:] = [job for job in [*unfreed, self] if job.is_stored()]
        self.rig.history.end(id, left=len(unfreed), censuses=tries - 1)


class FreeingErrands:
    async def pruning(self): await prune(self.rig, random.choice(self.rig.hosts)), await asyncio.sleep(random.uniform(0, 2))

    async def sleeper(self):
        if not (job := await Sleeper(self.load).start(random.choice([-1, self.load.kernel()]), random.choice([0, WAYS]))): return
        due = self.rig.censuses + random.choice([0, 2, 2, 4, 12])
        while self.load.running and self.rig.censuses < due: await asyncio.sleep(0.2)
        await job.wake()
