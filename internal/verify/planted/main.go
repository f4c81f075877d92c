// Planted shows that the checks can fail. It plants each bug in bugs/ with the
// go command's -overlay flag, which leaves the working tree alone, and requires
// every test that the bug names to pass without it and fail with it.
//
// From the repository's root:
//
//	go run ./internal/verify/planted [name ...]
package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, "planted:", err)
		os.Exit(1)
	}
}

func run(names []string) error {
	bugs, err := loadBugs()
	if err != nil {
		return err
	}
	if len(names) > 0 {
		if bugs = slices.DeleteFunc(bugs, func(b bug) bool { return !slices.Contains(names, b.name) }); len(bugs) != len(names) {
			return errors.New("name each bug once, as its file in internal/verify/planted/bugs less the .patch")
		}
	}
	sound := map[check]bool{}
	var failures []error
	for _, b := range bugs {
		fmt.Printf("%s: %s\n", b.name, b.summary)
		if err := try(b, sound); err != nil {
			failures = append(failures, fmt.Errorf("%s: %w", b.name, err))
		}
	}
	if len(failures) == 0 {
		fmt.Printf("All %d bugs were caught.\n", len(bugs))
	}
	return errors.Join(failures...)
}

// try runs a bug's checks. sound holds those already seen to pass on the code as it is.
func try(b bug, sound map[check]bool) error {
	scratch, err := os.MkdirTemp("", "planted")
	if err != nil {
		return err
	}
	defer os.RemoveAll(scratch)
	overlay, err := b.writeOverlay(scratch)
	if err != nil {
		return err
	}
	for _, c := range b.checks {
		if !sound[c] {
			if output, err := c.run(); err != nil {
				return fmt.Errorf("%s fails even without the bug:\n%s", c.test, output)
			}
			sound[c] = true
		}
		output, err := c.run("-overlay", overlay)
		if err == nil || !strings.Contains(output, "--- FAIL: "+c.test) {
			return fmt.Errorf("not caught by %s in %s:\n%s", c.test, c.pkg, output)
		}
		fmt.Printf("    caught by %s %s: %.200s\n", c.pkg, c.test, complaint(output))
	}
	return nil
}

func (b bug) writeOverlay(scratch string) (path string, err error) {
	patched, err := b.apply(".")
	if err != nil {
		return "", err
	}
	replacement, path := filepath.Join(scratch, "patched.go"), filepath.Join(scratch, "overlay.json")
	overlay, err := json.Marshal(map[string]any{"Replace": map[string]string{b.file: replacement}})
	return path, errors.Join(err, os.WriteFile(replacement, []byte(patched), 0o600), os.WriteFile(path, overlay, 0o600))
}

func (c check) run(flags ...string) (string, error) {
	output, err := exec.Command("go", slices.Concat([]string{"test", "-timeout", "3m"}, flags, []string{"-run", "^" + c.test + "$", c.pkg})...).CombinedOutput()
	return string(output), err
}

var testMessage = regexp.MustCompile(`_test\.go:\d+: (.*)`)

// complaint returns the first thing that a failed test said.
func complaint(output string) string {
	if match := testMessage.FindStringSubmatch(output); match != nil {
		return match[1]
	}
	return "(it gave no reason)"
}
