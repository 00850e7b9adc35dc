"""verdict.py BOARD...: judges each design's fit on the held-back half, by `rookery model` of what record.py has kept."""
import sys
from record import *
DESIGNS, AROUND = os.environ.get('DESIGNS', 'first search second').split(), re.compile(r'^(main|_start|start_with|bench_\w+|init|common|mem(set|rand|write|cpy)|print\w*|u?s?rand\w*|usqrt)$')
def own_functions(report):
    return [f for f in json.load(open(report))['cycles'][0]['functions'] if not AROUND.match(f['name'])]
def model(board, bench, _, name, version, instructions):
    stem = f'{WORK}/rec/{board}.{bench}.{name}'
    subprocess.run([WORK + '/rookery', 'model', stem + '.rec', '--report', stem + '.json'] + [f'--chip={WORK}/rec/{board}/{d}.toml' for d in DESIGNS], check=True, stdout=subprocess.DEVNULL)
    found = []
    for design in DESIGNS:
        own = own_functions(f'{stem}-{design}.json')
        assert abs(sum(f['instructions'] for f in own) / calls(bench, instructions) - instructions) < 15 + .2 * instructions, (stem, instructions, own)
        found.append(sum(f['cycles'] for f in own) / calls(bench, instructions))
    return found
for board in sys.argv[1:] if __name__ == '__main__' else []:
    os.makedirs(f'{WORK}/rec/{board}', exist_ok=True)
    for design in DESIGNS:
        open(f'{WORK}/rec/{board}/{design}.toml', 'w').write(toml(json.load(open(f'{WORK}/fits/{board}.{design}.json'))).replace('count = 1\n', 'count = 1\n' + cores(board)))
    with ThreadPoolExecutor(4) as pool:
        cycles = dict(zip(((n[0], n[3]) for n in loops(board)), pool.map(lambda n: model(board, *n), loops(board))))
    if os.environ.get('DRY'):  # which reads none of the board's times
        continue
    rig = Rig(board, HELD)
    for d, design in enumerate(DESIGNS):
        print(board, design, rig.judge({i: cycles[rig.names[i][0], rig.names[i][3]][d] for i in rig.real}, True))
    print(board, 'one cycle each', rig.judge({i: rig.names[i][4] for i in rig.real}))
