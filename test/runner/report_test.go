package main

import (
	"encoding/json"
	"errors"
	"testing"
)

func TestSummarize(t *testing.T) {
	at := func(action, test, output string) string {
		line, err := json.Marshal(event{Action: action, Package: "rookery/p", Test: test, Output: output})
		if err != nil {
			t.Fatal(err)
		}
		return string(line) + "\n"
	}
	failure := errors.New("exit status 1")
	for _, c := range []struct {
		name, output string
		ending       error
		counts       [3]int // passed, failed and skipped
		text         string
	}{
		{"a linter that passes", "", nil, [3]int{1, 0, 0}, ""},
		{"a linter that fails", "a.go\n", failure, [3]int{0, 1, 0}, "a.go\nFAIL exit status 1\n"},
		{"a test that passes", at("output", "A", "log\n") + at("pass", "A", ""), nil, [3]int{1, 0, 0}, ""},
		{"a skip", at("output", "A", "  needs root\n") + at("output", "A", "--- SKIP: A\n") + at("skip", "A", ""), nil,
			[3]int{0, 0, 1}, "SKIP p A: needs root\n"},
		{"a failure", at("output", "A", "wrong\n") + at("fail", "A", "") + at("fail", "", ""), failure,
			[3]int{0, 1, 0}, "FAIL p A\nwrong\nFAIL p\n"},
		{"a timeout", at("pass", "A", "") + at("output", "B", "panic\n") + at("fail", "", ""), failure,
			[3]int{1, 1, 0}, "FAIL p\nUNFINISHED p B\npanic\nFAIL exit status 1\n"},
		{"a pattern that matches no test", at("pass", "", ""), nil, [3]int{0, 1, 0}, "FAIL no test has run\n"},
		{"a build that fails", `{"Action":"build-output","Output":"syntax error\n"}` + "\n", failure,
			[3]int{0, 1, 0}, "syntax error\nFAIL exit status 1\n"},
	} {
		r := summarize([]byte(c.output), c.ending)
		counts := [3]int{r.passed, r.failed, r.skipped}
		if counts != c.counts || r.text.String() != c.text {
			t.Errorf("%s gives %v and %q, want %v and %q", c.name, counts, r.text.String(), c.counts, c.text)
		}
	}
}

func TestALabelNamesWhatFailed(t *testing.T) {
	const passed = `{"Action":"pass","Package":"p","Test":"A"}` + "\n"
	const failed = `{"Action":"fail","Package":"p","Test":"B"}` + "\n"
	for output, want := range map[string]string{passed: "step", passed + failed: "step: B"} {
		if got := summarize([]byte(output), nil).label("step"); got != want {
			t.Errorf("the label is %q, want %q", got, want)
		}
	}
}
