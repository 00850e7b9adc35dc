// Package dice has random numbers whose whole state is one word, so that a kernel can save it and a replay draws the same.
package dice

// Dice are a sequence of SplitMix64. Any value is a seed. One number gives the others away, so they are for choices, and not for secrets.
type Dice uint64

// Roll returns the next number.
func (d *Dice) Roll() uint64 {
	*d += 0x9e3779b97f4a7c15
	z := uint64(*d)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// Below returns a number from 0 to bound-1.
func (d *Dice) Below(bound uint64) uint64 { return d.Roll() % bound }

// OneIn reports true once in so many times.
func (d *Dice) OneIn(times uint64) bool { return d.Below(times) == 0 }
