package folder

import (
	"os"
	"testing"

	"rookery/internal/kernel/fs/foldermsg"
	"rookery/internal/storage/image"
)

// fetchBeside reads in a directory until the server fetches the rest, and returns what it has said of those.
func (g *gateway) fetchBeside(names ...string) map[string]foldermsg.Stat {
	g.list(".")
	for _, name := range names {
		g.fetch(name)
	}
	stats := map[string]foldermsg.Stat{}
	for _, l := range g.notices {
		for _, e := range l.Entries {
			stats[e.Name] = e.Stat
		}
	}
	return stats
}

const filesToPack = "for i in $(seq 10 60); do seq $i 2000 >$i; done; echo program >61; chmod +x 61; seq 20000 >62"

func TestSmallFilesThatAreFetchedTogetherShareAFileOfTheStore(t *testing.T) {
	g := serving(t, filesToPack)
	members := map[image.Hash]int{}
	for name, stat := range g.fetchBeside("10", "11", "12", "13", "14", "15") {
		want, err := os.ReadFile(g.dir + "/" + name)
		g.check(err)
		if stat.Pack.Name == (image.Hash{}) {
			continue
		} else if members[stat.Pack.Name]++; name > "60" {
			t.Errorf("%s is packed", name)
		}
		page := make([]byte, (len(want)+image.PageSize-1)/image.PageSize*image.PageSize)
		whole := base{content: stat.Pack.Name}
		g.check(whole.read(g.share.server.config.Contents, page, stat.Pack.Offset()))
		expect(t, "the pages of "+name, string(page), string(want)+string(make([]byte, len(page)-len(want))))
		expect(t, "its own hash", stat.Content, image.Sum(want))
	}
	if len(members) == 0 {
		t.Error("nothing is packed")
	}
}

func TestAPackedVersionIsTheBaseOfAMerge(t *testing.T) {
	g := serving(t, filesToPack)
	for name, stat := range g.fetchBeside("10", "11", "12", "13", "14", "15") {
		if stat.Pack.Page == 0 {
			continue
		}
		seen := g.target(name)
		seen.Content, seen.Pack = stat.Content, stat.Pack
		g.host("printf H | dd of=" + name + " conv=notrunc status=none")
		g.succeed(writing(foldermsg.Write, seen, 1, "J"))
		expect(t, "the file", g.host("head -c 2 "+name), "HJ")
		return
	}
	t.Error("nothing is packed")
}
