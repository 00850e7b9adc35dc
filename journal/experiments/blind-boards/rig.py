import functools, json, math, re, statistics, subprocess, tomllib
from boards import *
def toml(m):
    text = '[[cores]]\ntype = "a"\ncount = 1\n'
    text += ''.join(f'{k} = {json.dumps(v)}\n' for k, v in m.items() if not isinstance(v, dict))
    return text + ''.join(f'[cores.{t}]\n' + ''.join(f'{k} = {json.dumps(v)}\n' for k, v in m[t].items()) for t in m if isinstance(m[t], dict))
def left_out(board, bench, name):
    return (bench, name) == ('chacha20', 'boring') or board == 'x60' and (name == 'rvv_f16_m1' or 'assume' in name and 'm1' not in name)
@functools.cache
def variants_named(board, bench):
    return set(variants(board, bench)[0][1])
class Rig:
    """Only the benchmarks that it is given are read from the board's pages."""
    def __init__(self, board, benches):
        self.p = subprocess.Popen([WORK + '/zfit', 'serve', board], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.names, self.real, self.groups, known = json.loads(self.p.stdout.readline()), {}, {}, {}
        for i, (bench, variant, name, _, instructions) in enumerate(self.names):
            name = name if name in variants_named(board, bench) else name.replace('gather', 'vrgather')
            if bench in benches and instructions and not left_out(board, bench, name) and not (bench == 'mergelines' and re.search('skip|scalar', name)):
                t = known.get((bench, variant)) or known.setdefault((bench, variant), times(board, bench, variant))
                if name in t:
                    self.real[i] = t[name]
                    self.groups.setdefault((bench, variant), []).append(i)
    def time(self, m, loops=None):
        loops = list(self.real if loops is None else loops)
        print(json.dumps(dict(Chip=toml(m), Loops=loops)), file=self.p.stdin, flush=True)
        return dict(zip(loops, json.loads(self.p.stdout.readline())))
    def judge(self, got, show=False):
        errors, right, groups = [], 0, {g: l for g, l in self.groups.items() if g[1] == 0}
        for g, loops in groups.items():
            errors += [abs(got[i] / self.real[i] - 1) for i in loops]
            mine, best = min(loops, key=got.get), min(loops, key=self.real.get)
            right += self.real[mine] <= 1.1 * self.real[best]
            if show and self.real[mine] > 1.1 * self.real[best]:
                print(f'  {g[0]}: {self.names[mine][2]} for {self.names[best][2]}, {self.real[mine] / self.real[best]:.2f}')
        return f'{len(errors)} loops, median {statistics.median(errors):.1%}, 9 in 10 {sorted(errors)[len(errors) * 9 // 10]:.0%}, winners {right}/{len(groups)}'
