package test

import "testing"

// A walk has the files stored in packs, and each later use must show no neighbour's bytes.
func TestFilesThatCameInAPackAreLikeAnyOthers(t *testing.T) {
	t.Parallel()
	const (
		fill = `for i in $(seq 100 199); do seq $i $((i * 9)) >$i; done; echo 'echo run' >150`
		walk = "cat 1?? | md5sum\n"
		uses = `echo more >>151; truncate -s 20000 152; truncate -s 10 153; echo new >154; cp 155 copy; ln 156 link; echo more >>link
			printf x | dd of=157 bs=1 seek=5 conv=notrunc status=none; chmod +x 150; ./150; tail -c 9 158; cat * | md5sum`
	)
	for _, m := range []*machine{temporaryMachine(t), localMachine(t)} {
		dir, linux := folderWith(t, fill), folderWith(t, fill)
		expect(t, "the output", m.job(t, walk+uses, "--dir", dir).ends(0), onHost(t, linux, walk+uses))
		expect(t, "the files", onHost(t, dir, "md5sum *"), onHost(t, linux, "md5sum *"))
		expect(t, "a later job's output", m.job(t, walk, "--dir", dir).ends(0), onHost(t, linux, walk))
	}
}
