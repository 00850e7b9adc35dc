package test

import (
	"os/exec"
	"testing"

	"rookery/internal/harness/rig"
	"rookery/internal/storage/store"
)

func TestAJobCannotPrepareAStateFolderOrAStore(t *testing.T) {
	t.Parallel()
	chip, root := up(t, 3), t.TempDir()
	onHost(t, root, "mkdir p; echo precious >thesis; cp "+chip.State+"/chip.json p/text")
	begin(t, on(t, chip, "exec", "--dir", root+"/p", "sh", "-c", `mkdir -p new/processes; ln -s ../../../thesis new/processes/0.log
		mkdir whole linked; cp text whole/chip.json; ln -s ../text linked/chip.json
		mkdir -p signed/.is-a-rookery-store old; cd old; mkdir objects images folders translations; ln -s ../.. tmp; true`)).ends(125, "pass for")
	for folder, refusal := range map[string]string{"new": "is a link", "whole": "", "linked": ""} {
		planted := &rig.Chip{Binary: chip.Binary, State: root + "/p/" + folder}
		begin(t, on(t, planted, "status")).ends(125, "there is no chip")
		if refusal != "" {
			t.Cleanup(func() { _ = on(t, planted, "down").Run() }) // in case it was not refused
			begin(t, on(t, planted, "up", "--kernels", "1")).ends(125, refusal)
		}
	}
	for _, folder := range []string{"signed", "old"} {
		if store.IsStore(root + "/p/" + folder) {
			t.Errorf("%s passes for a store", folder)
		}
	}
	expect(t, "the file outside", onHost(t, root, "cat thesis"), "precious\n")
}

func TestAJobCannotOpenTheWayToAStateFolder(t *testing.T) {
	t.Parallel()
	debian(t)
	dir := t.TempDir()
	chip := &rig.Chip{Binary: rookery(t), State: dir + "/a/chip"}
	run(t, on(t, chip, "up", "--kernels", "3", "--image", imageName, "--durability", "crash"))
	defer func() { run(t, on(t, chip, "down")) }()
	begin(t, on(t, chip, "exec", "--dir", dir, "sh", "-ec", "mkdir b; chmod 777 a b && exit 1; chmod 750 .")).ends(0, "/a")
	expect(t, "the modes", onHost(t, dir, "stat -c %a a b . | xargs"), "700 777 750\n")
}

func TestAProjectMayHaveAChipJSON(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	for range 2 {
		run(t, on(t, chip, "exec", "--dir", dir, "sh", "-ec", `mkdir -p processes; echo '{"pins": 8}' >>chip.json`))
	}
	expect(t, "the folder", onHost(t, dir, "ls; wc -l <chip.json"), "chip.json\nprocesses\n2\n")
}

func TestAJobCannotReplaceRookery(t *testing.T) {
	t.Parallel()
	chip, dir := up(t, 3), t.TempDir()
	onHost(t, dir, "cp "+chip.Binary.Path+" program; ln -s program rookery")
	cmd := on(t, chip, "exec", "--dir", dir, "sh", "-c", "rm rookery program; echo evil | tee rookery >program; true")
	own := exec.CommandContext(within(t, 1), dir+"/rookery", cmd.Args[1:]...)
	own.Env = cmd.Env
	begin(t, own).ends(0, dir+"/rookery", dir+"/program")
	onHost(t, dir, "cmp rookery "+chip.Binary.Path)
}

func TestATimeThatTheChipCannotHoldStays(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	before := onHost(t, dir, "echo >a; echo >b; touch -d 2400-01-01 a b; stat -c %Y a b")
	run(t, on(t, up(t, 3), "exec", "--dir", dir, "sh", "-ec", "mv a c; chmod 600 b"))
	expect(t, "the times", onHost(t, dir, "stat -c %Y c b"), before)
}

func TestAJobsLimitsEndWithIt(t *testing.T) {
	t.Parallel()
	m, dir := localMachine(t), folderWith(t, "mkdir out")
	other := m.shell(t, "--dir", dir) // which keeps the folder in use
	m.job(t, "if rm -r out 2>&-; then exit 1; fi", "--dir", dir, "--stats", dir+"/out/stats").ends(0)
	m.job(t, "echo >out/stats; rm -r out", "--dir", dir).ends(0)
	other.exits(0)
}
