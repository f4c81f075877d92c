package main

import (
	"os"
	"strings"
	"testing"
	"testing/fstest"

	"northmere.example/rebound/internal/verify/short"
)

func TestGeneratedFilesAreCurrent(t *testing.T) {
	short.Skip(t)
	changes, err := outdated(os.DirFS("../../../.."))
	if err != nil {
		t.Fatal(err)
	}
	for name := range changes {
		t.Errorf("%s is stale; run go generate ./internal/base/wire", name)
	}
}

func treeWith(declarations string) fstest.MapFS {
	return fstest.MapFS{
		releasedFile:           {Data: []byte("4\np.Old 1:sint64 2:message:q.Inner\nq.Inner 1:bool\np.U 1:message:p.A\n")},
		"internal/p/p.go":      {Data: []byte("package p\n" + strings.ReplaceAll(declarations, "'", "`"))},
		"internal/p/" + goFile: {Data: []byte("<<<<<<< not Go")},
	}
}

func TestMistakesAreNamed(t *testing.T) {
	const union = "//wire:union\ntype U interface{ f() }\nfunc (*A) f() {}\nfunc (*B) f() {}\n//wire:kind 1\ntype A struct{}\n"
	for declarations, want := range map[string]string{
		`type A struct{ X int 'wire:"1"'; Y int }`:               "Y needs a tag",
		`type A struct{ X, Y int 'wire:"1"' }`:                   "Y has the number 1, as X does",
		`type A struct{ _ int 'wire:"1"'; Y int 'wire:"1"' }`:    "Y has the number 1",
		`type A struct{ X int 'wire:"0"' }`:                      "not from 1 to",
		`type A struct{ X int 'wire:"1,tiny"' }`:                 "has an option",
		`type A struct{ X map[int]int 'wire:"1"' }`:              "cannot be encoded",
		`type A struct{ X [][]int 'wire:"1"' }`:                  "cannot be encoded",
		`type A struct{ X B 'wire:"1"' }; type B struct{Y int}`:  "cannot be encoded",
		`type A struct{ X []string 'wire:"1,columns"' }`:         "cannot be encoded",
		union + "type B struct{}":                                "B is a U, so its comment needs",
		union + "//wire:kind 1\ntype B struct{}":                 "B has kind 1, as A does; 2 is free",
		"//wire:kind 1\ntype A struct{}":                         "not the methods of any",
		"//wire:fields X=1\ntype A B\ntype B struct{ X, Y int }": "needs Y=N",

		`type Old struct{ X int 'wire:"3"' }`:                                          "X is not in format 4, so put since5 or needs5",
		`type Old struct{ X int 'wire:"3,since4"' }`:                                   "X is not in format 4",
		`type Old struct{ X uint 'wire:"1"' }`:                                         "was released as sint64",
		`type Old struct{ X int 'wire:"1,since5"' }`:                                   "was released as sint64",
		`type Old struct{ X Moved 'wire:"2"' }; type Moved struct{ Y int 'wire:"2"' }`: "Y is not in format 4",
		union + "//wire:kind 2\ntype B struct{}":                                       "B is not in format 4",
		union + "//wire:kind 2 since5\ntype B struct{}":                                "so it takes needs5",
	} {
		if changes, err := outdated(treeWith(declarations)); err == nil || !strings.Contains(err.Error(), want) || len(changes) > 0 {
			t.Errorf("%s\ngave %d files and %v, want an error with %q", declarations, len(changes), err, want)
		}
	}
}

func TestBrokenFilesAreReplacedOrRemoved(t *testing.T) {
	for declarations, kept := range map[string]bool{`type A struct{ X int 'wire:"1"' }; var _ = missing`: true, `type A struct{ X int }`: false} {
		changes, err := outdated(treeWith(declarations))
		if content, changed := changes["internal/p/"+goFile]; err != nil || !changed || (content != nil) != kept {
			t.Errorf("%s gave %q, %v", declarations, content, err)
		}
	}
}
