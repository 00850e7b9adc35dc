"""Draws scaling.svg from the table of build on many hosts in performance.md: a dot for each run, a line through the medians."""
from pathlib import Path
from statistics import median

LEFT, BOTTOM, PER_HOST, PER_THOUSAND = 60, 330, 30, 2

here = Path(__file__).parent
table = (here / "performance.md").read_text().split("| hosts | kernels | objects |")[1].split("\n\n")[0]
rows = [[cell.strip() for cell in line.split("|")[1:-1]] for line in table.splitlines()[2:]]


def x(hosts):
    return LEFT + hosts * PER_HOST


def y(thousands):
    return round(BOTTOM - thousands * PER_THOUSAND, 1)


shapes = ['<text x="10" y="20">build: thousands of jobs an hour. Dots are runs; the dashes are perfect scaling from 4 hosts.</text>']
for level in range(0, 141, 20):
    shapes.append(f'<path d="M{LEFT} {y(level)}H{x(18)}" stroke="#e4e4e4"/>')
    shapes.append(f'<text x="{LEFT - 8}" y="{y(level) + 4}" text-anchor="end">{level}</text>')

medians = {}
for hosts, kernels, _, _, cell in rows:
    hosts, runs = int(hosts), [float(run) for run in cell.split(",")]
    medians[hosts] = median(runs)
    shapes += [f'<circle cx="{x(hosts)}" cy="{y(run)}" r="2.5"/>' for run in runs]
    shapes.append(f'<text x="{x(hosts)}" y="{BOTTOM + 18}" text-anchor="middle">{hosts} hosts</text>')
    shapes.append(f'<text x="{x(hosts)}" y="{BOTTOM + 34}" text-anchor="middle">{kernels} kernels</text>')

fewest, most = min(medians), max(medians)
points = " ".join(f"{x(hosts)},{y(value)}" for hosts, value in medians.items())
shapes.append(f'<polyline points="{points}" fill="none" stroke="#5b9bd5" stroke-width="2"/>')
shapes.append(f'<path d="M{x(fewest)} {y(medians[fewest])}L{x(most)} {y(medians[fewest] * most / fewest)}" stroke="#999" stroke-dasharray="4"/>')

(here / "scaling.svg").write_text("\n".join([
    '<svg xmlns="http://www.w3.org/2000/svg" width="640" height="375" font-family="sans-serif" font-size="13">',
    '<rect width="100%" height="100%" fill="white"/>', *shapes, "</svg>\n"]))
