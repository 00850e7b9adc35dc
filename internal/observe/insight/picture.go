package insight

import (
	"bytes"
	"cmp"
	"fmt"
	"html"
	"io"
	"math"
	"slices"

	"rookery/internal/control/chip/config"
	"rookery/internal/observe/fabric"
)

// A picture is written in SVG.
type picture struct{ bytes.Buffer }

type point struct{ x, y float64 }

func newPicture(width, height float64) *picture {
	p := new(picture)
	fmt.Fprintf(p, `<svg xmlns="http://www.w3.org/2000/svg" width="%.0f" height="%.0f" viewBox="0 0 %[1]g %[2]g" font-family="sans-serif" font-size="12">`+
		`<rect width="100%%" height="100%%" fill="#fff"/>`+"\n", width, height)
	return p
}

// text has its start, middle or end at a point, as anchor says.
func (p *picture) text(at point, anchor string, text any) {
	fmt.Fprintf(p, `<text x="%.1f" y="%.1f" text-anchor="%s">%s</text>`+"\n", at.x, at.y+4, anchor, html.EscapeString(Printable(fmt.Sprint(text))))
}

func (p *picture) line(colour string, width float64, title string, points ...point) {
	p.WriteString(`<polyline fill="none" points="`)
	for _, at := range points {
		fmt.Fprintf(p, "%.1f,%.1f ", at.x, at.y)
	}
	fmt.Fprintf(p, `" stroke="%s" stroke-width="%g"><title>%s</title></polyline>`+"\n", colour, width, html.EscapeString(Printable(title)))
}

func (p *picture) finish() []byte { return append(p.Bytes(), "</svg>\n"...) }

// heat goes from a pale blue to red.
func heat(share float64) string {
	share = min(share, 1)
	return fmt.Sprintf("hsl(%.0f,85%%,%.0f%%)", 210*(1-share), 80-35*math.Sqrt(share))
}

// picture draws each link to the right of its way, in a colour for its share of the busiest's load.
func (f *FabricUse) picture(cores int) []byte {
	const side, margin = 560.0, 30.0
	width, height := f.Topology.Sides(cores)
	gap := min((side-2*margin)/float64(max(width, height)), 60)
	place := func(id int) point {
		return point{margin + gap*(float64(id%width)+0.5), margin + gap*(float64(id/width)+0.5)}
	}
	size := point{2*margin + gap*float64(width), 2*margin + gap*float64(height)}
	onGrid := f.Topology.Shape == config.Mesh || f.Topology.Shape == config.Torus
	if !onGrid {
		size, gap = point{side, side}, min(math.Pi*(side-2*margin)/float64(cores), 60)
		place = func(id int) point {
			sin, cos := math.Sincos(2 * math.Pi * float64(id) / float64(cores))
			if id == fabric.Switch {
				sin, cos = 0, 0
			}
			return point{side/2 + (side/2-margin)*sin, side/2 - (side/2-margin)*cos}
		}
	}
	p := newPicture(max(size.x, 420), size.y+margin)
	for _, l := range slices.Backward(f.Links) {
		from, to := place(l.From), place(l.To)
		length := math.Hypot(to.x-from.x, to.y-from.y)
		way := point{(to.x - from.x) / length, (to.y - from.y) / length}
		if onGrid && length > 1.5*gap { // it goes round the back of a torus
			way = point{-way.x, -way.y}
			to = point{from.x + way.x*gap/2, from.y + way.y*gap/2}
		}
		thickness := max(gap/8, 1)
		aside := func(at point) point { return point{at.x - way.y*thickness*0.6, at.y + way.x*thickness*0.6} }
		p.line(heat(l.Load/f.busiest()), thickness, fmt.Sprintf("%s to %s: %s", endName(l.From), endName(l.To), percent(l.Load)), aside(from), aside(to))
	}
	for id, share := range f.Handling {
		fmt.Fprintf(p, `<circle cx="%.1f" cy="%.1f" r="%.1f" fill="%s" stroke="#555"><title>core %d: %s</title></circle>`+"\n",
			place(id).x, place(id).y, max(gap/5, 1), heat(share), id, percent(share))
	}
	p.text(point{margin, size.y}, "start", fmt.Sprintf("A red link is busy for %s of the time.", percent(f.busiest())))
	p.text(point{margin, size.y + 16}, "start", "A red core does nothing but send and receive.")
	return p.finish()
}

