package fs

import (
	"maps"
	"math/bits"
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/kernel/node"
)

// Programs keep their files apart by how the names begin: "job.417.1", "job.417.2", or "x.lock" again and again. A shard that sees a
// thread do so, and nobody else, lends its kernel all the names with that prefix (loan.go). Creates then need no message either. A thread
// that has the shard to itself is lent the empty prefix, whatever its names. The shard knows the thread, so the loan follows it when it moves.
//
// A prefix is that of a name's key, so that it can also stand for one stem alone. No prefix that a shard has lent begins with another.

const (
	// leastStreak is how many names in a row, after the first, earn a prefix.
	leastStreak = 2
	// mostWariness bounds how many more it may take, after loans that were of no use.
	mostWariness = 1 << 10
	// mostCredit is how many useless loans in a row a thread may have first, after useful ones.
	mostCredit = 8
	// mostInPrefix bounds the names that go with a loan, and those that it may have changed.
	mostInPrefix = 1 << 9
	// mostPrefixes bounds the loans of one shard.
	mostPrefixes = 1 << 10
	// To lend a prefix, a shard looks through all its names. It may have leastSearch, and searchPerSaving for each request that the thread's last loan saved.
	leastSearch, searchPerSaving = 1 << 8, 1 << 5
)

func keyOf(stem string) string { return stem + "/" }

// commonKey is the length of the prefix that the keys of two stems share.
func commonKey(a, b string) (length int) {
	if a == b {
		return len(a) + 1
	}
	for length < min(len(a), len(b)) && a[length] == b[length] {
		length++
	}
	return length
}

// A scope is the names that are lent with a prefix.
type scope struct {
	Prefix  string
	Classes uint64
	// Share is the shard's index, if the directory is Spread. The borrower may forget that it is, and so which shard to ask.
	Spread bool
	Share  int
}

func (sc *scope) covers(n *node.Node, name string) bool {
	return sc.Classes&(1<<classOf(name)) != 0 && strings.HasPrefix(keyOf(stem(name)), sc.Prefix) && (!sc.Spread || shardIndex(n, name) == sc.Share)
}

// A scoped is either side's record of the loan of a prefix.
type scoped interface{ prefix() string }

func (l *loan) prefix() string     { return l.scope.Prefix }
func (b *borrowed) prefix() string { return b.Prefix.Prefix }

func searchScopes[L scoped](sorted []L, prefix string) (int, bool) {
	return slices.BinarySearchFunc(sorted, prefix, func(l L, prefix string) int { return strings.Compare(l.prefix(), prefix) })
}

// findScope returns the loan whose prefix a name has.
func findScope[L scoped](sorted []L, name string) (none L, found bool) {
	if len(sorted) == 0 {
		return none, false
	}
	key := keyOf(stem(name))
	i, exact := searchScopes(sorted, key)
	if exact {
		return sorted[i], true
	} else if i > 0 && strings.HasPrefix(key, sorted[i-1].prefix()) {
		return sorted[i-1], true
	}
	return none, false
}

// borrowedPrefix is the borrower's record.
type borrowedPrefix struct {
	scope
	Thread int32
	Group  inheritedGroup
	// Was has the names that were there when it was lent, and Now those that differ from that. Fixed are the ones that must stay.
	Was, Now map[string]Entry
	Fixed    map[string]bool
	// Saved counts the requests that only a prefix could have saved.
	Saved int
}

func (b *borrowedPrefix) weight() int { return 1 + len(b.Was) }

func (b *borrowedPrefix) entry(name string) Entry {
	if e, differs := b.Now[name]; differs {
		return e
	}
	return b.Was[name]
}

func (b *borrowedPrefix) set(name string, e Entry) {
	switch {
	case e == b.Was[name]:
		delete(b.Now, name)
	case b.Now == nil:
		b.Now = map[string]Entry{strings.Clone(name): e}
	default:
		b.Now[strings.Clone(name)] = e
	}
}

// A maker is a thread that has lately made names in a shard of this kernel's.
type maker struct {
	thread int32
	dir    node.Name
	// Its last streak names, and one before, have had so much of the key of stem, and these classes.
	stem    string
	length  int
	classes uint64
	streak  int

	wariness int
	saved    int // by its last loan
	credit   int // what its loans have saved, less a round trip for each
}

// makers are forgotten as others take their places.
type makers [128]maker

var makersPart = node.NewPart(func(*node.Node) *makers { return new(makers) })

func placeOfMaker(n *node.Node, thread int32, dir node.Name) *maker {
	all := makersPart.Of(n)
	return &all[(uint64(thread)+dir.Serial*31+uint64(dir.Home))*0x9e3779b97f4a7c15>>32%uint64(len(all))]
}

// lastMade is the name that was last made in a shard.
type lastMade struct {
	thread int32
	stem   string
}

// noteMaker notes that a thread is making a name. It returns nil if that thread is on this kernel.
func (sh *shard) noteMaker(t *node.Task, thread int32, sl *slot) *maker {
	before, name := sh.lastMade, stem(sl.name)
	if sh.lastMade = (lastMade{thread, name}); t.From == t.Node.ID {
		return nil
	}
	m := placeOfMaker(t.Node, thread, sh.dir.Inode)
	if m.thread != thread || m.dir != sh.dir.Inode {
		*m = maker{thread: thread, dir: sh.dir.Inode, streak: -1}
	}
	m.length = min(m.length, commonKey(m.stem, name))
	if m.streak++; m.streak == 0 || before.thread != thread && commonKey(before.stem, name) >= m.length {
		m.length, m.classes, m.streak = len(name)+1, 0, 0
	}
	m.stem, m.classes = name, m.classes|1<<sl.class
	return m
}

