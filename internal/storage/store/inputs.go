package store

import (
	"encoding/binary"
	"iter"
	"math"
	"path"
	"slices"
	"sort"
	"strings"

	"rookery/internal/storage/image"
)

// Only make knows which file is made from which. But a file cannot be made from one that its job had not read by then,
// and the kernels note what a job reads. That tells a source which a job has edited from what is made of it.
//
// Invariant: a file's inputs, if they are known, have the Name of every file that a job had read before it wrote that one, or
// of all that can have gone into it if the kernels have traced that. They may have more. Where they are not known, it may be made from anything.

// inputs are a set of Names, packed so that records can be compared.
type inputs string

const (
	// unwritten is for a file whose bytes no job has written, and unlisted for one whose inputs are not known.
	unwritten inputs = ""
	unlisted  inputs = "?"
	// pending is put before the inputs of a file that is being replaced, until the job has been noted. They are not known meanwhile.
	pending inputs = "+"
	// noInputs begins every set that is known.
	noInputs inputs = "="
)

// namesForAJob keeps a history small: the outputs of a job share so many inputs, though each may have leastInputs.
const namesForAJob, leastInputs = 1 << 18, 64

func (in inputs) known() bool { return strings.HasPrefix(string(in), string(noInputs)) }

func (in inputs) names() iter.Seq[image.Name] {
	return func(yield func(image.Name) bool) {
		for at := len(noInputs); in.known() && at+4 <= len(in); at += 4 {
			if !yield(image.Name(binary.LittleEndian.Uint32([]byte(in[at : at+4])))) {
				return
			}
		}
	}
}

// has is false for inputs that are not known.
func (in inputs) has(name image.Name) bool {
	for n := range in.names() {
		if n == name {
			return true
		}
	}
	return false
}

// with adds Names to inputs that are known.
func (in inputs) with(more ...image.Name) inputs {
	all := slices.AppendSeq(slices.Clone(more), in.names())
	slices.Sort(all)
	packed := []byte(noInputs)
	for _, name := range slices.Compact(all) {
		packed = binary.LittleEndian.AppendUint32(packed, uint32(name))
	}
	return inputs(packed)
}

func (in inputs) count() int { return len(in) / 4 }

func (f *file) lastName() image.Name {
	if f.entry.Mode.Type() != image.Regular {
		return image.Listing
	}
	return image.NameOf(path.Base(f.path))
}

// readBy has all the inputs of the files, as far as those are known.
func readBy(files []*file) map[image.Name]bool {
	read := map[image.Name]bool{}
	for _, f := range files {
		for name := range f.inputs.names() {
			read[name] = true
		}
	}
	return read
}

// mayHaveRead returns a test that is false only for Names which the job is known not to have read.
func (job *Job) mayHaveRead() func(image.Name) bool {
	read := map[image.Name]bool{}
	for _, r := range job.Reads {
		read[r.Name] = true
	}
	return func(name image.Name) bool { return read[name] || !job.Watched || len(job.Reads) == image.MostReads }
}

// readBefore returns what the job had read when it last changed an output.
func (job *Job) readBefore(o *Output) []image.Read {
	return job.Reads[:sort.Search(len(job.Reads), func(i int) bool { return job.Reads[i].At > o.Changed })]
}

// inputsOf is for a file that the job has left. What an earlier job read for it still counts, since this one may only have amended it.
// What this one read counts even if the bytes are the same: they may depend on a new input from now on.
func (e *ending) inputsOf(f *file, o *Output, sameBytes bool) inputs {
	in, names := inputs(strings.TrimPrefix(string(f.inputs), string(pending))), slices.Clip(o.Inputs)
	room := min(max(namesForAJob/len(e.outputs), leastInputs), image.MostReads-1)
	switch {
	case sameBytes && in == unwritten:
		return in
	case !e.Watched || o.Late || o.Moved || o.Type != image.Regular || f.entry.Inode != 0:
		return unlisted
	case in == unwritten && f.given && f.isCompiled(): // the host has made it, from who knows what
		return unlisted
	case in == unwritten:
		in = noInputs
	case !in.known():
		return in
	}
	if !o.Traced || !f.given { // a new file is no edit, and may be made from what an exit status has told
		read := e.readBefore(o)
		switch {
		case len(read) > mostNames && f.born < 0 && !f.is(built) && !o.Built:
			// So many reads say nothing, and no seal could list them. Taken for a product, an edit would sink beneath what the host has built.
			return in
		case len(read) > room:
			return unlisted
		}
		for _, r := range read {
			names = append(names, r.Name)
		}
	}
	if more := in.with(names...); more.count() <= max(room, in.count()) {
		return more
	}
	return unlisted
}

