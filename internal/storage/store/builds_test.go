package store

import (
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"rookery/internal/harness/seeds"
	"rookery/internal/storage/image"
)

// The project of TestTheLastMakeIsACleanBuild. Each target holds what it is made from, and a directory stands for its names.
var rules = []struct {
	target string
	from   []string
}{
	{"build/a.o", []string{"src/a.c", "src/lib/l.h"}},
	{"build/b.o", []string{"src/b.c"}},
	{"build/list", []string{"src/lib"}},
	{"build/prog", []string{"build/a.o", "build/b.o"}},
}

var tmpFrom = []string{"src/a.c", "src/lib", "build/b.o"}

var sources = []string{"src/a.c", "src/b.c", "src/lib/l.h"}

// The ways to give a job that project. The first folder is written in, and only a job that edits writes in any other.
var layouts = [][]string{{"."}, {"build", "src"}, {"build", "."}}

type item struct {
	text  string
	mtime int64
	dir   bool
}

// standIn is a job and its client.
type standIn struct {
	job          Job
	folders      []string
	given, files map[string]item // by the path from the project's top
	changed      []string
	goal         string
	ran          bool
}

type workshop struct {
	*testing.T
	*rand.Rand
	top, aside string
	stores     []Store
	running    []*standIn
	versions   int
	layouts    [][]string
	// Without its history, a source that a job has edited cannot be told from an output, nor an old output from a source.
	// So only jobs that always have the same history get both.
	jobsEdit, outputsReturn bool
	// watched says that jobs tell what they have read.
	watched bool
	// nosy says that they first read all that they are given, as `grep -r` does, and a hundred files more. piped says that their edits cannot be traced.
	nosy, piped bool
	// head begins each product, and may make it compiled.
	head string
	// byClock says that no source is given an old time, which Linux too would miss beneath what the host has built.
	byClock bool
	// inTmp, if set, is a product that jobs keep on the chip. It is made from tmpFrom.
	inTmp *item
	// lasting says that jobs are noted as those of a chip that stays up are.
	lasting bool
	// keepsBoth says that the job's side of a conflict gets another name, as the client gives it.
	keepsBoth bool
}

// tick waits until the file system's clock has passed the present.
func (w *workshop) tick() {
	for now := time.Now(); ; time.Sleep(time.Millisecond) {
		check(w, os.WriteFile(w.aside+"/clock", []byte("tick"), 0o600))
		if must(os.Stat(w.aside + "/clock")).ModTime().After(now) {
			return
		}
	}
}

func (w *workshop) version() string {
	w.versions++
	return fmt.Sprintf("v%03d", w.versions)
}

func (w *workshop) put(name, text string, mtime int64) {
	check(w, os.WriteFile(w.aside+"/new", []byte(text), 0o600))
	if mtime != 0 {
		check(w, os.Chtimes(w.aside+"/new", time.Time{}, time.Unix(0, mtime)))
	}
	w.tick()
	check(w, os.Rename(w.aside+"/new", w.top+"/"+name))
}

func (w *workshop) longAgo() int64 {
	return time.Now().Add(-time.Hour - time.Duration(w.Int64N(int64(time.Hour)))).UnixNano()
}

func (w *workshop) edit() {
	name := sources[w.IntN(len(sources))]
	switch w.IntN(6) {
	case 0, 1:
		w.Log("write", name)
		check(w, os.WriteFile(w.top+"/"+name, []byte(w.version()), 0o600))
	case 2:
		w.Log("save by a rename", name)
		w.put(name, w.version(), 0)
	case 3:
		if w.byClock {
			break
		}
		w.Log("replace with an old time", name)
		w.put(name, w.version(), w.longAgo())
	case 4:
		w.Log("add or remove src/lib/more")
		if os.Remove(w.top+"/src/lib/more") != nil {
			w.put("src/lib/more", "", 0)
		}
	case 5:
		if !w.outputsReturn {
			break
		}
		w.Log("put back an old build/a.o")
		w.put("build/a.o", "from a backup", time.Now().Add(-1000*time.Hour).UnixNano()+int64(w.versions))
	}
}

func (w *workshop) read() map[string]item {
	files := map[string]item{}
	check(w, filepath.WalkDir(w.top, func(name string, e fs.DirEntry, err error) error {
		text, _ := os.ReadFile(name)
		files[must(filepath.Rel(w.top, name))] = item{string(text), must(e.Info()).ModTime().UnixNano(), e.IsDir()}
		return err
	}))
	return files
}

