package store

import (
	"path"
	"slices"
	"strings"

	"rookery/internal/storage/image"
)

// make goes by the time of what a symbolic link leads to, and never by the link's own. So when a link gets another target, the products have to be
// older than that. It is they that move: the target may itself be a product that nothing tells from a source, and would pass for up to date if it were raised.

// mostLinks is how many Linux follows for one path.
const mostLinks = 40

// sinkBeneathLinks shows the products as older than the sources that links lead to.
func sinkBeneathLinks(sources, all []*file) {
	if len(sources) > 0 {
		products := slices.DeleteFunc(slices.Clone(all), func(f *file) bool { return !f.is(output) || f.is(future) || !f.isProduct() })
		sinkProducts(products, all, slices.MinFunc(sources, byShown).shown)
	}
}

// behind returns the sources that a job finds at or beneath those of the files that are links.
// toProducts says that there are products too, or that a link leads out of the folders.
func (vs views) behind(links []*file) (sources []*file, toProducts bool) {
	files, leadOut := vs.atLinks(links)
	sources = slices.DeleteFunc(slices.Clone(files), (*file).isProduct)
	return sources, leadOut || len(sources) < len(files)
}

// atLinks returns all that a job finds there, and whether a link leads out of the folders.
func (vs views) atLinks(links []*file) (files []*file, leadOut bool) {
	links = slices.DeleteFunc(slices.Clone(links), func(f *file) bool { return f.entry.Mode.Type() != image.Symlink })
	if len(links) == 0 {
		return nil, false
	}
	isLink, seen := setOf(links), map[string]*file{}
	var names []string
	// A folder hides what an outer one has at its path.
	for _, v := range slices.SortedFunc(slices.Values(vs), func(a, b *view) int { return len(a.guest) - len(b.guest) }) {
		for _, f := range v.files {
			if seen[path.Join(v.guest, f.path)] = f; isLink[f] {
				names = append(names, path.Join(v.guest, f.path))
			}
		}
	}
	targets := map[string]bool{}
	for _, name := range names {
		target := resolve(name, seen)
		targets[target], leadOut = true, leadOut || seen[target] == nil
	}
	for name, f := range seen {
		for name != "/" && name != "." && !targets[name] {
			name = path.Dir(name)
		}
		if targets[name] && !f.is(future) {
			files = append(files, f)
		}
	}
	return files, leadOut
}

// resolve follows the links in a job's path, as far as they are among its files.
func resolve(name string, files map[string]*file) string {
	at, rest := "/", strings.Split(name, "/")
	for followed := 0; len(rest) > 0; {
		next := path.Join(at, rest[0])
		if rest = rest[1:]; files[next] == nil || files[next].entry.Mode.Type() != image.Symlink || followed == mostLinks {
			at = next
			continue
		}
		target := files[next].entry.Target
		if followed, rest = followed+1, append(strings.Split(target, "/"), rest...); path.IsAbs(target) {
			at = "/"
		}
	}
	return at
}
