package codec

import "testing"

// counted knows how many pointers there are to it.
type counted struct{ refs uint64 }

func (c *counted) Encode(e *Encoder) { e.Uint(c.refs) }
func (c *counted) Decode(d *Decoder) { c.refs = d.Uint() }
func (c *counted) Sole() bool        { return c.refs == 1 }

func TestSharedObjectsKeepTheirIdentityAmongSoleOnes(t *testing.T) {
	var list, again, back []*counted
	for i := range 300 {
		c := &counted{refs: 1}
		if i%3 == 2 {
			c.refs, again = 2, append(again, c)
		}
		list = append(list, c)
	}
	list = append(list, again...)
	if err := new(Decoder).DecodeValue(new(Encoder).AppendValue(nil, &list), &back); err != nil {
		t.Fatal(err)
	}
	for i := range list {
		for j := range i {
			if (list[i] == list[j]) != (back[i] == back[j]) || *list[i] != *back[i] {
				t.Fatalf("pointers %d and %d are not as they were", j, i)
			}
		}
	}
}
