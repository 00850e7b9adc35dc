package chip

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"slices"
	"sync"
	"time"

	"rookery/internal/control/controller"
)

// Every client that waits wants to know of the chip's troubles, and a chip in trouble has the most of them. So what they cost it does
// not grow with their number. One watcher looks for all of its machine, and leaves what it has seen in the state folder. A client
// outside asks one host for that. It is only advice: whoever cannot have it looks for itself.

const (
	outlookName = "outlook"
	// While all is well, watchedAtOnce instances are asked how they are each glancePeriod, in turn.
	watchedAtOnce, glancePeriod = 32, time.Second
	// While some part is amiss, the whole chip is asked each surveyPeriod. That doubles for as long as any instance is too late to answer.
	surveyPeriod, mostSurveyPeriod = 2 * time.Second, 8 * time.Second
	// lookPatience is how long the others leave a look to the one that has begun it, which may have ended or been stopped.
	lookPatience = hostTimeout + 2*time.Second
)

// An outlook is what the last look at a chip has found.
type outlook struct {
	// At is when that ended, by the clock of whoever looked. The next is Due after Rest, or later once it has been begun.
	At, Due time.Time
	Rest    time.Duration
	// Turn counts the glances.
	Turn uint
	// HasTrouble says that something will not mend by itself. Troubled has the first instance that can tell what, if any can.
	HasTrouble bool
	Troubled   []int
	// Holdup has in its Via every instance that is of no use.
	Holdup Holdup
	// IsNarrow says that it has found most instances out of reach, which may be the fault of the one who looked.
	IsNarrow bool
}

// isDue allows for a clock that has been set back.
func (o outlook) isDue() bool {
	left := time.Until(o.Due)
	return left <= 0 || left > max(mostSurveyPeriod, lookPatience)
}

func (o outlook) restingFor(rest time.Duration) outlook {
	o.Rest, o.Due = rest, time.Now().Add(rest)
	return o
}

func (o outlook) longerRest() time.Duration {
	return min(max(surveyPeriod, 2*o.Rest), mostSurveyPeriod)
}

// lookAgain returns the outlook that follows the last.
func (c *Chip) lookAgain(ctx context.Context, last outlook) outlook {
	if !last.HasTrouble && len(last.Holdup.Kernels)+len(last.Holdup.Via) == 0 {
		some := c.glance(ctx, c.All(), last.Turn)
		if c.diagnose(some) == nil && !slices.ContainsFunc(some, InstanceStatus.isAmiss) && !c.hasCuts(ctx) {
			return outlook{At: time.Now(), Turn: last.Turn + 1}.restingFor(glancePeriod)
		}
	}
	var s Status
	if c.IsOutside() {
		s = c.Status(ctx) // by which it learns of changes of hosts
	} else {
		s = c.statusOfKernels(ctx, controller.Glance)
	}
	all := s.All()
	o := outlook{At: time.Now(), Turn: last.Turn + 1, HasTrouble: c.diagnose(all) != nil, Holdup: s.holdupOfAll()}
	if i := slices.IndexFunc(all, func(inst InstanceStatus) bool { return c.troubleOf(inst) != nil }); i >= 0 {
		o.Troubled = []int{all[i].ID}
	}
	reached := slices.DeleteFunc(slices.Clone(s.Instances), func(inst InstanceStatus) bool { return inst.State == Unreachable })
	o.IsNarrow = 2*len(reached) <= len(s.Instances)
	if slices.ContainsFunc(all, func(inst InstanceStatus) bool { return inst.State == Silent }) {
		return o.restingFor(last.longerRest())
	}
	return o.restingFor(surveyPeriod)
}

// glance asks those of some instances whose turn it is.
func (c *Chip) glance(ctx context.Context, ids []int, turn uint) []InstanceStatus {
	groups := slices.Collect(slices.Chunk(ids, watchedAtOnce))
	if len(groups) == 0 {
		return nil
	}
	return c.query(ctx, groups[turn%uint(len(groups))], controller.Glance)
}

