"""What the clients do. Each story fills a record `r` with what it sent and got, and judges nothing."""
import asyncio, fcntl, os, random, shutil, signal, stat, sys, zlib
from random import choice, randint, uniform
from rig import *

STORIES = {}
def story(f): STORIES[f.__name__] = f; return f
def digest(b): return f"{len(b)}:{zlib.crc32(b)}"
def put(path, b, mode="wb"):
    with open(path, mode) as f: f.write(b)
def text(path):
    try: return open(path, "rb").read().decode("latin1")
    except OSError: return None
def brief(c): c["sum"], c["out"] = digest(c["out"].encode("latin1")), c["out"][:60]; return c

def tree(top, under=""):
    found = ""
    for name in sorted(os.listdir(f"{top}/{under}")) if os.path.isdir(top) else []:
        s = os.lstat(p := f"{top}/{under}{name}")
        found += f"{under}{name},{s.st_mode:o}," + (f"{s.st_mtime_ns},{digest(open(p, 'rb').read())}" if stat.S_ISREG(s.st_mode) else os.readlink(p) if stat.S_ISLNK(s.st_mode) else "") + " "
        if stat.S_ISDIR(s.st_mode): found += tree(top, f"{under}{name}/")
    return found

def plant(top, depth=2):
    os.makedirs(top)
    for i in range(randint(1, 5)):
        put(p := f"{top}/f{i}", os.urandom(choice([0, 1, 4096, 70000, 300000])))
        os.chmod(p, choice([0o644, 0o600, 0o755, 0o444])); os.utime(p, ns=(0, randint(10 ** 18, 17 * 10 ** 17)))
    os.symlink("f0", f"{top}/l")
    if depth: plant(f"{top}/d", depth - 1)

async def listed(rig, name):
    while (jobs := await rig.json("jobs")) is None: await nap(1)
    return [j for j in jobs if f"-say {name}" in j["args"] or j.get("name") == name]

async def left(rig, name, patience=30):
    """The processes of a job that are still there after so long."""
    end = now() + patience
    while True:
        late, ps = now() > end, await rig.json("ps")
        if ps is not None and (not (ps := [p for p in ps if f"-say {name}" in (p["args"] or []) and p["state"] != "Z"]) or late): return ps
        await nap(1)

async def detach(rig, r, *args, **k):
    r["start"] = await rig.sure("exec", "--detach", *args, **k)
    return r["start"]["out"].strip() if r["start"]["status"] == 0 else None


@story
async def resumed(rig, r, d, n):
    """A job copies its input, while its clients are killed, stopped and displaced."""
    put(f"{d}/in", data := os.urandom(choice([3000, 200000, 1500000])))
    r.update(given=digest(data), clients=[])
    for turn in range(turns := randint(2, 4)):
        while True:
            with open(f"{d}/in", "rb") as f:
                c = await (rig.start("attach", n, stdin=f) if turn else rig.start("exec", "--name", n, "--", G, f"-cat {len(data) // 40} 60 -1 {rig.kernels}", "exit 7", stdin=f))
            while not c.out and not await c.within(0.1) and now() < c.r["sent"] + PATIENCE: pass
            if c.out or not absent(await c.end()): break
        r["clients"].append(c)
        if turn == turns - 1 or await c.within(uniform(0, 0.7)): break
        if (how := choice(["kill", "kill", "displace", "stop"])) == "kill": c.slay()
        if how == "stop": c.signal(signal.SIGSTOP)
        c.r["how"] = how
    await c.within(PATIENCE)
    for c in r["clients"]: c.signal(signal.SIGCONT)
    r["clients"] = [dict(brief(await c.end()), prefix=digest(data[:len(c.out)])) for c in r["clients"]]
    r["after"] = await listed(rig, n)

