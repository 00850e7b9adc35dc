package test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	markdownCode    = regexp.MustCompile("(?s)```.*?```")
	markdownLink    = regexp.MustCompile(`\]\(([^)\s:#]*)(?:#([^)\s]+))?\)`)
	markdownHeading = regexp.MustCompile(`(?m)^#+ (.*)`)
	notInAnchors    = regexp.MustCompile(`[^\pL\pN _-]`)
)

// prose is a page without its blocks of code.
func prose(t *testing.T, page string) string {
	return markdownCode.ReplaceAllString(string(must(os.ReadFile(page))(t)), "")
}

func anchors(t *testing.T, page string) (all []string) {
	for _, heading := range markdownHeading.FindAllStringSubmatch(prose(t, page), -1) {
		all = append(all, strings.ReplaceAll(notInAnchors.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return all
}

// checkLinks follows the links of every page under top, but for the journal's, which tell of the past.
func checkLinks(t *testing.T, top string) {
	links := 0
	must(0, filepath.WalkDir(top, func(page string, _ fs.DirEntry, err error) error {
		if page == filepath.Join(top, "journal") {
			return fs.SkipDir
		}
		if err != nil || filepath.Ext(page) != ".md" {
			return err
		}
		for _, link := range markdownLink.FindAllStringSubmatch(prose(t, page), -1) {
			links++
			target := page
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(page), link[1])
			}
			if _, err := os.Stat(target); err != nil || link[2] != "" && !slices.Contains(anchors(t, target), link[2]) {
				t.Errorf("%s has a dead link: %s", page, link[0][1:])
			}
		}
		return nil
	}))(t)
	if links == 0 {
		t.Errorf("there is no link under %s", top)
	}
}

func TestTheManualHasNoDeadLink(t *testing.T) {
	t.Parallel()
	checkLinks(t, "..")
}