func (w *workshop) begin(goal string) *standIn {
	which, folders := w.IntN(len(w.stores)), w.layouts[w.IntN(len(w.layouts))]
	j := &standIn{job: Job{Began: time.Now().UnixNano(), Watched: w.watched, Lasting: w.lasting}, folders: folders, given: w.read(), goal: goal}
	var places []Place
	for _, f := range folders {
		places = append(places, Place{filepath.Join(w.top, f), "/" + f})
	}
	s := w.stores[which]
	taken := must(ForFolders{Store: s}.TakeInForJob(places, func() (time.Time, error) { return time.Now(), nil }))
	j.files = maps.Clone(j.given)
	for i, f := range slices.Backward(taken) {
		visit := Visit{Place: places[i], Taken: must(s.Disk().OpenTree(f.Taken)), Shown: must(s.Disk().OpenTree(f.Shown))}
		j.job.Visits = slices.Insert(j.job.Visits, 0, visit)
		for node := range image.Node(visit.Shown.Len()) {
			name := path.Join(folders[i], visit.Shown.Path(node))
			j.files[name] = item{j.given[name].text, visit.Shown.Mtime(node), j.given[name].dir}
		}
	}
	w.Logf("begin %p: %q in %v, through store %d", j, goal, folders, which)
	return j
}

func (j *standIn) write(name, text string) {
	time.Sleep(time.Microsecond)
	j.files[name], j.changed = item{text: text, mtime: time.Now().UnixNano()}, append(j.changed, name)
}

func (j *standIn) read(names []string) {
	for _, name := range names {
		time.Sleep(time.Microsecond)
		read := image.Read{Name: image.NameOf(path.Base(name)), At: time.Now().UnixNano()}
		if j.files[name].dir {
			read.Name = image.Listing
		}
		if j.job.Watched {
			j.job.Reads = image.Reads{}.With(append(j.job.Reads, read))
		}
	}
}

func madeOf(files map[string]item, from []string) (text string) {
	for _, name := range from {
		text += "(" + files[name].text
		for _, inside := range slices.Sorted(maps.Keys(files)) {
			if path.Dir(inside) == name {
				text += " " + inside
			}
		}
		text += ")"
	}
	return text
}

func (w *workshop) run(j *standIn) {
	if j.ran {
		return
	}
	if w.nosy {
		j.read(slices.Sorted(maps.Keys(j.files)))
		for i := range 100 {
			j.job.Reads = append(j.job.Reads, image.Read{Name: image.NameOf(fmt.Sprint(i)), At: time.Now().UnixNano()})
		}
	}
	if w.jobsEdit && slices.Contains(sources, j.goal) {
		j.write(j.goal, w.version())
	}
	for _, r := range rules {
		target, made := j.files[r.target]
		newer := func(name string) bool { return j.files[name].mtime > target.mtime }
		if (j.goal == "all" || j.goal == r.target && r.target != "build/prog") && (!made || slices.ContainsFunc(r.from, newer)) {
			j.read(r.from)
			j.write(r.target, w.head+madeOf(j.files, r.from))
		}
	}
	if w.inTmp != nil && j.goal == "all" && slices.ContainsFunc(tmpFrom, func(name string) bool { return j.files[name].mtime > w.inTmp.mtime }) {
		j.read(tmpFrom)
		*w.inTmp = item{text: madeOf(j.files, tmpFrom), mtime: time.Now().UnixNano()}
		w.Log("and its product in /tmp")
	}
	j.ran, j.job.Ended = true, time.Now().UnixNano()
	w.Logf("run %p: it writes %v", j, j.changed)
}