@story
async def logs(rig, r, d, n):
    r.update(lines=randint(5, 150), width=choice([7, 300, 9000]), exit=randint(0, 99))
    at = rig.anywhere()
    if not (id := await detach(rig, r, "--name", n, "--dir", d, "--", G, f"-emit {r['lines']} {r['width']} {choice([0, 10, 40])} {choice([0, rig.kernels])} journal", f"exit {r['exit']}", at=at)): return
    async def follow():
        await nap(uniform(0, 1))
        return dict(await rig.sure("logs", "-f", choice([n, id])), journal=text(f"{d}/journal"))
    async def look(): return [await nap(uniform(0, 0.5)) or await rig.sure("logs", n) for _ in range(2)]
    r["looks"], *r["follows"] = await asyncio.gather(look(), follow(), follow())
    r["listed"] = await listed(rig, n)
    r["attach"] = dict(await rig.sure("attach", n, at=at), journal=text(f"{d}/journal"), names=os.listdir(d))
    for c in r["looks"] + r["follows"] + [r["attach"]]:
        for s in "out", "err": c[s] = c[s].replace("0" * (r["width"] - 3), "~")

@story
async def names(rig, r, d, n):
    """Clients race for one name, and some are killed as they do."""
    async def race(i):
        c = await rig.start("exec", "--detach", "--name", n, "--", G, f"-say {n}", f"say {i}")
        if i > 1: await nap(uniform(0.01, 0.15)); c.slay()
        return await c.end()
    r["racers"] = await asyncio.gather(*map(race, range(choice([0, 0, 2]), 4)))
    await nap(3)
    r["listed"] = await listed(rig, n)
    if r["listed"]: r["attach"] = await rig.sure(*choice([["attach"], ["kill", "--discard"]]), n)
    r["again"] = await rig.sure("exec", "--name", n, "--", G, "say again")
    r["after"] = await listed(rig, n)

@story
async def removed(rig, r, d, n):
    r["how"] = how = choice(["rm", "rm", "discard", "kill", "timeout", "interrupt"])
    a = await rig.start("exec", "--name", n, *["--rm"] * (how == "rm"), *["--timeout", "3s"] * (how == "timeout"), *choice([[], ["--dir", d], ["--pids", 30]]), "--volume", f"{n}:/v", "--", G, f"-say {n}", f"forks {5 * (how != 'interrupt')} {rig.kernels} 900000", "nap 900000")
    r["first"] = await a.line()
    await nap(uniform(0, 2))
    if how == "rm" or how == "timeout" and r["first"]: a.slay()
    if how == "interrupt": a.signal(signal.SIGINT)
    if how in ("kill", "discard") and r["first"]:
        a.slay()
        r["kill"] = await rig.sure("kill", *["--discard"] * (how == "discard"), n)
    r["client"] = await a.end()
    if not r["first"]: return
    r["left"] = await left(rig, n, 150 if how == "rm" else 30)
    for _ in range(20 if how == "rm" else 1):
        r["listed"] = await listed(rig, n)
        if r["listed"] and how == "rm": await nap(1)
        else: break
    if r["listed"]: r["attach"] = await rig.sure(*["kill", "--discard"] if r["left"] else ["attach"], n, at=r["client"]["at"])
    r["remove"] = await rig.sure("volume remove", n)

