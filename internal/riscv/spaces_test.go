package riscv

import "testing"

// oneText is a program of one page.
type oneText struct{ text *Text }

func (oneText) OnlyLoads(uint64) bool                 { return true }
func (m oneText) Resolve(uint64, Access) (Page, bool) { return Page{Text: m.text}, true }

func TestProgramsThatStartAmongSmallViewsLeaveNoSpacesBehind(t *testing.T) {
	c := NewCore(0, nil)
	defer c.Close()
	start := func(program byte) *View {
		text := &Text{File: [32]byte{program}, End: PageSize}
		v := c.NewView(oneText{text})
		s := c.attach(v)
		c.runs++
		s.lastRun = c.runs
		if len(s.texts) == 0 {
			s.texts = append(s.texts, mappedText{Text: *text})
		}
		return v
	}
	for program := range byte(maxSpaces) {
		start(0)
		start(1 + program).Close()
	}
	if len(c.spaces) > fewSpaces+1 {
		t.Errorf("two views at a time took %d spaces", len(c.spaces))
	}
}
