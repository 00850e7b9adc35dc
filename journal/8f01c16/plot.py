"""Draws performance.svg from the table of build in performance.md: a bar for each median, a dot for each run."""
from pathlib import Path
from statistics import median

LEFT, PER_SECOND, ROW = 140, 10, 28
COLOURS = {"qemu-user": "#bbbbbb", "baseline": "#a5c4e4", "now": "#5b9bd5"}

here = Path(__file__).parent
table = (here / "performance.md").read_text().split("| `build` | wall time, s")[1].split("\n\n")[0]
rows = [[cell.strip() for cell in line.split("|")[1:3]] for line in table.splitlines()[2:]]

shapes = ['<text x="10" y="20">build: wall time in seconds. Bars are medians, dots are runs.</text>']
for i, (name, cell) in enumerate(rows):
    runs, y = [float(run) for run in cell.split(",")], 34 + i * ROW
    colour = COLOURS[name.split(",")[0]]
    shapes.append(f'<text x="{LEFT - 8}" y="{y + 15}" text-anchor="end">{name}</text>')
    shapes.append(f'<rect x="{LEFT}" y="{y}" width="{median(runs) * PER_SECOND:.1f}" height="20" fill="{colour}"/>')
    shapes += [f'<circle cx="{LEFT + run * PER_SECOND:.1f}" cy="{y + 10}" r="2.5"/>' for run in runs]
    shapes.append(f'<text x="{LEFT + max(runs) * PER_SECOND + 10:.1f}" y="{y + 15}">{median(runs):.3g}</text>')

(here / "performance.svg").write_text("\n".join([
    f'<svg xmlns="http://www.w3.org/2000/svg" width="640" height="{40 + len(rows) * ROW}" font-family="sans-serif" font-size="13">',
    '<rect width="100%" height="100%" fill="white"/>', *shapes, "</svg>\n"]))
