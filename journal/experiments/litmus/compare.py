#!/usr/bin/env python3
"""Runs the public RISC-V litmus tests under `--memory-model rvwmo`, and compares their final states with herd's.

usage: ROOKERY_STATE=CHIP compare.py ROOKERY LITMUS_TESTS_RISCV WORK_FOLDER [ROUNDS [PATTERN]]
It exits with 1 if a state appears that herd does not list. WORK_FOLDER/results has a line for each test.
"""
import collections, concurrent.futures, os, pathlib, re, subprocess, sys

rookery, suite, work = sys.argv[1], pathlib.Path(sys.argv[2]), pathlib.Path(sys.argv[3])
rounds, pattern = int((sys.argv[4:] or [400])[0]), (sys.argv[5:] or [''])[0]
BATCH = 12  # so that a job stays within the search's grace
NAMES = 'zero ra sp gp tp t0 t1 t2 s0 s1 a0 a1 a2 a3 a4 a5 a6 a7 s2 s3 s4 s5 s6 s7 s8 s9 s10 s11 t3 t4 t5 t6'.split()

DRIVER = r'''
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
struct test { long threads; void (*code[4])(void), (*reset)(void); };
extern struct test tests[];
long cells[32]; /* the locations, and from 16 on the registers that are asked for */
static long rounds, arrived, seen[4096][32], states;
static struct test *test;
static void meet(long until) {
    asm volatile("amoadd.d.rl x0, %1, (%0)" : : "r"(&arrived), "r"(1) : "memory");
    while (*(volatile long *)&arrived < until * test->threads) asm volatile(".word 0x0100000f");
    asm volatile("fence r,rw" ::: "memory");
}
static void *hart(void *self) {
    for (long i = 0; i < rounds; i++) {
        if (!self) test->reset();
        meet(2 * i + 1), test->code[(long)self](), meet(2 * i + 2);
        if (self) continue;
        for (long *from = cells, *to = seen[states]; from < cells + 32;) *to++ = *(volatile long *)from++;
        states++;
    }
    return 0;
}
int main(int argc, char **argv) {
    rounds = atol(argv[1]);
    for (int n = 2; n < argc; n++) {
        pthread_t others[4];
        test = tests + atol(argv[n]), arrived = states = 0;
        for (long i = 1; i < test->threads; i++) pthread_create(others + i, 0, hart, (void *)i);
        hart(0);
        for (long i = 1; i < test->threads; i++) pthread_join(others[i], 0);
        for (long i = 0, j; i < states; i++) {
            for (j = 0; j < i && memcmp(seen[i], seen[j], sizeof *seen);) j++;
            if (j < i) continue;
            printf("%s %ld", argv[n], (long)cells);
            for (j = 0; j < 32; j++) printf(" %ld", seen[i][j]);
            puts("");
        }
    }
}
'''

def register(name):
    return int(name[1:]) if re.fullmatch(r'x\d+', name) else NAMES.index(name)

def read_verdicts():
    verdicts = {}
    for block in (suite / 'model-results/herd.logs').read_text().split('\n\n'):
        lines = block.strip().split('\n')
        if lines[0].startswith('Test '):
            states = lines[2:2 + int(lines[1].split()[1])]
            verdicts[lines[0].split()[1]] = {tuple(sorted(re.findall(r'(\S+)=(\S+);', s))) for s in states}
    return verdicts

