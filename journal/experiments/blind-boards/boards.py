"""What the boards' pages say. WORK has clones of rvv-bench (rb) and rvv-bench-results (res)."""
import json, os, re
WORK = os.environ.get('WORK', '.')
# name: folder, commit of rvv-bench, vlen
BOARDS = dict(x60=('spacemit_x60', 'e1b462f', 256), x100=('spacemit_x100', 'a6082ac', 256), a100=('spacemit_a100', 'a6082ac', 1024),
              c920=('xuantie_c920v2', '1efa558', 128), p870=('sifive_p870', 'a9fa15f', 128), x280=('tt_x280', 'eb05bbf', 512),
              c908=('canmv_k230', 'a406592', 128))
FITTED = 'memcpy utf8_count mergelines chacha20 ascii_to_utf16 byteswap LUT6 base64_encode trans8x8e16'.split()
HELD = 'memset strlen mandelbrot poly1305 ascii_to_utf32 LUT4 hist trans8x8e8 memreverse'.split()

def variants(board, bench):
    path = f'{WORK}/res/{BOARDS[board][0]}/{bench}.html'
    if not os.path.exists(path):
        return []
    text, found = re.sub(r'<!--.*?-->', '', open(path).read(), flags=re.S), []
    for labels, data in re.findall(r'labels: (\[.*?\]),\s*data: \[(.*?)\]\s*,?\s*\]\s*,?\s*}', text, flags=re.S):
        rows = [[float(x) for x in re.findall(r'[\d.]+', row)] for row in data.split(']')]
        if scale := re.search(r'data\[j\]\[k\] / (\d+)', text):  # the page's timer is so much slower than the core
            rows[1:] = [[x / int(scale[1]) for x in row] for row in rows[1:]]
        found.append((rows[0], dict(zip(re.findall(r'"(.*?)"', labels)[1:], rows[1:]))))
    return found

def sizes(board, bench):
    """The five that are nearest to the middle one."""
    middle = 4 << 20 if os.environ.get('LARGE') else dict(byteswap=2048, mandelbrot=1024).get(bench, 8192)
    return sorted(int(n) for n in sorted(variants(board, bench)[0][0], key=lambda n: max(n / middle, middle / n))[:5])

def times(board, bench, variant):
    """Each version's mean cycles at those sizes, less the timer's."""
    ns, rates = variants(board, bench)[variant]
    rates = {name: r for name, r in rates.items() if not re.search('autovec|libc', name) and len(r) == len(ns)}
    timer = min(ns[0] / r[0] for r in rates.values() if r[0])
    if bench in ('chacha20', 'poly1305', 'mandelbrot'):  # whose least call does real work
        ns1, copies = variants(board, 'memset')[0]
        timer = min(ns1[0] / r[0] for r in copies.values() if r[0])
    return {name: sum(n / r[ns.index(n)] for n in sizes(board, bench)) / 5 - timer for name, r in rates.items()}

def table(board):
    """The cycles of single instructions, by their text and then by vtype."""
    text = open(f'{WORK}/res/{BOARDS[board][0]}/index.html').read()
    first = next(t for t in re.findall(r'<table.*?</table>', text, flags=re.S) if 'e8m1' in t[:900])
    heads, rows = re.findall(r'<th>(.*?)</th>', first), {}
    for row in re.findall(r'<tr>(.*?)</tr>', first, flags=re.S):
        if cells := re.findall(r'<td[^>]*>(.*?)</td>', row, flags=re.S):
            rows.setdefault(cells[0].strip(), {h: float(x) for h, x in zip(heads[1:], cells[1:]) if re.fullmatch(r'[\d.]+', x.strip())})
    return rows
