package test

import (
	"fmt"
	"testing"
)

func TestJobsSpreadFromACrowdedGateway(t *testing.T) {
	t.Parallel()
	m, dir := hostedMachine(t), folderWith(t, "echo host >log")
	kernels := len(status(t, m.chip).Kernels)
	start := func() (sh *shell, anchor string) {
		sh = m.shell(t, "--dir", dir)
		return sh, fmt.Sprint(must(m.listing(sh).ID.Int64())(t) % int64(kernels))
	}
	first, gateway := start()
	second, anchor := start()
	expect(t, "the second job's anchor", anchor, gateway)
	waitUntil(t, "a job is anchored elsewhere", func() bool {
		sh, anchor := start()
		sh.do("echo " + sh.tag + " >log")
		expect(t, "what the first job reads", first.do("cat log"), sh.tag+"\n")
		sh.exits(0)
		return anchor != gateway
	})
	first.exits(0)
	second.exits(0)
}
