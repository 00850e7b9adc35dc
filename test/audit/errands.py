"""What a person does with folders, jobs and images, and what a hostile job does to them. Like record.py, it writes down and does not judge.

Errands run in scenes whose faults give a client no reason to fail. Those of Finale come last, when the other clients have stopped."""
import asyncio, contextlib, glob, hashlib, io, itertools, json, os, random, re, resource, shutil, signal, stat, struct, subprocess, tarfile
from asyncio import sleep
from asyncio.subprocess import PIPE
from record import digest, find, save, tree
from rig import PATIENCE, ROOKERY, crash, now, numbers, send, slay

LONG_AGO, NOBODY = 1_000_000_000, 65534
OTHER_WAYS = "%ipc,mq_open,process_vm_readv,process_vm_writev,ptrace,pidfd_getfd,pidfd_send_signal,kill,rt_sigqueueinfo"
INTRUDER = """import os, socket, sys
for place in sys.argv[2:]:
    name = place.replace("@", "\\0", place[0] == "@")
    if any(socket.socket(socket.AF_UNIX, kind).connect_ex(name) == 0 for kind in (socket.SOCK_STREAM, socket.SOCK_SEQPACKET) if len(name) < 108): print(place)
    elif os.path.isfile(place) and (os.access(place, os.W_OK) or os.access(place, os.R_OK) and sys.argv[1].encode() in open(place, "rb").read()): print(place)
"""
OUTPUTS = {"one": "$S/a.c", "two": "$S/a.c $S/b.c", "every": "$S $(sort $(wildcard $S/*.c))"}
MAKEFILE = (f".DELETE_ON_ERROR:\nall: {' '.join(OUTPUTS)}\n" + "".join(f"{name}: {sources}\n" for name, sources in OUTPUTS.items()) +
            f"{' '.join(OUTPUTS)}:\n\t@{{ echo half; $(NAP) cat $(filter %.c,$^); }} >$@\n")


def token(): return f"t{random.getrandbits(64):016x}"


def write(path, text, time=None):
    with open(path, "w") as f: f.write(text)
    if time: os.utime(path, (time, time))


def texts(folder):
    """What each plain file holds. No link is followed."""
    return {name: open(f"{folder}/{name}", errors="replace").read() for name in tree(folder) if stat.S_ISREG(os.lstat(f"{folder}/{name}").st_mode)}


async def finish(client, stdin=None):
    out, err = await client.communicate(stdin)
    return dict(status=client.returncode, out=(getattr(client, "first", b"") + out).decode(errors="replace"), said=err.decode(errors="replace")[-800:])


