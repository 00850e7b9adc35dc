package test

import (
	"crypto/rand"
	"os/exec"
	"slices"
	"strings"
	"testing"
	"time"

	control "rookery/internal/control/chip"
	"rookery/internal/control/client"
	"rookery/internal/harness/need"
	"rookery/internal/kernel/job/message"
	"rookery/internal/storage/store"
)

func (c *cluster) userCommand(verb string, args ...string) *exec.Cmd {
	return on(c.t, c.hosts[0], "user", append([]string{verb}, args...)...)
}

// addUser returns a way to give commands as that user, through the last host.
func (c *cluster) addUser(name string) func(command string, args ...string) *exec.Cmd {
	run(c.t, c.userCommand("add", name, c.root+"/"+name))
	laptop := rookery(c.t).With(store.HomeVariable, c.t.TempDir())
	return func(command string, args ...string) *exec.Cmd {
		return laptop.Command(within(c.t, 1), slices.Concat([]string{command, "--connect", c.addresses[2], "--key", c.root + "/" + name}, args)...)
	}
}

func TestARevokedKeyOpensNoHostThatIsCutOff(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	ann := c.addUser("ann")
	run(t, ann("status"))
	// Each is a file that only the third host has.
	kept, laptop := must(store.Open(c.store(2)))(t), must(control.Connect(within(t, 1), c.addresses[2], c.root+"/ann"))(t)
	before, later := must(kept.Put([]byte(rand.Text())))(t), must(kept.Put([]byte(rand.Text())))(t)
	must(laptop.Files().Disk().Read(before))(t)
	c.stop(0)
	c.stop(1)
	// The two may have gone on behind a firewall, and revoked the key. The third cannot tell.
	must(0, control.OutlastKeyLeases(within(t, 1)))(t)
	if said := run(t, ann("status")); !strings.Contains(said, "instance 2: host h2: no kernel answers") {
		t.Errorf("the user is told:\n%s", said)
	}
	fetched := make(chan error, 1)
	go func() {
		_, err := laptop.Files().Disk().Read(later)
		fetched <- err
	}()
	job := begin(t, ann("exec", "echo", "waited"))
	time.Sleep(5 * time.Second) // in which neither must come to anything
	if len(fetched) > 0 && <-fetched == nil {
		t.Error("the user has been given a file")
	}
	c.start(0)
	c.start(1)
	expect(t, "a job that was asked for meanwhile", job.ends(0), "waited\n")
}

func TestARevokeEndsConnectionsWhileTheRegistrarIsBlocked(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	job := begin(t, c.addUser("ann")("exec", "cat"))
	job.enter("up\n")
	job.await("up")
	admin := must(control.Connect(within(t, 1), c.addresses[0], c.root+"/chip.toml.key"))(t)
	admin.Store = must(store.Open(t.TempDir()))(t)
	must(0, admin.RecordRevoked(within(t, 1), must(client.Users(within(t, 1), admin))(t)[0].PublicKey))(t) // which is as far as it gets then
	job.ends(125, "revoked")
}

// Hosts give a file to whoever knows its hash. The live page asks for a sample, which names the files of processes that wait for pages.
func TestASampleHasNoHashOfAnotherUsersFiles(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, equalCores(5))
	c.addUser("bob")
	need.Programs(t, crossCompiler)
	onHost(t, ".", crossCompiler+" -O2 -static -pthread testdata/known.c -o "+c.root+"/known")
	begin(t, c.addUser("ann")("exec", c.root+"/known", "fight"))
	for _, name := range []string{"ann", "chip.toml.key", "bob"} {
		asker := must(control.Connect(within(t, 1), c.addresses[0], c.root+"/"+name))(t)
		var sample message.Sample
		waitUntil(t, "a thread waits for a page", func() bool {
			sample = must(client.Survey(within(t, 1), asker, message.List{Sample: true}))(t).Sample
			return slices.ContainsFunc(sample.Waits, func(w message.Wait) bool { return w.Fault }) && (name == "bob" || len(sample.Files) > 0)
		})
		if name == "bob" && len(sample.Files) > 0 {
			t.Errorf("%s is shown %v", name, sample.Files)
		}
	}
}

// The command has found the user and recorded the key. Then a host starts, finds that record, and revokes the key first.
func TestARevokeThatAHostOvertakesSucceeds(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3, threeKernels)
	ann, ctx := c.addUser("ann"), within(t, 2)
	chip := must(control.Open(c.hosts[0].State))(t)
	must(0, chip.RecordRevoked(ctx, must(client.Users(ctx, chip))(t)[0].PublicKey))(t)
	c.stop(2)
	c.start(2)
	waitUntil(t, "the host has revoked the key", func() bool { return len(must(client.Users(ctx, chip))(t)) == 0 })
	must(0, client.RevokeUser(ctx, chip, "ann", true))(t)
	begin(t, ann("jobs")).ends(125, "revoked")
	if err := client.RevokeUser(ctx, chip, "ann", false); err == nil {
		t.Error("a user who was not found has been revoked")
	}
}
