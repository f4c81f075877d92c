package manual

import (
	"io/fs"
	"slices"
	"strings"
	"testing"
)

func TestOnlyOpenBugsAreExpected(t *testing.T) {
	open := openBugs(t)
	err := fs.WalkDir(repository, ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.Name() == ".git" || entry.Name() == "node_modules":
			if entry.IsDir() {
				return fs.SkipDir
			}
		case strings.HasSuffix(path, "_test.go"):
			for _, bug := range matches(`knownbug\.Expect\(\s*[\w.]+,\s*([^,]+),`, read(t, path)) {
				if !slices.Contains(open, strings.Trim(bug, `"`)+".md") {
					t.Errorf("%s expects %s, which names no open bug", path, bug)
				}
			}
		}
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
}
