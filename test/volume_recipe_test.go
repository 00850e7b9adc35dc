package test

import "testing"

func TestTheRecipeMakesAVolumesSourcesThoseOfTheFolder(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	dir := folderWith(t, `mkdir gone was-dir; for name in same removed older mode was-file gone/a was-dir/a; do echo first >$name; done`)
	copyIn := func() {
		run(t, on(t, chip, "exec", "--volume", "ws:/work", "--mount", dir+":/src:ro", "--cwd", "/src", "--", "bash", "-o", "pipefail", "-c", copyOfTheRecipe(t)))
	}
	inVolume := func(script string) string {
		return run(t, on(t, chip, "exec", "--volume", "ws:/work", "--cwd", "/work", "sh", "-c", script))
	}
	copyIn()
	inVolume("mkdir out; echo made >out/product")
	onHost(t, dir, `rm -r removed gone was-file was-dir; echo other >older; touch -d @1000 older; chmod +x mode
		mkdir was-file out; echo other >was-file/a; echo other >was-dir; echo stale >out/product`)
	copyIn()
	expect(t, "the volume", inVolume("grep -r . * | sort; ls -d */; find * -type f -executable"),
		"mode:first\nolder:other\nout/product:made\nsame:first\nwas-dir:other\nwas-file/a:other\nout/\nwas-file/\nmode\n")
	expect(t, "what make takes for new", inVolume("find * -type f -newer out/product | sort"), "mode\nolder\nwas-dir\nwas-file/a\n")
}

func TestTheRecipeTellsFilesOfOneInstantApart(t *testing.T) {
	t.Parallel()
	chip := up(t, 3)
	dir := folderWith(t, `mkdir board new; mkfifo fifo
		until echo old >board/f; echo new >new/f; [ "$(stat -c %y%z board/f)" = "$(stat -c %y%z new/f)" ]; do rm board/f new/f; done`)
	for _, want := range []string{"old\n", "new\n"} {
		run(t, on(t, chip, "exec", "--volume", "ws:/work", "--mount", dir+":/src:ro", "--cwd", "/src", "--", "bash", "-o", "pipefail", "-c", copyOfTheRecipe(t)))
		expect(t, "the source", run(t, on(t, chip, "exec", "--volume", "ws:/work", "sh", "-c", "test -p /work/fifo && cat /work/board/f")), want)
		onHost(t, dir, "mv board old; mv new board; mv old new")
	}
}
