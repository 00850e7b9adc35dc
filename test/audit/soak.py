#!/usr/bin/env python3
"""Runs many jobs on one chip under faults, checks every answer, and fails if memory, disk, descriptors or latency grow. It needs no root."""
import argparse, collections, glob, itertools, json, os, random, shutil, signal, socket, statistics, subprocess, sys, tempfile, threading, time, zlib
from subprocess import DEVNULL, PIPE

flags = argparse.ArgumentParser(description=__doc__)
for name, usual, what in [("jobs", 100_000, ""), ("kernels", 8, ""), ("hosts", 1, "as processes, each with a store of its own"), ("clients", 8, "at once"),
                          ("samples", 20, "rows of the table"), ("calm", 5.0, "seconds between faults, on average; 0 for no faults"),
                          ("prune", 0.0, "the same for `image prune`")]:
    flags.add_argument("--" + name, type=type(usual), default=usual, help=f"{what} ({usual})")
opts = flags.parse_args()
HERE, WORK, PATIENCE = os.path.dirname(os.path.abspath(__file__)), tempfile.mkdtemp(prefix="soak-"), 180
ROOKERY = os.environ.get("ROOKERY", f"{WORK}/rookery")
numbers, latencies, failures, faults, over = itertools.count(), [], [], collections.Counter(), threading.Event()


class Site:
    """A host, or a machine outside the chip."""

    def __init__(self, name):
        self.name, self.state, self.store, self.server = name, f"{WORK}/{name}/state", f"{WORK}/{name}/store", None
        self.way = ["--state", self.state]
        os.mkdir(f"{WORK}/{name}", 0o700)
        with socket.create_server(("127.0.0.1", 0)) as s: self.address = f"127.0.0.1:{s.getsockname()[1]}"

    def start(self, verb, *args, stdin=DEVNULL, stdout=PIPE, stderr=PIPE):
        command = [ROOKERY, verb, *self.way * (verb != "image"), *map(str, args)]
        return subprocess.Popen(command, stdin=stdin, stdout=stdout, stderr=stderr, text=True, cwd=WORK, env=os.environ | {"ROOKERY_HOME": self.store})

    def ask(self, verb, *args): return finish(self.start(verb, *args))

    def serve(self):
        with open(f"{WORK}/{self.name}/host.log", "a") as log:
            self.server = self.start("host", "--chip", f"{WORK}/chip.toml", "--name", self.name, "--host-memory", "2g", stdout=log, stderr=log)


def finish(p, text=None):
    try: out, said = p.communicate(text, PATIENCE)
    finally: p.kill()
    if p.returncode: raise RuntimeError(f"{p.args[1:]} ended with {p.returncode}: {said}")
    return out


def put(path, data, mode=0o600):
    """Replaces a file, and returns what the guest prints for it."""
    with open(os.open(f"{path}.new", os.O_WRONLY | os.O_CREAT, mode), "wb") as f: f.write(data)
    os.rename(f"{path}.new", path)
    return f"{zlib.adler32(data[-64:] if mode & 0o100 else data)}\n"


def some_text(): return os.urandom(random.choice([100, 3000, 150_000]))


def expect(got, wanted):
    if got != wanted: raise RuntimeError(f"a job printed {got!r} for {wanted!r}")


