package test

import (
	"encoding/json"
	"flag"
	"fmt"
	"hash/crc32"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"rookery/internal/harness/need"
	"rookery/internal/harness/rig"
	"rookery/internal/storage/store"
)

var callStories = flag.Uint64("call-stories", 4, "how many stories of random calls each user plays on each file system")

// fileSystems mount one at the directory "disk".
var fileSystems = map[string]struct {
	programs []string
	mount    string
}{
	"ext4":      {[]string{"mkfs.ext4"}, "truncate -s 256M image; mkfs.ext4 -q -b 4096 -I 256 image; mount -o loop image disk"},
	"xfs":       {[]string{"mkfs.xfs"}, "truncate -s 320M image; mkfs.xfs -q image; mount -o loop image disk"},
	"tmpfs":     {nil, "mount -t tmpfs none disk"},
	"overlayfs": {nil, "mkdir lower upper work; mount -t overlay -o lowerdir=$PWD/lower,upperdir=$PWD/upper,workdir=$PWD/work none disk"},
}

// The host and two jobs take turns at one folder, and three native programs do the same beside it. Every answer must be the same.
func TestRandomCallsComeOutAsOnLinux(t *testing.T) {
	t.Parallel()
	root := playersPrograms(t)
	for name, uid := range map[string]int{"this user": os.Geteuid(), "another user": 4321} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newPlayer(t, root, uid)
			t.Run("here", func(t *testing.T) { p.playAll(t, folderWith(t, "chmod 755 ..")) })
			for name, system := range fileSystems {
				t.Run(name, func(t *testing.T) {
					need.Root(t, "to mount")
					need.Programs(t, system.programs...)
					dir := folderWith(t, "chmod 755 . ..; mkdir disk")
					if said, err := in(dir, exec.Command("sh", "-ec", system.mount)).CombinedOutput(); err != nil {
						t.Skipf("this host cannot mount it: %s", said)
					}
					t.Cleanup(func() { onHost(t, dir, "umount -l disk") })
					p.playAll(t, dir+"/disk")
				})
			}
		})
	}
}

// The same, with jobs that go from kernel to kernel, and a server that is killed and paused.
func TestRandomCallsComeOutAsOnLinuxThroughLostServers(t *testing.T) {
	t.Parallel()
	p, stories := newPlayer(t, playersPrograms(t), os.Geteuid()), maps.Clone(pastRoughStories)
	for seed := *firstStory; seed < *firstStory+*callStories; seed++ {
		random := rand.New(rand.NewPCG(seed, 0))
		stories[fmt.Sprint(seed)] = drawCalls(random).roughened(random)
	}
	p.playEach(t, t.TempDir(), stories)
}

func playersPrograms(t *testing.T) string {
	root := t.TempDir()
	onHost(t, root, fmt.Sprintf("chmod 755 . ..; cp %s .; cp %s guest; cp %s native",
		rookery(t).Path, compile(t, crossCompiler, "testdata/caller.c"), compile(t, "gcc", "testdata/caller.c")))
	return root
}

// A player is a user who has a chip. programs has rookery, and both builds of caller.c.
type player struct {
	uid            int
	programs, home string
	killed         int // the last server that was
}

func newPlayer(t *testing.T, programs string, uid int) *player {
	p := &player{uid: uid, programs: programs, home: folderWith(t, "chmod 755 ..")}
	if uid != os.Geteuid() {
		need.Root(t, "to be another user")
		must(0, os.Chown(p.home, uid, uid))(t)
	}
	run(t, p.rookery(t, "up", "--kernels", "3", "--durability", "crash"))
	t.Cleanup(func() {
		if _, err := rig.Output(p.as(exec.Command(programs+"/rookery", "down", "--state", p.home+"/chip"))); err != nil {
			t.Error(err)
		}
	})
	return p
}

func (p *player) as(cmd *exec.Cmd) *exec.Cmd {
	cmd.Dir, cmd.Env = p.home, append(os.Environ(), "HOME="+p.home, "TMPDIR="+p.home, store.HomeVariable+"="+p.home+"/store")
	if p.uid != os.Geteuid() {
		cmd.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(p.uid), Gid: uint32(p.uid)}}
	}
	return cmd
}

func (p *player) rookery(t *testing.T, command string, args ...string) *exec.Cmd {
	return p.as(exec.CommandContext(within(t, 1), p.programs+"/rookery", slices.Concat([]string{command, "--state", p.home + "/chip"}, args)...))
}

func (p *player) playAll(t *testing.T, disk string) {
	t.Parallel()
	must(0, os.Chmod(disk, 0o777))(t)
	stories := maps.Clone(pastStories)
	for seed := *firstStory; seed < *firstStory+*callStories; seed++ {
		// Each user and each file system get stories of their own.
		stories[fmt.Sprint(seed)] = drawCalls(rand.New(rand.NewPCG(seed, uint64(crc32.ChecksumIEEE([]byte(t.Name()))))))
	}
	p.playEach(t, disk, stories)
}

func (p *player) playEach(t *testing.T, disk string, stories map[string]callStory) {
	for name, story := range stories {
		t.Run(name, func(t *testing.T) {
			if steps, difference := p.play(t, disk, story); difference != "" {
				story.steps = story.steps[:steps]
				t.Errorf("%s\nafter, with overlapping folders %v:\n%s", difference, story.overlaps, p.shorten(t, disk, story))
			}
		})
	}
}

