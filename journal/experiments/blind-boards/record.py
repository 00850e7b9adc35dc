"""record.py BOARD...: records each version of the held-back half by itself. It reads none of the board's times."""
import sys
from concurrent.futures import ThreadPoolExecutor
from rig import *
def calls(bench, instructions):
    return 3000 if bench == 'hist' else 10 * min(max(int(6e5 / instructions), 2), 2000)
def loops(board):
    names = json.loads(subprocess.run([WORK + '/zfit', 'serve', board], input='', capture_output=True, text=True).stdout)
    return [n for n in names if n[0] in HELD and 'autovec' not in n[2]]
def cores(board):
    return f'isa = "rv64gcv_zfh_zvfh_zba_zbb_zbs_zvbb"\nvlen = {BOARDS[board][2]}\nclock = "2GHz"\n'
def record(board, bench, _, name, version, instructions):
    subprocess.run([WORK + '/rookery', 'run', '--chip', f'{WORK}/rec/{board}.toml', '--record', f'{WORK}/rec/{board}.{bench}.{name}.rec', f'{WORK}/bin/{board}/{bench}',
                    '0', str(version), str(calls(bench, instructions) // 10), '10'], check=True, stdout=subprocess.DEVNULL)
if __name__ == '__main__':
    os.makedirs(WORK + '/rec', exist_ok=True)
    for board in sys.argv[1:]:
        open(f'{WORK}/rec/{board}.toml', 'w').write('user_counters = true\n[[cores]]\ntype = "a"\ncount = 1\n' + cores(board))
        with ThreadPoolExecutor(2) as pool:
            list(pool.map(lambda n: record(board, *n), loops(board)))
