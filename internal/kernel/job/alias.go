package job

import (
	"slices"
	"strings"

	"rookery/internal/abi"
	"rookery/internal/codec"
	"rookery/internal/kernel/caps"
	"rookery/internal/kernel/fs"
	"rookery/internal/kernel/job/message"
	"rookery/internal/kernel/node"
	"rookery/internal/kernel/proc"
)

// A stream that is a file may have a name in the job's folders too: see fs.Alias. The two roads meet on the host.
// spec/aliases is the model.
//
// Invariant: before a call takes one road, all that earlier calls have sent along the other has arrived.
//
//   - Output is written after earlier changes by name, through the outputGate.
//   - A call by name waits until the client has written earlier output, and the folder has seen that.
//   - Once the job may have changed the file by name, whatever looks at the stream first shows the host those changes, and
//     then asks the client. Nothing that was sent ahead counts any more.

func init() {
	codec.Register(streamName{}, (*usingAlias)(nil), aliasClosed{}, (*ordering)(nil))
}

// alias is what a stream knows of the uses of its name.
type alias struct {
	opens int
	// used says that the job may have changed the file's attributes so, and rewritten its bytes.
	used, rewritten bool
}

// A streamName is an fs.AliasedStream.
type streamName struct {
	Job    message.JobID
	Stream message.Stream
	// Visited says that it is used by a visitor or another job, who must not hold the job up.
	Visited bool
}

func (s streamName) Use(use fs.AliasUse) node.Request { return &usingAlias{Name: s, Use: use} }
func (s streamName) Closed() node.Notice              { return aliasClosed{s} }

// find returns nils for a job that is over. The output is nil for stdin.
func (s streamName) find(n *node.Node) (*job, *alias, *outputFile) {
	j := part.Of(n).find(s.Job)
	switch {
	case j == nil:
		return nil, nil, nil
	case s.Stream == message.Stdin:
		return j, &j.streams.file.alias, nil
	}
	file := j.streams.output(s.Stream).file
	return j, &file.alias, file
}

// aliasing gives a job's first process the aliases of its streams.
type aliasing struct {
	next message.Stream
	path *fs.Path
	// found says that path has been looked up, as the last of aliases. listing is the wait for its file to list the stream.
	found   bool
	listing node.Ask
	aliases []fs.Alias
}

// step returns no error but ErrWait.
func (a *aliasing) step(t *node.Task, j *job, p *proc.Program) error {
	for ; a.next <= message.Stderr && len(j.folders) > 0; a.next, a.path, a.found, a.listing = a.next+1, nil, false, (node.Ask{}) {
		file, isFile := j.streams.identify(a.next, &j.start)
		if !isFile { // one that has no name in the folders may get one from the host
			continue
		}
		if !a.found {
			if err := a.find(t, j, p, file); err != nil {
				return err
			}
		}
		if alias := a.aliases[len(a.aliases)-1]; alias.Inode != 0 && a.next != message.Stdin {
			if printed, lists := a.path.Printed(forVisitors(alias)); lists {
				if !a.listing.Begun() {
					j.printed = append(j.printed, printed)
				}
				if err := printed.Begin(t, &a.listing); err != nil {
					return err
				}
			}
		}
	}
	if len(a.aliases) > 0 {
		visited := slices.Clone(a.aliases)
		for i, alias := range visited {
			visited[i] = forVisitors(alias)
		}
		j.view.Aliases = p.FS.WithAliases(visited).Aliases
		p.FS, a.aliases = p.FS.WithAliases(a.aliases), nil
	}
	return nil
}

// find adds the next stream's alias, or returns ErrWait.
func (a *aliasing) find(t *node.Task, j *job, p *proc.Program, file message.FileName) error {
	alias := fs.Alias{Home: t.Node.ID, HostInode: file.Inode, Stream: streamName{Job: j.id, Stream: a.next}}
	if !strings.HasSuffix(file.Path, message.Deleted) && file.Path != "" {
		if a.path == nil {
			a.path = newPathFor(p, file.Path)
		}
		stat, err := a.path.Stat(t)
		if err == node.ErrWait {
			return err
		} else if err == nil {
			alias.Inode = stat.Ino
		}
	}
	a.aliases, a.found = append(a.aliases, alias), true
	return nil
}

func forVisitors(alias fs.Alias) fs.Alias {
	name := alias.Stream.(streamName)
	name.Visited = true
	alias.Stream = name
	return alias
}

func newPathFor(p *proc.Program, path string) *fs.Path {
	return new(fs.NewPath(fs.Caller{Context: p.FS, PID: fs.Unborn, TID: fs.Unborn, Credentials: p.Credentials}, abi.AT_FDCWD, path, 0))
}

// identify returns false for a stream that is no file to the job.
func (s *streams) identify(stream message.Stream, start *message.Start) (message.FileName, bool) {
	if stream == message.Stdin {
		return start.InputFile.FileName, s.file != nil
	} else if file := s.output(stream).file; file != nil {
		return file.state.FileName, true
	}
	return message.FileName{}, false
}

// sharedTerm is how long an output counts as open by name after its file's home has asked.
const sharedTerm = 200 * node.Millisecond

// usingAlias is the Request of an fs.AliasUse.
type usingAlias struct {
	Name streamName
	Use  fs.AliasUse

	begun bool
	wait  orderWait
	call  caps.Call
}