class Client:
    """Each method named job_ runs one kind of job."""

    def __init__(self, number):
        self.home, self.site, self.volume, self.waiting = f"{WORK}/client{number}", sites[number % len(sites)], f"v{number}", []
        os.makedirs(f"{self.home}/tree")
        self.usual, self.sum = f"{self.home}/usual", put(f"{self.home}/usual", PROGRAM, 0o700)
        self.tree = {f"f{n}": put(f"{self.home}/tree/f{n}", some_text()) for n in range(50)}

    def job_plain(self, _): expect(self.site.ask("exec", self.usual, f"@/tmp/{self.volume}"), self.sum)

    def job_volume(self, n):
        expect(self.site.ask("exec", "--volume", f"{self.volume}:/v", self.usual, f"@/v/{n % 20}"), self.sum)

    def job_new_program(self, _):
        wanted = put(f"{self.home}/new", PROGRAM + os.urandom(64), 0o700)
        expect(self.site.ask("exec", f"{self.home}/new"), wanted)

    def job_edit(self, _):
        names = random.sample(sorted(self.tree), 4)
        self.tree[names[0]] = put(f"{self.home}/tree/{names[0]}", some_text())
        expect(self.site.ask("exec", "--dir", f"{self.home}/tree", self.usual, *names, "@out"), self.sum + "".join(map(self.tree.get, names)))

    def job_new_folder(self, n):
        os.mkdir(folder := f"{self.home}/{n}")
        wanted = self.sum + put(f"{folder}/a", os.urandom(5000)) + put(f"{folder}/b", b"%d comes again" % (n % 7))
        expect(self.site.ask("exec", "--dir", folder, self.usual, "a", "b", "@out"), wanted)
        shutil.rmtree(folder)

    def job_detached(self, _):
        wanted = put(f"{self.home}/new", PROGRAM + b"%d comes again" % random.randrange(7), 0o700)
        id = self.site.ask("exec", "--detach", f"{self.home}/new").strip()
        expect(random.choice(sites).ask("attach", id), wanted)

    def job_late(self, n):
        """It reads a program and a file long after the host has lost both, and the chip has freed much else."""
        wanted = put(f"{self.home}/new", PROGRAM + os.urandom(64), 0o700) + put(path := f"{self.home}/tree/late{n}", os.urandom(70_000))
        p = self.site.start("exec", "--dir", f"{self.home}/tree", f"{self.home}/new", f"late{n}", "-", stdin=PIPE)
        expect(p.stdout.readline() or finish(p), "waiting\n")
        os.remove(path)
        self.waiting.append((p, wanted))
        self.finish_late(1)

    def finish_late(self, left):
        while len(self.waiting) > left:
            p, wanted = self.waiting.pop(0)
            expect(finish(p, "\n"), wanted)

    def run(self):
        mix = {self.job_plain: 40, self.job_volume: 10, self.job_new_program: 10, self.job_edit: 25, self.job_new_folder: 10, self.job_detached: 4, self.job_late: 1}
        while (n := next(numbers)) < opts.jobs and not failures:
            job, began = random.choices(list(mix), mix.values())[0], time.monotonic()
            job(n)
            latencies.append(time.monotonic() - began)
        self.finish_late(0)


def await_whole():
    deadline = time.monotonic() + PATIENCE
    while time.monotonic() < deadline:
        out = hosts[0].start("status", "--json").communicate()[0]
        s = json.loads(out) if out else None
        if s and all(i["state"] == "up" for i in s["instances"] + s.get("keepers", [])): return len(s["instances"] + s.get("keepers", []))
        time.sleep(0.1)
    raise RuntimeError(f"the chip has not become whole: {out}")


def break_things():
    olds = {}
    while opts.calm and not over.wait(random.uniform(0, 2 * opts.calm)):
        count = await_whole()
        id, kind = random.randrange(count), random.choice(["kill", "kill all", "pause", "cut", "wipe", "old disk"] + ["kill host" if opts.hosts > 1 else "power"])
        def fault(*args): hosts[0].ask("fault", *args)
        if kind in ("pause", "cut"):
            fault(kind, id), time.sleep(random.uniform(0, 2.5)), fault(*{"pause": ["resume", id], "cut": ["heal"]}[kind])
        elif kind == "power":
            fault("power"), hosts[0].ask("up")
        elif kind == "kill host":
            host = random.choice(hosts[1:])
            host.server.kill(), host.server.wait(), host.serve()
        else:
            id = {"kill all": f"0-{count - 1}", "old disk": random.choice([0, count - 1])}.get(kind, id)
            fault("kill", id)
            for disk in glob.glob(f"{WORK}/*/state/instances/{id}") * (kind in ("wipe", "old disk")):
                os.rename(disk, aside := f"{WORK}/disk{sum(faults.values())}")
                if kind == "old disk": shutil.copytree(olds.get(id, aside), disk); aside, olds[id] = olds.get(id), aside
                if aside: shutil.rmtree(aside)
            fault("restart", id)
        faults[kind] += 1
    await_whole()


def prune():
    while opts.prune and not over.wait(random.uniform(0, 2 * opts.prune)):
        faults["prune"] += random.choice(sites).start("image", "prune").communicate()[1].startswith("rookery: freed")