// collect puts a job's files in place, unless they have changed meanwhile. A client that is cut off does only the first.
func (w *workshop) collect(j *standIn, cutOff bool) {
	w.run(j)
	which := w.IntN(len(w.stores))
	w.Logf("collect %p through store %d, cut off: %v", j, which, cutOff)
	if len(j.changed) == 0 && w.inTmp == nil {
		return
	}
	for _, name := range j.changed {
		in := slices.IndexFunc(j.folders, func(f string) bool { return f == "." || strings.HasPrefix(name, f+"/") })
		f, visit := j.files[name], &j.job.Visits[in]
		rest := must(filepath.Rel(j.folders[in], name))
		o := Output{Path: rest, Type: image.Regular, Size: int64(len(f.text)), Host: f.mtime, Shown: f.mtime, Changed: f.mtime}
		if w.nosy {
			if o.Built = !slices.Contains(sources, name); !o.Built && !w.piped {
				o.Traced, o.Inputs = true, []image.Name{image.NameOf(path.Base(name))}
			}
		}
		visit.Outputs = append(visit.Outputs, o)
	}
	check(w, w.stores[which].Expect(j.job))
	now := w.read()
	for _, name := range j.changed {
		if now[name] == j.given[name] {
			w.put(name, j.files[name].text, j.files[name].mtime)
		} else if w.keepsBoth && now[name].text != j.files[name].text && !strings.HasPrefix(name, "src/lib/") {
			w.put(name+".rookery", j.files[name].text, j.files[name].mtime)
		}
		if cutOff {
			break
		}
	}
	if cutOff { // the job is attached to again
		w.tick()
		j.job.Visits = slices.Clone(j.job.Visits)
		for i := range j.job.Visits {
			j.job.Visits[i].Outputs = nil
		}
		w.running = append(w.running, j)
		return
	}
	check(w, w.stores[which].NoteJob(j.job))
}

func (w *workshop) step() {
	goals := []string{"all", "all", "all", "build/a.o", "build/b.o", "build/list", sources[w.IntN(len(sources))]}
	goal := goals[w.IntN(len(goals))]
	switch choice := w.IntN(10); {
	case choice < 3:
		w.edit()
	case choice < 5:
		w.collect(w.begin(goal), false)
	case choice < 7 || len(w.running) == 0:
		w.running = append(w.running, w.begin(goal))
	case choice < 8:
		w.run(w.running[w.IntN(len(w.running))])
	default:
		i := w.IntN(len(w.running))
		j := w.running[i]
		w.running = slices.Delete(w.running, i, i+1)
		w.collect(j, w.IntN(5) == 0)
	}
	w.tick()
}

func TestTheLastMakeIsACleanBuild(t *testing.T) {
	all := slices.Collect(seeds.Each(36))
	if _, only := seeds.Only(); !only {
		all = append(all, 3479, 4613, 7851, 9322, 10785) // where seals of several folders and stores disagree
	}
	for _, seed := range all {
		for name, watched := range map[string]bool{"": false, " watched": true} {
			t.Run(fmt.Sprint(seed, name), func(t *testing.T) {
				t.Parallel()
				w := newWorkshop(t, seed)
				w.watched = watched
				w.play()
			})
		}
	}
}

func newWorkshop(t *testing.T, seed uint64) *workshop {
	if err := unix.Setxattr(t.TempDir(), "user.test", nil, 0); err != nil {
		t.Skip(err)
	}
	w := &workshop{T: t, Rand: rand.New(rand.NewPCG(seed, 0)), top: must(filepath.EvalSymlinks(t.TempDir())), aside: t.TempDir()}
	if w.layouts, w.jobsEdit, w.outputsReturn = layouts, seed%6 >= 2, seed%6 < 2; seed%6 == 4 {
		w.layouts, w.outputsReturn = layouts[seed/6%3:][:1], true
	}
	for range 1 + seed%2 {
		w.stores = append(w.stores, must(Open(t.TempDir())))
	}
	check(t, os.MkdirAll(w.top+"/src/lib", 0o700))
	check(t, os.Mkdir(w.top+"/build", 0o700))
	for _, name := range sources {
		w.put(name, w.version(), w.longAgo())
	}
	if w.jobsEdit && w.outputsReturn { // a history cannot tell which of the names that it begins with came first
		w.begin("")
	}
	return w
}

// play takes some steps, and wants the make that follows to leave what a clean build would.
func (w *workshop) play() {
	for range 4 + w.IntN(12) {
		w.step()
	}
	w.finish()
	w.lastMake()
}

func (w *workshop) finish() {
	for _, j := range w.running {
		w.collect(j, false)
		w.tick()
	}
	w.running = nil
}

func (w *workshop) lastMake() {
	w.collect(w.begin("all"), false)
	files := w.read()
	for _, r := range rules {
		if clean := w.head + madeOf(files, r.from); files[r.target].text != clean {
			w.Errorf("%s is %s, and a clean build makes %s", r.target, files[r.target].text, clean)
		}
	}
}
