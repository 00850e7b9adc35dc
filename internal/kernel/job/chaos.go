package job

import (
	"cmp"
	"slices"

	"rookery/internal/kernel/node"
)

// avoidTwins gives a job that has a seed other pids than those of the like ones which run here, or they would share names like /tmp/x.$$.
// Clients bring like jobs to one kernel.
func (j *job) avoidTwins(n *node.Node) {
	hasSamePID := func(other *job) bool {
		return other != j && other.stage <= draining && other.start.Chaos != nil &&
			other.start.Chaos.FirstPID(other.start.Args) == j.start.Chaos.FirstPID(j.start.Args)
	}
	for j.start.Chaos != nil && slices.ContainsFunc(part.Of(n).jobs, hasSamePID) {
		options := *j.start.Chaos
		options.Twin++
		j.start.Chaos = &options
	}
}

// seedStreams hides the client's pace from a job that has a seed. An output is always ready, as a file is, and an input
// that has nothing has ended from the start.
func (j *job) seedStreams() {
	for _, s := range j.streams.all() {
		s.seeded, s.stat.Atime, s.stat.Mtime, s.stat.Ctime = true, 0, 0, 0
	}
	if j.start.NoInput {
		j.streams.stdin.end()
	}
}

// noteChaos tells the user of a job that has a seed how to repeat it, if it has failed, and of anything that would make that another run.
func (j *job) noteChaos() {
	options, disturbance, doubt := j.root.Chaos()
	if options == nil {
		return
	}
	if j.exited.Status() == 0 {
		doubt = ""
	}
	var outside string
	if options.Twin != 0 {
		outside = "a like command with that seed was running, so this one was given other pids and random bytes"
	} else if j.start.Network != nil {
		outside = "it has a network, whose answers come when they do"
	} else if j.inherited.programsRun > 0 {
		outside = "it has started a program of the host's"
	} else if j.inherited.fifos > 0 {
		outside = "it has opened a FIFO of the host's"
	} else if j.inherited.pipeRead {
		outside = "it has read a pipe that it inherited"
	} else if !j.start.Input.Regular && j.streams.stdin.taken > 0 {
		outside = "it has read a pipe or a terminal, whose bytes come when they do: give it a file for stdin"
	} else if !j.start.Input.Regular && j.streams.stdin.polled {
		outside = "it has asked whether a pipe or a terminal is ready: give it a file for stdin"
	}
	if why := cmp.Or(outside, disturbance, doubt); why != "" {
		j.notes.add("the seed may not repeat this run, since %s", why)
	}
	if j.exited.Status() != 0 {
		j.notes.add("to repeat this run, give the same command with %s", options.Recipe())
	}
}
