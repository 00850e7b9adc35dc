#!/usr/bin/env python3
"""profile.py PERF.DATA SECONDS HERTZ VIEW [PATTERN [LETTERS]]: where the cores went, in hundredths of a core.

parts: each sample once, by the first row of PARTS that its stack has. flat: by function. calls: system calls, by their callers.
tree: what is beneath the functions that match PATTERN. callers: what is above them.
"""
import collections, re, subprocess, sys

PARTS = [
    ("monitor", r"runtime\.sysmon"), ("collector", r"gcBgMark|bgsweep|bgscavenge|gcAssist|runCleanups"), ("scheduler", r"runtime\.(mcall|morestack|sigtramp)"),
    ("checkpoints", r"snapshot\.|syncChain|onOffer|onChunk|onPull|Store\.Rebase"), ("syncs", r"file\.sync"), ("rot", r"Kernel\.Vouch"),
    ("move out", r"handOff"), ("move in", r"receiveDelta"), ("translating", r"riscv/jit\.[^e]"), ("core", r"riscv\.(Core\.Run|Stint)"),
    ("quick", r"stepQuickly"), ("apply", r"Kernel\.Apply"), ("traps", r"Kernel\.enter"), ("kernel", r"Engine\.Work"),
    ("send", r"network\.write"), ("logs", r"wal\."), ("frames", r"network\.deliver"), ("read", r"network\.dispatch"), ("wait", r"Poller\."),
    ("replica", r"server\.loop"), ("give way", r"runner\.run"), ("guest", r"^\[unknown\]$"),
]
NOISE = re.compile(r"goexit|loop-fm|gowrap|Syscall6|entry_SYS|RawSys|syscall\.Syscall|do_syscall|x64_sys_call|rawio\.Call|rawConn|RawControl")


def samples(path):
    text = subprocess.run(["perf", "script", "-i", path, "-F", "comm,ip,sym", "--no-inline"], capture_output=True, text=True).stdout
    text = re.sub(r"rookery/internal/(kernel/|replication/|storage/)?|\[go\.shape.*\]|\.abi0|\(\*|\)", "", text)
    for block in text.split("\n\n"):
        head, *frames = block.strip().split("\n")
        if frames and not head.startswith("swapper"):
            names = [frame.strip().split(" ", 1)[-1] for frame in reversed(frames)]
            yield head.strip(), [name for name in names if not NOISE.search(name)] or ["(entry)"]


def short(name):
    return re.sub(r"^(instance|replica|kernel|runtime|syscalls|node|codec|riscv|__x64_sys)[._]", "", name)[-26:]


def part_of(program, stack):
    text = "\n".join(stack)
    return next((name for name, pattern in PARTS if re.search(pattern, text, re.M)), "other " + program[:7])


def tree(stacks, least, depth=0):
    below = collections.defaultdict(list)
    for stack in filter(None, stacks):
        below[stack[0]].append(stack[1:])
    rows = []
    for name, rest in sorted(below.items(), key=lambda item: -len(item[1])):
        if len(rest) < least:
            break
        while True:  # a function that only passes the work on is left out
            heirs = collections.Counter(stack[0] for stack in rest if stack).most_common(1)
            if not heirs or heirs[0][1] < 0.85 * len(rest) or depth == 0:
                break
            name, rest = heirs[0][0], [stack[1:] if stack and stack[0] == heirs[0][0] else [] for stack in rest]
        inner = tree(rest, least, depth + 1)
        rows.append(f"{short(name)} {len(rest) / unit:.0f}" + (f"({inner})" if inner else ""))
    return ",".join(rows)


path, seconds, hertz, view, pattern = (sys.argv[1:] + [""])[:5]
unit, taken = float(seconds) * float(hertz) / 100, list(samples(path))
if view == "parts":
    stacks = [[part_of(*sample)] for sample in taken]
elif view == "flat":
    stacks = [stack[-1:] for _, stack in taken]
elif view == "calls":
    stacks = [[name, next((up for up in reversed(stack[:at]) if re.match(r"(?!syscall|golang|os\.|internal)\w+\.", up)), "")]
              for _, stack in taken for at, name in enumerate(stack) if re.match("__x64_sys|asm_", name)]
else:
    found = [(stack, next((at for at, name in enumerate(stack) if re.search(pattern, name)), None)) for _, stack in taken]
    stacks = [stack[at:] if view == "tree" else stack[at::-1] for stack, at in found if at is not None]
least, most = unit / 2, int(sys.argv[6]) if len(sys.argv) > 6 else 1500
while len(text := tree(stacks, least)) > most:
    least *= 1.15
print(text)
