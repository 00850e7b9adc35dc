"""judge.py RECORD...: holds records against the promises. Status 0: kept; 1: broken; 2: in doubt.
A rule yields (promises, whether they were kept, what was judged). `plants.py` has the errors that each rule must notice."""
import bisect, collections, json, sys, zlib

RULES = {}
def rule(f): RULES[f.__name__] = f; return f
def digest(b): return f"{len(b)}:{zlib.crc32(b)}"
def show(c): return f"`{' '.join(w for w in c['cmd'] if '/' not in w and '127.0.0.1:' not in w)[:90]}` at {c['at']}: status {c['status']}{' (stuck)' * bool(c.get('stuck'))}, out {c['out'][:120]!r}, err {c['err'][:300]!r}"
def gave(promises, c, status=0, out=None, says=""): return promises, not c.get("stuck") and c["status"] == status and out in (None, c["out"]) and says in c["err"], f"wanted status {status}{f' and {out[:60]!r}' if out else ''} of {show(c)}"
def refused(promises, c, says="rookery: "): return gave(promises + " P62", c, 125, says=says)
def same(promises, what, got, due): return promises, got == due, f"{what}: got {str(got)[:400]!r}, wanted {str(due)[:400]!r}"
def unsent(c): return c["status"] == 125 and not c["out"] and any(w in c["err"] for w in (" is down: ", "connection refused"))  # the chip was away before there was a job
def gone(promises, c): return promises, c["status"] == 0 or "there is no volume" in c["err"], show(c)


@rule
def resumed(r):
    *early, last = r["clients"]
    for c in r["clients"]: yield same("P18 P66", f"output of {show(c)}", c["sum"], c["prefix"])
    finished = [c for c in r["clients"] if c["status"] == 7]
    yield "P17 P19 P66", bool(finished) or any(c.get("killed") and c["sum"] == r["given"] for c in early), f"no client got the status: {show(last)}"
    for c in finished: yield same("P18 P19 P66", "the whole output", c["sum"], r["given"])
    for c in early:
        if not c.get("killed") and c["status"] != 7: yield refused("P65", c)
    if finished: yield same("P19 P88", "jobs after collection", r["after"], [])

@rule
def logs(r):
    yield gave("P19", r["start"])
    if "attach" not in r: return
    out, err = ("".join(f"~{i:03}\n" for i in range(r["lines"]) if (i % 5 == 4) == e) for e in (False, True))
    journal = "".join(f"{i}\n" for i in range(r["lines"]))
    def own(c): return dict(c, err="".join(l for l in c["err"].splitlines(True) if not (l.startswith("rookery: this may have to wait") or l.startswith("rookery: ") and "waits for" in l and "folder" in l)))
    for c in map(own, r["looks"]):
        k = (c["out"] + c["err"]).count("\n")
        yield "P85 P50", c["status"] == 0 and out.startswith(c["out"].rpartition("\n")[0]) and err.startswith(c["err"].rpartition("\n")[0]) and c["err"].count("\n") == k // 5, f"no prefix of the output: {show(c)}"
    if not r["looks"][1]["status"]: yield "P85", len(r["looks"][0]["out"].split("\n")) <= len(r["looks"][1]["out"].split("\n")), "a later `logs` gave less"
    for c in map(own, r["follows"]):
        yield gave("P85 P50", c, 0, out, err)
        if r["start"]["at"] != "out" and not c["status"]: yield same("P85", "the folder when `logs -f` ended", c["journal"], journal)
    if any(not c["status"] for c in r["follows"]): yield same("P85 P19 P104", "jobs after `logs -f`", [j["status"] for j in r["listed"]], [r["exit"]])
    yield gave("P18 P19 P88 P113", r["attach"], r["exit"], out)
    yield same("P18", "stderr", "".join(l for l in r["attach"]["err"].splitlines(True) if l[0] == "~"), err)
    yield same("P20", "the folder after attach", [r["attach"]["journal"], r["attach"]["names"]], [journal, ["journal"]])