@story
async def copies(rig, r, d, n):
    plant(f"{d}/src"); os.mkdir(f"{d}/job")
    r.update(place=(place := choice([f"/tmp/{n}", "/v/t", "/job/t", f"/dev/shm/{n}"])), folder=choice([0, 1]), user=choice([0, 0, 1234]), given=tree(f"{d}/src"))
    a = await rig.agent("--name", n, "--volume", f"{n}:/v", "--user", r["user"], "-e", f"MARK={n}", *["--dir", f"{d}/job"] * r["folder"])
    if a.who:
        r["who"], r["in"] = a.who, await rig.sure("cp", f"{d}/src", f"{n}:{place}")
        r["seen"] = await a.ask(f"tree {place}")
        r["entered"] = await rig.sure("exec", "--in", n, "--", G, "who", f"tree {place}", "exit 9")
        r["back"] = dict(await rig.sure("cp", f"{n}:{place}", f"{d}/back"), tree=tree(f"{d}/back"))
        r["old"] = await a.ask(f"fill {place}/big 100000 1")
        put(f"{d}/big", data := os.urandom(choice([300000, 3000000]))); os.chmod(f"{d}/big", 0o4755)
        c = await rig.start("cp", f"{d}/big", f"{n}:{place}/big")
        r.update(new=digest(data), during=[await a.ask(f"sum {place}/big") for _ in range(randint(1, 8))])
        if choice([0, 1]): c.slay()
        r.update(over=await c.end(), then=await a.ask(f"sum {place}/big"), mode=await a.ask(f"stat {place}/big"))
        await a.ask(f"fifo {place}/d/d/p")
        r["special"] = await rig.sure("cp", f"{n}:{place}/d/d", f"{d}/special")
        for item in reversed((await a.ask(f"tree {place}") or "=")[1:].split()): await a.ask(f"rm {place}/{item.split(',')[0]}")
        inner = await rig.agent("--in", n)
        r["job"] = await a.end()
        await inner.within(PATIENCE) or inner.r.update(stuck=True)
        r["inner"] = await inner.end()
    else: r["job"] = await a.end()
    end = now() + 150  # a killed cp is a job until its attachment has expired
    while "is using" in (c := await rig.sure("volume remove", n))["err"] and now() < end: await nap(3)
    r["remove"] = c

@story
async def quota(rig, r, d, n):
    r.update(quota=(q := choice([1, 2]) << 20), create=await rig.sure("volume create", n, "--quota", q), calls=[])
    agents = [await rig.agent("--volume", f"{n}:/v") for _ in range(3)]
    async def work(i, a):
        for _ in range(14):
            f, g = f"/v/f{randint(0, 5)}", f"/v/f{randint(0, 5)}"
            call = choice([f"fill {f} {randint(0, q // 3)} {randint(0, 999)}"] * 3 + [f"rm {f}", f"mv {f} {g}", f"cut {f} {randint(0, q // 2)}", f"move {randint(0, rig.kernels - 1)}"])
            r["calls"].append([call, await a.ask(call)])
    await asyncio.gather(*[work(i, a) for i, a in enumerate(agents)])
    r.update(tree=await agents[0].ask("tree /v"), busy=await rig.sure("volume remove", n), other=await rig.sure("exec", "--", G, "tree /v"), ro=await rig.sure("exec", "--volume", f"{n}:/v:ro", "--", G, "-remount /v", "put /v/ro 1", "tree /v"))
    r["volumes"] = [v for v in await rig.json("volume list") or [] if v["name"] == n]
    for i in range(6): await agents[i % 3].ask(f"rm /v/f{i}")
    r.update(refill=await agents[1].ask(f"fill /v/all {q - 8192} 1"), past=await agents[2].ask("fill /v/more 20000 1"), jobs=[await a.end() for a in agents])
    r["remove"], r["racer"] = await asyncio.gather(rig.sure("volume remove", n), rig.sure("exec", "--volume", f"{n}:/v", "--", G, "stat /v/all", "-nap 300", "stat /v/all"))
    r["last"] = await rig.sure("volume remove", n)
    r["fresh"] = await rig.sure("exec", "--volume", f"{n}:/v", "--", G, "tree /v")
    await rig.sure("volume remove", n)