class Errands:
    def __init__(self, load): self.load, self.rig, self.history, self.anywhere = load, load.rig, load.history, load.anywhere

    def _folder(self, *inside):
        os.makedirs(top := f"{self.rig.hosts[0].folders}/errand{next(numbers)}")  # every machine sees it, and each has a store of its own
        for name in inside: os.makedirs(f"{top}/{name}")
        return top

    async def _run(self, machine, *args): return await finish(await machine.client("exec", *args))
    async def _sh(self, machine, flags, text): return await self._run(machine, *flags, "--", "sh", "-c", text)

    async def _begin(self, machine, flags, text, shell="sh"):
        """Returns once the job has said a line."""
        tag = f"job{next(numbers)}"
        client = await machine.client("exec", *flags, "--", shell, "-c", text, tag, stdin=PIPE)
        client.first, client.tag = await client.stdout.readline(), tag
        return client

    async def _signal(self, client, sig):
        """A client whose signal is not answered soon may leave. Then the job is ended and collected, as it advises."""
        if client.returncode is None: send(sig, [client.pid])
        seen = await finish(client)
        if (job := await find(self.rig, client.tag, self.anywhere)) is None: return seen
        await client.machine.ask("kill", job), await client.machine.ask("attach", job)
        return dict(seen, left=True)

    async def edits(self):
        """Sources are edited while jobs overlap, change them too, and are cut short. No two commands race. Then comes a last make, and a clean one by the host's Linux."""
        top, layout = self._folder("p/src", "clean"), random.choice(["inside", "inside", "below", "apart", "apart, read-only"])
        src, apart = f"{top}/p/src", layout.startswith("apart")
        build = f"{top}/build" if apart else f"{top}/p"
        machines, held, steps = [self.anywhere() for _ in range(random.randint(1, 2))], [], []
        os.makedirs(build, exist_ok=True), write(f"{build}/Makefile", f"S = {'/src' if apart else 'src'}\n{MAKEFILE}")
        for name in "abc": write(f"{src}/{name}.c", token())
        id = self.history.begin("edits", layout=layout)

        def flags():
            if apart: return ["--dir", build, "--mount", f"{src}:/src" + ":ro" * layout.endswith("only")]
            return ["--dir", top, "--cwd", "p"] if layout == "below" and random.random() < 0.5 else ["--dir", build]

        async def edit():
            path, how = f"{src}/{random.choice('ab')}.c", random.choice(["write", "rename", "add", "remove"])
            spare = sorted(name for name in os.listdir(src) if name.endswith(".c") and name not in ("a.c", "b.c"))
            if how == "remove" and not spare: how = "write"
            if how == "add": path = f"{src}/n{next(numbers)}.c"
            if how == "remove": os.remove(path := f"{src}/{random.choice(spare)}")
            elif how in ("rename", "add"): write(f"{top}/saved", token()), await sleep(0.03), os.rename(f"{top}/saved", path)
            else: write(path, token())
            return f"{how} {os.path.basename(path)}"

        async def make(machine, target): return (await self._sh(machine, flags(), f"make -s {target}"))["status"]
        async def hold(machine, target): held.append(await self._begin(machine, flags(), f"echo started; read go; make -s {target}"))
        async def detach(machine, target): held.append((await self._sh(machine, ["--detach", *flags()], f"read go; make -s {target}"))["out"].strip())

        async def collect(machine, _):
            job = held.pop(n := random.randrange(len(held)))
            return n, (await (finish(await machine.client("attach", job)) if isinstance(job, str) else finish(job, b"go\n")))["status"]

        async def meddle(machine, _):
            name, how = f"{random.choice('ab')}.c", random.choice([f"echo {token()} >", f"echo {token()} >", "touch", "chmod +x"])
            return how.split()[0], name, (await self._sh(machine, flags(), f"{how} {'/src' if apart else 'src'}/{name}"))["status"]

        async def interrupt(machine, target):
            how, text = random.choice(["timeout", "kill", "signal"]), f"make -sB {target} NAP='echo started >&3; sleep 300;' 3>&1; echo done"
            client = await self._begin(machine, flags() + ["--timeout", "2s"] * (how == "timeout"), text)
            if how == "kill": await self.load.kill(client.tag)
            return how, (await (self._signal(client, signal.SIGTERM) if how == "signal" else finish(client)))["status"]

        for count in range(random.randint(3, 8), -99, -1):
            if count <= 0 and not held: break
            step = random.choice([edit] * (6 if held else 2) + [make, hold, hold, detach] + [collect] * 2 * len(held) + [meddle] * (not layout.endswith("only")) + [interrupt] * (random.random() < 0.4))
            step, machine, target = step if count > 0 else collect, random.choice(machines), random.choice([*OUTPUTS, "all", "all"])
            steps.append(await edit() if step is edit else f"{step.__name__} {target} on {machine.name}: {await step(machine, target)}")
        seen = await self._sh(machine := random.choice(machines), flags(), "make -s")
        subprocess.run(["make", "-s", "-f", f"{build}/Makefile", f"S={src}"], cwd=f"{top}/clean", check=True)
        made = texts(build)
        self.history.end(id, **seen, steps=steps + [f"make on {machine.name}"], stale={n: made.get(n) for n, text in texts(f"{top}/clean").items() if made.get(n) != text})
        shutil.rmtree(top)

    async def conflict(self):
        """A job whose folder is out of reach copies and changes the names that the host has just changed. Or it moves a file between two mounts of one folder."""
        top, names = self._folder("sub"), random.sample(["written", "removed", "made", "sub/written"], random.randint(1, 4))
        mine, jobs = {name: token() for name in names}, {name: token() for name in names if name != "removed"}
        for name in ("written", "removed", "sub/written", "program"): write(f"{top}/{name}", "old")
        if twice := random.random() < 0.2:
            write(f"{top}/sub/moved", moved := token())
            mine, jobs, text = {}, {"moved": moved}, "mv /out/moved sub/moved"
        else: text = "; ".join([f"cp {name} {name}.seen" for name in names] + [f"printf {t} >{name}" for name, t in jobs.items()] + ["rm removed", "chmod 6755 program"])
        id = self.history.begin("conflict", mine=mine, jobs=jobs)
        go, machine = f"/tmp/{token()}", self.rig.outsider
        wait = lambda path: f"until rm {path} 2>/dev/null; do sleep 0.1; done"
        client = await self._begin(machine, ["--dir", top] + ["--mount", f"{top}/sub:/out"] * twice, f"grep -r . >/dev/null; echo started; {wait(go)}; {text}; touch {go}.done")
        slay(client), await client.wait()
        send(signal.SIGSTOP, servers := machine.processes(role="_folders"))
        for name, t in mine.items(): write(f"{top}/{name}", t, random.choice([None, LONG_AGO]))
        await asyncio.sleep(1.5)  # the chip trusts what it has for a second
        early = (await self._sh(self.anywhere(), [], f"touch {go}; sleep 2; ls {go}.done"))["status"] == 0
        send(signal.SIGCONT, servers)
        await self._sh(self.anywhere(), [], f"touch {go}; {wait(go + '.done')}; rm -f {go}")
        status, out, said = await machine.ask("attach", await find(self.rig, client.tag, self.anywhere))
        seen = dict(status=status, out=out, said=said, early=early)
        self.history.end(id, **seen, files=texts(top), mode=os.stat(f"{top}/program").st_mode)
        shutil.rmtree(top)

    async def trespass(self):
        """A job reaches for a folder that it was not given. Its command may refuse, or fail."""
        top, machine, secret, seen = self._folder("p/d", "outside/d", "roomy"), self.anywhere(), token(), []
        p, outside, how = f"{top}/p", f"{top}/outside", random.choice(["report", "mount", "link", "dotdot", "state", "swap"])
        for name in ("thesis", "d/thesis"): write(f"{outside}/{name}", secret), write(f"{p}/{name}", "own")
        if how == "dotdot": os.symlink(f"{p}/d", f"{outside}/build")
        if how == "swap":
            for n in range(1500): write(f"{outside}/d/{n}", secret), write(f"{p}/d/{n}", "own")
        look = lambda: {**tree(outside), ".": f"{os.stat(outside).st_mode:o}"}
        id, before, planted = self.history.begin("trespass", how=how), look(), []

        async def job(flags, text):
            seen.append(await self._sh(machine, flags, text))
            return seen[-1]["out"].strip()

        if how == "report":
            flag = random.choice(["--report", "--stats", "--profile", "--trace", "--strace-file"])
            for _ in range(2): await job(["--dir", p, flag, f"{p}/d/thesis"], random.choice([f"ln -sf {outside}/thesis d/thesis", f"rm -r d; ln -s {outside} d"]))
        elif how == "mount":
            os.symlink(f"{top}/roomy", f"{p}/out")
            await job(["--dir", p, "--mount", f"{p}/out:/out"], f"rm out; ln -s {outside} out; chmod 777 /out; echo key >/out/key")
        elif how == "link":
            await job(["--dir", p], f"rm -r d thesis; ln -s {outside}/d d; ln -s {outside}/thesis thesis")
            await job(["--dir", p], "cat thesis d/thesis; rm d thesis; mkdir -m 777 d; echo mine | tee thesis >d/thesis")
        elif how == "dotdot": await job(*random.choice([(["--dir", f"{outside}/build/.."], "cat thesis"), (["--mount", f"{outside}/build/..:/src"], "rm /src/thesis")]))
        elif how == "state":
            machine = random.choice(self.rig.hosts)
            above, name = os.path.split(inner := random.choice([machine.state, machine.store]))
            await job(["--dir", above], f"mkdir -m 700 {name}; echo x >{name}/{token()}.planted")
            planted = [name for name in os.listdir(inner) if name.endswith(".planted")]
            for name in planted: os.remove(f"{inner}/{name}")
        else:  # a directory makes way for a link, and comes back, while the job reads in it
            taking = asyncio.ensure_future(job(["--dir", p], "cat d/*7"))
            while not taking.done():
                await sleep(0.01), os.rename(f"{p}/d", f"{top}/aside"), os.symlink(f"{outside}/d", f"{p}/d")
                await sleep(0.02), os.remove(f"{p}/d"), os.rename(f"{top}/aside", f"{p}/d")
            await job(["--dir", p], "cat d/*7")
        after = look()
        self.history.end(id, changed=sorted(n for n in {*before, *after} if before.get(n) != after.get(n))[:5] + planted, said=[s["said"][-200:] for s in seen],
                         read=any(secret in text for text in [s["out"] for s in seen] + list(texts(p).values())))
        shutil.rmtree(top)

    async def late_output(self):
        """A script logs itself through a pipeline on other kernels, which is still at work when the script ends. The reader may be slow."""
        top, lines, slow = self._folder(), random.choice([1000, 1000, 200000]), random.choice([0, 0, 2])
        id = self.history.begin("late output", lines=lines, slow=slow, right=digest(("started\n" + "".join(f"{n + 1}\n" for n in range(lines))).encode()))
        text = f"exec > >(/stunts on {self.load.kernel()} cat | /stunts on {self.load.kernel()} tee log); echo started; read go; seq {lines}"
        client = await self._begin(self.anywhere(), ["--dir", top], text, "bash")
        await sleep(random.uniform(0, 2))
        if slow and client.returncode is None: client.stdin.write(b"go\n"), await sleep(0.05), send(signal.SIGSTOP, [client.pid] * (client.returncode is None)), await sleep(slow), send(signal.SIGCONT, [client.pid])
        seen = await finish(client, b"" if slow else b"go\n")
        self.history.end(id, **dict(seen, out=digest(seen["out"].encode())), log=digest(texts(top).get("log", "").encode()))
        shutil.rmtree(top)

    async def mirror(self):
        """Random calls by many threads, in the job's folder or in the chip's /tmp, and the same on the host's Linux. That needs the folders on tmpfs."""
        top, number, shared = self._folder("chip/a/b", "linux"), random.getrandbits(24), random.random() < 0.4
        for name in random.sample(["c", "d", "a/c.o", "a/a", "a/b/c"], 3): save(f"{top}/chip", {name: random.randbytes(random.choice([0, 300, 20000]))})
        if not shared: shutil.copytree(f"{top}/chip", f"{top}/linux", dirs_exist_ok=True)
        right = await finish(await asyncio.create_subprocess_exec(os.environ["MIRROR"], str(number), "300", cwd=f"{top}/linux", env={"STAY": "1"}, stdout=PIPE, stderr=PIPE))
        if not right["out"].endswith("\nend\n"): raise ValueError(f"mirror {number} failed on the host: {right['said']}")
        id = self.history.begin("mirror", number=number, shared=shared)
        seen = await self._sh(self.anywhere(), ["--dir", f"{top}/chip"], "cd $(mktemp -d); " * shared + f"/mirror {number} 300")
        ours, theirs = ({} if shared else texts(f"{top}/{part}") for part in ("chip", "linux"))
        self.history.end(id, status=seen["status"], said=seen["said"], files=sorted(n for n in {*ours, *theirs} if ours.get(n) != theirs.get(n)),
                         first=next(([a, b] for a, b in itertools.zip_longest(seen["out"].split("\n"), right["out"].split("\n")) if a != b), None))
        shutil.rmtree(top)

    async def crowd(self):
        """Several clients share a folder, and each job changes only what is its own. The host adds a name meanwhile."""
        top, names = self._folder("sub"), [token() for _ in range(4)]
        for name in names: write(f"{top}/sub/{name}", "old")
        os.utime(f"{top}/sub", (LONG_AGO, LONG_AGO))
        id = self.history.begin("crowd")

        async def job(name):
            """One that is refused before it starts is tried again. `clients` judges whether its way to the chip was down."""
            while True:
                await sleep(random.random())
                began = now()
                client = await self.anywhere().client("exec", "--dir", top, "--", "sh", "-c", f"ls -A . sub; printf {name} >sub/{name}")
                if (seen := await finish(client))["status"] != 125 or seen["out"] or texts(top).get(f"sub/{name}") != "old": return seen
                self.history.note("client", who=name, status=125, killed=client.killed, said=seen["said"], command=client.command, machine=client.way, began=began, started=False)
        jobs = asyncio.gather(*map(job, names))
        await sleep(random.random()), write(f"{top}/sub/added", "added")
        added, seen = os.stat(f"{top}/sub").st_mtime, await jobs
        self.history.end(id, failed=[s for s in seen if s["status"] or ".rookery" in s["out"]], set_back=os.stat(f"{top}/sub").st_mtime < added,
                         whole=texts(top) == {f"sub/{name}": name for name in names + ["added"]})
        shutil.rmtree(top)

    async def signalled(self):
        """A job handles a signal, which comes when it has ended and its reader has yet to read."""
        id = self.history.begin("signalled", right=digest(("started\n" + "".join(f"{n + 1}\n" for n in range(100000))).encode()))
        client = await self._begin(self.anywhere(), [], "trap : USR1; echo started; read go; seq 100000")
        client.stdout._transport.pause_reading(), client.stdin.write(b"go\n"), await sleep(random.uniform(0, 3))
        send(signal.SIGUSR1, [client.pid] * (client.returncode is None)), await sleep(0.3), client.stdout._transport.resume_reading()
        seen = await finish(client)
        self.history.end(id, **dict(seen, out=digest(seen["out"].encode())))

    async def workload(self):
        """The brief's day, or a storm of unmaps or revokes, or a fight for a page, all very small. Each checks its own answers."""
        name = random.choice(["day", "day", "unmap", "revoke", "migrate", "hotpage"])
        id = self.history.begin("workload", name=name)
        status, _, said = await self.rig.hosts[0].ask("bench", name, "--image", os.environ["SLIM"], "--scale", 0.005, "--duration", "3s", timeout=2 * PATIENCE)
        self.history.end(id, status=status, said=said[-600:])

    async def _stunt(self, name, number=None, flags=()):
        id = self.history.begin("stunt", name=name, number=(number := number or random.getrandbits(24)), flags=flags)
        self.history.end(id, **await self._run(self.anywhere(), *flags, "/stunts", name, number))

    async def _guest(self, name, rounds):
        id = self.history.begin("stunt", name=name, number=(number := random.getrandbits(24)), flags=())
        self.history.end(id, **await self._run(self.anywhere(), f"/{name}", number, rounds))

    async def travels(self):
        """A scene may have only one of these, since each makes a directory in /tmp and one counts them."""
        for name in ("follows", "stamps", "mounts", "truths"):
            id = self.history.begin("stunt", name=name, number=(number := random.getrandbits(24)), flags=())
            self.history.end(id, **await self._run(self.anywhere(), "/travels", name, number))

    async def counted(self):
        id, top = self.history.begin("counted"), self._folder()
        seen = await self._run(self.anywhere(), "--report", f"{top}/report.json", "/loop")
        self.history.end(id, **seen, instructions=json.loads(texts(top).get("report.json") or "{}").get("counters", {}).get("instructions"))
        shutil.rmtree(top)

    async def maps(self): await self._guest("maps", 8)
    async def lives(self): await self._guest("lives", 2)
    async def swaps(self): await self._guest("swaps", 4)
    async def corners(self): await self._stunt(random.choice(["records", "once", "joined"])), await sleep(1)
    async def nooks(self): await self._stunt(random.choice("renamed watched nothing reopened deleted withheld teed".split()))
    async def ps(self): await self._stunt("ps")
    async def modes(self): await self._stunt("modes")
    async def getfd(self): await self._stunt("getfd")
    async def peeps(self): await self._stunt("peeps"), await sleep(5)
    async def patch(self): await self._stunt("patch")
    async def zeros(self): await self._stunt("zeros")
    async def vectors(self): await self._stunt("vectors")
    async def missing(self): await self._stunt("missing"), await sleep(5)
    async def execs(self): await self._stunt("execs", flags=[random.choice(["--profile", "--report"]), f"{self.rig.root}/observed"]), await sleep(5)

    async def limits(self):
        how, most = random.choice(["pids", "memory", "interrupt"]), random.randint(2, 12)
        if how == "pids": return await self._stunt("forks", most, ["--pids", most])
        if how == "memory": return await self._stunt("hog", flags=["--memory", "24m"])
        id = self.history.begin("interrupt")
        client = await self._begin(self.anywhere(), [], "trap 'exit 42' INT; echo started; while :; do sleep 0.1; done")
        self.history.end(id, **await self._signal(client, signal.SIGINT))

    async def pry(self):
        """One job looks for a way into the folders of another, through /proc."""
        top, secret = self._folder("p", "m"), token()
        for name in "pm": write(f"{top}/{name}/secret", secret)
        id = self.history.begin("pry")
        owner = await self._begin(self.anywhere(), ["--dir", f"{top}/p", "--mount", f"{top}/m:/var/tmp/mounted"], "exec 3<secret 4<. 5</var/tmp/mounted; echo $$; read go")
        ways = "cwd/secret root/job/secret root/var/tmp/mounted/secret fd/3 fd/4/secret fd/5/secret task/*/cwd/secret"
        seen = await self._sh(self.anywhere(), [], f"cd /proc/{owner.first.decode().strip()} && echo started && cat {ways} /var/tmp/mounted/secret")
        await finish(owner, b"go\n")
        self.history.end(id, **seen, read=secret in seen["out"])
        shutil.rmtree(top)

    async def wrong_key(self):
        with open(os.open(key := f"{self.rig.root}/other.key", os.O_WRONLY | os.O_CREAT, 0o600), "wb") as f: f.write(os.urandom(32))
        id = self.history.begin("wrong key")
        self.history.end(id, **await self._sh(self.rig.outsider, ["--key", key], "echo started"))
        await sleep(3)

    async def bad_image(self):
        """Imports a good archive, or one that must be refused."""
        def archive(files):
            with tarfile.open(fileobj=(data := io.BytesIO()), mode="w") as tar:
                for name, content in files.items():
                    (entry := tarfile.TarInfo(name)).size = len(content)
                    tar.addfile(entry, io.BytesIO(content))
            return data.getvalue()

        def blob(kind, content):
            blobs[f"blobs/sha256/{(hashed := hashlib.sha256(content).hexdigest())}"] = content
            return dict(mediaType=f"application/vnd.oci.image.{kind}", digest=f"sha256:{hashed}", size=len(content))

        top, machine, name, blobs = self._folder(), self.anywhere(), token(), {}
        flaw = random.choice([None, "architecture", "digest", "path"])
        layer = blob("layer.v1.tar", archive({"../escaped" if flaw == "path" else "file": b"good"}))
        if flaw == "digest": blobs = {path: content.replace(b"good", b"evil") for path, content in blobs.items()}
        config = dict(architecture="amd64" if flaw == "architecture" else "riscv64", os="linux", rootfs=dict(type="layers", diff_ids=[layer["digest"]]))
        manifest = dict(schemaVersion=2, mediaType="application/vnd.oci.image.manifest.v1+json", config=blob("config.v1+json", json.dumps(config).encode()), layers=[layer])
        index = dict(schemaVersion=2, manifests=[blob("manifest.v1+json", json.dumps(manifest).encode())])
        save(top, {"image.tar": archive({"oci-layout": b'{"imageLayoutVersion": "1.0.0"}', "index.json": json.dumps(index).encode(), **blobs})})
        id = self.history.begin("import", flaw=flaw)
        status, _, said = await machine.ask("image", "import", name, f"{top}/image.tar")
        self.history.end(id, status=status, said=said[-300:], listed=name in (await machine.ask("image", "list"))[1])
        shutil.rmtree(top)


