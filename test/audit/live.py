"""Clients that share a folder, a stream, a connection or the queue with a running job. Like those of errands.py, they record and do not judge."""
import asyncio, contextlib, os, random, shutil
from asyncio.subprocess import PIPE
from errands import Errands, finish, texts, token, write
from freeing import FreeingErrands
from record import digest, save
from rig import HUB, PATIENCE, now, numbers


class LiveErrands(Errands, FreeingErrands):
    async def sharers(self):
        """Three jobs and a program of the host run sharer.c in one folder."""
        top, turns, lock = self._folder(), 20, random.choice(["flock", "fcntl"])
        save(top, {"lock": b"", "counter": b"0"})
        machines = [self.anywhere() for _ in range(random.randint(1, 2))]
        id = self.history.begin("sharers", lock=lock, turns=turns, machines=[m.name for m in machines])
        programs = {name: await random.choice(machines).client("exec", "--dir", top, "/sharer", name, turns, lock) for name in "abc"}
        programs["host"] = await asyncio.create_subprocess_exec(os.environ["SHARER"], "host", str(turns), lock, cwd=top, stdout=PIPE, stderr=PIPE)
        ends = await asyncio.gather(*map(finish, programs.values()))
        files = {name: text for name, text in texts(top).items() if text}
        self.history.end(id, programs=dict(zip(programs, ends)), files=files)
        shutil.rmtree(top)

    async def founders(self):
        """One or two jobs and a program of the host run founder.c in one folder."""
        top, turns, lock, jobs = self._folder(), 40, random.choice(["flock", "fcntl"]), random.choice(["a", "ab"])
        id = self.history.begin("founders", lock=lock, turns=turns)
        args = [str(len(jobs) + 1), str(turns), lock]
        programs = {name: await self.anywhere().client("exec", "--dir", top, "/founder", name, *args) for name in jobs}
        programs["h"] = await asyncio.create_subprocess_exec(os.environ["FOUNDER"], "h", *args, cwd=top, stdout=PIPE, stderr=PIPE)
        ends = await asyncio.gather(*map(finish, programs.values()))
        self.history.end(id, programs=dict(zip(programs, ends)), files=texts(top))
        shutil.rmtree(top)

    async def host_changes(self):
        """The host changes a folder and at once sends a line, which the job answers with all that it sees there."""
        top, machine, looks = self._folder("d"), self.anywhere(), []
        id = self.history.begin("host changes", machine=machine.name)
        client = await self._begin(machine, ["--dir", top], "echo started; while read go; do echo $(grep -r ''); done")
        for _ in range(20):
            changes = [change_something(top) for _ in range(random.randint(1, 4))]
            client.stdin.write(b"\n")
            seen = (await client.stdout.readline()).decode().split()
            right = [f"{name}:{line}" for name, text in texts(top).items() for line in text.split()]
            looks.append(dict(changes=changes, seen=sorted(seen), right=sorted(right)))
        self.history.end(id, **await finish(client, b"\n"), looks=looks)
        shutil.rmtree(top)

    async def volleys(self):
        """The host and a job answer each other through the folder alone, with no input, output or lock to hurry the changes. The job's answers go to a file that stays open, or to new names."""
        top, is_open, count, delays = self._folder(), random.random() < 0.5, 10, []
        id = self.history.begin("volleys", open=is_open, count=count)
        client = await self._begin(self.anywhere(), ["--dir", top], f"exec 3>log; echo started; for i in $(seq {count + 1}); do until [ -e ping$i ]; do sleep 0.005; done; "
                                   f"read n <earlier; [ $n = $i ] || exit 9; {'echo >&3' if is_open else ': >pong$i'}; done")
        for i in range(1, count + 2):
            write(f"{top}/earlier", f"{i}\n"), write(f"{top}/ping{i}", "")
            began, came = now(), lambda: os.path.getsize(f"{top}/log") == i if is_open else os.path.exists(f"{top}/pong{i}")
            while not came() and now() < began + PATIENCE and client.returncode is None: await asyncio.sleep(0.003)
            if not came(): break
            delays.append(round(now() - began, 3))
        self.history.end(id, **await finish(client), delays=delays[:count])  # the job's end hurries the last
        shutil.rmtree(top)

    async def rotations(self):
        """A job appends to a log, rotates it, and replaces a file as a database does. The host reads that file whenever the job speaks or loses a client.

        Unlike other errands, this one may run through any fault."""
        machine, count, looks = self.anywhere(), 30, []
        folder = f"{machine.folders}/job{next(numbers)}"
        save(folder, {"state": b"0\n"})
        text = (f"echo started; set -e; for i in $(seq {count}); do echo $i >>log; [ $((i % 3)) != 0 ] || mv log log.$i; "
                "echo $i >new; sync new; mv new state; [ $((i % 2)) != 0 ] || { sync .; echo $i; }; sleep 0.03; done")

        def watch(out, lost, alive):
            with open(f"{folder}/state", errors="replace") as f:
                looks.append(dict(synced=2 * max(0, out.count(b"\n") - 1), lost=lost, state=f.read()))

        id, seen = await self.load.job("rotation", machine, folder, text, watch=watch)
        right = {f"log.{i}": f"{i - 2}\n{i - 1}\n{i}\n" for i in range(3, count + 1, 3)} | {"state": f"{count}\n"}
        seen.update(out=digest(seen["out"]), err=seen["err"].decode()[-800:], after=texts(folder))
        self.history.end(id, **seen, right=right, looks=looks)
        shutil.rmtree(folder)

    async def shuffles(self):
        """A job makes changes that come out differently if one is left out, repeated or moved. This too may run through any fault."""
        await self.load.scripted(shuffle)

    async def long_runs(self):
        """A job makes and removes names in runs that are long enough not to wait for the host, or for a directory's home. This too may run through any fault."""
        await self.load.scripted(long_runs)

    async def shared_streams(self):
        """A job reads the start of a pipe into a file, and then rewrites the file's first bytes. The host reads the rest, and writes on after the job."""
        top, data = self._folder(), random.randbytes(random.choice([2000, 3000000]))
        size, machine = random.randrange(len(data)), self.anywhere()
        save(top, {"in": data})
        id = self.history.begin("shared streams", machine=machine.name, right=dict(file=digest(b"HEAD" + data[:size] + b"tail"), rest=digest(data[size:])))
        source, sink = os.pipe()
        await asyncio.create_subprocess_exec("cat", f"{top}/in", stdout=sink)
        os.close(sink)
        with open(source, "rb") as pipe, open(f"{top}/out", "w+b", buffering=0) as out:
            text = f"printf ....; head -c {size}; printf HEAD | dd of=/dev/stdout conv=notrunc status=none"
            client = await machine.client("exec", "--", "sh", "-c", text, stdin=pipe, stdout=out)
            _, said = await client.communicate()
            rest = await asyncio.to_thread(pipe.read)
            out.write(b"tail")
            out.seek(0)
            self.history.end(id, status=client.returncode, said=said.decode()[-800:], file=digest(out.read()), rest=digest(rest))
        shutil.rmtree(top)

    async def tunnel(self):
        """A job prints lines that no second try would repeat, sends each to a server that echoes it, and prints the echo. Its gateway dies with its client."""
        heard, count = [], 60

        async def echo(reader, writer):
            heard.append(lines := [])
            with contextlib.suppress(ConnectionError), contextlib.closing(writer):
                while (line := await reader.readline()).endswith(b"\n"):
                    lines.append(line.decode().strip()), writer.write(line)

        server = await asyncio.start_server(echo, HUB, 0)
        port = server.sockets[0].getsockname()[1]
        text = (f"echo started; exec bash -ec 'exec 3<>/dev/tcp/{HUB}/{port}; for i in $(seq {count}); do "
                "line=$i:$(date +%N); echo $line; echo $line >&3; read back <&3; echo $back; done'")
        save(folder := f"{self.rig.root}/job{next(numbers)}", {})
        kill = random.choice([None, None, (b"started", random.uniform(0, 2))])
        id, seen = await self.load.job("tunnel", self.anywhere(), folder, text, kill=kill, flags=["--allow-net", f"{HUB}:{port}"])
        server.close()
        lines = seen.pop("out").decode().split()[1:]
        self.history.end(id, **dict(seen, err=seen["err"].decode()[-800:]), wrote=lines[::2], echoes=lines[1::2], heard=heard, lines=count)
        shutil.rmtree(folder, ignore_errors=True)

    async def queued(self):
        """More jobs than have room compute at once, with all priorities."""
        text = 'echo started; i=0; while [ $((i += 1)) -lt 20000 ]; do :; done; echo $i'
        flags = lambda: ["--memory", random.choice(["100m", "1g", "2g"]), "--priority", random.choice(["low", "normal", "high"])]
        await asyncio.gather(*(self.load.short("queued", text, flags=flags(), kill=random.choice([None, None, (b"started", 0)])) for _ in range(8)))


