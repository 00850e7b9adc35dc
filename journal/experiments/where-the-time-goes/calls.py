#!/usr/bin/env python3
"""calls.py DIR ROLE [LEAST] prints the tree of calls of the batches beside the day, in hundredths of a core, from what `build`'s binary has left in DIR.
ROLE is instance, keeper, other and so on, or `leaves` for the functions that were running. Branches under LEAST are left out."""
import collections, glob, sys

directory, role, least = sys.argv[1], sys.argv[2], float((sys.argv[3:] or [8])[0])
HERTZ = 97
stacks, seconds = collections.Counter(), 0
paths = sorted(glob.glob(directory + '/host.*'))
for path in paths[1:-1] or paths[-1:]:  # the first is the warm-up, and the day ends within the last
    lines = [line.split() for line in open(path)]
    times = [int(w[1]) for w in lines if w[0] == 'C']
    seconds += (times[-1] - times[0]) / 1e6
    for w in lines:
        if w[0] == 'S' and w[3] != 'idle':
            stack = ''.join(w[4:]).split(';')[:-1] or ['?']
            if role == 'leaves':
                stacks[w[3], stack[0]] += int(w[2])
            elif role == w[3]:
                stacks[tuple(reversed(stack))] += int(w[2])


def show(stacks):
    """A call that has nearly all of its caller's time stands for it."""
    branches = collections.defaultdict(collections.Counter)
    for stack, count in stacks.items():
        if stack:
            branches[stack[0]][stack[1:]] += count
    shown = []
    for name, rest in sorted(branches.items(), key=lambda b: -b[1].total()):
        part = 100 * rest.total() / HERTZ / seconds
        if part >= least:
            inner = show(rest)
            name = name if name.startswith('k:') else '.'.join(name.split('.')[-2:]).removeprefix('runtime.')
            if len(inner) == 1 and inner[0][0] > 0.93 * part:
                shown.append((part, inner[0][1] if '(' in inner[0][1] else name))
            else:
                shown.append((part, name + (f'({text(inner)})' if inner else '')))
    return shown


def text(shown):
    return ' '.join(f'{part:.0f}:{name}' for part, name in shown)


print(text(show(stacks)))
