package folder

import (
	"math/bits"
	"slices"
	"time"

	"rookery/internal/kernel/fs/foldermsg"
)

// When a clock has been set, nothing shows which files were dated before that, and which after. So each keeps the lower of the two
// shifts that it may have. An edit can then seem newer than it is, which costs a build, but not older, which would miss one.
// See journal/bugs/bd2-fault-moves-times-under-make.md.
//
// Invariant: toChip keeps the order of the host's times, and a time that goes to the chip and back is not made older.

type timeline foldermsg.Timeline

const (
	// seamWidth is the chip's time into which a rise is squeezed. It is the usual race with the host.
	seamWidth = int64(50 * time.Millisecond)
	// A rise below leastRise may be only the error of a comparison. One above mostRise would make times equal that are over a
	// millisecond apart. No time zone is further from UTC.
	leastRise, mostRise = foldermsg.Shift(time.Second), foldermsg.Shift(15 * time.Hour)
	mostSeams           = 16
)

// then is the timeline that has another shift from a date of the chip's on.
func (t timeline) then(shift foldermsg.Shift, date int64) timeline {
	rise, seams := shift-t.Shift, slices.Clone(t.Seams)
	if t.Since == 0 || rise > mostRise {
		return timeline{Shift: shift, Since: date}
	}
	from := date - seamWidth
	if last := len(seams) - 1; max(rise, -rise) < leastRise && (last < 0 || seams[last].To <= date) {
		if last >= 0 { // so that only the times after it move
			seams[last].Rise = max(0, seams[last].Rise+rise)
		}
		return timeline{Shift: shift, Seams: seams, Since: t.Since}
	}
	// A fall undoes the last rises. A date that has been set back takes in those that have yet to come.
	for last := len(seams) - 1; last >= 0 && (rise <= -leastRise || seams[last].To > from); last-- {
		if rise += seams[last].Rise; rise >= leastRise && seams[last].To <= from {
			seams[last].Rise = rise
			return timeline{Shift: shift, Seams: seams, Since: t.Since}
		}
		seams = seams[:last]
	}
	if rise >= leastRise {
		seams = append(seams[max(0, len(seams)+1-mostSeams):], foldermsg.Seam{From: from, To: date, Rise: rise})
	}
	return timeline{Shift: shift, Seams: seams, Since: t.Since}
}

func (t timeline) equals(other timeline) bool {
	return t.Shift == other.Shift && slices.Equal(t.Seams, other.Seams)
}

// seams begins with one that falls if the clocks have come to agree, so that what is older than any job passes unchanged again.
func (t timeline) seams() []foldermsg.Seam {
	if t.Shift != 0 || len(t.Seams) == 0 {
		return t.Seams
	}
	var risen foldermsg.Shift
	for _, s := range t.Seams {
		risen += s.Rise
	}
	to := min(t.Since, t.Seams[0].From)
	return append([]foldermsg.Seam{{From: to - 2*int64(risen), To: to, Rise: -risen}}, t.Seams...)
}

func (t timeline) toChip(at int64) int64 {
	shift := int64(t.Shift)
	for _, s := range slices.Backward(t.seams()) {
		from, to := s.From+shift-int64(s.Rise), s.To+shift
		if at >= to {
			break
		} else if at > from {
			return s.To - scale(to-at, s.To-s.From, to-from)
		}
		shift -= int64(s.Rise)
	}
	return shifted(at, -shift)
}

// shiftOf is what toChip takes off a time.
func (t timeline) shiftOf(at int64) foldermsg.Shift { return foldermsg.Shift(at - t.toChip(at)) }

func (t timeline) toHost(at int64) int64 {
	shift := int64(t.Shift)
	for _, s := range slices.Backward(t.seams()) {
		from, to := s.From+shift-int64(s.Rise), s.To+shift
		if at >= s.To {
			break
		} else if at > s.From {
			return from + scale(at-s.From, to-from, s.To-s.From)
		}
		shift -= int64(s.Rise)
	}
	return shifted(at, shift)
}

// scale is part*by/whole, rounded down. part is at most whole.
func scale(part, by, whole int64) int64 {
	high, low := bits.Mul64(uint64(part), uint64(by))
	quotient, _ := bits.Div64(high, low, uint64(whole))
	return int64(quotient)
}
