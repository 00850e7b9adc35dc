package main

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"rookery/internal/control/chip"
	"rookery/internal/kernel/job/message"
)

func TestNamesStayText(t *testing.T) {
	t.Parallel()
	const name, shown = "é\x1b[7m\n\t\r\u009b\u202e\x7f", `é\x1b[7m\n\t\r\u009b\u202e\x7f`
	if got := sprintText("%s and %3d\n", name+"\xff", 7); got != shown+`\xff and   7`+"\n" {
		t.Errorf("a note is %q", got)
	}
	if got := sprintText("%v", errors.Join(errors.New("a\x1b"), errors.New("rookery: b"))); got != `a\x1b`+"\n  rookery: b" {
		t.Errorf("two errors are %q", got)
	}
	var progress strings.Builder
	_, err := textLines{to: &progress}.Write([]byte(name + "\n"))
	if err != nil || progress.String() != shown+"\n" {
		t.Errorf("a line of progress is %q, %v", &progress, err)
	}
	var tables strings.Builder
	must(printProcesses(&tables, []message.Process{{Name: name}}))
	must(printJobs(&tables, []message.Job{{Args: []string{name}}}))
	must(printHosts(&tables, []chip.HostStatus{{Reason: name}}))
	if strings.Count(tables.String(), shown) != 3 {
		t.Errorf("the tables are %q", &tables)
	}
	var encoded strings.Builder
	var back string
	must(printJSON(&encoded, name+"\U000e0001"))
	must(json.Unmarshal([]byte(encoded.String()), &back))
	if back != name+"\U000e0001" || strings.ContainsAny(encoded.String(), "\x1b\x7f\u009b\u202e") {
		t.Errorf("JSON has %q", &encoded)
	}
}