// play returns the first difference from Linux, and how many steps led to it.
func (p *player) play(t *testing.T, disk string, story callStory) (steps int, difference string) {
	top := must(os.MkdirTemp(disk, ""))(t)
	must(0, os.Chown(top, p.uid, -1))(t)
	run(t, in(top, p.as(exec.Command("mkdir", "-p", "chip/above/folder", "chip/outside", "linux/above/folder", "linux/outside"))))
	defer onHost(t, disk, "chmod -R u+rwX "+top+"; rm -r "+top)
	callers := map[string][2]*caller{}
	defer func() {
		for _, pair := range callers {
			pair[0].end()
			pair[1].end()
		}
	}()
	for i, step := range story.steps {
		if step.who == "server" {
			p.harmServer(t, step.calls, top, callers)
			continue
		}
		pair, begun := callers[step.who]
		if !begun {
			pair = p.begin(t, top, step.who, story.overlaps)
			callers[step.who] = pair
		}
		var got, want string
		if step.calls == "" {
			got, want = pair[0].end(), pair[1].end()
			delete(callers, step.who)
		} else {
			got, want = pair[0].ask(step.calls), pair[1].ask(step.calls)
		}
		if got != want || strings.Contains(want, "signal: killed") { // as both are when one hangs
			return i + 1, fmt.Sprintf("got   %s\nLinux %s", got, want)
		}
	}
	return 0, ""
}

// harmServer kills the server, or pauses it for longer than the chip trusts its cache.
// By the contract, an open file is lost if it is off its path while there is no server. So the server is only paused while
// a job has such a file, and after a kill the story waits until the next has served each job.
func (p *player) harmServer(t *testing.T, how, top string, callers map[string][2]*caller) {
	var chip struct {
		Server int `json:"folder_server"`
	}
	must(0, json.Unmarshal([]byte(run(t, p.rookery(t, "status", "--json"))), &chip))(t)
	for who, pair := range callers {
		if who != "host" && hasLeftFile(t, pair[1].cmd.Process.Pid, top+"/linux/above/folder") {
			how = "pause"
		}
	}
	if chip.Server == 0 || chip.Server == p.killed {
		return
	} else if how == "kill" {
		p.killed = chip.Server
		must(0, rig.Signal(chip.Server, syscall.SIGKILL))(t)
		for who, pair := range callers {
			if who != "host" {
				expect(t, "the folder of "+who, pair[0].ask("stat ."), pair[1].ask("stat ."))
			}
		}
	} else {
		time.AfterFunc(1200*time.Millisecond, must(rig.Pause(chip.Server))(t))
	}
}

// hasLeftFile reports whether a process uses a file of a story's that is no longer in its folder.
func hasLeftFile(t *testing.T, pid int, folder string) bool {
	uses := onHost(t, fmt.Sprint("/proc/", pid), "readlink cwd fd/*; cat maps")
	for line := range strings.Lines(uses) {
		if strings.Contains(line, "/linux/") && (!strings.Contains(line, folder) || strings.Contains(line, "(deleted)")) {
			return true
		}
	}
	return false
}

// begin starts one of the story's programs, and its twin on Linux.
func (p *player) begin(t *testing.T, top, who string, overlaps bool) [2]*caller {
	native := func(side string) *exec.Cmd {
		return in(filepath.Join(top, side, "above/folder"), p.as(exec.CommandContext(within(t, 1), p.programs+"/native")))
	}
	cmd := native("chip")
	if who == "job 2" && overlaps {
		cmd = p.rookery(t, "exec", "--rm", "--dir", top+"/chip/above", "--cwd", "folder", p.programs+"/guest")
	} else if who != "host" {
		cmd = p.rookery(t, "exec", "--rm", "--dir", top+"/chip/above/folder", p.programs+"/guest")
	}
	return [2]*caller{newCaller(t, cmd), newCaller(t, native("linux"))}
}

// shorten leaves out the calls without which a story still fails, for a while.
func (p *player) shorten(t *testing.T, disk string, story callStory) string {
	deadline := time.Now().Add(*shortenFor)
	keepIfFails := func(steps []callStep) (fails bool) {
		if time.Now().Before(deadline) {
			if length, _ := p.play(t, disk, callStory{story.overlaps, steps}); length > 0 {
				story.steps, fails = steps[:length], true
			}
		}
		return fails
	}
	for range 2 {
		for size := len(story.steps) / 2; size > 0; size /= 2 {
			for i := 0; i+size < len(story.steps); {
				if !keepIfFails(slices.Delete(slices.Clone(story.steps), i, i+size)) {
					i += size
				}
			}
		}
		var single []callStep
		for _, step := range story.steps {
			for call := range strings.SplitSeq(step.calls, ";") {
				single = append(single, callStep{step.who, call})
			}
		}
		keepIfFails(single)
	}
	var text strings.Builder
	for _, step := range story.steps {
		fmt.Fprintf(&text, "%s: %s\n", step.who, step.calls)
	}
	return text.String()
}

var shortenFor = flag.Duration("shorten", 0, "for how long to shorten a story of random calls that fails")