@story
async def users(rig, r, d, n):
    if not rig.served: return "skip"
    os.mkdir(f"{d}/job")
    r["add"] = await rig.sure("user add", n, key := f"{d}/key")
    if r["add"]["status"]: return
    boss, a = await rig.agent("--name", n + "boss", "--volume", "users:/v"), await rig.agent("--name", n, "--volume", "users:/v", *choice([[], ["--dir", f"{d}/job"]]), key=key)
    if boss.who and a.who:
        pid = boss.who[1:].split()[0]
        r["pries"] = [await a.ask(c) for c in (f"kill {pid} 15", f"trace {pid}", f"get /proc/{pid}/environ", f"get /proc/{pid}/fd/0")]
        r["denied"] = [await rig.sure(*c, key=key) for c in random.sample([["logs", n + "boss"], ["kill", n + "boss"], ["attach", n + "boss"], ["cp", n + "boss:/v", f"{d}/x"], ["exec", "--in", n + "boss", "--", G]], 2)]
        r["admin"] = await rig.sure(*choice([["volume create", n], ["user add", n + "x", f"{d}/k2"], ["fault", "heal"], ["user revoke", n]]), key=key)
        r["before"] = await a.ask(f"app /v/{n} before")
        r["revokes"] = await asyncio.gather(*[rig.sure("user revoke", n) for _ in range(randint(1, 2))])
        r["after"] = await a.ask(f"app /v/{n} after")
        r.update(client=await a.end(), anew=await rig.do("exec", "--volume", "users:/v", "--", G, f"app /v/{n} anew", key=key), file=await boss.ask(f"get /v/{n}"), listed=await listed(rig, n))
        r["readd"] = await rig.sure("user add", n, key + "2")
        r["old_key"] = await rig.do("logs", n, key=key)
        r["new_key"] = await rig.sure("logs", n, key=key + "2")
        await rig.sure("user revoke", n)
    r["boss"], r["own"] = await boss.end(), await a.end()
    await rig.sure("kill", "--discard", n)

