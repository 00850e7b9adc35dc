package test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
)

// A callStory is lines for testdata/caller.c. overlaps gives the second job the folder above the first's.
type callStory struct {
	overlaps bool
	steps    []callStep
}

// A callStep with no calls ends its program. A later step starts another.
type callStep struct{ who, calls string }

// pastStories are the short forms of random ones that have failed.
var pastStories = map[string]callStory{
	"two folders write what the host has open": {true, []callStep{
		{"job 1", "put a wct 3 100 0"}, {"host", "open 0 a b"}, {"job 2", "put a wct 2 9000 0"}, {"job 1", "put a wct 1 5 0"}, {"host", "tree . 2"}, {who: "job 2"}, {who: "job 1"}}},
	"one folder changes and removes what another has open": {true, []callStep{
		{"job 1", "open 0 a bc;open 1 b bc"}, {"job 2", "chmod a 0600;remove a;put b wc 1 5 0;put c wc 2 5 0;rename c b 0"}, {"job 1", "fstat 0;read 1"}, {who: "job 2"}, {who: "job 1"}}},
	"a cut after a store that two folders have told of": {true, []callStep{
		{"host", "put a wc 3 1 12287;open 2 a b;map 0 2;store 0 1 4096"}, {"job 2", "put a wc 2 5000 0"}, {"host", "store 0 1 4096"}, {"job 2", "stat a"}, {"job 1", "stat a"},
		{"job 2", "put a wct 3 5 0"}, {"host", "tree . 2"}}},
	"a cut after a store to a file that was only listed": {false, []callStep{
		{"host", "mkdir e"}, {"job 1", "stat e/a"}, {"host", "put e/b wc 3 1 12287;open 2 e/b b;map 0 2"}, {"job 1", "stat d"}, {"host", "sleep 20;store 0 1 0"},
		{"job 1", "put e/b wct 1 100 0"}, {"host", "tree e 1"}}},
	"the host stores twice to a removed file": {false, []callStep{
		{"host", "put a wc 3 3 0"}, {"job 1", "open 0 a r;read 0"}, {"host", "open 2 a b;map 0 2;remove a;store 0 1 0"}, {"job 1", "read 0"},
		{"host", "store 0 2 0;unmap 0"}, {"job 1", "read 0"}}},
	"the host appends to an unreadable file that another folder has mapped": {true, []callStep{
		{"job 2", "put a wc 1 1 12287;open 2 a b;map 0 2"}, {"job 1", "chmod a 0200"}, {"host", "put a wca 2 5 0"}, {"job 1", "stat a;cat a"},
		{"host", "put a wca 2 5 0"}, {"job 1", "stat a;cat a"}, {"job 2", "read 2"}}},
	"a directory and its parent change places": {false, []callStep{
		{"host", "mkdir d;mkdir d/e"}, {"job 1", "tree . 2;chdir d/e"}, {"host", "mkdir x;rename d/e x/e 0;rename d x/e/d 0;rename x d 0"}, {"job 1", "tree . 2"}, {who: "job 1"}}},
	"a job shuts a directory above its own": {false, []callStep{
		{"host", "mkdir d;mkdir d/e;mkdir d/e/f;put d/e/a wc 1 5 0;put d/e/f/a wc 2 5 0"}, {"job 1", "chdir d/e/f;chmod ../.. 0;cat a;cat ../a;put b wc 3 5 0;tree .. 2;stat ../../x"},
		{"host", "chmod d 0755;tree . 2"}, {who: "job 1"}}},
	"the host shuts a directory above a job's": {false, []callStep{
		{"host", "mkdir d;mkdir d/e;open 0 d r;chdir d/e;put a wc 1 5 0"}, {"job 1", "chdir d/e;cat a"}, {"host", "fchmod 0 0;put a wct 2 5 0;put b wc 3 5 0"},
		{"job 1", "tree . 2;rename b c 0;mkdir f;chdir f;put a wc 1 1 0"}, {"job 1", "tree .. 2"}, {"host", "fchmod 0 0755;tree . 2"}, {who: "job 1"}}},
	"a link of an open file that has left the folder": {false, []callStep{
		{"host", "put a wc 1 5 0"}, {"job 1", "open 0 a b;open 1 b bc;write 1 2 5"}, {"host", "rename a ../../outside/a 0;rename b ../../outside/b 0"},
		{"job 1", "flink 0 c;flink 1 d;write 0 3 1;tree . 2"}, {"host", "tree . 2;tree ../../outside 2"}, {who: "job 1"}}},
	"a time is set after a store to a file that was only listed": {false, []callStep{
		{"host", "put a wc 3 1 12287;open 2 a b;map 0 2"}, {"job 1", "stat a"}, {"host", "sleep 20;store 0 1 0"}, {"job 1", "utimens a 1000;stat a"}, {"host", "stat a"}}},
	"an open file is moved, given a mode and removed": {false, []callStep{
		{"job 1", "open 0 a bc"}, {"host", "mkdir d;rename a d/a 0;chmod d/a 0600;remove d/a"}, {"job 1", "fstat 0"}}},
	"a hole is punched beyond the end": {false, []callStep{{"job 1", "open 0 a bc;write 0 1 5;futimens 0 1000"}, {"job 1", "fallocate 0 3 8192 5;fstat 0"}, {"host", "stat a"}}},
	"a symbolic link gets a name elsewhere": {false, []callStep{
		{"host", "mkdir d;symlink x a;symlink x b"}, {"job 1", "tree . 1"}, {"host", "link a d/a;link b ../../outside/b"}, {"job 1", "tree . 1"},
		{"host", "remove d/a;remove ../../outside/b"}, {"job 1", "tree . 1"}}},
	"modes bind at once": {false, []callStep{
		{"host", "mkdir d;put a wc 1 5 0;chmod a 0200;put b wc 1 5 0"}, {"job 1", "open 0 a bt;open 1 b r;chmod b 0200;read 1;stat d/x;chmod d 0;stat d/x;chmod d 0755"}, {"host", "tree . 1"}}},
	"another job moves an open file out of the folder": {true, []callStep{
		{"host", "put a wc 1 5 0"}, {"job 1", "open 0 a ba;read 0"}, {"job 2", "rename a ../a 0"}, {who: "job 2"},
		{"host", "put ../a wca 2 5 0"}, {"job 1", "read 0;write 0 3 5"}, {"host", "cat ../a"}, {who: "job 1"}}},
	"a cut after a store through a mapping that is older than the job": {false, []callStep{
		{"host", "put a wc 3 1 12287;utimens a 1000;open 2 a b;fsync 2;map 0 2"}, {"job 1", "stat a"}, {"job 1", "stat a"}, {"host", "store 0 1 0"}, {"job 1", "stat a;truncate a 0"}, {who: "job 1"}}},
	"a watched file is closed that has gone with its directory": {false, []callStep{
		{"host", "mkdir d;put d/a wc 1 5 0"}, {"job 1", "open 0 d/a b;watch d/a"}, {"host", "rename d ../d 0;remove ../d/a"}, {"job 1", "fstat 0;close 0"}}},
	"the host writes an open file in a directory that it has shut": {false, []callStep{
		{"host", "mkdir d;open 0 d/a bc;write 0 1 5"}, {"job 1", "open 0 d/a b;read 0"}, {"host", "chmod d 0;write 0 2 5"}, {"job 1", "read 0;pwrite 0 3 5 3"},
		{"host", "read 0"}, {who: "job 1"}}},
	"a lock of a directory that has been shut":   {false, []callStep{{"job 1", "mkdir d;open 0 d r;chmod d 0;flock 0 2;fsync 0"}, {who: "job 1"}}},
	"a read lock after the mode forbids reading": {false, []callStep{{"job 1", "open 0 a bc"}, {"host", "open 0 a b;chmod a 0200"}, {"job 1", "lock 0 0 0"}, {"host", "lock 0 1 0"}}},
}

