package insight

import (
	"bytes"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"html"
	"io"
)

//go:embed report.css
var style string

// A report in HTML carries its own data, so that it can be compared.
const dataStart, dataEnd = `<script type="application/json">`, `</script>`

// WriteHTML writes the report as one page that needs nothing else.
func (r *Report) WriteHTML(w io.Writer) error {
	var page bytes.Buffer
	fmt.Fprintf(&page, "<!doctype html>\n<html lang=en><meta charset=utf-8><title>Rookery report</title><style>%s</style>\n", style)
	fmt.Fprintf(&page, "<h1>%v on %d cores</h1><p>%s</p><h2>Load of each core</h2><div class=cores>\n", r.modelledTime(), len(r.Cores), caveat)
	for id, u := range r.Cores {
		fmt.Fprintf(&page, `<div title="%s, %s" style="--load:%.1f%%">%d</div>`, html.EscapeString(u.Type), percent(u.Load), 100*u.Load, id)
	}
	page.WriteString("</div>")
	if r.Fabric != nil {
		fmt.Fprintf(&page, "<h2>Load of each link</h2>%s", r.Fabric.picture(len(r.Cores)))
	}
	page.WriteString("<main>\n")
	for _, t := range r.tables() {
		if len(t.rows) < 2 || t.onlyText {
			continue
		}
		fmt.Fprintf(&page, "<section><h2>%s</h2><table>\n", html.EscapeString(t.title))
		for _, row := range t.rows {
			page.WriteString("<tr>")
			for _, cell := range row {
				page.WriteString("<td>" + html.EscapeString(cell))
			}
		}
		page.WriteString("</table></section>\n")
	}
	data, err := json.Marshal(r) // which escapes "<"
	fmt.Fprintf(&page, "</main>%s%s%s\n", dataStart, data, dataEnd)
	if err == nil {
		_, err = page.WriteTo(w)
	}
	return err
}

// ParseReport reads a report that was written as HTML or as JSON.
func ParseReport(text []byte) (r Report, err error) {
	if _, data, isHTML := bytes.Cut(text, []byte(dataStart)); isHTML && text[0] == '<' {
		text, _, _ = bytes.Cut(data, []byte(dataEnd))
	}
	if json.Unmarshal(text, &r) != nil || len(r.Cores) == 0 {
		return r, errors.New("it is not a report: make one with --report FILE.html or FILE.json")
	}
	if r.Costs == nil {
		return r, errors.New("it is a report of release 0.1.0, whose figures were sampled: make it anew with --report")
	}
	return r, nil
}
