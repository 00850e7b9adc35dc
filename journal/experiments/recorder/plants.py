"""Errors that are planted, one at a time, in a copy of a sound part of each real record. The judge must notice each, under the right promise."""
import copy

PLANTS = [  # story, promise, the place in its record, what is put there
    ("resumed", "P66", ["clients", -1, "sum"], "1:1"), ("resumed", "P88", ["after"], [{}]),
    ("logs", "P85", ["follows", 0, "out"], "~000\n"), ("logs", "P20", ["attach", "journal"], "0\n0\n"), ("logs", "P19", ["attach", "status"], 101),
    ("names", "P88", ["listed"], [{"id": 1}, {"id": 2}]), ("removed", "P56", ["remove", "status"], 125),
    ("copies", "P86", ["during", 0], "=5:5"), ("copies", "P86", ["back", "tree"], ""), ("copies", "P87", ["inner", "status"], 0),
    ("quota", "P91", ["past"], "=20000:1"), ("quota", "P56", ["busy", "status"], 0),
    ("users", "P78", ["file"], "=before,after,"), ("users", "P76", ["pries", 0], "="), ("users", "P77", ["admin", "status"], 0),
    ("published", "P49", ["talks", 0, "back"], "1:1"), ("published", "P81", ["talks", 2, "error"], None), ("published", "P80", ["bound"], ["00000000:0001"]),
    ("dialled", "P81", ["pings", 0, 1], None), ("dialled", "P49", ["calls"], 2), ("dialled", "P79", ["other", "out"], "=\n"),
    ("queued", "", ["jobs", 0, "status"], 1), ("shared_output", "P67", ["lines", 0, 2], 2), ("shared_input", "P38", ["rest"], "0:0"),
    ("folder", "P36", ["counts", 0], "=99"), ("folder", "P37", ["fresh", 1], "=0"), ("folder", "P20", ["apps", 0, 2], False), ("folder", "P70", ["ro", 0], "="),
    ("conflict", "P115", ["files", "f"], "first,"), ("rights", "P7", ["calls", 0, 1], "=1 1 1 0 1 13 1"), ("rights", "P8", ["calls", 5, 1], "=0 0"),
    ("backups", "P57", ["restored", "files", "out"], ""), ("backups", "P40", ["copy", "attach", "status"], 0), ("give_up", "P50", ["result"], None),
    ("absent_folder", "P117", ["meanwhile", "out"], "=old,\nE2\n=old,\n"), ("old_size", "P123", ["meanwhile", "out"], "=5\n=5\n"), ("seeded", "P120", ["job", "out"], "=80000 \n"),
    ("host_programs", "P121", ["log"], "g0,h0,h0,"), ("shares", "P122", ["jobs", 0, "out"], "=770\n"), ("drain", "P118", ["early", 0], "=began\n"), ("roll", "P119", ["others"], [3]),
    ("nested", "P124", ["job", "out"], "=91 0\n"), ("lingering", "P63", ["late"], None), ("down", "P56", ["listening"], ["0100007F:55F0"]), ("fault", "P14", ["whole"], False), ("crashes", "P14", ["found"], [["log", "panic:"]]),
]


def check(events, rules, calls):
    noticed, missed = 0, []
    def note(what, promise, verdicts):
        nonlocal noticed
        if any(not ok and (not promise or promise in promises.split()) for promises, ok, _ in verdicts): noticed += 1
        else: missed.append(what)
    for kind, promise, place, value in PLANTS:
        for e in events:
            if e["kind"] == kind and "exception" not in e and place[0] in e and (sound := list(rules[kind](e))) and all(ok for _, ok, _ in sound) and (not promise or any(promise in p.split() for p, _, _ in sound)):
                at = e = copy.deepcopy(e)
                for step in place[:-1]: at = at[step]
                if not at or at[place[-1]] == value: continue
                at[place[-1]] = value
                note((kind, place), promise, rules[kind](e))
                break
    some = [e for e in events if e["kind"] == "call" and e["answer"]][:600]
    for promise, fits, spoil in [("P1", lambda e: e["call"][:3] == "get" and "log" not in e["call"] and e["answer"] > "=000099," and e["answer"][0] == "=", lambda a: "=000000,"),
                                 ("P6", lambda e: "log" in e["call"] and e["answer"].count(",") > 6, lambda a: "=" + a.partition(",")[2]),
                                 ("P22", lambda e: e["call"] == "clock", lambda a: "=1 1"), ("P9", lambda e: e["call"][:4] == "move", lambda a: "=999")]:
        if len(found := [e for e in some if fits(e)]) > 3:
            note(promise, promise, (v for _, v in calls([dict(e, answer=spoil(e["answer"])) if e is found[-1] else e for e in some])))
    return noticed, missed
