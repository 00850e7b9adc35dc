#!/usr/bin/env python3
"""Times commands in a live folder and in a volume, in turn.

usage: rows.py ROOKERY SCRATCH HOSTS ROUNDS ROW...

The rows are c++, grep, git, tar and cat. With HOSTS over 1, run it in a network namespace whose loopback has the delay.
$CXX_IMAGE has g++, and $GIT_IMAGE git. The tree is a part of Go's library.
"""
import os, shutil, statistics, subprocess, sys, tempfile, time

rookery, scratch, hosts, rounds, rows = sys.argv[1], sys.argv[2], int(sys.argv[3]), int(sys.argv[4]), sys.argv[5:]
os.chdir(top := tempfile.mkdtemp(dir=scratch))
os.mkdir("folder")
places = {"folder": ["--dir", "folder"], "volume": ["--volume", "ws:/work", "--cwd", "/work"]}


def host(script):
    return subprocess.run(["sh", "-ec", script], check=True, stdout=subprocess.PIPE, text=True).stdout


def job(place, script, *flags, image="GIT_IMAGE"):
    began = time.monotonic()
    said = subprocess.run([rookery, "exec", "--state", "h0", "--image", os.environ[image], *places[place], *flags, "--", "sh", "-ec", script],
                          check=True, stdout=subprocess.PIPE, stdin=subprocess.DEVNULL).stdout
    return time.monotonic() - began, said


def compare(*scripts, image="GIT_IMAGE"):
    """The first round only fills the caches."""
    times = {(name, place): [] for name, _ in scripts for place in places}
    for _ in range(rounds + 1):
        for name, script in scripts:
            results = {place: job(place, script, image=image) for place in places}
            assert results["folder"][1] == results["volume"][1], results
            for place, (seconds, _) in results.items():
                times[name, place].append(round(seconds, 2))
    for name, _ in scripts:
        folder, volume = (times[name, place][1:] for place in places)
        print(f"{name}: {statistics.median(folder) / statistics.median(volume):.2f} times; folder {folder}, volume {volume}; load {os.getloadavg()[0]:.0f}", flush=True)


servers = []
try:
    if hosts == 1:
        host(f"{rookery} up --state h0 --kernels 16")
    else:
        names = ", ".join(f'{{name = "h{i}", address = "127.0.0.1:{24000 + 100 * i}"}}' for i in range(hosts))
        open("chip.toml", "w").write(f'hosts = [{names}]\n[[cores]]\ntype = "big"\ncount = 12\n')
        for i in range(hosts):
            servers.append(subprocess.Popen([rookery, "host", "--state", f"h{i}", "--chip", "chip.toml", "--name", f"h{i}"], stdout=subprocess.DEVNULL))
            time.sleep(2)
        host(f"for i in $(seq 60); do {rookery} exec --state h0 --image $GIT_IMAGE true && exit; sleep 1; done; exit 1")
    host('mkdir in; tar cf in/tree.tar -C "$(go env GOROOT)/src" --mode=u+w crypto net go')
    print(host("tar tf in/tree.tar | wc -l").strip(), "names")
    for place in places:
        job(place, "cp /in/tree.tar .; mkdir tree; tar xf tree.tar -C tree", "--mount", "in:/in:ro")
    if "grep" in rows:
        compare(("an empty job", "true"), ("grep -r", "grep -r Rookery tree | wc -l"))
    if "git" in rows:
        for place in places:
            job(place, "cd tree; git init -qb main; git add -A; git -c user.name=a -c user.email=a@example.org commit -qm all")
        compare(("git status", "cd tree; git status --short"))
    if "tar" in rows:
        compare(("tar x", "mkdir new; tar xf tree.tar -C new"), ("rm -r", "rm -r new"))
    if "c++" in rows:
        for place in places:
            job(place, """cp -r /usr/include/c++/* include; cp -r /usr/include/riscv64-linux-gnu/c++/*/* include; i=0
                for h in vector map string sstream algorithm memory; do i=$((i+1)); printf '#include <%s>\\n#include <iostream>\\nvoid f%s() { std::cout << 1; }\\n' $h $i >$i.cc; done""",
                image="CXX_IMAGE")
        compare(("C++", "make -sB -j6 CXXFLAGS='-O1 -nostdinc++ -Iinclude' 1.o 2.o 3.o 4.o 5.o 6.o; cat ?.o | md5sum"), image="CXX_IMAGE")
    if "cat" in rows:
        for i in range(100_000):
            os.makedirs(f"folder/many/{i // 100}", exist_ok=True)
            with open(f"folder/many/{i // 100}/{i}", "w") as f:
                f.write(os.urandom(100).hex())
        script, began = "find many -type f | xargs cat | wc -c", time.monotonic()
        want = host("cd folder; " + script)
        print(f"cat of 100,000 files: Linux {time.monotonic() - began:.1f}", flush=True)
        for which in "first", "second":
            seconds, said = job("folder", script)
            assert said.decode() == want
            print(f"  {which} {seconds:.1f}; load {os.getloadavg()[0]:.0f}", flush=True)
finally:
    subprocess.run([rookery, "down", "--state", "h0"], stdout=subprocess.DEVNULL)
    for server in servers:
        server.terminate()
        server.wait()
    shutil.rmtree(top)
