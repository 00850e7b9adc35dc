"""build.py BOARD...: builds each benchmark at the board's commit, so that it takes a variant, a version and a number of calls."""
import os, re, subprocess, sys
from concurrent.futures import ThreadPoolExecutor
from boards import *
DRIVER = r'''
static size_t repeats, sizes[] = {SIZES};
static size_t number(char *s) { size_t n = 0; while (*s) n = n * 10 + *s++ - '0'; return n; }
char **arguments;
int main(void);
void start_with(char **sp) { arguments = sp + 1; _start(); }
__asm__(".text\n.global begin\nbegin: mv a0, sp\n tail start_with");
static void bench_run(Bench *benches, size_t count) {
	Bench *b = benches + number(arguments[1]);
	size_t i = number(arguments[2]);
	if (i >= b->nImpls) return;
	print(s,b->impls[i].name)("\n")(flush,);
	repeats = number(arguments[3]);
	for (size_t round = 0; round < number(arguments[4]); round++) b->func(b->impls[i].func, sizes[round % 5]);
}
#define TIME for (size_t _i = 0; ({ __asm__ volatile("rdcycle zero" ::: "memory"); _i < repeats; }); _i++)
'''
def build(board, bench):
    if not variants(board, bench):
        return
    commit, out = BOARDS[board][1], f'{WORK}/bin/{board}'
    name = bench
    if commit == 'a406592':  # the page has these from when they were first added, and had another name for one
        commit, name = '65a8dec' if 'trans' in bench else commit, bench.replace('base64_', 'base64-')
    if (board, bench) == ('x60', 'memreverse'):
        commit = 'e84c7f8'
    src = f'{out}/{bench}.src'
    os.makedirs(src, exist_ok=True)
    subprocess.run(f'git -C {WORK}/rb archive {commit} bench nolibc.h thirdparty/rvv-chacha-poly | tar -x -C {src}', shell=True, check=True)
    def edit(file, change):
        text = change(open(f'{src}/{file}').read())
        open(f'{src}/{file}', 'w').write(text)
    edit('bench/bench.h', lambda s: s[:s.index('static void\nbench_run')] + DRIVER + s[s.index('#define BENCH_BEG'):])
    edit('bench/bench.h', lambda s: re.sub(r'\trandState\.[xy] .*\n', '', s))
    edit('bench/config.h', lambda s: s.replace('1024*1024*32', '1024*1024*64' if os.environ.get('LARGE') else '1024*512'))
    subprocess.run(['clang-19', '--target=riscv64-linux-gnu', '-march=rv64gcv_zfh_zvfh_zba_zbb_zbs' + '_zvbb' * ('rvv_vrev8_m1' in variants(board, 'byteswap')[0][1]), '-O3', '-w', '-nostdlib', '-static', '-fno-builtin',
                    '-ffreestanding', '-fuse-ld=lld', '-Wl,-e,begin', '-DSIZES=' + ','.join(map(str, sizes(board, bench))),
                    f'{name}.c', f'-DINC={name}.S', 'template.S', '-o', os.path.abspath(f'{out}/{bench}')], cwd=src + '/bench', check=True)
    subprocess.run(['rm', '-r', src])
with ThreadPoolExecutor(6) as pool:
    list(pool.map(lambda job: build(*job), [(board, bench) for board in sys.argv[1:] for bench in FITTED * ('LARGE' not in os.environ) + HELD]))
