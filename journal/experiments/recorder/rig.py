"""A chip, its clients and its faults. It must run in namespaces of its own (see run), where every process is one that it has started."""
import asyncio, itertools, json, os, random, shutil, signal, subprocess, time
from asyncio.subprocess import DEVNULL, PIPE

ROOKERY, G, PATIENCE = os.environ["ROOKERY"], os.environ["GUEST"], float(os.environ.get("PATIENCE", 100))
OTHER = os.environ["OTHER_ROOKERY"]  # differs only in the second hash of its version
now, nap, numbers = time.time, asyncio.sleep, itertools.count(1)


def send(sig, *pids):
    for pid in pids:
        try: pid and pid > 1 and os.kill(pid, sig)
        except ProcessLookupError: pass


def runs(pid, binary):
    try: return version(f"/proc/{pid}/exe", os.stat(f"/proc/{pid}/exe").st_ino) == version(binary, 0)
    except (OSError, subprocess.CalledProcessError): return False


def version(binary, inode, known={}):
    if (key := inode or binary) not in known: known[key] = subprocess.check_output([binary, "version"])
    return known[key]


def family(pid):
    found = [pid]
    try:
        for task in os.listdir(f"/proc/{pid}/task"):
            for child in open(f"/proc/{pid}/task/{task}/children").read().split(): found += family(int(child))
    except OSError: pass
    return found


class Client:
    """One command. `r` is its record: what was sent and what came back, and when."""

    async def start(self, rig, verb, *args, at=None, key=None, stdin=DEVNULL, stdout=PIPE, umask=0o22, binary=ROOKERY, cwd=None):
        at = "out" if key else at or rig.anywhere()
        where = ["--connect", ",".join(rig.address(h) for h in random.sample(rig.hosts, len(rig.hosts))), "--key", key or rig.key] if at.startswith("out") else ["--state", rig.state(at)]
        words = [*verb.split(), *where * (verb.split()[0] not in ("image", "run", "riscv64")), *map(str, args)]
        self.r, self.out, self.err, self.taken, self.news = dict(cmd=words, at=at, sent=now()), bytearray(), bytearray(), 0, asyncio.Event()
        self.p = await asyncio.create_subprocess_exec(binary, *words, stdin=stdin, stdout=stdout, stderr=PIPE, env=dict(rig.env(at), **{"ROOKERY_STATE": rig.state(at)} if verb == "riscv64" else {}), umask=umask, cwd=cwd or rig.work)
        self.pumps = asyncio.gather(self.pump(self.p.stdout, self.out), self.pump(self.p.stderr, self.err), self.exit())
        return self

    async def exit(self):
        await self.p.wait()
        self.r["got"] = now()

    async def pump(self, stream, into):
        while stream and (data := await stream.read(1 << 16)): into += data; self.news.set()
        self.news.set()

    def signal(self, sig):
        if self.p.returncode is None: send(sig, self.p.pid)

    def slay(self):
        if self.p.returncode is None: self.r["killed"] = now(); self.signal(signal.SIGKILL)

    async def line(self):
        end = now() + PATIENCE
        while (i := self.out.find(b"\n", self.taken)) < 0:
            if self.p.stdout.at_eof(): return None
            if now() > end: self.r["stuck"] = True; return None
            self.news.clear()
            try: await asyncio.wait_for(self.news.wait(), 1)
            except asyncio.TimeoutError: pass
        text, self.taken = self.out[self.taken:i].decode("latin1"), i + 1
        return text

    async def ask(self, request):
        if self.p.returncode is not None or self.r.get("stuck"): return None
        self.p.stdin.write(request.encode() + b"\n")
        return await self.line()

    async def within(self, seconds): return bool((await asyncio.wait([self.pumps], timeout=seconds))[0])

    async def end(self, patience=PATIENCE):
        if self.p.stdin: self.p.stdin.close()
        if not await self.within(1 if self.r.get("stuck") else patience):
            self.r["stuck"] = True
            self.signal(signal.SIGABRT)  # for its stacks
            if not await self.within(2): self.signal(signal.SIGKILL); await self.within(2)
        self.r.setdefault("got", now())
        self.r.update(status=self.p.returncode, out=self.out[self.taken:].decode("latin1"), err=self.err.decode("latin1"))
        return self.r


