package main

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"go/ast"
	"os"
	"path/filepath"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/cluster/replica"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/internal/verify/oracle"
	"northmere.example/rebound/internal/verify/oracle/probe"
	"northmere.example/rebound/internal/verify/oracle/replay"
)

// gatheredTests are those that apply most sorts of entry. Its simulations alone miss most refusals.
var gatheredTests = []string{
	"./internal/state/...", "./internal/decide/owner", "./internal/decide/coordinator",
	"./internal/operate/backend", "./internal/operate/openadr", "./internal/operate/cli", "./internal/verify/sim/cluster",
}

// gather runs a commit's tests and simulations, and saves a sample of what they apply. Today's tests of a new
// rule are the best cases for the old one too, once they are lowered to its level: they lie where the two differ.
func gather(scratch, to, commit string, tests []string) error {
	if len(tests) == 0 {
		tests = gatheredTests
	}
	tree, records := filepath.Join(scratch, "tree"), filepath.Join(scratch, "records")
	if err := errors.Join(
		run("sh", "-c", `git archive --prefix tree/ "$0" | tar -x -C "$1"`, commit, scratch),
		os.RemoveAll(filepath.Join(tree, home)),
		os.CopyFS(filepath.Join(tree, home, "probe"), os.DirFS(filepath.Join(home, "probe"))),
		hookApply(filepath.Join(tree, "internal/state/shard/command.go"), "false, s, command, command.Change, term, index"),
		hookApply(filepath.Join(tree, "internal/state/control/command.go"), "true, s, c, c.Change, 0, 0"),
		os.Mkdir(records, 0o700), os.Setenv(probe.RecordsDir, records),
	); err != nil {
		return err
	}
	if err := run("go", append([]string{"test", "-C", tree, "-count", "1", "-timeout", "1h"}, tests...)...); err != nil {
		fmt.Println("What the failed tests applied is gathered too.")
	}
	recorded, err := os.ReadDir(records)
	var cases []*replay.Case
	for _, file := range recorded {
		var r probe.Recording
		content, unread := os.ReadFile(filepath.Join(records, file.Name()))
		if err = errors.Join(err, unread); gob.NewDecoder(bytes.NewReader(content)).Decode(&r) == nil { // or else its writer was killed
			if c := caseOf(r); c != nil {
				cases = append(cases, c)
			}
		}
	}
	slices.SortStableFunc(cases, func(a, b *replay.Case) int { return cmp.Compare(sizeOf(a), sizeOf(b)) })
	fmt.Println("Gathered", len(cases), "cases.")
	return errors.Join(err, oracle.Save(to, cases))
}

func hookApply(file, arguments string) error {
	s, err := parse(file)
	if err != nil {
		return err
	}
	for _, declaration := range s.syntax.Decls {
		if f, ok := declaration.(*ast.FuncDecl); ok && f.Name.Name == "Apply" {
			s.insert(f.Body.Lbrace+1, "oracleprobe.Record[wire.Message](wire.Append, %s)", arguments)
		}
	}
	return os.WriteFile(file, s.rewritten(), 0o600)
}

// caseOf cuts the owners' saves short. They are most of a shard's bytes, and no rule reads them.
// It returns nil if the command could not be logged at the release's level.
func caseOf(r probe.Recording) *replay.Case {
	cut := func(saves ...*[]byte) {
		for _, save := range saves {
			*save = (*save)[max(0, len(*save)-8):]
		}
	}
	c := &replay.Case{Control: r.Control}
	state, command := c.Blanks()
	_, _ = wire.Decode(r.State, state), wire.Decode(r.Command, command) // a part will do
	if s, ok := state.(*shard.State); ok {
		for _, section := range s.Sections {
			cut(&section.Models, &section.Totals)
		}
		switch change := command.(*shard.Command).Change.(type) {
		case *shard.Learn:
			cut(&change.Models, &change.Totals)
		case *shard.Update:
			for i, home := range change.Homes {
				if handover := new(shard.Handover); wire.Decode(home.Handover, handover) == nil {
					change.Homes[i].Handover = oracle.EncodeAt(oracle.Level, handover)
				}
			}
		}
	}
	c.State = oracle.EncodeAt(oracle.Level, state)
	c.Entries = []replica.Entry{{Term: r.Term, Index: r.Index, Data: oracle.EncodeAt(oracle.Level, command)}}
	if _, err := wire.Encode(command); err != nil {
		return nil
	}
	return c
}

func sizeOf(c *replay.Case) int {
	size := len(c.State)
	for _, e := range c.Entries {
		size += len(e.Data)
	}
	return size
}
