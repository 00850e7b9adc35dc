#!/usr/bin/env python3
"""acts.py ROOKERY FOLDER ROUNDS [ACT...]: messages and commits for each act of FOLDER/acts, on a new chip of 20 kernels."""
import json, subprocess as sp, sys, tempfile
rookery, folder, *args = sys.argv[1:]
with tempfile.TemporaryDirectory() as temporary:
    state, rows = ["--state", temporary + "/chip"], {}
    def counters(): return json.loads(sp.check_output([rookery, "status", *state, "--json"]))["counters"]
    sp.run([rookery, "up", *state, "--image", "debian", "--kernels", "20", "--durability", "crash"], check=True, stdout=sp.DEVNULL)
    try:
        job = sp.Popen(["timeout", "100", rookery, "exec", *state, "--dir", folder, "--", "./acts", *args], stdin=sp.PIPE, stdout=sp.PIPE, text=True)
        for line in job.stdout:
            verb, word = line.split()
            if verb == "begin": name, before = word.split("-")[0], counters()
            else:
                after = counters()
                rows.setdefault(name, []).extend((after[c] - before[c]) / int(word) for c in ("messages", "commits"))
            job.stdin.write("\n"); job.stdin.flush()
    finally:
        sp.run([rookery, "down", *state], stdout=sp.DEVNULL)
print("act: messages and commits in a process, and in a thread")
for name, row in rows.items(): print(f"{name:16}", *(f"{x:7.1f}" for x in row))