def change_something(top):
    """Makes one random change in a folder that has one directory, and returns its kind."""
    directory = next(name for name in os.listdir(top) if os.path.isdir(f"{top}/{name}"))
    path, other = random.sample([f"{top}/{where}{name}" for where in ("", directory + "/") for name in "abc"], 2)
    kind = random.choice(["write", "append", "rename", "remove", "link", "move the directory"]) if os.path.exists(path) else "write"
    if kind == "link" and os.path.exists(other):
        kind = "write"
    if kind in ("write", "append"):
        with open(path, kind[0]) as f:
            f.write(token() + "\n")
    elif kind == "rename":
        os.rename(path, other)
    elif kind == "remove":
        os.remove(path)
    elif kind == "link":
        os.link(path, other)
    else:
        os.rename(f"{top}/{directory}", f"{top}/d{next(numbers)}")
    return kind


def shuffle(rng, with_input):
    """A shell script that uses a few names again and again. It prints the status and the error of each step, since many fail."""
    lines = ['echo started; echo "$0" >>"$LEDGER"', "mkdir d"]
    for n in range(40):
        a, b = rng.sample(["f0", "f1", "f2", "f3", "d/f0", "d/f1", "e/f0"], 2)
        step = rng.choice([f"echo {n} >>{a}", f"echo {n} >>{a}", f"seq {n} 3000 >>{a}", f"echo {n} >{a}", f"mv {a} {b}", f"mv {a} t && mv {b} {a} && mv t {b}", f"rm {a}",
                           f"ln {a} {b}", f"cp {a} {b}", f"truncate -s {n * 100} {a}", f"echo {n} 1<>{a}", f"chmod {rng.choice([600, 755])} {a}", f"cksum {a}",
                           "mkdir d", "mv -T d e", "mv -T e d", "rm -r e", "sleep 0.1"])
        lines.append(f'said=$(exec 2>&1; {step}); echo $? "${{said##*: }}"')
    return "\n".join([*lines, "echo the end"])


