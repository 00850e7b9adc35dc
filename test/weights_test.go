package test

import "testing"

func TestAMemoryLimitWeighsRightly(t *testing.T) {
	t.Parallel()
	program := compile(t, crossCompiler, "testdata/weights.c")
	breach := []string{"--memory of 16 MiB"}
	for _, c := range []struct {
		way    string
		status int
		said   []string
	}{{"spread", 0, breach}, {"consumer", 0, nil}} {
		t.Run(c.way, func(t *testing.T) {
			t.Parallel()
			begin(t, rookery(t).Command(within(t, 1), "run", "--kernels", "4", "--memory", "16m", program, c.way)).ends(c.status, c.said...)
		})
	}
}
