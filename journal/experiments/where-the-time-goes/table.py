#!/usr/bin/env python3
"""table.py DIR [BATCH...] prints where the time of each batch went, from what `build`'s binary has left in DIR. -v lists the critical path.
Batch 0 of workday is its warm-up, with no day."""
import bisect, collections, glob, re, sys

Counter = collections.Counter
verbose = '-v' in sys.argv
directory, *chosen = [a for a in sys.argv[1:] if a != '-v']
CHILDREN = {'wait4', 'waitid', 'read', 'pselect6', 'ppoll', 'rt_sigsuspend', 'clone', 'clone3'}
FILES = {'openat', 'close', 'unlinkat', 'renameat2', 'newfstatat', 'fchmodat', 'faccessat', 'faccessat2', 'symlinkat', 'readlinkat', 'getdents64', 'dup3'}
READY = ['computing', 'behind the day', 'turn', 'core']
# The first pattern that a stack matches names its part.
PARTS = [(name, re.compile(pattern)) for name, pattern in [
    ('guest code', r'^\?;'), ('checkpoints', r'Engine\.(save|writePiece)|snapshot\.'), ('disk', r'k:(ext4|xfs|btrfs|jbd2|blk_|shmem_file_write)|k:.*(fsync|pwrite)|wal\.'),
    ('kernel', r'kernel\.Kernel\.'), ('sending', r'k:.*(sendto|recvfrom|sendmsg|recvmsg|unix_|sock_)'), ('sleeping and waking', r'k:.*(epoll|schedule|futex|timerfd|sched_)'),
    ('collector', r'runtime\.(gc|bgsweep|bgscav)'), ('replica', r'replica\.|instance\.'), ('other', '')]]


class Thread:
    def __init__(self):
        self.spells, self.programs, self.children = [], [], []

    def tree(self):
        yield self
        for c in self.children:
            yield from c.tree()

    def program(self, at=float('inf')):
        return ([p for p in self.programs if p[0] <= at] or self.programs)[-1][2]

    def name(self, at=float('inf')):
        return (self.program(at) or ['?'])[0].split('/')[-1]


threads = collections.defaultdict(Thread)
for path in glob.glob(directory + '/threads.*'):
    for w in map(str.split, open(path, errors='replace')):
        t, kernel, at = threads[int(w[1])], int(w[2]), int(w[3]) / 1e6
        if w[0] == 'P':
            t.programs.append((at, int(w[4]), w[5:]))
        elif w[0] == 'R':
            t.spells.append((at, int(w[4]) / 1e6, kernel, None, [int(v) / 1e6 for v in w[5:]]))
        else:
            t.spells.append((at, int(w[4]) / 1e6, kernel, w[5], int(w[6])))
threads = {tid: t for tid, t in threads.items() if t.spells and t.programs}
for t in threads.values():
    t.spells.sort(key=lambda s: s[:2])
    t.programs.sort()
    t.began, t.ended = t.spells[0][0], t.spells[-1][1]
    moves = [(a[1], b[0], b[2], 'moving', -1) for a, b in zip(t.spells, t.spells[1:]) if a[2] != b[2] and b[0] > a[1]]
    t.spells = sorted(t.spells + moves, key=lambda s: s[:2])
    if t.programs[0][1] in threads:
        threads[t.programs[0][1]].children.append(t)
batches = sorted((t for t in threads.values() if t.programs[0][2] == ['sh', 'build.sh'] and t.programs[0][1] not in threads), key=lambda t: t.began)


def charge(sums, spell, since, until, gateway):
    """Adds the part of a spell that lies between two times."""
    began, ended, kernel, call, detail = spell
    length = min(ended, until) - max(began, since)
    if length <= 0:
        return
    if call is None:
        for name, part in zip(READY, detail):
            sums[name] += part * length / (ended - began)
    elif call in CHILDREN:
        sums['child or pipe'] += length
    elif call in ('moving', 'placement'):
        sums['placement'] += length
    elif detail == gateway or detail < 0 and call in FILES:
        sums['folder'] += length
    else:
        sums['another kernel'] += length


def walk(t, since, until, gateway, steps):
    """Follows the critical path back: a wait for children belongs to the one whose end came last within it."""
    children = sorted(t.children, key=lambda c: c.ended)
    ends = [c.ended for c in children]
    for spell in reversed(t.spells):
        while spell[0] < until > since:
            i = bisect.bisect_right(ends, min(spell[1], until))
            child = children[i - 1] if spell[3] in CHILDREN and i and ends[i - 1] > max(spell[0], since) else None
            sums, start = Counter(), child.ended if child else max(spell[0], since)
            charge(sums, spell, start, until, gateway)
            if spell[3] and not child and spell[3] in CHILDREN:  # a pipe, or a child that has yet to exec
                sums = Counter({'child or pipe': sum(sums.values())})
            steps.append((start, t, spell, sums))
            until = start
            if child:
                walk(child, max(child.began, since), child.ended, gateway, steps)
                until = child.began - 1e-6


def shares(sums, unit='s', scale=1, most=12):
    return ', '.join(f'{k} {v * scale:.1f}' for k, v in sums.most_common(most) if v * scale >= 0.05) + ' ' + unit


def percentiles(times):
    times = sorted(times)
    return ' / '.join(f'{times[max(0, -(-len(times) * p // 100) - 1)]:.1f}' for p in (50, 90, 100)) + f' ({len(times)})' if times else '-'


