package manual

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var repository = os.DirFS("../../..")

func read(t *testing.T, name string) string {
	t.Helper()
	text, err := fs.ReadFile(repository, name)
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// section returns what stands under one of a page's second-level headings.
func section(page, heading string) string {
	_, rest, _ := strings.Cut(page, "\n## "+heading+"\n")
	text, _, _ := strings.Cut(rest, "\n## ")
	return text
}

// matches returns the first group of each match.
func matches(pattern, text string) (found []string) {
	for _, match := range regexp.MustCompile(pattern).FindAllStringSubmatch(text, -1) {
		found = append(found, match[1])
	}
	return found
}

// entries returns the names of a folder's pages, but for its index.
func entries(folder string) (names []string) {
	paths, _ := fs.Glob(repository, folder+"/*.md") // the pattern is sound
	for _, p := range paths {
		if name := path.Base(p); name != "README.md" {
			names = append(names, name)
		}
	}
	return names
}

func expectAll(t *testing.T, list string, listed, wanted []string) {
	t.Helper()
	for _, name := range wanted {
		if !slices.Contains(listed, name) {
			t.Errorf("%s lacks %s", list, name)
		}
	}
}

func expectOnly(t *testing.T, list string, listed, wanted []string) {
	t.Helper()
	expectAll(t, list, listed, wanted)
	for _, name := range listed {
		if !slices.Contains(wanted, name) {
			t.Errorf("%s should not have %s", list, name)
		}
	}
}

const siblingLink = `\]\(([\w-]+\.md)\)`

// A bug's own file says whether it is open.
func openBugs(t *testing.T) []string {
	return slices.DeleteFunc(entries("journal/bugs"), func(name string) bool {
		return !strings.Contains(read(t, "journal/bugs/"+name), "**Status:** open")
	})
}

func TestTheKnownIssuesAreTheOpenBugs(t *testing.T) {
	open := openBugs(t)
	expectOnly(t, "docs/known-issues.md", matches(`journal/bugs/([\w-]+\.md)`, read(t, "docs/known-issues.md")), open)
	expectOnly(t, `"Open" in journal/bugs/README.md`, matches(siblingLink, section(read(t, "journal/bugs/README.md"), "Open")), open)
}

func TestTheReadmeHasARowForEachKindOfKnownIssue(t *testing.T) {
	const mostKinds = 8
	kinds := matches(`(?m)^## (.+)$`, read(t, "docs/known-issues.md"))
	for i, kind := range kinds {
		kinds[i] = strings.ReplaceAll(strings.ToLower(kind), " ", "-")
	}
	expectOnly(t, "README.md", matches(`(?m)^\| \[.+?\]\(docs/known-issues.md#(.+?)\)`, section(read(t, "README.md"), "Known issues")), kinds)
	if len(kinds) > mostKinds {
		t.Errorf("there are %d kinds, which is too many for the README's reader", len(kinds))
	}
}

func TestEveryPageIsInItsIndex(t *testing.T) {
	expectAll(t, "README.md", matches(`\]\(docs/([\w-]+\.md)\)`, read(t, "README.md")), entries("docs"))
	for _, folder := range []string{"journal", "journal/bugs"} {
		expectOnly(t, folder+"/README.md", matches(siblingLink, read(t, folder+"/README.md")), entries(folder))
	}
}