@rule
def names(r):
    won = [c for c in r["racers"] if c["status"] == 0]
    yield "P88 P18", len(won) <= len(r["listed"]) <= 1, f"{len(won)} won a name, and these are listed: {r['listed']}"
    for c in won: yield same("P88", "the winner", [str(j["id"]) for j in r["listed"]], c["out"].split())
    for c in r["racers"]:
        if c["status"] and not c.get("killed") and not unsent(c): yield refused("P88", c, "is called"); yield "P88", bool(r["listed"]), f"a name was refused that no job has: {show(c)}"
    if "attach" in r: yield gave("P88 P64", r["attach"])
    yield gave("P88", r["again"], 0, "=again\n")
    yield same("P88", "jobs left", r["after"], [])

@rule
def removed(r):
    how = r["how"]
    if not r["first"] or how == "interrupt" and "rookery attach" in r["client"]["err"]: return  # a client whose Ctrl-C gets no answer leaves, and names the job
    p = "P64" if how in ("rm", "discard") else "P27"
    if "kill" in r: yield gave(p, r["kill"])
    yield same(p, f"processes after {how}", r["left"], [])
    if how in ("rm", "discard"): yield same(p, f"jobs after {how}", r["listed"], [])
    if how == "interrupt": yield gave(p, r.get("attach", r["client"]), 130)
    if how in ("kill", "timeout"): yield gave(p, r["attach"], 124 if how == "timeout" else 143) if "attach" in r else (p, False, f"no results after {how}")
    yield gone("P56 P64", r["remove"])

@rule
def copies(r):
    yield gave("P14 P17", r["job"])
    if "who" not in r: return
    yield gave("P86 P50", r["in"])
    if r["in"]["status"]: return
    yield same("P86", "the tree that was copied in", r["seen"], "=" + r["given"])
    yield gave("P87 P50", r["entered"], 9)
    if r["entered"]["status"] == 9: yield same("P87 P68", "what `--in` saw", r["entered"]["out"].partition(" ")[2], f"{r['who'].partition(' ')[2]}\n={r['given']}\n")
    yield gave("P86 P50", r["back"])
    if not r["back"]["status"]: yield same("P86", "the tree that was copied out", r["back"]["tree"], r["given"])
    seen = [r["old"], *r["during"], r["then"]]
    yield "P86", set(seen) <= {r["old"], "=" + r["new"]} and seen == sorted(seen, key=lambda s: s != r["old"]), f"a file that cp replaces by {r['new']}: {seen}"
    if not r["over"].get("killed"): yield gave("P86 P50", r["over"])
    if r["over"]["status"] == 0: yield same("P86", "the copy", [r["then"], (r["mode"] or "")[:7]], ["=" + r["new"], "=100755"])
    yield refused("P86", r["special"])
    yield "P87", not r["inner"].get("stuck") and r["inner"]["status"] in (143, 137), f"`--in` did not end with its job: {show(r['inner'])}"
    yield gone("P56", r["remove"])