@story
async def published(rig, r, d, n):
    port = 22100 + int(n[1:]) % 800
    c = await rig.start("exec", "--name", n, "--publish", port, "--", G, f"echo {port} {rig.kernels}")
    async def talk(slay=None):
        t, data, back = dict(slain=bool(slay)), os.urandom(choice([100, 60000, 600000])), bytearray()
        for _ in range(int(PATIENCE / 0.3)):
            try: reader, writer = await asyncio.open_connection("127.0.0.1", port); break
            except OSError: await nap(0.3)
        else: return dict(t, error="never opened")
        async def write():
            for i in range(0, len(data), step := len(data) // 10): writer.write(data[i:i + step]); await nap(0.1)
            if slay: slay.slay()
            elif not writer.is_closing(): writer.write_eof()
        task = asyncio.create_task(write())
        try:
            while b := await asyncio.wait_for(reader.read(1 << 16), PATIENCE): back += b
        except (OSError, asyncio.TimeoutError) as e: t["error"] = type(e).__name__
        await asyncio.gather(task, return_exceptions=True); writer.close()
        return dict(t, given=digest(data), prefix=digest(data[:len(back)]), back=digest(back))
    if await c.line() == "=listening":
        r["bound"] = [l.split()[1] for f in ("tcp", "tcp6") if os.path.exists(f"/proc/net/{f}") for l in open(f"/proc/net/{f}") if l.split()[1].endswith(f":{port:04X}") and l.split()[3] == "0A"]
        r["talks"] = [*await asyncio.gather(talk(), talk()), await talk(c)]
        await c.end()
        second = asyncio.create_task(rig.sure("attach", n, patience=3 * PATIENCE))
        r["reopened"] = await talk()
        r.update(kill=await rig.sure("kill", n), attach=await second)
    r["client"] = await c.end()

@story
async def dialled(rig, r, d, n):
    r.update(rounds=randint(1, 20), tail=choice([1, 200, 1500]), pings=[], calls=0)
    done = asyncio.Event()
    async def serve(reader, writer):
        r["calls"] += 1
        try:
            for _ in range(r["rounds"]):
                word = await reader.readexactly(5)
                r["pings"].append([word.decode(), text(f"{d}/ping")])
                put(f"{d}/pong.new", word); os.rename(f"{d}/pong.new", f"{d}/pong"); writer.write(word)
                await nap(uniform(0, 0.1))
            await nap(uniform(0, 2))
            r["rest"] = digest(await reader.read())
        except (OSError, asyncio.IncompleteReadError) as e: r["error"] = type(e).__name__
        writer.close(); done.set()
    server = await asyncio.start_server(serve, "127.0.0.1", port := 22100 + int(n[1:]) % 800)
    args = ["--dir", d, "--allow-net", f"localhost:{port}", "--", G, f"-move {randint(0, rig.kernels - 1)}", f"dial 127.0.0.1 {port} {r['rounds']} {r['tail']}"]
    if choice([0, 1]): r["job"] = await rig.sure("exec", *args)
    elif id := await detach(rig, r, *args, at=(at := rig.a_host())):
        await asyncio.wait([asyncio.create_task(done.wait())], timeout=PATIENCE)
        r["job"] = await rig.sure("attach", id, at=at)
    await asyncio.wait([asyncio.create_task(done.wait())], timeout=20)
    r["other"] = await rig.sure("exec", "--", G, f"dial 127.0.0.1 {port} 0 0")
    server.close()

@story
async def queued(rig, r, d, n):
    async def one(i):
        how = choice(["plain"] * 3 + ["timeout", "hog", "pids"])
        flags, work = dict(plain=(["--memory", "300m"], ["-hog 3000000", "spin 30000000"]), timeout=(["--memory", "300m", "--timeout", "1s"], ["nap 900000"]), hog=(["--memory", "8m"], ["-hog 30000000", "nap 900000"]), pids=(["--pids", 4], [f"forks 9 {rig.kernels} 60000", "kill 0 9"]))[how]
        return dict(await rig.sure("exec", "--priority", choice(["low", "normal", "high"]), *flags, "--", G, *work), how=how)
    r["jobs"] = await asyncio.gather(*map(one, range(randint(2, 7))))

@story
async def shared_output(rig, r, d, n):
    r.update(pipe=choice([0, 1]), count=randint(5, 25))
    r["size"] = choice([100, 4096] if r["pipe"] else [100, 5000, 200000])
    out, into = os.pipe() if r["pipe"] else (None, os.open(f"{d}/out", os.O_WRONLY | os.O_CREAT | choice([0, os.O_APPEND])))
    reading = r["pipe"] and asyncio.create_task(asyncio.to_thread(lambda: open(out, "rb").read()))
    r["jobs"] = await asyncio.gather(*[rig.sure("exec", *choice([[], ["--dir", d]]), "--", G, f"-blocks {r['count']} {r['size']} {c} {choice([0, 30, 100])}", stdout=into) for c in "abc"])
    os.close(into)
    r["lines"] = [[l[:6].decode("latin1"), len(l) + 1, len(set(l[6:] + l[:1]))] for l in (await reading if reading else open(f"{d}/out", "rb").read()).splitlines()]

@story
async def shared_input(rig, r, d, n):
    data, takes = os.urandom(50000), [randint(1, 12000) for _ in range(3)]
    if choice([0, 1]): fd, w = os.pipe(); os.write(w, data); os.close(w)
    else: put(f"{d}/in", data); fd = os.open(f"{d}/in", os.O_RDONLY)
    r["jobs"] = [dict(brief(await rig.sure("exec", "--", G, f"-cat 1000 20 {t} {rig.kernels}", stdin=fd)), due=digest(data[sum(takes[:i]):][:t])) for i, t in enumerate(takes)]
    r.update(rest=digest(open(fd, "rb").read()), due=digest(data[sum(takes):]))

@story
async def folder(rig, r, d, n):
    """Two jobs and the host share a folder."""
    plant(f"{d}/t", 1); put(f"{d}/log", b""); put(f"{d}/count", b"")
    at, kind = rig.anywhere(), randint(0, 1)
    r.update(given=tree(f"{d}/t"), counts=[], apps=[], wins=[], fresh=[])
    a, b = agents = [await rig.agent("--dir", d, "--mount", f"{d}/t:/ro:ro", at=at if i == 0 or choice([0, 1]) else None, umask=0o27) for i in range(2)]
    def locked():
        with open(f"{d}/count", "r+b", 0) as f:
            (fcntl.lockf if kind else fcntl.flock)(f, fcntl.LOCK_EX); v = int(f.read() or 0) + 1; os.pwrite(f.fileno(), b"%09d" % v, 0)
        return f"={v}"
    async def host():
        for i in range(6):
            r["counts"].append(await asyncio.to_thread(locked)); put(f"{d}/log", f"h{i},".encode(), "ab"); r["apps"].append([f"h{i}", "=", True])
            try: put(f"{d}/x{i}", b"h,", "xb"); r["wins"].append([i, "h", "="])
            except FileExistsError: pass
            await nap(uniform(0, 0.4))
    async def guest(c, who):
        for i in range(6):
            await c.ask(f"move {randint(0, rig.kernels - 1)}")
            r["counts"].append(await c.ask(f"count count {kind}"))
            r["apps"].append([f"{who}{i}", await c.ask(f"app log {who}{i}"), f"{who}{i}," in text(f"{d}/log")])
            r["wins"].append([i, who, await c.ask(f"excl x{i} {who}")])
    if a.who and b.who:
        r.update(seen=await a.ask("tree /ro"), ro=[await b.ask(c) for c in ("put /ro/f0 1", "rm /ro/l", "chmod /ro/f0 0777")])
        await asyncio.gather(host(), guest(a, "a"), guest(b, "b"))
        for i in range(4):
            if i % 2: a.p.stdin.write(b"-await\nget note\n"); await nap(0.2)
            put(f"{d}/note", b"%d" % i)
            if i % 2: a.signal(signal.SIGUSR1)
            r["fresh"].append(await (a.line() if i % 2 else a.ask("get note")))
        for c in ("mkdir t/n", "fill t/n/a 70000 3", "ln t/n/a t/n/b", "mv t/d t/n/d", "sym a t/n/s", "fill t/n/c 9 3", "chmod t/n/c 0751", "date t/n/c 1234567890123456789", "mv t/n/c t/n/d/f0", "cut t/n/b 5000", "rm t/l"): r.setdefault("made", []).append(await choice(agents).ask(c))
        r.update(theirs=await a.ask("tree t"), ours=tree(f"{d}/t"))
    r.update(jobs=[await c.end() for c in agents], log=text(f"{d}/log"), names=os.listdir(d))

@story
async def conflict(rig, r, d, n):
    """A job works on with no client, while its folder is edited or moved."""
    if not rig.served: return "skip"
    os.mkdir(f := f"{d}/a"); put(f"{f}/f", b"first,")
    r.update(edit=choice([0, 1]), moved=choice([0, 1]))
    if not await detach(rig, r, "--name", n, "--dir", f, "--", G, f"-until /tmp/{n}", f"-rm /tmp/{n}", "-put f the-job", "-emit 20 7 5 0 journal", "-mv journal done", at="out"): return
    if r["edit"]: put(f"{f}/f", b"the host,")
    r["go"] = await rig.sure("exec", "--", G, f"mkdir /tmp/{n}")
    r["follow"] = await rig.sure("logs", "-f", n)
    if r["moved"]: os.rename(f, f := f"{d}/b")
    c = await rig.start("attach", *["--dir", f] * r["moved"], n, at="out")
    if not await c.within(uniform(0.03, 0.4)): c.slay()
    r["first"] = await c.end()
    if r["first"].get("killed") or absent(r["first"]): r["second"] = await rig.sure("attach", *["--dir", f] * r["moved"], n, at="out")
    r["files"] = {name: text(f"{f}/{name}") for name in os.listdir(f)}

@story
async def rights(rig, r, d, n):
    a = await rig.agent("--dir", d, "--volume", "rights:/v")
    k = rig.kernels
    calls = [f"revoke {randint(0, 2)} {randint(0, k - 1)} {k} {choice(['', f'/v/{n}', f'/tmp/{n}', 'file'])}" for _ in range(5)] + [f"blocked {randint(0, k - 1)} {choice([0, 50, 500])}", "call 425", "env", f"mkdir /tmp/{n}m", f"tmpfs /tmp/{n}m", f"put /tmp/{n}m/f 1", f"move {randint(0, k - 1)}", f"get /tmp/{n}m/f"]
    r["calls"] = [[c, await a.ask(c)] for c in calls]
    r["other"] = await rig.sure("exec", "--user", 77, "--", G, f"get /tmp/{n}m/f", f"put /tmp/{n}m/g 1", "raise 11")
    r["job"] = await a.end()
    put(f"{d}/plain", b"x")
    r["statuses"] = [[due, await rig.sure("exec", *args)] for due, args in [choice([(127, ["--", "/missing"]), (126, ["--dir", d, "--", "/job/plain"]), (125, ["--name", "", "--", G]), (125, ["--dir", d, "--dir", rig.work, "--", G])])]]


@story
async def overshoot(rig, r, d, n): r["job"] = await rig.sure("exec", "--memory", "8m", "--", G, "hog 40000000")

@story
async def old_size(rig, r, d, n):
    put(f"{d}/in", b"12345")
    with open(f"{d}/in", "rb") as f: c = await rig.start("exec", "--name", n, "--", G, "insize", f"-until /tmp/{n}", f"-rm /tmp/{n}", "insize", stdin=f)
    first = await c.line()
    c.slay(); await c.end()
    if not first: return "skip"
    await nap(3); put(f"{d}/in", b"678", "ab")
    await rig.sure("exec", "--", G, f"mkdir /tmp/{n}")
    await nap(2)
    r["meanwhile"] = await rig.sure("logs", n)
    with open(f"{d}/in", "rb") as f: r["attach"] = await rig.sure("attach", n, stdin=f)

@story
async def both_win(rig, r, d, n):
    if not rig.served or not await detach(rig, r, "--name", n, "--dir", d, "--", G, f"-until /tmp/{n}", f"-rm /tmp/{n}", "excl lock job", at="out"): return "skip"
    put(f"{d}/lock", b"host,", "xb")
    await rig.sure("exec", "--", G, f"mkdir /tmp/{n}"); await rig.sure("logs", "-f", n)
    r.update(attach=await rig.sure("attach", n, at="out"), files=[text(f"{d}/{f}") for f in os.listdir(d)])

@story
async def absent_folder(rig, r, d, n):
    """A folder's server is killed, the host changes what the job has cached, and only then does the job go on."""
    if not rig.served: return "skip"
    os.mkdir(f := f"{d}/a"); put(f"{f}/f", b"old,")
    at = "out" + n  # with a store of its own, and so a server of its own
    if not await detach(rig, r, "--name", n, "--dir", f, "--", G, "get f", "-app journal 1", "stat lock", f"-until /tmp/{n}", f"-rm /tmp/{n}", "get f", "excl lock job", "app journal 2", "exit 6", at=at): return
    end = now() + PATIENCE
    while (await rig.sure("logs", n))["out"].count("\n") < 2 and now() < end: await nap(0.5)
    servers = [p for p in os.listdir("/proc") if p.isdigit() and f"/{at}/store" in (text(f"/proc/{p}/environ") or "")]
    r["servers"] = len(servers); send(signal.SIGKILL, *map(int, servers))
    put(f"{f}/f", b"new,"); put(f"{f}/lock", b"host,", "xb")
    await nap(2.5); await rig.sure("exec", "--", G, f"mkdir /tmp/{n}")
    end = now() + PATIENCE
    while (jobs := await listed(rig, n)) and jobs[0]["state"] in ("running", "queued") and now() < end: await nap(1)
    r.update(jobs=jobs, meanwhile=await rig.sure("logs", n), attach=await rig.sure("attach", n, at=at))
    r["files"] = {name: text(f"{f}/{name}") for name in os.listdir(f)}

SEEDS = [("--chaos", seed, "--memory-model", model) for seed in (1, 2, 77) for model in ("sc", "rvwmo")]
async def seeded_run(rig, flags): return await rig.sure("exec", *flags, "--", G, "race 20000", "clock", "-nap 700", "race 10000", "clock")

@story
async def seeded(rig, r, d, n):
    r.update(calm=rig.calm[flags := choice(SEEDS)], kinds=len({c["out"] for c in rig.calm.values()}), job=await seeded_run(rig, flags))

@story
async def host_programs(rig, r, d, n):
    """Under `riscv64`, a guest and a program of the host's append to one file in turn."""
    put(f"{d}/p.py", b"import sys\nprint(open('log').read())\nopen('log', 'a').write('h%s,' % sys.argv[1])\nsys.exit(int(sys.argv[1]))\n")
    r.update(rounds=randint(1, 5), last=choice(["exit 5", "raise 11"]))
    r["job"] = await rig.sure("riscv64", G, *[c for i in range(r["rounds"]) for c in (f"-move {randint(0, rig.kernels - 1)}", f"-app log g{i}", f"start {sys.executable} p.py {i}", "get log", "-nap 200")], r["last"], at=rig.a_host(), cwd=d)
    r["log"] = text(f"{d}/log")

@story
async def shares(rig, r, d, n):
    """A job of one thread and one of twelve compute on one core, until they have done so much together."""
    core = randint(0, rig.kernels - 1)
    r["jobs"] = await asyncio.gather(*[rig.sure("exec", "--priority", 100, "--", G, f"share /dev/shm/{n} {core} {side} {threads} 13 10000") for side, threads in enumerate([1, 12])])

@story
async def nested(rig, r, d, n): r["job"] = await rig.sure("exec", "--", G, f"nest {rig.kernels}")

@story
async def lingering(rig, r, d, n):
    """A job's first process ends, and its child goes on printing and writing."""
    r["job"] = await rig.sure("exec", "--dir", d, "--", G, "-behind 9", f"-move {randint(0, rig.kernels - 1)}", f"-nap {choice([0, 300, 3000])}", "put late 1", "say last")
    r["late"] = text(f"{d}/late")


async def teller(rig, i, stop):
    """Lives through the whole scene. Each has a word in four places, which only it writes and all read; and all append to shared files."""
    via = i if i < 2 and not rig.served else None
    a = await rig.agent("--volume", "words:/v", *["--via", via] * (via is not None), at="out" if rig.served else "h0")
    places, count, pace = ["/v/w", "/tmp/w", "/dev/shm/w", "/root/w"], itertools.count(1), choice([0.01, 0.1, 0.3])
    while not stop.is_set():
        p, other = choice(places), randint(0, 3)
        call = choice([f"{choice(['put', 'put', 'store'])} {p}{i} {next(count):06}", f"{choice(['get', 'get', 'load'])} {p}{other}", f"get {p}{other}", f"app {p}log{int(now() / 15)} {i}.{next(count)}", f"get {p}log{int(now() / 15)}", "clock", f"move {randint(0, rig.kernels - 1)}" if via is None else "clock"])
        if call.startswith(("load", "store")) and call.split()[1] not in rig.words: continue
        sent, answer = now(), await a.ask(call)
        if call.startswith("put") and answer == "=": rig.words.add(f"{p}{i}")
        rig.write("call", who=i, via=via, call=call, answer=answer, sent=sent, got=now())
        if answer is None: break
        await nap(random.expovariate(1 / pace) if random.random() > 0.01 else 4)
    rig.write("teller", job=await a.end())
