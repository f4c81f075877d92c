package main

import (
	"embed"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

//go:embed bugs/*.patch
var patches embed.FS

// bug is a patch: a line that describes it, "check: PACKAGE TEST" lines, and
// one hunk of a diff. The hunk has no line numbers, and is found by its text.
type bug struct {
	name, summary  string
	checks         []check
	file, old, new string
}

type check struct{ pkg, test string }

func loadBugs() (bugs []bug, err error) {
	files, err := patches.ReadDir("bugs")
	if err != nil {
		return nil, err
	}
	for _, file := range files {
		text, err := patches.ReadFile("bugs/" + file.Name())
		if err != nil {
			return nil, err
		}
		bugs = append(bugs, parse(strings.TrimSuffix(file.Name(), ".patch"), string(text)))
	}
	return bugs, nil
}

func parse(name, text string) bug {
	b := bug{name: name}
	b.summary, text, _ = strings.Cut(text, "\n")
	for line := range strings.Lines(text) {
		switch fields := strings.Fields(line); {
		case len(fields) == 3 && fields[0] == "check:":
			b.checks = append(b.checks, check{pkg: fields[1], test: fields[2]})
		case len(fields) == 2 && fields[0] == "---":
			b.file = fields[1]
		case line[0] == '-':
			b.old += line[1:]
		case line[0] == '+':
			b.new += line[1:]
		case line[0] == ' ':
			b.old, b.new = b.old+line[1:], b.new+line[1:]
		}
	}
	return b
}

// apply returns the patched text of the bug's file.
func (b bug) apply(root string) (string, error) {
	source, err := os.ReadFile(filepath.Join(root, b.file))
	if err != nil {
		return "", err
	}
	if n := strings.Count(string(source), b.old); n != 1 {
		return "", fmt.Errorf("its lines occur %d times in %s; update internal/verify/planted/bugs/%s.patch", n, b.file, b.name)
	}
	return strings.Replace(string(source), b.old, b.new, 1), nil
}