var palette = []string{"#0072b2", "#e69f00", "#009e73", "#d55e00", "#cc79a7", "#999999", "#56b4e9", "#000000"}

// WritePlot draws the modelled time of each variant, divided as its critical path is, and below that how long a call waits in each.
func (v Variants) WritePlot(w io.Writer, call string) error {
	const width, left, right, row, curves = 640.0, 150.0, 90.0, 26.0, 250.0
	call = v.chosen(call)
	bars := 56 + row*float64(len(v))
	height := bars
	if call != "" {
		height += curves
	}
	p := newPicture(width, height)
	p.text(point{10, 14}, "start", "Modelled time, along the critical path")
	longest := slices.MaxFunc(v, func(a, b Variant) int { return cmp.Compare(a.ModelledSeconds, b.ModelledSeconds) }).ModelledSeconds
	for i, one := range v {
		at := point{left, 40 + row*float64(i)}
		p.text(point{left - 8, at.y}, "end", one.Name)
		for j, some := range one.CriticalPath.list() {
			from := at
			if at.x += (width - left - right) * some / max(longest, 1e-9); some > 0 {
				p.line(palette[j], row-8, fmt.Sprint(timeNames[j], ": ", seconds(some)), from, at)
			}
		}
		p.text(point{at.x + 6, at.y}, "start", one.modelledTime())
	}
	for j, name := range timeNames {
		at := point{60 + 92*float64(j), bars - 12}
		p.line(palette[j], 10, name, at, point{at.x + 10, at.y})
		p.text(point{at.x + 14, at.y}, "start", name)
	}
	if call != "" {
		p.text(point{10, bars + 20}, "start", "The wait for messages in "+call+", by percentile")
		v.plotLatencies(p, call, point{70, bars + 44}, point{width - left, height - 28})
	}
	_, err := w.Write(p.finish())
	return err
}

// plotLatencies fills a box, on a scale of whole powers of ten.
func (v Variants) plotLatencies(p *picture, call string, topLeft, bottomRight point) {
	least, most := math.Inf(1), math.Inf(-1)
	for _, one := range v {
		if l := one.Fabric.latencyOf(call); l != nil {
			least, most = min(least, math.Floor(math.Log10(l.percentile(0)))), max(most, math.Floor(math.Log10(l.percentile(100)))+1)
		}
	}
	place := func(percentile int, exponent float64) point {
		return point{topLeft.x + (bottomRight.x-topLeft.x)*float64(percentile)/100, bottomRight.y - (bottomRight.y-topLeft.y)*(exponent-least)/(most-least)}
	}
	for exponent := least; exponent <= most; exponent++ {
		p.line("#ddd", 1, "", place(0, exponent), place(100, exponent))
		p.text(point{topLeft.x - 6, place(0, exponent).y}, "end", seconds(math.Pow(10, exponent)*1.00001))
	}
	for percentile := 0; percentile <= 100; percentile += 25 {
		p.text(point{place(percentile, least).x, bottomRight.y + 12}, "middle", percentile)
	}
	for i, one := range v {
		l := one.Fabric.latencyOf(call)
		if l == nil {
			continue
		}
		var curve []point
		for percentile, wait := range l.Percentiles {
			curve = append(curve, place(percentile, math.Log10(wait)))
		}
		colour, key := palette[i%len(palette)], point{bottomRight.x + 12, topLeft.y + 18*float64(i)}
		p.line(colour, 2, one.Name, curve...)
		p.line(colour, 2, one.Name, key, point{key.x + 14, key.y})
		p.text(point{key.x + 18, key.y}, "start", one.Name)
	}
}
