package folder

import (
	"os"
	"testing"
)

func TestAWriteThroughARemovedLinkIsSeen(t *testing.T) {
	g := serving(t, ": >a; ln a b")
	f, err := os.OpenFile(g.dir+"/a", os.O_WRONLY, 0)
	g.check(err)
	defer f.Close()
	g.host("rm a")
	g.list(".")
	g.news()
	_, err = f.WriteString("host")
	g.check(err)
	expect(t, "the news", g.news(), "b")
}
