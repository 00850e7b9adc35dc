package insight

import (
	"fmt"
	"io"
	"strings"
)

// WriteComparison sets two reports side by side.
func WriteComparison(w io.Writer, a, b *Report) error {
	t := &table{title: "The two jobs"}
	t.add("", "first", "second", "second / first")
	t.add("command", strings.Join(a.Command, " "), strings.Join(b.Command, " "), "")
	t.add("chip", a.mix(), b.mix(), "")
	second := b.figures()
	for i, f := range a.figures() {
		ratio := ""
		if f.value > 0 {
			ratio = fmt.Sprintf("%.2f", second[i].value/f.value)
		}
		t.add(f.name, f.text, second[i].text, ratio)
	}
	return writeTables(w, []*table{t, a.doubts("the first"), b.doubts("the second")})
}

func (r *Report) mix() string {
	var parts []string
	for _, u := range r.Types {
		parts = append(parts, fmt.Sprintf("%d %s at %v (load %s)", u.Count, u.Type, u.Clock, percent(u.Load)))
	}
	return strings.Join(parts, ", ")
}
