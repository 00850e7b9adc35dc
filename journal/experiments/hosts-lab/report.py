#!/usr/bin/env python3
"""report.py take TRACE SECONDS [TURNS] >FILE: sums what this machine's processes trace in the next seconds, while settings take turns.
report.py show [-v] FILE...: prints the sums of all machines. report.py watch: prints the cores of each role, every 5 s.
$KERNELS is how many the chip has, $TUNNEL the name of a process that carries its packets, and $LINK their interface."""
import collections, glob, json, os, sys, time

def cpu():
    used = collections.Counter()
    for d in glob.glob('/proc/[0-9]*'):
        try:
            args, comm = open(d + '/cmdline').read().split('\0'), open(d + '/comm').read().strip()
            role = 'tunnel' if comm == os.environ.get('TUNNEL', 'tunnel') else 'exchange' if args[1:2] == ['host'] else ''
            if args[0] == 'rookery' and len(args) > 4 and args[3].isdigit(): role = 'keeper' if int(args[3]) >= int(os.environ['KERNELS']) else 'kernel'
            if not role or os.environ.get('ONLY', '') not in ' '.join(args) and role != 'tunnel': continue
            for t in glob.glob(d + '/task/*'):
                ran, queued, slices = map(int, open(t + '/schedstat').read().split())
                r = 'humble' if role == 'kernel' and int(open(t + '/stat').read().rsplit(')')[1].split()[16]) >= 10 else role
                used[r + ' ran'] += ran / 1e9; used[r + ' queued'] += queued / 1e9; used[r + ' slices'] += slices
        except (OSError, IndexError): pass
    f = open('/proc/stat').readline().split()
    used['idle ran'], used['stolen ran'], used['softirq ran'] = (int(f[4]) + int(f[5])) / 100, int(f[8]) / 100, int(f[7]) / 100
    for line in open('/proc/net/dev'):
        f = line.replace(':', ' ').split()
        if f[0] == os.environ.get('LINK', 'eth0'): used['MB'] += int(f[9]) / 1e6; used['packets'] += int(f[10])
    for f in map(str.split, open('/proc/diskstats')):
        if f[2].startswith('vd') and not f[2][-1].isdigit(): used['disk MB'] += int(f[9]) / 2e3
    used['iowait ran'] = int(open('/proc/stat').readline().split()[5]) / 100
    return used

def watch():
    t0, c0 = time.time(), cpu()
    while True:
        time.sleep(5 - time.time() % 5); t1, c1 = time.time(), cpu()
        print(json.dumps({'t': round(t1)} | {k: round((c1[k] - c0[k]) / (t1 - t0), 2) for k in c1}), flush=True); t0, c0 = t1, c1

def take(trace, secs, turns=''):
    open(trace + '/turns', 'w').write(turns)
    time.sleep(1.5)
    t0, c0 = time.time(), cpu(); time.sleep(float(secs)); t1, c1 = time.time(), cpu(); time.sleep(1.1)
    os.remove(trace + '/turns')
    settings, seconds = turns.split('/'), range(int(t0) + 1, int(t1))
    of = lambda s: settings[(s + s // len(settings)) % len(settings)]
    if turns.isdigit(): of = lambda s: str((s - seconds[0]) // int(turns) * int(turns)); settings = list(dict.fromkeys(map(of, seconds)))  # a series
    sums = {s: {'span': [sum(of(x) == s for x in seconds), 0]} for s in settings}
    for name in glob.glob(trace + '/[0-9]*'):
        for line in open(name):
            f = line.rstrip('\n').split('\t')
            if len(f) == 7 and int(f[0]) - 1 in seconds:
                v = sums[of(int(f[0]) - 1)].setdefault('|'.join(f[1:4]), [0, 0]); v[0] += int(f[4]); v[1] += int(f[5])
    json.dump({'sums': sums, 'cpu': {k: (c1[k] - c0[k]) / (t1 - t0) for k in c1}}, sys.stdout)

def show(*files):
    verbose, parts = '-v' in files, [json.load(open(f)) for f in files if f != '-v']
    c = collections.Counter()
    for p in parts: c.update(p['cpu'])
    print('cores(us queued a slice):', *(f"{r} {c[r + ' ran'] / len(parts):.2f}" + (f"({1e6 * c[r + ' queued'] / c[r + ' slices']:.0f}x{c[r + ' slices'] / len(parts):.0f})" if c[r + ' slices'] else '')
        for r in 'tunnel exchange keeper kernel humble softirq idle stolen'.split()))
    for i, setting in enumerate(parts[0]['sums']):
        s = collections.defaultdict(lambda: [0, 0])
        for p in parts:
            for k, v in p['sums'][setting].items(): s[k][0] += v[0] / p['sums'][setting]['span'][0]; s[k][1] += v[1] / p['sums'][setting]['span'][0]
        mean = lambda k: s[k][1] / (s[k][0] or 1) / 1000
        trip = lambda c: f"{c} {mean(f'ask|{c}|*fs.addName'):.1f}x{s[f'ask|{c}|*fs.addName'][0]:.0f}"
        print(f"{setting or 'as is'}:", trip('easy'), trip('urgent'), f"G {s['ticks||'][1] / 1e6:.1f} pk {s['trunk|packets|frames'][0]:.0f} fr {s['trunk|packets|frames'][1]:.0f} win {s['windows||'][0]:.0f}",
              f"MB {s['trunk|packets|bytes'][1] / 1e6:.0f}+{s['trunk|bulk|bytes'][1] / 1e6:.0f} saves {s['checkpoint||'][0]:.0f}x{mean('checkpoint||'):.0f} S {mean('logsync||'):.1f}")
        stages = sorted({k.split('|')[2] for k in s if k.split('|')[0] in ('hop', 'each')})
        for c in ('easy', 'urgent') if i == 0 else ('urgent',) if verbose else ():
            short = lambda stage: stage[0] + next((x for x in stage if x.isdigit()), '')
            print(f"  {c:6}", *(f"{short(st)} {2 * (mean(f'each|{c}|{st}') + s[f'hop|{c}|{st}'][1] / (s[f'hops|{c}|'][0] or 1) / 1000):.1f}" for st in stages))
        if i == 0 and verbose and 'MORE' in os.environ:
            for kind, least in ('frame', 200), ('ask', 100):
                print(' ', *(f"{k[len(kind) + 1:]} {v[0]:.0f}x{v[1] / v[0] / (1 if kind == 'frame' else 1000):.0f};" for k, v in sorted(s.items(), key=lambda x: -x[1][0]) if k.startswith(kind + '|') and v[0] > least))
            print(' ', *(f"{k[6:-5]} {v[0]:.0f}x{mean(k):.1f} +{2 * s[k[:-4] + 'square'][1] / int(os.environ['KERNELS']) / 1e6:.1f};" for k, v in sorted(s.items()) if k.startswith('piece|') and k.endswith('time')))

{'watch': watch, 'take': take, 'show': show}[sys.argv[1]](*sys.argv[2:])
