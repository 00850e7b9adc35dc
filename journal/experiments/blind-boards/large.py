"""large.py BOARD...: the shipped model against every third held-back version on about 4 MiB. Build with LARGE=1 into a WORK of its own."""
import sys
from concurrent.futures import ThreadPoolExecutor
from rig import *
from record import cores
from verdict import own_functions
def one(board, bench, version):
    name = list(variants(board, bench)[0][1])[version]
    stem, repeats = f'{WORK}/rec/{board}.{bench}.{version}', 4 if 'rvv' in name else 1
    run = subprocess.run([WORK + '/rookery', 'run', '--chip', f'{WORK}/rec/{board}.toml', '--record', stem + '.rec', '--report', stem + '.json', f'{WORK}/bin/{board}/{bench}',
                          '0', str(version), str(repeats), '5'], capture_output=True, text=True, check=True)
    real, own = times(board, bench, 0).get(run.stdout.strip()), own_functions(stem + '.json')
    if real and sum(f['sampled_instructions'] for f in own) > 1000 and not left_out(board, bench, run.stdout.strip()):
        return bench, run.stdout.strip(), sum(f['cycles'] for f in own) / repeats / 5 / real
for board in sys.argv[1:]:
    open(f'{WORK}/rec/{board}.toml', 'w').write(f'user_counters = true\n[[cores]]\ntype = "a"\ncount = 1\nmodel = "{board}"\n' + cores(board).replace('2GHz', dict(x60='1.6GHz', x100='2.4GHz')[board]))
    jobs = [(board, bench, v) for bench in HELD if bench != 'mandelbrot' for v in range(1, len(variants(board, bench)[0][1]) - 1, 3)]
    with ThreadPoolExecutor(2) as pool:
        found = [x for x in pool.map(lambda job: one(*job), jobs) if x]
    print(board, len(found), 'of', len(jobs), f'median {statistics.median(abs(x[2] - 1) for x in found):.0%}', *(f'{b}:{n}:{r:.2f}' for b, n, r in found))