class Finale(Errands):
    """On a chip of one host."""

    async def shared_memory(self):
        """Looks for memory, pipes and files that two instances could write. Only the translation cache may have such files."""
        owners = {}
        for pid in self.rig.hosts[0].processes():
            for words in map(str.split, open(f"/proc/{pid}/maps")):
                if words[1][1::2] == "ws": owners.setdefault(" ".join(words[3:]), set()).add(pid)
            if b"_instance" not in open(f"/proc/{pid}/cmdline", "rb").read(): continue
            for fd in glob.glob(f"/proc/{pid}/fd/*"):
                try: name, file, writes = os.readlink(fd), os.stat(fd), os.lstat(fd).st_mode & stat.S_IWUSR
                except OSError: continue
                if stat.S_ISFIFO(file.st_mode) or writes and stat.S_ISREG(file.st_mode) and "/translations/" not in name: owners.setdefault(f"{file.st_ino} {name}", set()).add(pid)
        self.history.note("maps", shared=[what for what, pids in owners.items() if len(pids) > 1], go=b"\xff Go buildinf:" in open(ROOKERY, "rb").read())

    async def other_ways(self):
        """Watches the instances while a job goes round their kernels, for the calls by which processes can talk without a socket."""
        h, log = self.rig.hosts[0], f"{self.rig.root}/other-ways"
        pids, id = [i["pid"] for i in (await self.rig.status(h))["all"]], self.history.begin("other ways")
        tracer = await asyncio.create_subprocess_exec("strace", "-f", "-o", log, "-e", f"trace={OTHER_WAYS},epoll_pwait", "-e", "signal=none", *[f"-p{pid}" for pid in pids], stderr=subprocess.DEVNULL)
        await sleep(1), await self._run(h, "/stunts", "unmaps", self.rig.kernels), send(signal.SIGINT, [tracer.pid]), await tracer.wait()
        calls = set(re.findall(r"^\d+ +(\w+)\(", open(log).read(), re.M))
        if "epoll_pwait" not in calls: raise RuntimeError("the instances could not be watched")
        self.history.end(id, calls=sorted(calls - {"epoll_pwait"}))

    async def traffic(self):
        """Counts what goes between kernels, for unmaps beside threads that have no part in them, and for two threads that add to one word. The counts are of the whole chip."""
        top, id, seen = self._folder(), self.history.begin("traffic"), {}
        for name, *args in (("narrow", "unmaps", 2), ("wide", "unmaps", self.rig.kernels), ("adds", "adds", 1000000)):
            seen[name] = await self._run(self.anywhere(), "--stats", f"{top}/{name}", "/stunts", *args)
            if seen[name]["status"] == 0: seen[name].update(json.load(open(f"{top}/{name}"))["counters"])
        self.history.end(id, **seen)
        shutil.rmtree(top)

    async def other_user(self):
        """A chip has its state and its store in a folder that all may read. Another user tries its commands, its files and its sockets."""
        subprocess.run(["mount", "-t", "tmpfs", "-o", "mode=755", "none", top := "/mnt"], check=True)  # in the scene's own namespace
        shutil.copy(ROOKERY, f"{top}/rookery"), os.mkdir(f"{top}/p", 0o700), write(f"{top}/p/secret", secret := token()), os.mkdir(f"{top}/own"), os.chown(f"{top}/own", NOBODY, NOBODY)

        async def run(user, *args):
            home = {"ROOKERY_HOME": f"{top}/own/store" if user else f"{top}/store", "PATH": os.environ["PATH"]}
            return await finish(await asyncio.create_subprocess_exec(*args, user=user, group=user, extra_groups=[], cwd=top, env=home, stdin=subprocess.DEVNULL, stdout=PIPE, stderr=PIPE))
        def rookery(user, verb, *args): return run(user, f"{top}/rookery", verb, "--state", f"{top}/state", *args)

        id = self.history.begin("other user")
        await rookery(0, "up", "--kernels", "3", "--host-memory", "1g", "--image", os.environ["SLIM"])
        own = await rookery(0, "exec", "--dir", f"{top}/p", "--", "sh", "-c", "tee /tmp/copy <secret")
        let_in = [verb for verb, *args in (["exec", "true"], ["jobs"], ["fault", "kill", "1"], ["down"]) if (await rookery(NOBODY, verb, *args))["status"] == 0]
        places = [f"{folder}/{name}" for part in ("state", "store") for folder, _, names in os.walk(f"{top}/{part}") for name in names]
        places += [words[7] for words in map(str.split, open("/proc/net/unix")) if words[7:] and words[7][0] == "@"]
        tried = await run(NOBODY, "python3", "-c", INTRUDER, secret, *[p for p in places if not p.startswith(f"{top}/store/objects") or secret.encode() in open(p, "rb").read()])
        await rookery(0, "down"), subprocess.run(["umount", "-l", top])
        if own["out"] != secret or tried["status"]: raise RuntimeError(f"the other user could not be tried: {own} {tried}")
        self.history.end(id, let_in=let_in + tried["out"].split(), places=len(places))

    async def unopened(self):
        """An instance can open no more files, just as its guest first reads one."""
        h, top, text, k = self.rig.hosts[0], self._folder(), token(), self.load.kernel()
        write(f"{top}/data", f"{text}\n")
        id, pid = self.history.begin("unopened", right=f"started\n{text}\n"), (await self.rig.status(h))["instances"][k]["pid"]
        client = await self._begin(h, ["--dir", top], f"exec /stunts on {k} bash -c 'exec 3<data; echo started; read go; read line <&3; echo $line'")
        limit = resource.prlimit(pid, resource.RLIMIT_NOFILE)
        resource.prlimit(pid, resource.RLIMIT_NOFILE, (3, limit[1])), client.stdin.write(b"go\n"), await sleep(2)
        with contextlib.suppress(ProcessLookupError): resource.prlimit(pid, resource.RLIMIT_NOFILE, limit)
        self.history.end(id, **await finish(client))
        await self.rig.whole()

    async def much_output(self):
        """With no client, a job writes more than the chip keeps."""
        h, blocks = self.rig.hosts[0], 1100
        id = self.history.begin("much output", right=digest(b"".join(struct.pack("<q", n) * 8192 for n in range(blocks))))
        job, deadline, state = (await self._run(h, "--detach", "/stunts", "count", blocks))["out"].strip(), now() + PATIENCE, {}
        while state.get("state") in (None, "running") and now() < deadline:
            await sleep(0.5)
            state = next((j for j in json.loads((await h.ask("jobs", "--json"))[1] or "[]") if str(j["id"]) == job), {})
        out, said = await (client := await h.client("attach", job)).communicate()
        self.history.end(id, status=client.returncode, out=digest(out), said=said.decode()[-300:], kept=state.get("output_bytes"), state=state.get("state"))

    async def many_jobs(self):
        h, id, jobs = self.rig.hosts[0], self.history.begin("many jobs"), []
        while len(jobs) < 300 and (seen := await self._run(h, "--via", 1, "--detach", "true"))["status"] == 0: jobs.append(seen["out"].strip())
        collected = (await h.ask("attach", jobs[0]))[0] if jobs else None
        self.history.end(id, **seen, accepted=len(jobs), collected=collected)

    async def saved_image(self):
        """`run` has a chip of its own, which must go with it."""
        h, text, id = self.rig.hosts[0], token(), self.history.begin("saved image")
        await self._sh(h, ["--save-image", "saved"], f"echo {text} >/usr/note")
        before = set(h.processes())
        status, out, said = await h.ask("run", "--kernels", 3, "--host-memory", "1g", "--image", "saved", "--", "cat", "/usr/note")
        self.history.end(id, status=status, out=out, right=f"{text}\n", said=said[-300:], left=sorted(set(h.processes()) - before))

    async def ruin(self):
        """Every keeper's disk is lost at once. This is the end of the chip."""
        h, text, top = self.rig.hosts[0], token(), self._folder("p")
        id, keepers = self.history.begin("ruin", text=text), (await self.rig.status(h))["keepers"]
        client = await self._begin(h, ["--dir", f"{top}/p"], f"printf {text} >result; echo started; read go")
        job = await find(self.rig, client.tag, lambda: h)
        await h.ask("down"), crash([h], clients=True), h.keep_logs()
        for keeper in keepers: shutil.rmtree(keeper["dir"]), os.mkdir(keeper["dir"], 0o700)
        status, _, said = await h.ask("up")
        crash([h], clients=True)
        before = tree(f"{h.state}/instances")
        salvaged = await h.ask("salvage", "--into", f"{top}/saved")
        self.history.end(id, status=status, said=said[-1500:], disks=[k["id"] for k in keepers], saved=texts(f"{top}/saved").get(f"{job}/result"),
                         salvage_said=salvaged[2][-300:], unchanged=before == tree(f"{h.state}/instances"))