// nextOutlook is for a watcher that has had the last, which it may get again.
func (c *Chip) nextOutlook(ctx context.Context, last outlook, via *int) outlook {
	switch {
	case !c.IsOutside() && !c.IsTemporary():
		return c.sharedOutlook(ctx, last)
	case !last.isDue():
		return last
	}
	began := time.Now()
	o, ok := c.outlookOfHost(ctx, via)
	if ok {
		return o
	}
	if o = c.lookAgain(ctx, last); time.Since(began) >= queryTimeout { // the hosts may be too busy, and every client is then doing this
		return o.restingFor(last.longerRest())
	}
	return o
}

// outlookOfHost is for a client outside. If that talks through one instance, it matters whether it reaches that one's host.
func (c *Chip) outlookOfHost(ctx context.Context, via *int) (_ outlook, ok bool) {
	hosts := answeringFirst(c.Others(c.Entry))
	if !c.IsOutside() || len(hosts) == 0 {
		return outlook{}, false
	}
	if via != nil && c.Layout().Exists(*via) {
		hosts[0] = c.Layout().HostOf(*via)
	}
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	answer, err := c.ask(ctx, hosts[0], rpc{Verb: shareOutlook, Known: c.Membership().Len()})
	if err != nil || answer.Outlook.IsNarrow {
		return outlook{}, false
	}
	c.Instances().Knowing(answer.Decrees)
	return answer.Outlook.restingFor(answer.Outlook.Rest), true
}

// outlookForOutside answers outlookOfHost. It gives the last outlook if the next takes long, unless this host has long seen nothing.
func (c *Chip) outlookForOutside(ctx context.Context) (o outlook, err error) {
	next := make(chan outlook, 1)
	go func() { next <- c.sharedOutlook(context.WithoutCancel(ctx), outlook{}) }()
	select {
	case o = <-next:
	case <-time.After(glancePeriod):
		o, err = c.readOutlook()
	}
	if err == nil && time.Since(o.At) > mostSurveyPeriod+lookPatience {
		err = errors.New("it has not lately looked at the chip")
	}
	return o, err
}

// claimingLook keeps the watchers of one process from beginning a look together. Those of two seldom do, and that is harmless.
var claimingLook sync.Mutex

// sharedOutlook looks only if that is due, and no other watcher of this machine is doing so.
func (c *Chip) sharedOutlook(ctx context.Context, last outlook) outlook {
	isFirst := claimingLook.TryLock() // another may hold it for as long as the disk hangs
	if o, err := c.readOutlook(); err == nil && (o.At.After(last.At) || !o.isDue()) {
		last = o
	}
	if !isFirst {
		return last
	}
	claim, isDue := last, last.isDue()
	if claim.Due = time.Now().Add(lookPatience); isDue {
		c.writeOutlook(claim)
	}
	if claimingLook.Unlock(); !isDue {
		return last
	}
	o := c.lookAgain(ctx, last)
	if ctx.Err() != nil { // it has heard nothing
		o = last
	}
	c.writeOutlook(o)
	return o
}

func (c *Chip) readOutlook() (o outlook, err error) {
	f, err := os.Open(c.Path(outlookName))
	if err != nil {
		return o, err
	}
	defer f.Close()
	err = json.NewDecoder(f).Decode(&o) // which leaves the end of any longer one
	return o, err
}

// writeOutlook writes in place, so that a full disk is no obstacle. If it fails, the others look for themselves.
func (c *Chip) writeOutlook(o outlook) {
	if !c.IsDescribed() { // the folder is being removed
		return
	}
	if f, err := os.OpenFile(c.Path(outlookName), os.O_WRONLY|os.O_CREATE, 0o600); err == nil {
		_ = json.NewEncoder(f).Encode(o)
		f.Close()
	}
}