func (u *usingAlias) Serve(t *node.Task) (any, error) {
	j, alias, out := u.Name.find(t.Node)
	if j == nil {
		return nil, nil
	}
	if !u.begun {
		u.begun, alias.used, alias.rewritten = true, true, alias.rewritten || u.Use.Rewrites
		if u.Use.Opens && !u.Name.Visited {
			alias.opens++
		}
	}
	switch {
	case out == nil || out.out.orphaned:
		return nil, nil
	case u.Use.Syncs:
		return nil, out.Sync(t, &u.call)
	case u.Use.ByHome:
		// A reader that waited for each print under way would never reach the end.
		if out.sharedUntil = t.Node.Now() + sharedTerm; !u.wait.begun && out.inFolder >= out.returned {
			return nil, nil
		}
	}
	err := u.wait.forFolder(t, out)
	if u.Use.Opens && err != node.ErrWait {
		if err == nil && !out.hasClient() && out.isAheadOfFolder() {
			j.notes.addOnce("the job opened %q, which was also its output, while it had no client: it did not find its latest output there", out.state.Path)
		}
		return nil, nil
	}
	return nil, err
}

type aliasClosed struct{ Name streamName }

func (c aliasClosed) Deliver(n *node.Node, _ node.ID) {
	if _, alias, _ := c.Name.find(n); alias != nil && !c.Name.Visited {
		alias.opens--
	}
}

// An ordering is the Request that brings one road up to the other, in the order of its fields. It has a task of its own, so that a
// signal can end the wait for it.
type ordering struct {
	job *job
	// shows has the host get the changes to the job's folders.
	shows bool
	// flushes are outputs that their client, if there is one, is to write.
	flushes []*outputFile
	// checks has the folders take in what those have written.
	checks bool

	round    node.Round
	question *inspection
	written  []flushed
	done     bool
	waiters  node.Queue
}

// flushed says that so much of an output's stream is in its file.
type flushed struct {
	file *outputFile
	end  int64
}

func (o *ordering) Serve(t *node.Task) (any, error) {
	if o.shows {
		if err := o.job.showFolders(t, &o.round); err != nil {
			return nil, err
		}
		o.shows, o.round = false, node.Round{}
	}
	for ; len(o.flushes) > 0; o.flushes, o.question = o.flushes[1:], nil {
		if f := o.flushes[0]; o.question.isAnswered() {
			o.written = append(o.written, flushed{f, o.question.end})
		} else if f.hasClient() {
			if f.ask(t.Node, 0, 0) {
				o.question = f.question
			}
			return nil, f.wait(t)
		}
	}
	if o.checks && len(o.written) > 0 {
		if err := o.job.checkFolders(t, &o.round); err != nil {
			return nil, err
		}
		for _, w := range o.written {
			w.file.inFolder = max(w.file.inFolder, w.end)
		}
	}
	o.done = true
	o.waiters.WakeAll()
	return nil, nil
}

// An orderWait is a call's wait for one ordering. Its methods return nil once that is over, or ErrWait, or ERESTARTNOINTR.
type orderWait struct {
	begun    bool
	ordering *ordering // or nil, if none was needed
	grace    grace
}

func (w *orderWait) begin(n *node.Node, o ordering) {
	if w.begun = true; o.shows || len(o.flushes) > 0 {
		w.ordering = &o
		n.Spawn(w.ordering)
	}
}

func (w *orderWait) wait(t *node.Task) error {
	switch {
	case w.ordering == nil || w.ordering.done:
		return nil
	case w.grace.isSpent(t):
		return abi.ERESTARTNOINTR
	}
	return w.ordering.waiters.Wait(t)
}

// forFolder waits until the job's folders have all of an output, unless that has no client.
func (w *orderWait) forFolder(t *node.Task, f *outputFile) error {
	if !w.begun {
		o := ordering{job: f.job, checks: true}
		if f.isAheadOfFolder() {
			o.flushes = []*outputFile{f}
		}
		w.begin(t.Node, o)
	}
	return w.wait(t)
}

// forHost waits until the host has the changes to the job's folders.
func (w *orderWait) forHost(t *node.Task, j *job) error {
	if !w.begun {
		w.begin(t.Node, ordering{job: j, shows: len(j.folders) > 0})
	}
	return w.wait(t)
}

// forOutput waits until the client may be asked about an output.
func (w *orderWait) forOutput(t *node.Task, f *outputFile) error {
	if !w.begun {
		w.begin(t.Node, ordering{job: f.job, shows: f.alias.used && f.hasClient()})
	}
	return w.wait(t)
}

// forInput waits until the client may be asked about the bytes of stdin.
func (w *orderWait) forInput(t *node.Task, f *inputFile) error {
	return w.forQuestion(t, f, f.alias.rewritten)
}

// forQuestion is forInput for a question that the job's changes by name matter to, or do not.
func (w *orderWait) forQuestion(t *node.Task, f *inputFile, shows bool) error {
	if !w.begun {
		o := ordering{job: f.job, shows: shows}
		for _, out := range f.outputs {
			if out != nil && out.state.IsStdin {
				o.flushes = append(o.flushes, out)
			}
		}
		w.begin(t.Node, o)
	}
	return w.wait(t)
}