@rule
def quota(r):
    yield gave("P91", r["create"])
    for c in r["jobs"]: yield gave("P14 P17", c)
    if r["create"]["status"] or any(c["status"] for c in r["jobs"]): return
    for call, answer in r["calls"]: yield "P91 P46", answer[0] == "=" or answer in ("E2", "E28") or call[:4] == "move" and answer == "E11", f"{call}: {answer}"
    held = sum(max(1, -(-int(f.split(",")[3].split(":")[0]) // 4096)) * 4096 for f in r["tree"][1:].split())
    yield "P91", held <= r["quota"], f"{held} bytes in a quota of {r['quota']}"
    yield refused("P56", r["busy"])
    yield gave("P91", r["other"], 0, "=E2 \n")
    yield gave("P46 P54", r["ro"], 0, f"E1\nE30\n{r['tree']}\n")
    for v in r["volumes"]: yield "P91 P104", v["quota_bytes"] == r["quota"] and v["jobs"] == 3 and held <= v["used_bytes"] <= held + 4096, f"listed as {v}, and holds {held}"
    yield same("P91", "an emptied volume is filled, and overfilled", [r["refill"][0], r["past"]], ["=", "E28"])
    yield gave("P56", r["racer"])
    lines = r["racer"]["out"].split("\n")
    if not r["racer"]["status"]: yield "P56", lines[0] == lines[1], f"a volume was removed under a job: {lines}"
    yield gone("P56", r["last"])
    if gone("", r["last"])[1]: yield gave("P91 P46", r["fresh"], 0, "=\n")

@rule
def users(r):
    yield gave("P77", r["add"])
    if "boss" in r: yield gave("P76 P14", r["boss"])
    if "pries" not in r: return
    for p, answer in zip(["P76", "P73", "P73 P31", "P73 P30"], r["pries"]): yield p, answer in ("E1", "E13"), f"a user's job reached for another's: {r['pries']}"
    for c in r["denied"]: yield refused("P76", c)
    yield refused("P77", r["admin"])
    yield "P78 P56", any(c["status"] == 0 for c in r["revokes"]), show(r["revokes"][0])
    if all(c["status"] for c in r["revokes"]): return
    yield same("P78", "what a revoked key did", [r["after"], r["file"]], [None, "=before,"])
    for c in "client", "anew", "old_key": yield refused("P78 P31", r[c])
    yield same("P78", "the user's job", [j["state"] for j in r["listed"]], ["running"])
    yield gave("P78", r["readd"])
    if not r["readd"]["status"]: yield gave("P78", r["new_key"])

@rule
def published(r):
    if "talks" not in r: return
    yield same("P80", "listeners", [a[:-5] for a in r["bound"]], ["0100007F"])
    for t in r["talks"] + [r["reopened"]]:
        yield same("P49", "echoed bytes", t.get("back"), t.get("prefix"))
        yield same("P81", "a lost gateway", t.get("error"), "ConnectionResetError") if t["slain"] else same("P49 P80", "a whole echo", [t.get("back"), t.get("error")], [t.get("given"), None])
    yield gave("P27", r["kill"])
    yield gave("P27 P19", r["attach"], 143)

@rule
def dialled(r):
    yield gave("P49 P81", r.get("job") or r["start"], 0, "=" + "".join(f"{i:05}{i:05} " for i in range(1, r["rounds"] + 1)) + "\n")
    yield gave("P79", r["other"], 0, "E111\n")
    if "job" not in r: return
    yield same("P49", "connections", r["calls"], 1)
    yield same("P81 P20", "what the server saw in the folder", [p for p in r["pings"] if p[0] != p[1]], [])
    yield same("P81 P49", "the last bytes", r.get("rest", r.get("error")), digest(b"".join(b"%0999d\n" % i for i in range(r["tail"]))))

@rule
def queued(r):
    for c in r["jobs"]: yield gave(*dict(plain=("P48 P90", c, 0, f"={pow(6364136223846793005, 30000000, 1 << 64)}\n"), timeout=("P27 P89", c, 124), hog=("P27 P116", c, 137, "", "memory"), pids=("P27", c, 137, "=3\n"))[c["how"]])

@rule
def shared_output(r):
    for c in r["jobs"]: yield gave("P17", c)
    yield same("P67 P38", "split writes", [l for l in r["lines"] if l[1:] != [r["size"], 1]], [])
    for who in "abc": yield same("P67 P18", "writes", [l[0] for l in r["lines"] if l[0][:1] == who], [f"{who}{i:05}" for i in range(r["count"])])

@rule
def shared_input(r):
    for c in r["jobs"]: yield gave("P17", c); yield same("P38 P18", "input", c["sum"], c["due"])
    yield same("P38", "input that was left", r["rest"], r["due"])

@rule
def folder(r):
    if any(c["status"] for c in r["jobs"]):
        yield from (gave("P36 P24 P17", c) for c in r["jobs"] if not unsent(c))
        return
    yield same("P70 P37", "the host's tree", r["seen"], "=" + r["given"])
    yield same("P70", "changes under :ro", r["ro"], ["E30"] * 3)
    yield same("P36 P37", "a counter under a lock", sorted(r["counts"]), sorted(f"={i}" for i in range(1, 19)))
    yield same("P20", "appends that were answered, and not on the host", [a for a in r["apps"] if a[1:] != ["=", True]], [])
    for who in "abh": yield same("P36 P20 P43", "appends", [w for w in r["log"].split(",") if w[:1] == who], [f"{who}{i}" for i in range(6)])
    yield same("P36", "winners of O_EXCL", sorted(w[0] for w in r["wins"] if w[2] == "="), list(range(6)))
    yield same("P37", "the host's changes, after input and signals", r["fresh"], ["=0", "=1", "=2", "=3"])
    yield same("P20 P70", "the job's tree", r["theirs"], "=" + r["ours"])
    yield "P70", all(m[0] == "=" for m in r["made"]) and all(s in r["ours"] for s in ("n,40750,", "n/a,100640,", "n/d/f0,100751,1234567890123456789,")), f"modes and times: {r['made']} {r['ours']}"
    yield same("P20 P24", "names", sorted(r["names"]), sorted("t log count note x0 x1 x2 x3 x4 x5".split()))

@rule
def conflict(r):
    yield gave("P19", r["start"])
    if "files" not in r: return
    yield gave("P115", r["follow"])
    if r["follow"]["status"]: return  # a job that runs only after attach sees the host's edit, and has no conflict
    both = "f.rookery-host" in r["files"] and r["edit"]  # an edit that the chip has not yet heard of is a conflict
    yield same("P115 P24 P20", "the folder", sorted(r["files"].items()), sorted({"f": "the-job," + "," * (r["edit"] and not both), "done": "".join(f"{i}\n" for i in range(20)), **({"f.rookery-host": "the host,"} if both else {})}.items()))
    if "is not the id" not in (c := r.get("second", r["first"]))["err"] or "second" not in r: yield gave("P115 P24", c, 125 * both, says="f.rookery-host" * both)

@rule
def rights(r):
    yield gave("P14 P17", r["job"])
    for call, answer in r["calls"] * (r["job"]["status"] == 0):
        w = call.split()
        if w[0] == "revoke": yield same("P7 P58" + " P114" * (w[1] == "0"), call, answer, f"=1 1 0 {128 * (w[1] == '0')} 1 13 1")
        elif w[0] != "move": p, due = dict(blocked=("P8", "=128 1"), call=("P29", "E38"), env=("P68", "=PATH=/usr/bin:/bin HOME=/root "), get=("P54", "=1,")).get(w[0], ("P54", "=")); yield same(p, call, answer.replace("TMPDIR=/tmp.job ", ""), due)
    yield gave("P54 P68 P18", r["other"], 139, "E2\nE13\n")
    for due, c in r["statuses"]: yield gave("P62" + " P110" * (due == 125), c, due, "", "rookery: ")

@rule
def overshoot(r): yield gave("P27", r["job"], 137, says="--memory")
@rule
def old_size(r):
    yield "P38 P123", r["meanwhile"]["out"] in ("=5\n", "=5\n=8\n"), f"an old size with no client: {show(r['meanwhile'])}"
    yield gave("P38 P123", r["attach"], 0, "=5\n=8\n")
@rule
def both_win(r):
    yield same("P36", "O_EXCL of a name that the host had made, while the job had no client", r["attach"]["out"], "E17\n")
    yield "P24", "host," in r["files"] and (r["attach"]["status"] == 125 or r["attach"]["out"] == "E17\n"), f"the host's file was lost or not named: {show(r['attach'])}"

@rule
def absent_folder(r):
    yield gave("P19", r["start"])
    if "files" not in r: return
    yield "P117", r["servers"] > 0, "no background server outlived `exec --connect --detach`"
    yield same("P115 P117", "the job, with no server", [(j["state"], j.get("waits_for")) for j in r["jobs"]], [("blocked", "folder")])
    yield gave("P115 P117", r["meanwhile"], 0, "=old,\nE2\n")
    yield gave("P115 P117 P36 P37", r["attach"], 6, "=old,\nE2\n=new,\nE17\n=\n")
    yield same("P117 P20 P24", "the folder", sorted(r["files"].items()), [("f", "new,"), ("journal", "1,2,"), ("lock", "host,")])

@rule
def seeded(r):
    yield "P120", r["kinds"] == 6 and r["calm"]["out"].startswith("=80000 ") and "\n=120000 " in r["calm"]["out"], f"seeds do not differ, or an atomic sum is wrong: {show(r['calm'])}"
    yield gave("P120", r["job"], 0, None if "may not repeat" in r["job"]["err"] else r["calm"]["out"])

@rule
def host_programs(r):
    log = out = ""
    for i in range(r["rounds"]): log += f"g{i},"; out += f"{log}\n={i << 8}\n"; log += f"h{i},"; out += f"={log}\n"
    yield gave("P121 P83 P84", r["job"], 5 if r["last"] == "exit 5" else -11, out)
    yield same("P121 P20", "what the guest and the host's program appended", r["log"], log)

@rule
def shares(r):
    for c in r["jobs"]: yield gave("P122", c)
    if not any(c["status"] for c in r["jobs"]):
        one, many = (int(c["out"][1:]) for c in r["jobs"])
        yield "P122", one < 2 * many and many < 2 * one, f"one thread did {one}, and another job's twelve {many}"

@rule
def nested(r): yield gave("P124", r["job"], 0, "=7 0\n")
@rule
def lingering(r): yield gave("P63", r["job"], 9, "=\n=last\n"); yield same("P63 P20", "the child's file", r["late"], "1,")

@rule
def drain(r):
    yield same("P118", "what `drain` said, whether it lasted, and what new jobs printed meanwhile", [r["first"], r["lasted"], r["early"]], ["draining", True, [""] * 3])
    for c in r["late"]: yield gave("P118", c, 0, "=began\n=\n")
    yield same("P118 P18", "jobs that waited for a drain", sorted(r["marks"]["out"][1:].split(",")), ["\n", "0", "1", "2"])

@rule
def roll(r):
    for c in r["upgrades"]: yield gave("P119", c)
    yield same("P119", "instances of another version", r["others"], [])

@rule
def teller(r): yield gave("P2 P14 P17", r["job"])
@rule
def reread(r): yield gave("P14", r["job"])
@rule
def up(r): yield gave("P2 P14", r["r"])
@rule
def down(r): yield gave("P102", r["r"]); yield same("P56 P102", "ports after down", r["listening"], [])
@rule
def prune(r): yield gave("P51 P52", r["r"])
@rule
def status(r): yield "P23", not r["stuck"], f"status gave no answer during {r['fault']}"
@rule
def fault(r): yield "P14" + " P16" * (r["name"] in ("lose-host", "wipe-host")), r["whole"], f"not whole after {r['name']}: {str(r['last'])[:300]}"
@rule
def crashes(r): yield same("P14 P30", "crashes", r["found"], [])
@rule
def unfinished(r): yield "P14", False, f"the story {r['story']} never ended; it has {list(r)}"

def kept(r, p, got):
    yield gave(p, got["files"], 0, r["before"]["out"])
    yield same(p + " P46", "volumes", [(v["name"], v["quota_bytes"]) for v in got["volumes"] or []], [(v["name"], v["quota_bytes"]) for v in r["volumes"]])
    if "attach" in got: yield gave(p, got["attach"], 3, "=kept\n")

@rule
def backups(r):
    yield gave("P92", r["made"], 0, "")
    yield gave("P98", r["export"])
    yield from kept(r, "P57 P98", r["restored"])
    if "copy" not in r: return
    yield from kept(r, "P40 P97", r["copy"])
    yield refused("P98", r["damaged"]); yield refused("P98", r["nothing"], "there is no chip")

@rule
def give_up(r):
    yield refused("P99", r["early"])
    yield refused("P69 P5", r["blocked"])
    yield gave("P50 P99 P100", r["give_up"])
    yield same("P50 P100", "the job's file, and whether the new chip is whole", [r["result"], r["whole"]], ["1,", True])
    yield from kept(r, "P50", dict(files=r["after"], volumes=r["volumes_after"]))


def calls(events):
    """The tellers' calls, held against each other and against the faults."""
    done, faults = [e for e in events if e["kind"] == "call" and e["answer"]], [e for e in events if e["kind"] == "fault"]
    paths = collections.defaultdict(lambda: ([], []))
    for e in done:
        verb, *w = e["call"].split()
        if verb == "move": yield e, ("P9", e["answer"] == f"={w[0]}" or e["answer"] == "E11" and e["got"] - e["sent"] > 7, f"{e['call']}: {e['answer']}")
        elif verb != "clock":
            yield e, ("P1", e["answer"][0] == "=" or verb == "get" and e["answer"] == "E2", f"{e['call']}: {e['answer']}")
            paths[w[0]][verb in ("get", "load")].append(dict(e, value=w[1] if w[1:] else e["answer"][1:] * (e["answer"][0] == "=")))
    lost = {e["call"].split()[-1] for e in events if e["kind"] == "call" and not e["answer"]}
    def through(a, b): return "".join({p for f in faults if a < f["sent"] and f["healed"] < b for p in [{"kill-all": " P2", "down": " P2", "roll": " P119", "roll-killed": " P119", "kill-hosts": " P2", "wipe": " P3", "wipe-host": " P3", "power": " P4", "kill-two": " P47", "lose-host": " P16"}.get(f["name"], "")]})
    for path, (writes, reads) in paths.items():
        p = "P1" + " P46" * path.startswith("/v/")
        for e in reads:
            before, begun = [w for w in writes + reads if w["got"] < e["sent"]], {w["value"] for w in writes if w["sent"] < e["got"]} | lost
            items, since = e["value"].split(",")[:-1], through(max([w["got"] for w in writes if w["got"] < e["sent"]], default=e["got"]), e["got"])
            if "log" in path:
                ok = len(set(items)) == len(items) and set(items) <= begun and all(e["value"].startswith(w["value"]) if w["call"][:3] == "get" else w["value"] in items for w in before)
                yield e, (p + " P6" + through(min([w["got"] for w in before], default=e["got"]), e["got"]), ok, f"{e['call']} lacks or repeats an append: ...{e['value'][-80:]}")
            else:
                least = max([w["value"].strip(",") for w in before], default="")
                yield e, (p + since, e["value"].strip(",") >= least and set(items) <= begun, f"{e['call']} gave {e['answer']} after {least} was confirmed")
    clocks = [(e, [int(x) for x in e["answer"][1:].split()]) for e in done if e["call"] == "clock"]
    for e, t in clocks: yield e, ("P22", all(u[0] <= t[0] and u[1] <= t[1] for o, u in clocks if o["got"] < e["sent"]), f"a clock went back to {t}")
    for f in faults:
        if f["name"] in ("cut", "mute") and f["long"] > 2.5 and "began" in f:
            for via in {e["via"] for e in done} & set(map(int, f["few"].split(","))):
                bad = [e for e in done if e["via"] == via and e["call"].split()[0] in ("put", "app") and f["began"] + 2 < e["sent"] and e["got"] < f["began"] + f["long"]]
                yield f, ("P11", not bad, f"a minority answered: {bad[:1]}")
        if f["name"] in ("pause", "pause-keeper", "stay-dead", "link", "pause-host", "cut-host", "kill-host", "lose-host", "kill-two") and f["long"] >= 9 and "began" in f:
            yield f, ("P13" + " P47" * (f["name"] == "kill-two"), any(f["began"] + 1 < e["sent"] and e["got"] < f["began"] + f["long"] for e in done), f"no call was answered during {f['name']}")


def verdicts(events):
    for e in events:
        if e["kind"] in RULES and "exception" not in e:
            for verdict in RULES[e["kind"]](e): yield e, verdict
    yield from calls(events)


def main(paths):
    import plants
    judged, broken, doubts, planted = collections.Counter(), collections.Counter(), [], 0
    for path in paths:
        events, told = [json.loads(l) for l in open(path)], set()
        doubts += [f"{path}: {e['exception']}" for e in events if "exception" in e] + [f"{path} has no end"] * (events[-1]["kind"] != "end")
        for e, (promises, ok, what) in verdicts(events):
            judged.update(promises.split())
            if ok: continue
            broken.update(promises.split())
            t0, t1 = (e.get("r") or e.get("job") or e if "sent" not in e else e).get("sent", 0), (e.get("r") or e.get("job") or e if "got" not in e else e).get("got", 0)
            if id(e) not in told: print(f"BROKEN {promises} in {path.split('/')[-2]} {e['kind']} {e.get('n', '')} under {[f['name'] for f in events if f['kind'] == 'fault' and f['sent'] < t1 and f['got'] > t0][:6]}: {what}")
            told.add(id(e))
        count, missed = plants.check(events, RULES, calls)
        planted += count; doubts += [f"{path}: a planted error was missed: {m}" for m in missed]
    print(" ".join(f"{p}:{judged[p]}" + f"(BROKEN {broken[p]})" * (p in broken) for p in sorted(judged, key=lambda p: int(p[1:]))))
    for d in doubts: print("DOUBT", d)
    print(f"BUG: broken: {' '.join(broken)}" if broken else "could not judge" if doubts else f"ok: {len(judged)} promises kept", f"({planted} planted errors noticed)")
    return 1 if broken else 2 if doubts else 0


if __name__ == "__main__":
    try: sys.exit(main(sys.argv[1:]))
    except Exception: import traceback; traceback.print_exc(); sys.exit(2)
