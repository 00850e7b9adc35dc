#!/usr/bin/env python3
"""The main job on a tree that changes: GCC's torture tests in git, in a live folder, beside the day, through faults.

    run.py ROOKERY ROOTFS QEMU WORK [KERNELS [SCALE]]

ROOTFS has gcc, git, make and ninja for riscv64, and QEMU is a static qemu-riscv64. It needs root and Debian's gcc-12-source.
SCALE is the part of the day that runs beside the builds. After each step every object must equal qemu-user's.
"""
import glob, hashlib, json, os, signal, subprocess, sys, threading, time

rookery, rootfs, qemu, work = map(os.path.abspath, sys.argv[1:5])
kernels, scale = (sys.argv[5:] + ["256", "1"][len(sys.argv[5:]):])[:2]
os.makedirs(work)
os.chdir(work)
os.environ["ROOKERY_HOME"] = work + "/store"
STATE = ["--state", work + "/chip"]
STEPS = [
    "git checkout -q first",
    "make -s -j64",
    "./generate >build.ninja; ninja -j64 >/dev/null",
    "git checkout -q second",
    "make -s -j64",
    "./generate >build.ninja; ninja -j64 >/dev/null; git status --short",
]


def sh(script):
    subprocess.run(["sh", "-ec", script], check=True)


def make_tree():
    sh("""mkdir tree; cd tree; git init -q; git config user.email t@t; git config user.name t; git commit -q --allow-empty -m empty; git tag empty
        tar xf /usr/src/gcc-12/gcc-12*.tar.xz --strip-components=4 --wildcards '*/gcc/testsuite/gcc.c-torture/*'
        ls execute/*.c | while read f; do grep -q 'dg-\\|include "\\|asm' $f || echo $f; done >sources
        printf '*.o\\n.ninja*\\nbuild.ninja\\n' >.gitignore
        printf 'CC = gcc -std=gnu89 -w -O2 -c\\nall: $(patsubst %%.c,%%.o,$(file <sources))\\n%%.o: %%.c\\n\\t$(CC) $< -o $@\\n' >Makefile
        printf '#!/bin/sh\\necho "rule cc"; echo " command = gcc -std=gnu89 -w -O1 -c \\\\$in -o \\\\$out"; sed "s/.*/build &.n.o: cc &/" sources\\n' >generate
        chmod +x generate
        while read f; do echo $f; done <sources | xargs -P16 -I{} sh -c 'riscv64-linux-gnu-gcc -std=gnu89 -w -O2 -c {} -o /dev/null 2>/dev/null && echo {}' | sort >kept; mv kept sources
        git add .; git commit -qm first; git tag first
        awk 'NR % 9 == 0' sources | xargs git rm -q; awk 'NR % 9' sources >kept; mv kept sources; git rm -q compile/2*
        awk 'NR % 3 == 0' sources | while read f; do echo 'int added_in_second = 2;' >>$f; done
        git commit -qam second; git tag second; git checkout -q empty; cd ..; cp -a tree peer""")


def objects(folder):
    return {os.path.relpath(f, folder): hashlib.sha256(open(f, "rb").read()).hexdigest() for f in glob.glob(folder + "/**/*.[co]", recursive=True)}


def under_qemu(script):
    magic = r":riscv64:M::\x7fELF\x02\x01\x01\x00\x00\x00\x00\x00\x00\x00\x00\x00\x02\x00\xf3\x00:\xff\xff\xff\xff\xff\xff\xff\x00\xff\xff\xff\xff\xff\xff\xff\xff\xfe\xff\xff\xff:"
    enter = """mount -t binfmt_misc none "$1/run"; printf %s "$3" >"$1/run/register"; mount --rbind /dev "$1/dev"; mount -t proc none "$1/proc"
        mount -t tmpfs none "$1/tmp"; mount --bind "$2" "$1/run"; unshare --root="$1" --wd=/run env -i PATH=/usr/bin sh -ec "$4" """
    return subprocess.run(["unshare", "--map-root-user", "--mount", "--pid", "--kill-child", "sh", "-ec", enter, "-", rootfs, work + "/peer", magic + qemu + ":PF", script],
                          check=True, stdout=subprocess.PIPE, text=True).stdout


def command(name, *args, **how):
    return subprocess.run([rookery, name, *STATE, *args], stdout=subprocess.PIPE, text=True, **{"check": True, **how}).stdout


def carry_the_day():
    global day
    while not done.is_set():
        day = subprocess.Popen([rookery, "bench", "day", *STATE, "--scale", scale, "--duration", "1h"], stdout=open("day.log", "a"), stderr=subprocess.STDOUT)
        day.wait()
        done.wait(2)


def kill_gateway():
    status = json.loads(command("status", "--json"))
    served = [k["id"] for k in status["kernels"] if k["id"] in gateways()]
    for kernel in served:
        instance = status["kernels"][kernel]["instance"]
        os.kill(next(i for i in status["instances"] + status.get("keepers", []) if i["id"] == instance)["pid"], signal.SIGKILL)
    return f"killed the instances of kernels {served}"


def gateways():
    for record in glob.glob("chip/folders/*-*-*-*"):  # a folder's record begins with its account
        known.add(int(os.path.basename(record).split("-")[0], 16) % int(kernels))
    assert known
    return known


def state_changes():
    return json.loads(command("status", "--json"))["counters"]["state_changes"]


def down_and_up():
    began = time.time()
    command("down")
    stopped = time.time()
    command("up")
    return f"down in {stopped - began:.1f} s, and up in {time.time() - stopped:.1f} s"


make_tree()
wanted = []
for step in STEPS:
    began = time.time()
    wanted.append((under_qemu(step), objects("peer")))
    print(f"qemu-user: {step}: {time.time() - began:.0f} s, {len(wanted[-1][1])} sources and objects", flush=True)
subprocess.run([rookery, "image", "import", "debian", rootfs], check=True)
command("up", "--image", "debian", "--kernels", kernels, "--least-moves", str(int(5000 * float(scale))))
done, day, known = threading.Event(), None, set()
threading.Thread(target=carry_the_day, daemon=True).start()
try:
    time.sleep(30 * float(scale))
    for i, step in enumerate(STEPS):
        began, changes = time.time(), state_changes()
        job = command("exec", "--detach", "--dir", "tree", "--", "sh", "-ec", step, stdin=subprocess.DEVNULL).strip()
        time.sleep(1 if "checkout" in step else 8)
        fault = down_and_up() if i in (2, 4) else kill_gateway()
        got = command("attach", job, stdin=subprocess.DEVNULL), objects("tree")
        rate = (state_changes() - changes) / (time.time() - began) / 1e6
        print(f"rookery: {step}: {time.time() - began:.0f} s, {rate:.2f} million changes a second, {fault}: {'equal' if got == wanted[i] else 'WRONG'}", flush=True)
        assert got == wanted[i]
    print(down_and_up())
finally:
    done.set()
    day and (day.kill(), day.wait())
    command("down", check=False)