def measure(since):
    row = collections.Counter(jobs=len(latencies))
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            words = open(f"/proc/{pid}/cmdline").read().split("\0")
            if not any(h.state in words for h in hosts) or words[1][0] != "_" and words[1] != "host": continue
            status = dict(line.split(":", 1) for line in open(f"/proc/{pid}/status"))
            row["memory MiB"] += int(status["RssAnon"].split()[0]) / 1024
            row["descriptors"] += len(os.listdir(f"/proc/{pid}/fd"))
            row["mappings"] += len(open(f"/proc/{pid}/maps").readlines())
        except (OSError, KeyError): pass
    for part in ("state", "store"):
        blocks = subprocess.run(["find", *[getattr(h, part) for h in hosts], "-name", "translations", "-prune", "-o", "-printf", "%k\n"], capture_output=True).stdout.split()
        row[f"{part} MiB"], row["files"] = sum(map(int, blocks)) / 1024, row["files"] + len(blocks)
    row["median ms"] = 1000 * statistics.median(latencies[since:] or [0])
    row["host load"] = os.getloadavg()[0]
    return row


def watch():
    """Each row has the medians of ten looks, since what is freed now and then rises and falls."""
    looks = []
    while not over.wait(0.05):
        if len(latencies) >= (len(looks) + 0.5) * opts.jobs / opts.samples / 10:
            looks.append(measure(looks[-1]["jobs"] if looks else 0))
            if len(looks) % 10 == 0:
                rows.append({name: statistics.median(look[name] for look in looks[-10:]) for name in SLACK})
                print(f"{len(latencies):>12}" + "".join(f"{value:>12.0f}" for value in rows[-1].values()), flush=True)


def spawn(work):
    def guarded():
        try: work()
        except Exception as e: failures.append(repr(e))
    thread = threading.Thread(target=guarded)
    thread.start()
    return thread


# The last quarter of the run may pass the second by a quarter, and by so much.
SLACK, rows = {"memory MiB": 20, "descriptors": 50, "mappings": 200, "state MiB": 20, "store MiB": 20, "files": 300, "median ms": 10, "host load": float("inf")}, []
if "ROOKERY" not in os.environ: subprocess.run(["go", "build", "-o", ROOKERY, "./cmd/rookery"], cwd=f"{HERE}/../..", check=True)
subprocess.run(["riscv64-linux-gnu-gcc", "-static", "-O2", "-s", f"{HERE}/soaker.c", "-o", f"{WORK}/soaker"], check=True)
PROGRAM = open(f"{WORK}/soaker", "rb").read()
hosts = [Site(f"h{n}") for n in range(opts.hosts)]
sites = hosts[:1]  # a client is refused on a host that is down
for number in (signal.SIGINT, signal.SIGTERM): signal.signal(number, lambda *_: failures.append("interrupted"))
try:
    if opts.hosts == 1:
        hosts[0].ask("up", "--kernels", opts.kernels, "--host-memory", "4g")
    else:
        put(f"{WORK}/chip.toml.key", os.urandom(32))
        put(f"{WORK}/chip.toml", (f'[[cores]]\ntype = "a"\ncount = {opts.kernels}\n' + "".join(f'[[hosts]]\nname = "{h.name}"\naddress = "{h.address}"\n' for h in hosts)).encode())
        sites.append(Site("outside"))
        sites[-1].way = ["--connect", ",".join(h.address for h in hosts), "--key", f"{WORK}/chip.toml.key"]
        for h in hosts: h.serve()
    await_whole()
    print("".join(f"{name:>12}" for name in ["jobs", *SLACK]))
    began, others = time.monotonic(), [spawn(work) for work in (break_things, prune, watch)]
    for thread in [spawn(Client(n).run) for n in range(opts.clients)]: thread.join()
    over.set()
    for thread in others: thread.join()
finally:
    over.set()
    hosts[0].start("down").communicate()
    for h in hosts: h.server and (h.server.terminate(), h.server.wait())

logged = [line for log in glob.glob(f"{WORK}/*/state/processes/*.log") + glob.glob(f"{WORK}/*/host.log") for line in open(log, errors="replace")]
failures += [line for line in logged if "cannot give file" in line or "panic" in line or "fatal error" in line or "not whole any more" in line][:5]
for name, slack in SLACK.items() if len(rows) >= 4 else []:
    quarter = len(rows) // 4
    early, late = (statistics.median(row[name] for row in some) for some in (rows[quarter:2 * quarter], rows[-quarter:]))
    if late > 1.25 * early + slack: failures.append(f"{name} has grown from {early:.0f} to {late:.0f}")
print(f"{len(latencies)} jobs in {time.monotonic() - began:.0f} s, with {dict(faults)}, and {sum('census has freed' in line for line in logged)} censuses unasked")
print("\n".join(failures + [f"FAILED: see {WORK}"]) if failures else "all answers were right, and nothing has grown")
if failures: sys.exit(1)
shutil.rmtree(WORK)
