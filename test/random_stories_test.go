package test

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	firstStory = flag.Uint64("story", 1, "the seed of the first random story")
	storyCount = flag.Uint64("stories", 2, "how many random stories to play on each kind of chip")
)

func TestRandomStoriesComeOutAsOnLinux(t *testing.T) {
	onAllMachines(t, func(t *testing.T, m *machine) {
		for seed := *firstStory; seed < *firstStory+*storyCount; seed++ {
			// Each kind of chip gets stories of its own.
			random := rand.New(rand.NewPCG(seed, uint64(len(t.Name()))))
			if !t.Run(fmt.Sprint(seed), func(t *testing.T) { randomStory(random, 80, m.chip != nil).compare(t, m) }) {
				break // a fault may be left unmended
			}
		}
	})
}

// aProject is built by make and by ninja, and has two branches in git.
// The host's ninja has outputs of its own, since it may be a version that cannot read the log of the image's.
const aProject = `host: cd p; mkdir src doc; rm a.c; for f in a b c; do echo $f >src/$f.c; done; echo h >src/h.h; echo text >doc/x; ` +
	`printf 'prog: a.o b.o c.o\n\tcat $^ >$@\n%%.o: src/%%.c src/h.h\n\tcat $^ >$@\n' >Makefile; ` +
	`printf 'builddir = .ninja\nrule cat\n command = cat $in >$out\nbuild out/a: cat src/a.c src/h.h\nbuild out/all: cat out/a src/b.c\n' >build.ninja; ` +
	`sed 's,.ninja,.ninja/host,; s,out/,out/host-,g' build.ninja >host.ninja; mkdir .ninja; ` +
	`printf '*.o\nprog*\nout\n.ninja*\nwork\n' >.gitignore; git init -qb one; git config gc.auto 0; git config maintenance.auto false; git add -A; git commit -qm one; ` +
	`git checkout -qb two; echo two >src/a.c; git mv doc/x doc/y; ln -s h.h src/link; chmod +x src/b.c; git add -A; git commit -qm two`

// commit makes a new index, since git would otherwise trust the old one by times in whole seconds, which differ between runs.
const commit = "rm .git/index; git add -A; git commit -qm {n} --allow-empty; "

// commands are what a random story is made of. Many fail, if what they name has gone, and must then fail alike.
// None compares two times that one step gave, since those may be equal by Linux's coarse clock.
// None moves a link that has ".." in it, since that could then lead out of the folder, where Linux would follow it.
var commands = []string{
	"make", "make", "make -sj3 -k", "make -q", "ninja -j1", "ninja -j1", "ninja -n", "rm -rf *.o out", "cp -p prog prog.old", "cp -p prog.old prog",
	commit + "git checkout -q {branch}; git log --format=%H -1", commit + "git checkout -q {branch} -- src", commit + "git fsck; git ls-files -s",
	"echo {n} >{file}", "echo {n} >{source}", "echo {n} >>{file}", "sed -i 1c{n} {file}", "echo {n} >new; mv new {source}", ": >{file}",
	"echo {n} >{file}; touch -d {date} {same}", "touch {source}", "touch -hd {date} {file}", "touch -d {date} {dir}", "cp -p {file} {file}", "cp {file} {file}",
	"seq {n}00 >{other}", "truncate -s {n}00 {other}", "echo {n} | dd of={other} bs=1 seek={n}0 conv=notrunc", "chmod {mode} {file}", "chmod 7{mode2} {dir}",
	"ln -f {file} {file}", "ln -sfn ../{file} src/up; cat src/up", "ln -sfn {name} {other}", "mv {file} {other}", "rm {other}", "rm -f {source}; echo {n} >{same}",
	"mkdir -p {dir}", "rmdir {dir}", "rm -r doc/sub", "mv -T {dir} {dir}", "rm -rf copy; cp -a doc copy", "mkdir -p copy; tar c --format=posix doc | tar xp -C copy",
	"umask 077; mkdir -p {dir}; echo {n} >{other}", "set -C; echo {n} >{other}", "flock Makefile sh -c 'echo {n} >>{file}'",
	"exec 3<{other}; rm {same}; cksum <&3", "exec 3>>{file}; mv {same} {other}; echo {n} >&3", "cksum {file}", "ls -R doc src", "readlink {other}",
}

// busy takes long enough for a fault to fall into it, and would show a change that is made twice, or not at all.
const busy = `mkdir -p work; cd work; for i in $(seq 12); do mkdir d; echo {n} $i >>log; taskset -c $((i % 3)) cp log d/f; ln d/f g; mv d e; cat g >>sum; rm -r e g; done`

var placeholder = regexp.MustCompile(`{[a-z2]+}`)

func randomStory(random *rand.Rand, steps int, lasting bool) story {
	pick := func(from ...string) string { return from[random.IntN(len(from))] }
	sources, others := []string{"src/a.c", "src/b.c", "src/h.h"}, []string{"doc/x", "doc/y", "doc/sub/x", "notes", "src/link"}
	choices := map[string][]string{
		"{source}": sources, "{other}": others, "{file}": slices.Concat(sources, others), "{dir}": {"doc/sub", "doc/old", "lib"},
		"{name}": {"x", "y", "a.c", "nowhere"}, "{branch}": {"one", "two"}, "{mode}": {"600", "644", "755", "664"}, "{mode2}": {"00", "55", "75"},
		"{date}": {"@0", "@1000000000.123456789", "2024-06-01", "2024-06-02"},
	}
	expand := func(script string) string {
		last := ""
		return placeholder.ReplaceAllStringFunc(script, func(name string) string {
			if name == "{n}" {
				return fmt.Sprint(100 + random.IntN(900))
			}
			if name == "{same}" {
				return last
			}
			choice := pick(choices[name]...)
			if name != "{date}" {
				last = choice
			}
			return choice
		})
	}
	folders := func() string {
		return pick("", "", " --dir . --cwd p", " --mount p:/src --cwd /src", " "+otherClient)
	}
	s, running := story{aProject}, map[string]bool{}
	for len(s) < steps {
		name, command := pick("A", "B"), expand(pick(commands...))
		switch luck := random.IntN(100); {
		case luck < 25:
			s = append(s, "host: cd p; "+strings.Replace(command, "ninja", "ninja -f host.ninja", 1))
		case luck < 28 && lasting:
			s = append(s, "detach: "+command)
		case luck < 45:
			s = append(s, "job"+folders()+": "+command)
		case !running[name]:
			s, running[name] = append(s, "start "+name+folders()), true
		case luck < 49:
			s = append(s, "end "+name)
			delete(running, name)
		case luck < 58:
			s = append(s, "look "+name)
		case luck < 65 && lasting:
			instance := pick(" 0", " 1", " 2")
			fault := pick("kill-client "+name, "kill-server "+name, "pause-server "+name, "kill"+instance, "wipe"+instance, "pause"+instance, "cut"+instance)
			s = append(s, "during "+fault, "in "+name+": "+expand(busy))
		default:
			s = append(s, "in "+name+": "+command)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(running)) {
		s = append(s, "look "+name, "end "+name)
	}
	return s
}
