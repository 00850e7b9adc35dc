"""fit.py DESIGN BOARD [SWITCH...]: fits design 1 or 2 to a board's table of instructions and to the fitted half, and writes fits/BOARD.NAME.json."""
import copy, sys
from rig import *
design, board, off = sys.argv[1], sys.argv[2], sys.argv[3:]
second, vlen, in_order = design == '2', BOARDS[board][2], board in ('x60', 'a100', 'x280', 'c908')
rows = table(board)
def rate(names, sew=8, fields=1, per='bits'):
    """For each group, from the first of the instructions that the table has."""
    for name in names.split():
        row = next((v for k, v in rows.items() if k.split()[0] == name and 'v0.t' not in k), {})
        if f'e{sew}m1' in row:
            found = []
            for group in 1, 2, 4, 8:
                size = group * vlen / (sew if per == 'element' else 128) * fields * (group if per == 'square' else 1)
                found.append(row[f'e{sew}m{group}'] / size if f'e{sew}m{group}' in row else found[-1])
            return found
def unit(cycles):  # a guess, for a table that lacks loads and stores
    return [cycles * rate('vsll.vi')[2]] * 4
v = dict(add=rate('vadd.vv'), logic=rate('vand.vv'), shift=rate('vsll.vi'), multiply=rate('vmul.vv', 32), multiply_64=rate('vmul.vv', 64),
         divide=rate('vdivu.vv vdiv.vv', 32), float=rate('vfadd.vv vmul.vv', 32), float_divide=rate('vfsqrt.v vdiv.vv', 32), reduce=rate('vredsum.vs', 32),
         gather=rate('vrgather.vv', per='square'), compress=rate('vcompress.vm', per='square'),
         load=rate('vle8.v') or unit(1), store=rate('vse8.v') or unit(1), segment_load=rate('vlseg2e8.v', fields=2) or unit(2),
         segment_store=rate('vsseg2e8.v', fields=2) or unit(2), strided=rate('vlse8.v', per='element') or [1] * 4, indexed=[1.1] * 4)
if second and 'classes' not in off:
    v |= dict(slide=rate('vslideup.vi vslideup.vx'), compare=rate('vmseq.vx'), extend=rate('vzext.vf2', 16),
              strided_store=rate('vsse8.v', per='element') or [1] * 4, indexed_store=[1.1] * 4)
if second and 'align' not in off:
    v |= dict(misaligned_load=[.5 / (g * vlen / 128) for g in (1, 2, 4, 8)], misaligned_store=[.5 / (g * vlen / 128) for g in (1, 2, 4, 8)])
if not second or 'groups' in off:
    v = {k: statistics.median(x) for k, x in v.items()}
scalar = rate('vcpop.m vpopc.m vfirst.m')[0] * vlen / 128
v |= dict(latency=3, load_latency=3 if in_order else 4, to_scalar=3 if in_order else 6, set_length=(5 if second else 3) if in_order else 2, to_scalar_interval=scalar,
          dispatch=2 if in_order else .25, turnaround=1 if in_order else 0, first_fault=3 if not second else 14)
if second and 'units' not in off:
    v |= dict(units=2 if rate('vadd.vv')[0] * vlen / 128 < .8 else 1, store_unit=not in_order)
if second and 'set' not in off:
    v |= dict(set_length_interval=0 if in_order else .5)
if second and 'ordered' in off:
    v |= dict(ordered=not in_order)
if second and 'queue' not in off and not in_order:
    v |= dict(queue=8)
if 'split' in off:
    v |= dict(split=.5)
m = dict(model='x60' if in_order else 'x100', issue_width=2 if in_order else 6 if board == 'p870' else 3, window=1 if in_order else 128, vector=v,
         cycles=dict(load=2, load_interval=1, store_interval=1, taken_branch=0, multiply=4, l2_interval=8) if in_order else
         dict(load=3, load_interval=.5, store_interval=.5, taken_branch=0, multiply=3, l2_interval=4))
prior, rig = copy.deepcopy(m), Rig(board, FITTED)
if not second:  # which had only the first variants
    rig.groups = {g: l for g, l in rig.groups.items() if g[1] == 0}
    rig.real = {i: rig.real[i] for l in rig.groups.values() for i in l}
plain = not second and 'newloss' not in off or 'loss' in off
PULL = .004
def numbers(m):
    return [x for t in ('cycles', 'vector') for k, value in m[t].items() for x in ([y for y in value] if isinstance(value, list) else [value] * 2)]
