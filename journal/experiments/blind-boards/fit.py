"""fit.py DESIGN BOARD: fits a model to a board's table of instructions and to the fitted half, and writes fits/BOARD.DESIGN.json.

DESIGN is `first`; `search`, which has its keys and the second's search; or `second`."""
import copy, sys
from rig import *
design, board = sys.argv[1:]
first, vlen, in_order, rows = design == 'first', BOARDS[board][2], board in ('x60', 'a100', 'x280', 'c908'), table(board)
def rate(names, sew=8, fields=1, per='bits'):
    """The median over the groups, for the first of the instructions that the table has."""
    for name in names.split():
        row = next((v for k, v in rows.items() if k.split()[0] == name and 'v0.t' not in k), {})
        if f'e{sew}m1' in row:
            size = lambda group: group * vlen / (sew if per == 'element' else 128) * fields * (group if per == 'square' else 1)
            return statistics.median(row[f'e{sew}m{g}'] / size(g) for g in (1, 2, 4, 8) if f'e{sew}m{g}' in row)
def single(names):
    return next(v['e8m1'] for name in names.split() for k, v in rows.items() if k.split()[0] == name and 'v0.t' not in k)
shift = rate('vsll.vi')  # which is the guess where a table has no loads and stores
v = dict(add=rate('vadd.vv'), logic=rate('vand.vv'), shift=shift, multiply=rate('vmul.vv', 32), multiply_64=rate('vmul.vv', 64),
         divide=rate('vdivu.vv vdiv.vv', 32), float=rate('vfadd.vv vmul.vv', 32), float_divide=rate('vfsqrt.v vdiv.vv', 32), reduce=rate('vredsum.vs', 32),
         gather=rate('vrgather.vv', per='square'), compress=rate('vcompress.vm', per='square'),
         load=rate('vle8.v') or shift, store=rate('vse8.v') or shift, segment_load=rate('vlseg2e8.v', fields=2) or 2 * shift,
         segment_store=rate('vsseg2e8.v', fields=2) or 2 * shift, strided=rate('vlse8.v', per='element') or 1., indexed=1.1)
if design == 'second':
    v |= dict(slide=rate('vslideup.vi vslideup.vx'), compare=rate('vmseq.vx'), extend=rate('vzext.vf2', 16), strided_store=rate('vsse8.v', per='element') or 1.,
              misaligned_load=24 / vlen, misaligned_store=24 / vlen, units=2 if single('vadd.vv') < .8 else 1, store_unit=not in_order)
    v |= {} if in_order else dict(queue=8)
v |= dict(latency=3, load_latency=3 if in_order else 4, to_scalar=3 if in_order else 6, set_length=(3 if first else 5) if in_order else 2,
          to_scalar_interval=single('vcpop.m vpopc.m vfirst.m'), dispatch=2 if in_order else .25, turnaround=1 if in_order else 0, first_fault=3 if first else 14)
m = dict(model='x60' if in_order else 'x100', issue_width=2 if in_order else 6 if board == 'p870' else 3, window=1 if in_order else 128, vector=v,
         cycles=dict(load=2, load_interval=1, store_interval=1, taken_branch=0, multiply=4, l2_interval=8) if in_order else
         dict(load=3, load_interval=.5, store_interval=.5, taken_branch=0, multiply=3, l2_interval=4))
prior, rig = copy.deepcopy(m), Rig(board, FITTED)
if first:  # which had only the first variants
    rig.groups = {g: l for g, l in rig.groups.items() if g[1] == 0}
    rig.real = {i: rig.real[i] for l in rig.groups.values() for i in l}
def loss(got):
    errors = {i: math.log(got[i] / rig.real[i]) for i in rig.real}
    if first:
        return statistics.fmean(map(abs, errors.values()))
    total = 0
    for loops in rig.groups.values():  # a version counts by how near it is to winning, there or here
        best, mine = min(rig.real[i] for i in loops), min(got[i] for i in loops)
        weights = {i: .15 + max(best / rig.real[i], mine / got[i]) ** 2 for i in loops}
        common = sum(w * errors[i] for i, w in weights.items()) / sum(weights.values())
        total += min(len(loops), 8) * sum(w * (abs(errors[i]) + abs(errors[i] - common)) for i, w in weights.items()) / 2 / sum(weights.values())
    strayed = sum(abs(math.log((x + .1) / (prior[t][k] + .1))) for t in ('cycles', 'vector') for k, x in m[t].items())
    return total / sum(min(len(l), 8) for l in rig.groups.values()) + .002 * strayed
def tries(key, x):
    if isinstance(x, bool):
        return [not x]
    if key in ('issue_width', 'window'):
        return [y for y in ((x - 1, x + 1) if key == 'issue_width' else (x // 2, x * 2)) if 2 <= y <= 512 and not in_order]
    return dict(queue=[2, 3, 4, 6, 8, 12, 16, 32], units=[]).get(key, [x * .5, x * .8, x * 1.25, x * .9, x * 1.1, x * 2, x + .5, x + 1, x + 3, max(x - 1, 0)])
MEASURED = 'add logic shift multiply multiply_64 divide float float_divide reduce gather compress slide compare extend'.split()  # by every table
got = rig.time(m)
best = loss(got)
def attempt(holder, changes, base, loops=None):
    global best, got
    if not first and holder is v and any(k in MEASURED and not .5 <= x / prior['vector'][k] <= 2 for k, x in changes.items()):
        return
    old = {k: holder[k] for k in changes}
    holder |= changes
    if (score := loss(trial := base | rig.time(m, loops))) < best - (.002 if first else .0003):
        best, got = score, trial
    else:
        holder |= old
for _ in range(4):
    before = best
    for holder, k in [(m, 'issue_width'), (m, 'window')] + [(m[t], k) for t in ('vector', 'cycles') for k in m[t]]:
        base, touched = got, None
        if holder is v and isinstance(v[k], float):  # only some loops depend on it
            touched = [i for i, c in rig.time(m | dict(vector=v | {k: v[k] + 50})).items() if c != got[i]]
        for x in tries(k, holder[k]) if touched != [] else []:
            attempt(holder, {k: x}, base, touched)
    for a, b in ('store', 'misaligned_store'), ('load', 'misaligned_load'), ('load', 'store'), ('store', 'load'):  # which hide each other
        for part in (.1, .2, .35) if b in v and not first else ():
            attempt(v, {a: v[a] * (1 - part), b: v[b] + v[a] * part}, got)
    if before - best < .002:
        break
for t in 'vector', 'cycles':
    m[t] = {k: round(x, 2) if isinstance(x, float) else x for k, x in m[t].items()}
json.dump(m, open(f'{WORK}/fits/{board}.{design}.json', 'w'))
print(board, design, 'fitted:', rig.judge(rig.time(m)))
if board in ('x60', 'x100', 'a100', 'c920'):  # whose other halves had been seen
    print(board, design, 'other half:', (held := Rig(board, HELD)).judge(held.time(m), True))
