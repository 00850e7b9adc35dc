package test

import (
	"os"
	"strconv"
	"strings"
	"testing"

	"rookery/internal/observe/insight"
)

// On this chip a transfer takes a millisecond, and all else that testdata/travel.c does takes about one.
const distantChip = `[costs]
page_transfer = "1ms"

[[cores]]
type = "plain"
count = 4
clock = "100GHz"
`

func TestAPageCostsATransferByEveryRoad(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	onHost(t, ".", crossCompiler+" -O2 -w -static -pthread testdata/travel.c -o "+dir+"/travel")
	must(0, os.WriteFile(dir+"/chip.toml", []byte(distantChip), 0o644))(t)
	for _, road := range strings.Fields("free-read free-filled free-call read write call back upgrade again fork shared hop hop-beside") {
		t.Run(road, func(t *testing.T) {
			file := dir + "/" + road + ".json"
			said := run(t, rookery(t).Command(within(t, 1), "run", "--chip", dir+"/chip.toml", "--report", file, "--", dir+"/travel", road))
			moves, r := must(strconv.ParseFloat(strings.TrimSpace(said), 64))(t), must(insight.ParseReport(must(os.ReadFile(file))(t)))(t)
			wantMilliseconds(t, "the modelled time", r.ModelledSeconds, moves, 0.15) // its stack and its C library have pages too
		})
	}
}