def host(since, until):
    """The cores that each part took, on average."""
    path = max((p for p in glob.glob(directory + '/host.*') if int(p.split('.')[-1]) / 1e6 <= since), default=None)
    lines = [line.split() for line in open(path)] if path else []
    cores = [[int(v) for v in w[1:]] for w in lines if w[0] == 'C' and since <= int(w[1]) / 1e6 <= until]
    if len(cores) < 2:
        return
    first, last = cores[0], cores[-1]
    length, parts, roles = (last[0] - first[0]) / 1e6, Counter(), Counter()
    for w in lines:
        if w[0] == 'S' and first[0] < int(w[1]) <= last[0] and w[3] != 'idle':
            roles[w[3]] += int(w[2])
            parts[next(name for name, pattern in PARTS if pattern.search(''.join(w[4:]))) if w[3] in ('instance', 'keeper') else 'other programs'] += int(w[2])
    idle, disk, stolen = [(b - a) / 100 / length for a, b in zip(first[2:], last[2:])]
    busy = first[1] - idle - disk - stolen
    print(f'  cores: {busy:.1f} busy, {idle:.1f} idle, {disk:.1f} idle for the disk, {stolen:.1f} stolen')
    for sums in parts, roles:
        print('   ', shares(sums, 'cores', busy / max(sum(sums.values()), 1)))
    print('    idle, in steps:', ' '.join(f'{(b[2] + b[3] - a[2] - a[3]) * 1e4 / (b[0] - a[0]):.0f}' for a, b in zip(cores[::2], cores[2::2])))
    return first[1], busy


for number, root in enumerate(batches):
    if chosen and str(number) not in chosen:
        continue
    zero, everyone = root.began, list(root.tree())
    gateway = Counter(s[4] for t in everyone for s in t.spells if s[3] == 'openat' and s[4] >= 0).most_common(1)[0][0]
    phases = collections.defaultdict(list)
    for build in root.children:
        own = list(build.tree())
        makes = sorted((p[0], p[2]) for t in own for p in t.programs if p[2][:1] == ['make'])
        if not makes:
            continue
        phases['start'].append(min(p[0] for t in own for p in t.programs if p[2] != ['sh', 'build.sh']))
        if any('./configure' in p[2] for t in own for p in t.programs):
            phases['configure'].append(makes[0][0])
            phases['tests'].append(build.ended)
        phases['compile'].append(max(t.ended for t in own if t.name() == 'as'))
        phases['link'].append(max(t.ended for t in own if t.name() == 'ld'))
        phases['build'].append(build.ended)
    last = {}
    for t in everyone:
        for s in t.spells:
            if s[3] is None:
                last[s[2]] = max(last.get(s[2], 0), s[1])
    phases['kernels'] = list(last.values())
    phases['compilers'] = [t.ended for t in everyone if t.name() == 'cc1' and t.ended - t.began > 0.3]
    print(f'batch {number}: {root.ended - zero:.1f} s, {len(everyone)} processes. Seconds at 50% / 90% / last:')
    print('  ' + '; '.join(f'{name} {percentiles(v - zero for v in phases[name])}' for name in ('start', 'configure', 'compile', 'link', 'tests', 'build', 'compilers', 'kernels')))
    ninety = sorted(phases['build'])[-(-len(phases['build']) * 9 // 10) - 1]
    sums, whole, programs = Counter(), Counter(), Counter()
    for t in everyone:
        for s in t.spells:
            charge(sums, s, zero, ninety, gateway)
            charge(whole, s, zero, root.ended, gateway)
            programs[t.name(s[0])] += s[4][0] if s[3] is None else 0
    del sums['child or pipe']
    print('  all threads up to the 90%:', shares(sums))
    print('  computing:', shares(programs, most=6))
    measured = host(zero, ninety)
    steps = []
    walk(root, zero, root.ended, gateway, steps)
    path, calls = Counter(), Counter()
    configured = min((p[0] for t in {step[1] for step in steps} for p in t.programs if p[2][:1] == ['make']), default=zero)
    halves = Counter(), Counter()
    for at, t, spell, part in steps:
        path.update(part)
        halves[at >= configured].update(part)
        if spell[3]:
            calls[spell[3]] += sum(part.values())
    print(f'  critical path to its make, at {configured - zero:.1f} s:', shares(halves[0]))
    print('  and after:', shares(halves[1]))
    print('  its waits by call:', shares(calls))
    if measured:
        cores, busy = measured
        rest = busy - sums['computing'] / (ninety - zero)
        print(f'  limits: {whole["computing"]:.0f} s of computing / ({cores} - {rest:.1f} other cores) = {whole["computing"] / (cores - rest):.1f} s;'
              f' / {cores} cores = {whole["computing"] / cores:.1f} s; the path computes for {path["computing"]:.1f} s')
    if verbose:
        each = {}
        for at, t, spell, part in reversed(steps):
            each.setdefault(t, (at, Counter()))[1].update(part)
        for t, (at, part) in each.items():
            if sum(part.values()) > 0.1:
                print(f'    {at - zero:5.1f} {t.name():8} {" ".join(w for w in t.program() if w.endswith(".c")):16}', shares(part, 'ms', 1000))
for path in glob.glob(directory + '/day'):
    print(open(path).read())