// pastRoughStories are the same for stories that move among kernels.
var pastRoughStories = map[string]callStory{
	"an earlier job's file is opened, removed and written": {false, []callStep{
		{"job 1", "cpu 0;put a wc 1 5 0;cpu 1;put b wc 1 5 0;cpu 2;put c wc 1 5 0"}, {who: "job 1"}, {"host", "sleep 100"},
		{"job 1", "open 0 a w;open 1 b w;open 2 c w;remove a;remove b;remove c;write 0 2 1;write 1 2 1;write 2 2 1"}, {who: "job 1"}}},
}

// roughened has the jobs move among three kernels, and adds steps of "server".
func (s callStory) roughened(random *rand.Rand) callStory {
	rough := callStory{overlaps: s.overlaps}
	for _, step := range s.steps {
		if luck := random.IntN(40); luck < 4 {
			rough.steps = append(rough.steps, callStep{"server", [...]string{"kill", "kill", "kill", "pause"}[luck]})
		}
		if step.who != "host" && step.calls != "" {
			step.calls = fmt.Sprintf("cpu %d;%s", random.IntN(3), step.calls)
		}
		rough.steps = append(rough.steps, step)
	}
	return rough
}

var plainCalls = []string{
	"put {file} wct {byte} {size} 0", "put {file} wct {byte} {size} 0", "put {file} wca {byte} {size} 0", "put {file} wc {byte} {size} {offset}",
	"cat {file}", "cat {file}", "stat {file}", "tree . {depth}", "remove {file}", "rename {file} {file} {how}",
	"put {file}~ wct {byte} {size} 0;rename {same}~ {same} 0", "chmod {file} {mode}",
}