// dropProducts is for two outputs that each have the other among their inputs, as after `grep -rl old . | xargs sed -i`.
// If make has built just one of them, that is taken for the product, and out of the other's inputs.
func dropProducts(all []*file) {
	products := map[image.Name][]*file{}
	for _, f := range all {
		if f.is(built) && !f.is(directory) {
			products[f.lastName()] = append(products[f.lastName()], f)
		}
	}
	for _, f := range all {
		if !f.is(output) || f.is(built) || !f.inputs.known() || len(products) == 0 {
			continue
		}
		own := f.lastName()
		f.inputs = noInputs.with(slices.DeleteFunc(slices.Collect(f.inputs.names()), func(name image.Name) bool {
			return name != own && slices.ContainsFunc(products[name], func(p *file) bool { return p.inputs.has(own) })
		})...)
	}
}

// sourcesFirst returns as many of the files as it can, each after all the others that it may be made from. It leaves out
// those that are doubted, and so all that may be made from them.
func sourcesFirst(files []*file, doubted func(*file) bool) (order []*file) {
	left := map[image.Name]int{}
	for _, f := range files {
		left[f.lastName()]++
	}
	files = slices.DeleteFunc(slices.Clone(files), func(f *file) bool { return !f.inputs.known() || doubted(f) })
	for before := -1; before < len(order); {
		before = len(order)
		files = slices.DeleteFunc(files, func(f *file) bool {
			own := f.lastName()
			for name := range f.inputs.names() {
				if left[name] > 1 || left[name] > 0 && name != own {
					return false
				}
			}
			order = append(order, f)
			left[own]--
			return true
		})
	}
	return order
}

// kinOf returns those of the unchanged outputs that were made from one of the changed files and are not its source,
// and those that were made from none, not even by way of others, and are a source of one or perhaps of what the host has built.
func kinOf(changed, all []*file) (products, sources map[*file]bool) {
	isChanged, byName, read, readAnything := setOf(changed), map[image.Name][]*file{}, readBy(changed), false
	for _, f := range changed {
		if f.lastName() == image.Listing { // a read through a link is noted as one of its target
			return nil, nil
		}
		byName[f.lastName()] = append(byName[f.lastName()], f)
		readAnything = readAnything || !f.inputs.known() && f.is(written)
	}
	outputs := slices.DeleteFunc(slices.Clone(all), func(f *file) bool { return !f.kept || !f.is(output) || f.is(future) || isChanged[f] })
	products, sources = map[*file]bool{}, map[*file]bool{}
	lastRead := int64(math.MinInt64) // all that is born after a product sinks with it, and a source must not
	for _, f := range all {
		if read[f.lastName()] && !f.is(directory) && !isChanged[f] {
			lastRead = max(lastRead, f.born)
		}
	}
	for _, f := range outputs {
		notFromIt := func(source *file) bool { return source.inputs.known() && !source.inputs.has(f.lastName()) }
		for name := range f.inputs.names() {
			if f.born > lastRead && !readAnything && slices.ContainsFunc(byName[name], notFromIt) {
				products[f] = true
			}
		}
	}
	// No job can have read a file that was not there, so then the inputs do not show all that depends on it.
	wereThere := !slices.ContainsFunc(changed, func(f *file) bool { return !f.known || f.old.is(gone) })
	hostWroteBetween := hostsWrites(all)
	for _, f := range slices.Backward(sourcesFirst(append(outputs, changed...), func(f *file) bool { return isChanged[f] })) {
		if readAnything || read[f.lastName()] || wereThere && f.born > 0 && hostWroteBetween(f.born, f.shown) && !f.isCompiled() {
			sources[f] = true
			for name := range f.inputs.names() { // its own sources must not sink beneath it
				read[name] = true
			}
		}
	}
	return products, sources
}

// splitByInputs adds to made those of the outputs that may be made from it or from the changed files, even by way of others, and returns the rest apart.
// A product always may, since a rule need not read what it depends on.
func splitByInputs(changed, made, outputs []*file) (_, apart []*file) {
	names := map[image.Name]bool{}
	for _, f := range changed {
		if f.lastName() == image.Listing { // a read through a link is noted as one of its target
			return append(made, outputs...), nil
		}
		if names[f.lastName()] = true; !f.known || f.old.is(gone) { // a job can only have looked for it
			names[image.Listing] = true
		}
	}
	for _, f := range outputs {
		if f.inputs.known() && !f.isProduct() {
			apart = append(apart, f)
		} else {
			made = append(made, f)
		}
	}
	for noted, before := 0, -1; before < len(made); {
		for before = len(made); noted < len(made); noted++ {
			names[made[noted].lastName()] = true
		}
		apart = slices.DeleteFunc(apart, func(f *file) bool {
			for name := range f.inputs.names() {
				if names[name] {
					made = append(made, f)
					return true
				}
			}
			return false
		})
	}
	return made, apart
}

// hostsWrites returns a test of whether one of the files that are no outputs is dated between two times.
func hostsWrites(all []*file) func(after, before int64) bool {
	var times []int64
	for _, f := range all {
		if f.kept && !f.is(output|directory) {
			times = append(times, f.shown)
		}
	}
	slices.Sort(times)
	return func(after, before int64) bool {
		i, _ := slices.BinarySearch(times, after)
		return i < len(times) && times[i] < before
	}
}