func (m *maker) prefix() string { return keyOf(m.stem)[:m.length] }

func (m *maker) isSteady() bool { return m.streak >= leastStreak+m.wariness }

// rebuff has it start again, and take twice as long.
func (m *maker) rebuff() { m.streak, m.wariness = -1, min(2*m.wariness+1, mostWariness) }

// lendPrefix follows clearWay, and the change of the name that the maker has claimed. It may return nil.
func (sh *shard) lendPrefix(t *node.Task, m *maker, made *slot) *borrowed {
	n := t.Node
	b := &borrowedPrefix{scope: scope{Prefix: m.prefix(), Spread: sh.spread, Share: shardIndex(n, made.name)}, Thread: m.thread, Group: sh.group}
	if sh.slots.byName.Len() > leastSearch+searchPerSaving*m.saved || part.Of(n).names+mostInPrefix > capacity(n) {
		m.rebuff()
		return nil
	}
	b.Classes = sh.classesToLend(m)
	if slices.ContainsFunc(sh.claimed, func(sl *slot) bool { return sl != made && b.covers(n, sl.name) }) {
		return nil
	}
	if sh.copyNames(n, b); len(b.Was) > mostInPrefix {
		m.rebuff()
		return nil
	}
	for class := range sh.classesOf(&b.scope) {
		class.changing++
	}
	l := &loan{borrower: t.From, scope: new(b.scope)}
	i, _ := searchScopes(sh.prefixes, b.Prefix)
	sh.addLoan(l)
	sh.prefixes = slices.Insert(sh.prefixes, i, l)
	return &borrowed{Dir: sh.dir.Inode, Prefix: b}
}

// clearWay reports whether a steady maker's prefix overlaps no loan. If it does, the maker must first have made as many names as
// recalling those takes messages. The oldest prefix is in the way too, if there are too many.
func (sh *shard) clearWay(t *node.Task, m *maker) bool {
	var inTheWay []*loan
	prefix, ofOthers := m.prefix(), 0
	for _, l := range sh.loans {
		if l.scope == nil && strings.HasPrefix(keyOf(stem(l.first)), prefix) ||
			l.scope != nil && (strings.HasPrefix(l.prefix(), prefix) || strings.HasPrefix(prefix, l.prefix())) {
			inTheWay, ofOthers = append(inTheWay, l), ofOthers+count(l.borrower != t.From)
		}
	}
	if m.wariness = max(m.wariness, 2*ofOthers-leastStreak); !m.isSteady() {
		return false
	} else if ofOthers > 0 {
		m.rebuff()
	}
	if len(sh.prefixes) == mostPrefixes {
		inTheWay = append(inTheWay, sh.loans[slices.IndexFunc(sh.loans, func(l *loan) bool { return l.scope != nil })])
	}
	favour := sh.favour // which those loans have not forfeited
	sh.recall(t.Node, inTheWay...)
	sh.favour = favour
	return len(inTheWay) == 0
}

// classesToLend are those that the maker is likely to use, and nobody is granted. Some makers count in the suffix, and so use all.
func (sh *shard) classesToLend(m *maker) uint64 {
	const all = ^uint64(1) // but ".."
	if sh.spread {
		return all
	}
	classes := m.classes | 1<<classOf(m.stem) | sh.stirred
	if bits.OnesCount64(m.classes) > 2 {
		classes = all
	}
	for number := range uint8(64) {
		if c := sh.classes[number]; c == nil && len(sh.readers) > 0 || c != nil && !c.line.Unused() {
			classes &^= 1 << number
		}
	}
	return classes & all
}

// classesOf yields the classes that a loan keeps from being granted. A spread directory grants none anyway.
func (sh *shard) classesOf(sc *scope) func(func(*class) bool) {
	return func(yield func(*class) bool) {
		for left := sc.Classes; left != 0 && !sc.Spread && yield(sh.class(uint8(bits.TrailingZeros64(left)))); {
			left &= left - 1
		}
	}
}

func (sh *shard) copyNames(n *node.Node, b *borrowedPrefix) {
	b.Was, b.Fixed = map[string]Entry{}, map[string]bool{}
	for sl := range sh.differences {
		if !b.covers(n, sl.name) {
			continue
		}
		if b.Was[sl.name] = sl.entry; sl.entry.Type != abi.S_IFREG || len(sl.line.Holders()) > 0 {
			b.Fixed[sl.name] = true
		}
	}
	n.Charge(16 * sh.slots.byName.Len())
}

func (sh *shard) takePrefixBack(n *node.Node, b *borrowedPrefix) *loan {
	i, _ := searchScopes(sh.prefixes, b.Prefix)
	l := sh.prefixes[i]
	sh.prefixes = slices.Delete(sh.prefixes, i, i+1)
	for _, name := range slices.Sorted(maps.Keys(b.Now)) {
		sl := sh.slot(n, name)
		sh.put(n, sl, b.Now[name])
		sh.tidy(sl)
	}
	for class := range sh.classesOf(l.scope) {
		class.endChange(n)
	}
	if m := placeOfMaker(n, b.Thread, sh.dir.Inode); m.thread == b.Thread && m.dir == sh.dir.Inode {
		if m.saved, m.credit = b.Saved, min(m.credit+b.Saved-1, mostCredit); m.credit < 0 {
			m.credit = 0
			m.rebuff()
		} else if b.Saved > 1 {
			m.wariness /= 2
		}
	}
	return l
}

// recallIdlePrefixes is for a lookup whose class cannot be granted. Loans have no timer, so one might stand in its way for good.
func (sh *shard) recallIdlePrefixes(n *node.Node) {
	if len(sh.prefixes) > 0 && n.Now()-sh.changed.At > calmDirectory {
		sh.recall(n, sh.prefixes...)
	}
}