def loss(m, got):
    errors = {i: math.log(got[i] / rig.real[i]) for i in rig.real}
    if plain:
        return statistics.fmean(map(abs, errors.values()))
    total = 0
    for g, loops in rig.groups.items():  # a version counts by how near it is to winning, there or here
        best, mine = min(rig.real[i] for i in loops), min(got[i] for i in loops)
        weights = {i: .15 + max(best / rig.real[i], mine / got[i]) ** 2 for i in loops}
        share = min(len(loops), 8) / sum(weights.values())
        shift = sum(w * errors[i] for i, w in weights.items()) / sum(weights.values())
        total += share * sum(w * (abs(errors[i]) + abs(errors[i] - shift)) for i, w in weights.items()) / 2
    total /= sum(min(len(l), 8) for l in rig.groups.values())
    return total + PULL / 4 * sum(abs(math.log((a + .1) / (b + .1))) for a, b in zip(numbers(m), numbers(prior)))
def moves(key, x):
    if isinstance(x, bool):
        return [[not x]]
    if key == 'queue':
        return [[2, 3, 4, 6, 8, 12, 16, 32]]
    if key in ('issue_width', 'window'):
        return [[y for y in ((x - 1, x + 1) if key == 'issue_width' else (x // 2, x * 2)) if 2 <= y <= 512]] if not in_order else []
    if not isinstance(x, list):
        return [[x * .5, x * .8, x * 1.25, x * .9, x * 1.1, x * 2, x + .5, x + 1, x + 3, max(x - 1, 0)]] if key != 'units' else []
    sizes = [g * vlen / 128 for g in (1, 2, 4, 8)]
    found = [[[y * f for y in x] for f in (.5, .8, .9, 1.1, 1.25, 2)]]
    if re.search('load|store', key) and not re.search('strided|indexed', key):
        found += [[[max(y + c / s, 0) for y, s in zip(x, sizes)] for c in (-.5, .5, 1, 3)] + [[y + c for y in x] for c in (.25, .5, 1)]]
        found += [[[y * (f if i == j else 1) for i, y in enumerate(x)] for f in (.8, 1.25)] for j in ((0, 3) if 'free' not in off else range(4))] * ('smooth' not in off)
    return found
got = rig.time(m)
best = loss(m, got)
first, keys = best, [(None, 'issue_width'), (None, 'window')] + [(t, k) for t in ('vector', 'cycles') for k in m[t]]
for _ in range(4):
    before = best
    for t, k in keys:
        holder, touched = m[t] if t else m, None
        for family in range(len(moves(k, holder[k]))):
            old = keep = holder[k]
            if touched is None and t == 'vector' and isinstance(old, float):  # which loops depend on it?
                holder[k] = [y * 3 + 5 for y in old] if isinstance(old, list) else old + 50
                touched = [i for i, c in rig.time(m).items() if c != got[i]]
            base = got
            for holder[k] in moves(k, old)[family] if touched != [] else []:
                trial = base | rig.time(m, touched)
                if (score := loss(m, trial)) < best - (.002 if plain else .0003):
                    best, keep, got = score, holder[k], trial
            holder[k] = keep
    for a, b in ('store', 'misaligned_store'), ('load', 'misaligned_load'), ('load', 'store'), ('store', 'load'):  # which hide each other
        for part in (.1, .2, .35) if second and b in v else ():
            old = v[a], v[b]
            v[a], v[b] = old[0] * (1 - part), old[1] + old[0] * part
            if (score := loss(m, trial := rig.time(m))) < best - .0003:
                best, got = score, trial
            else:
                v[a], v[b] = old
    if before - best < .002:
        break
for t in 'vector', 'cycles':
    m[t] = {k: x if isinstance(x, bool) else [round(y, 2) for y in x] if isinstance(x, list) else round(x, 2) for k, x in m[t].items()}
json.dump(m, open(f'{WORK}/fits/{board}.{"-".join([design] + off)}.json', 'w'))
print(board, design, *off, f'loss {first:.3f} to {best:.3f}; fitted:', rig.judge(rig.time(m)))
if board in ('x60', 'x100', 'a100', 'c920'):  # whose other halves have been seen
    held = Rig(board, HELD)
    print(board, design, *off, 'other half:', held.judge(held.time(m), True))