def translate(number, text, allowed):
    """Returns the assembler, the locations, and the cell of each thing that a state names. It raises ValueError for a test that it cannot run."""
    start, body = re.search(r'\{(.*?)\}(.*)', re.sub(r'\(\*.*?\*\)', '', text, flags=re.S), re.S).groups()
    code = re.split(r'~?\s*exists|forall|locations|filter', body)[0]
    if re.search(r'filter|jalr|\bP\d:', body + start):
        raise ValueError('a filter, or the address of code')
    rows = [row.split('|') for row in code.split(';') if row.strip()]
    places, firsts, registers = [], {}, collections.defaultdict(dict)
    def cell(name):
        if name not in places:
            places.append(name)
        return places.index(name)
    def load(to, value):
        return f'li {to},{value}' if re.fullmatch(r'-?\d\w*', value) else f'lla {to},cells+{8 * cell(value.lstrip("&"))}'
    for left, value in re.findall(r'([\w:]+)\s*=\s*([-&\w]+)', start):
        if ':' in left:
            registers[int(left[0])][register(left[2:])] = value
        else:
            firsts[cell(left)] = value
    asked = sorted({name for state in allowed for name, _ in state})
    cells = {name: 16 + i if ':' in name else cell(name) for i, name in enumerate(asked)}
    out = []
    for thread in range(len(rows[0])):
        lines = '\n'.join(row[thread].strip() for row in rows[1:] if thread < len(row))
        # No core has these two. An atomic operation orders at least as much, so it can only show fewer states.
        lines = re.sub(r'\bl([wd])\.aq\s+(\w+),', r'amoor.\1.aq \2,x0,', lines)
        lines = re.sub(r'\bs([wd])\.rl\s+', r'amoswap.\1.rl x0,', lines).replace('.aq.rl', '.aqrl')
        for label in re.findall(r'(\w+):', lines):
            lines = re.sub(rf'\b{label}\b', f'.L{number}_{thread}_{label}', lines)
        results = {register(name[2:]): at for name, at in cells.items() if name.startswith(f'{thread}:')}
        used = {register(r) for r in re.findall(r'\b(x\d+|[ast]\d+|ra|sp|gp|tp)\b', lines)} | set(registers[thread]) | set(results)
        if used & {1, 2, 3, 4} or len(asked) > 16:
            raise ValueError('a register of the harness')
        saved = [1] + [r for r in used if NAMES[r][0] == 's']
        out += [f't{number}_{thread}: addi sp,sp,-256'] + [f'sd x{r},{8 * r}(sp)' for r in saved]
        out += [load(f'x{r}', registers[thread].get(r, '0')) for r in used if r] + [lines, 'lla ra,cells']
        out += [f'sd x{r},{8 * at}(ra)' for r, at in results.items()] + [f'ld x{r},{8 * r}(sp)' for r in saved] + ['addi sp,sp,256', 'ret']
    resets = [load('t1', value) + f'\nsd t1,{8 * at}(t0)' for at, value in firsts.items()]
    out += [f'reset{number}: lla t0,cells'] + [f'sd x0,{8 * at}(t0)' for at in range(len(places))] + resets + ['ret']
    threads = [f't{number}_{i}' for i in range(len(rows[0]))]
    out += ['.data', '.dword ' + ','.join([str(len(threads))] + threads + ['0'] * (4 - len(threads)) + [f'reset{number}']), '.text']
    return '\n'.join(out), places, cells

verdicts, tests, skipped, assembler = read_verdicts(), [], collections.Counter(), ['.option norelax\n.data\n.balign 8\n.globl tests\ntests:\n.text']
verdicts.pop('PPOCA')  # it is of another version: there a load of the hart's own store, which no branch skips, can give 0
for path in sorted((suite / 'tests/non-mixed-size').rglob('*.litmus')):
    text = path.read_text()
    name = text.split()[1]
    if name in verdicts and re.search(pattern, name):
        allowed = verdicts.pop(name)
        try:
            code, places, cells = translate(len(tests), text, allowed)
        except ValueError as why:
            skipped[str(why)] += 1
            continue
        assembler.append(code)
        tests.append((name, allowed, places, cells, set()))
work.mkdir(exist_ok=True)
(work / 'tests.s').write_text('\n'.join(assembler) + '\n')
(work / 'driver.c').write_text(DRIVER)
subprocess.run('riscv64-linux-gnu-gcc -O2 -static -pthread driver.c tests.s -o litmus'.split(), cwd=work, check=True)

def run(first):
    numbers = map(str, range(first, min(first + BATCH, len(tests))))
    command = [rookery, 'riscv64', '-chaos', str(first), '-memory-model', 'rvwmo', work / 'litmus', str(rounds), *numbers]
    for line in subprocess.run(command, check=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True).stdout.splitlines():
        number, base, *values = map(int, line.split())
        _, _, places, cells, seen = tests[number]
        names = {base + 8 * i: name for i, name in enumerate(places)}
        seen.add(tuple(sorted((name, names.get(values[at], str(values[at]))) for name, at in cells.items())))

with concurrent.futures.ThreadPoolExecutor(len(os.sched_getaffinity(0))) as pool:
    list(pool.map(run, range(0, len(tests), BATCH)))
with open(work / 'results', 'w') as results:
    for name, allowed, _, _, seen in tests:
        print(name, len(seen & allowed), 'of', len(allowed), 'FORBIDDEN %s' % (seen - allowed) if seen - allowed else '', file=results)
wrong = sum(bool(seen - allowed) for _, allowed, _, _, seen in tests)
print(f'{len(tests)} tests, {wrong} with a forbidden state, {sum(allowed <= seen for _, allowed, _, _, seen in tests)} with every allowed one.',
      f'{sum(len(t[4] & t[1]) for t in tests)} of {sum(len(t[1]) for t in tests)} allowed states appeared. Skipped: {dict(skipped)}')
sys.exit(wrong > 0)
