"""Clients that keep more in a volume than a kernel holds in memory. A twin on the host's Linux gives the right answers. They record and do not judge."""
import asyncio, os, random
from asyncio.subprocess import PIPE
from record import Agent
from rig import numbers

FILES, BLOCK = 16, 4096  # of 4 MiB on average, which is twice what a kernel keeps in memory


class Hoard:
    def __init__(self, load):
        self.load, self.volume = load, f"v{next(numbers)}"
        self.twin, self.flags = f"{load.rig.root}/{self.volume}", ["--volume", f"{self.volume}:/v"]

    async def start(self):
        """Fills the volume from one kernel, which is where its owner stays. Its visitor wanders."""
        load = self.load
        os.mkdir(self.twin)
        status, _, said = await load.rig.hosts[0].ask("volume", "create", self.volume, "--quota", "1GiB")
        if status != 0: raise RuntimeError(f"the volume was not made: {said}")
        self.owner, self.visitor = [await Agent(load, "hoarder", load.kernel(), load.anywhere()).start(flags=self.flags) for _ in range(2)]
        self.used_at_first = await self._used()
        for n in range(FILES): await self._both(self.owner, "mangle", n)
        load.repeat(0.1, self._step)
        load.last_reads.append(self._last_read)

    async def _both(self, agent, op, name):
        seed = random.getrandbits(48)
        linux = await asyncio.create_subprocess_exec(os.environ["HOARD"], op, f"{self.twin}/{name}", str(seed), stdout=PIPE)
        await agent.call(op, f"/v/{name}", seed, want=(await linux.communicate())[0].decode().strip(), rule="hoards")

    async def _step(self):
        (name, other), agent = random.sample(range(FILES), 2), self.owner if random.random() < 0.8 else self.visitor
        op = random.choice(["mangle"] * 4 + ["sum"] * 3 + ["replace"])
        if agent is self.visitor: await self.load.move(agent)
        if op != "replace": return await self._both(agent, op, name)
        os.rename(f"{self.twin}/{name}", f"{self.twin}/{other}")
        await agent.call("rename", f"/v/{name}", f"/v/{other}", want="ok", rule="hoards")
        await self._both(self.owner, "mangle", name)

    async def _used(self):
        _, out, said = await self.load.rig.hosts[0].ask("exec", *self.flags, "--", "df", "--output=used", f"-B{BLOCK}", "/v")
        return int(out.split()[-1]) if out else said

    async def _last_read(self):
        for n in range(FILES): await self._both(self.owner, "sum", n)
        blocks = sum(max(1, -(-entry.stat().st_size // BLOCK)) for entry in os.scandir(self.twin))
        self.load.history.note("quota", want=str(self.used_at_first + blocks), result=str(await self._used()), rule="hoards")