class Rig:
    def __init__(self, work, scene, seed):
        self.work, self.scene, self.kernels, self.dice = work, scene, scene["kernels"], random.Random(seed)
        self.hosts, self.served = [f"h{n}" for n in range(scene["hosts"] or 1)], scene["hosts"] > 0
        self.key, self.servers, self.away, self.file = f"{work}/chip.toml.key", {}, set(), open(f"{work}/record", "w", buffering=1)
        with open(f"{work}/chip.toml", "w") as f:
            f.write(f'least_moves = 10\nlost_after = "{scene.get("lost_after", 20)}s"\n' + f'failures = {scene.get("failures")}\n' * ("failures" in scene) + f'[[cores]]\ntype = "big"\ncount = {self.kernels}\n')
            for h in self.hosts * self.served: f.write(f'[[hosts]]\nname = "{h}"\naddress = "{self.address(h)}"\n')
        with open(os.open(self.key, os.O_CREAT | os.O_WRONLY, 0o600), "wb") as f: f.write(os.urandom(32))

    def address(self, h): return f"127.0.0.1:{22000 + int(h[1:])}"
    def state(self, h): return f"{self.work}/{h}/s"
    def write(self, kind, **event): self.file.write(json.dumps(dict(kind=kind, **event)) + "\n")
    def a_host(self): return random.choice([h for h in self.hosts if h not in self.away] or self.hosts)
    def anywhere(self): return "out" if self.served and random.random() < 0.5 else self.a_host()
    async def start(self, *a, **k): return await Client().start(self, *a, **k)
    async def do(self, *a, patience=PATIENCE, **k): return await (await self.start(*a, **k)).end(patience)

    def env(self, at):
        os.makedirs(f"{self.work}/{at}/tmp", exist_ok=True)
        return dict(PATH=os.environ["PATH"], HOME=f"{self.work}/{at}", ROOKERY_HOME=f"{self.work}/{at}/store", TMPDIR=f"{self.work}/{at}/tmp", LEAK="1")

    async def sure(self, *a, **k):
        """Repeats a command that has found no chip, as while its host is down."""
        for _ in range(int(PATIENCE * 1.5)):
            r = await self.do(*a, **k)
            if not absent(r): break
            await nap(0.7)
        return r

    async def agent(self, *flags, **k):
        for _ in range(int(PATIENCE * 1.5)):
            c = await self.start("exec", *flags, "--", G, "who", "serve", stdin=PIPE, **k)
            c.who = await c.line()
            if c.who or not absent(await c.end()): break
            await nap(0.7)
        return c

    async def json(self, verb, *a, **k):
        r = await self.sure(verb, "--json", *a, **k)
        try: return json.loads(r["out"]) or [] if r["status"] == 0 else None
        except ValueError: return None

    async def up(self, *flags):
        for h in self.hosts * self.served:
            if h not in self.servers or self.servers[h].poll() is not None:
                self.servers[h] = subprocess.Popen([ROOKERY, "host", "--state", self.state(h), "--chip", f"{self.work}/chip.toml", "--name", h, "--host-memory", "1500m", *flags], env=self.env(h), stdin=DEVNULL, stdout=open(f"{self.work}/{h}.log", "a"), stderr=subprocess.STDOUT)
        if not self.served: self.write("up", r=await self.do("up", "--chip", f"{self.work}/chip.toml", "--host-memory", "3g", *flags, at="h0"))

    async def status(self):
        r = await self.do("status", "--json", at=self.a_host(), patience=60)
        try: s = json.loads(r["out"])
        except ValueError: return dict(error=r["err"][:300], stuck=r.get("stuck"))
        return dict(s, all=s["instances"] + (s.get("keepers") or []))

    async def whole(self):
        end = now() + PATIENCE
        while now() < end:
            s = self.last = await self.status()
            if "error" not in s:
                if any(k["state"] == "halted" for k in s["kernels"]): break
                well = {h["name"] for h in s.get("hosts") or [] if h["member"] and h["state"] in ("up", "ailing")}
                if all(i["state"] == "up" for i in s["all"]) and all(k["state"] == "running" for k in s["kernels"]) and (len(self.hosts) == 1 or well == set(self.hosts)): return s
            if self.served: await self.up()
            await nap(0.4)

    def crash(self, hosts):
        self.away |= set(hosts)
        send(signal.SIGKILL, *[pid for h in hosts for pid in family(self.servers[h].pid)])
        for h in hosts: self.servers[h].wait()

    async def fault(self, name, s):
        d, at, held = self.dice, self.a_host(), {}
        one, keeper, h, long = d.choice(s["instances"]), d.choice(s.get("keepers") or s["instances"]), d.choice(self.hosts), d.choice([0.3, 1, 2.5, 4, 9])
        few = ",".join(map(str, d.sample(range(self.kernels), d.randint(1, (self.kernels - 1) // 2))))
        async def tell(*a): return await self.do("fault", *a, at=at)
        async def hold():
            held["began"] = now()
            asked = asyncio.create_task(self.status())
            await nap(long)
            asked.add_done_callback(lambda t: t.cancelled() or self.write("status", fault=name, stuck=t.result().get("stuck")))
        async def freeze(*pids): send(signal.SIGSTOP, *pids); await hold(); send(signal.SIGCONT, *pids)
        async def server():
            pid = (await self.json("status", at=h) or {}).get("folder_server")
            return pid.get("pid") if isinstance(pid, dict) else pid
        if name == "kill": send(signal.SIGKILL, one["pid"])
        elif name == "kill-keeper": send(signal.SIGKILL, keeper["pid"])
        elif name == "kill-all": send(signal.SIGKILL, *[i["pid"] for i in s["all"]])
        elif name == "stay-dead": await tell("kill", few); await hold(); await tell("restart", few)
        elif name == "pause": await freeze(one["pid"])
        elif name == "pause-keeper": await freeze(keeper["pid"])
        elif name == "block": long = d.choice([4, 9, 12]); await freeze(one["pid"], keeper["pid"])
        elif name in ("cut", "mute"): await tell(name, few); await hold(); await tell("heal")
        elif name == "link": await tell("cut-link", *d.sample(self.hosts if len(self.hosts) > 1 else range(self.kernels), 2)); await hold(); await tell("heal")
        elif name == "delay": await tell("delay", "30ms"); await hold(); await tell("heal")
        elif name == "wipe": i = d.choice([one, keeper])["id"]; await tell("wipe", i); await tell("restart", i)
        elif name == "kill-server": send(signal.SIGKILL, await server())
        elif name == "pause-server": await freeze(await server())
        elif name == "prune": self.write("prune", r=await self.do("image prune", at=h))
        elif name == "drain":
            c, mark = await self.start("drain", at=at), f"/tmp/drain{next(numbers)}"
            r = dict(first=await c.line())
            late = [await self.start("exec", "--", G, "say began", f"app {mark} {i}") for i in range(3)]
            if d.choice([0, 1]): send(signal.SIGKILL, one["pid"])
            await hold()
            r.update(early=[bytes(l.out).decode() for l in late], lasted=c.p.returncode is None)
            c.signal(d.choice([signal.SIGINT, signal.SIGKILL]))
            r.update(drain=await c.end(), late=[await l.end(PATIENCE + 60) for l in late], marks=await self.sure("exec", "--", G, f"get {mark}"))
            self.write("drain", sent=c.r["sent"], got=now(), **r)
        elif name in ("roll", "roll-killed"):
            self.rolled = binary = OTHER if getattr(self, "rolled", None) != OTHER else ROOKERY
            async def roll(): return [await self.start("upgrade", at=h, binary=binary) for h in self.hosts]
            if name == "roll-killed":
                first = await roll(); await nap(d.uniform(0.05, 2))
                for c in first: c.slay(); await c.end()
                send(signal.SIGKILL, d.choice((await self.status()).get("instances", [{}])).get("pid"))
            r = dict(sent=now(), upgrades=[await c.end(2 * PATIENCE) for c in await roll()])
            after = await self.whole()
            self.write("roll", got=now(), others=[i["id"] for i in (after or s)["all"] if not runs(i["pid"], binary)], **r)
        elif name == "power": await tell("power"); await self.up()
        elif name == "long-block": long = 135; await freeze(*[i["pid"] for i in s.get("keepers") or s["instances"][1:]])
        elif name in ("down", "long-down"):
            r = await self.do("down", at=at)
            self.write("down", r=r, listening=[l.split()[1] for l in open("/proc/net/tcp") if l.split()[3] == "0A" and 22000 <= int(l.split()[1][-4:], 16) < 22010])
            for p in self.servers.values(): await asyncio.to_thread(p.wait, 60)
            await nap(135 * (name == "long-down"))
            await self.up()
        elif name == "kill-hosts": self.crash(self.hosts); await self.up()
        elif name in ("kill-host", "wipe-host", "lose-host", "kill-two"):
            self.crash(h := d.sample(self.hosts, 1 + (name == "kill-two")))
            if name == "lose-host": long = self.scene["lost_after"] + 6
            await hold()
            if name == "wipe-host": shutil.rmtree(self.state(h[0]), ignore_errors=True)
            await self.up()
        elif name == "pause-host": self.away.add(h); await freeze(*family(self.servers[h].pid))
        elif name == "cut-host": self.away.add(h); await freeze(self.servers[h].pid)
        elif name != "none": raise ValueError(name)
        return dict(one=one["id"], keeper=keeper["id"], host=h, few=few, long=long, **held)

    async def faults(self, seconds):
        end, names, s = now() + seconds, [], await self.whole()
        while s and now() < end:
            await nap(self.dice.choice([0.5, 1, 2, 4]))
            names = names or self.dice.sample(self.scene["faults"], len(self.scene["faults"]))
            sent, name = now(), names.pop()
            what = await self.fault(name, s)
            healed = now()
            await nap(0.3)
            s = await self.whole()
            self.away.clear()
            self.write("fault", name=name, sent=sent, healed=healed, got=now(), whole=bool(s), last=None if s else self.last, **what)
        return s


def absent(r):
    """Whether a command found no chip at its start, and so did nothing."""
    return r["status"] == 125 and any(words in r["err"] for words in ("there is no chip in", " is down: ", "cannot connect to the chip"))