def long_runs(rng, with_input):
    """A shell script that makes names as fast as it can, in its folder and in /tmp. Other processes list, copy and remove them, and pass bytes through long pipelines."""
    lines = ['echo started; echo "$0" >>"$LEDGER"', "export LC_ALL=C; scratch=$(mktemp -d)"]
    for n in range(rng.randint(3, 6)):
        tree, count = rng.choice(["", "$scratch/"]) + f"t{n}", rng.choice([35, 70, 150])
        lines += [f"mkdir -p {tree}/sub {tree}/other",
                  f"(set -{rng.choice('Cf')}; for i in $(seq {count}); do echo $i >{tree}/sub/new$i; [ $((i % 30)) != 0 ] || ls {tree}/sub | cksum; done)",
                  f"(set -C; true >{tree}/sub/new{rng.randint(1, count)}) 2>/dev/null; echo $?",
                  f"cp -r {tree} copy{n}; cat copy{n}/sub/* | cat | sort | cksum",
                  rng.choice([f"rm -r {tree}", f"rm -r copy{n}", f"rm -r copy{n}; cp -r {tree} copy{n}", f"rm -r {tree}; mkdir {tree}; echo again >{tree}/sub"]),
                  f"seq {rng.choice([100, 200000])} | cat | tee bytes | cat | cksum"]
    return "\n".join([*lines, '(cd $scratch; grep -r "" | sort | cksum); rm -r $scratch', "echo the end"])