// callTopics are what some stories have beside those. Calls that begin with "host:" are only the host's.
var callTopics = map[string][]string{
	"directories": {"mkdir {dir}", "mkdir {dir}", "rmdir {dir}", "rename {dir} {dir} {how}", "tree {dir} {depth}",
		"remove {dir}/a;remove {same}/b;rmdir {same};mkdir {same}"},
	"wandering": {"chdir {dir}", "chdir {dir}", "fchdir 7", "fchdir 7", "fchdir 7", "mkdir {dir}", "open 3 {dir} r", "fchdir 3",
		"rename d/d x 0;rename d x/d 0;rename x d 0", "mkdir x;rename d/d x/d 0;rename d x/d/d 0;rename x d 0"},
	"descriptors": {"open {slot} {file} {flags}", "open {slot} {file} {flags}", "open {slot} {file} {flags}", "close {slot}", "read {slot}", "read {slot}", "fstat {slot}",
		"write {slot} {byte} {size}", "pwrite {slot} {byte} {size} {offset}", "ftruncate {slot} {offset}", "fallocate {slot} {fallocate} {offset} {size}",
		"fsync {slot}", "flink {slot} {file}", "fchmod {slot} {mode}"},
	"mappings": {"put {file} wc {byte} 1 12287;open 2 {same} b;map {slot} 2", "put {file} wc {byte} 1 12287;open 2 {same} b;map {slot} 2;close 2",
		"store {slot} {byte} {page}", "store {slot} {byte} {page}", "store {slot} {byte} {page}", "load {slot} {page}", "load {slot} {page}", "msync {slot}", "unmap {slot}"},
	"times":  {"utimens {file} {time}", "put {file} wct {byte} 5 0;utimens {same} 1000", "futimens {slot} {time}1"},
	"links":  {"link {file} {file}", "link {file} {file}", "symlink {name} {file}"},
	"locks":  {"open {slot} {file} bc", "flock {slot} {flock}", "lock {slot} {lock} {offset}"},
	"rights": {"chmod {file} {bare}", "chmod {file} {mode}"},
	"outside": {"host:rename {file} ../../outside/a 0", "host:rename ../../outside/a {file} 0", "host:rename {dir} ../../outside/d 0", "host:rename ../../outside/d {dir} 0",
		"host:put ../../outside/a wct {byte} 5 0", "host:put ../../outside/d/{name} wct {byte} 5 0", "host:remove ../../outside/d/{name}"},
}

var callWords = map[string][]string{
	"name": {"a", "b"}, "slot": {"0", "1"}, "depth": {"0", "1", "2"}, "how": {"0", "0", "0", "1", "2"},
	"size": {"1", "5", "5", "5", "100", "4096", "5000", "9000"}, "offset": {"0", "0", "3", "100", "4090", "4096", "8192", "20000"}, "page": {"0", "0", "4096", "8192"},
	"mode": {"0644", "0755", "0600"}, "bare": {"0444", "0200", "0"}, "time": {"0", "1000", "2000"},
	"flags": {"r", "b", "bc", "bc", "wc", "wca", "bca", "wct", "bct", "bcx"}, "fallocate": {"0", "1", "3"}, "flock": {"1", "2", "8"}, "lock": {"0", "1", "2"},
}

var callBlank = regexp.MustCompile(`\{\w+\}`)

func drawCalls(random *rand.Rand) callStory {
	pick := func(from []string) string { return from[random.IntN(len(from))] }
	story, calls, has := callStory{overlaps: random.IntN(2) == 0}, slices.Clone(plainCalls), map[string]bool{}
	for _, topic := range slices.Sorted(maps.Keys(callTopics)) {
		// When a store moves a file's time is Linux's own affair.
		// A job does not follow its directory out of the folder.
		leftOut := topic == "times" && has["mappings"] || topic == "wandering" && has["outside"]
		if has[topic] = random.IntN(2) == 0 && !leftOut; has[topic] {
			calls = append(calls, callTopics[topic]...)
		}
	}
	if !has["times"] { // xfs keeps the time if the length stays, and others do not
		calls = append(calls, "truncate {file} {offset}")
	}
	dirs := []string{".", "d"}
	if has["directories"] {
		dirs = append(dirs, "e", "d/d", "d/e", "e/d")[:2+random.IntN(5)]
	}
	for _, dir := range dirs[1:] {
		story.steps = append(story.steps, callStep{"host", "mkdir " + dir})
	}
	var same string
	fill := func(blank string) string {
		switch word := strings.Trim(blank, "{}"); word {
		case "byte":
			return fmt.Sprint(1 + random.IntN(3)) // few, so that a byte is often what it was once before
		case "file":
			same = pick(dirs) + "/" + pick(callWords["name"])
		case "dir":
			same = pick(dirs[1:])
		case "same":
		default:
			return pick(callWords[word])
		}
		return same
	}
	for range 80 {
		step := callStep{who: pick([]string{"host", "job 1", "job 2"})}
		var line []string
		for length := 1 << random.IntN(4); len(line) < length; {
			if call, isHosts := strings.CutPrefix(pick(calls), "host:"); !isHosts || step.who == "host" {
				line = append(line, callBlank.ReplaceAllStringFunc(call, fill))
			}
		}
		if step.who == "host" || random.IntN(20) > 0 {
			step.calls = strings.Join(line, ";")
		}
		story.steps = append(story.steps, step)
	}
	const all = "tree . 2"
	story.steps = append(story.steps, callStep{"job 1", all}, callStep{who: "job 1"}, callStep{who: "job 2"}, callStep{"host", all}, callStep{"job 1", all}, callStep{who: "job 1"})
	return story
}
