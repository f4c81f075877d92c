package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"northmere.example/rebound/internal/verify/oracle"
)

const probePath = module + home + "/probe"

// files has every source's positions.
var files = token.NewFileSet()

// ruleFiles hold all that applying an entry may run.
var ruleFiles = []string{"internal/state/*/*.go", "internal/model/*/*.go", "protocol/*.go", "schema/*.go"}

// site is a condition that can be forced either way, a statement that can be left out, or a constant that can be raised and lowered.
type site struct {
	file        string
	line, until int
	text        string
	sort        siteSort
	// changed means that the release lacks one of its lines.
	changed bool
	// alike means that its line has the alikeMark.
	alike bool
}

// alikeMark, with a reason, ends the line of a gate that does the same either way for entries of the release's level. No case can catch that one.
const alikeMark = "//oracle:alike "

// siteSort names the changes that deny a site its two turns. A statement has only one.
type siteSort [2]string

var (
	condition = siteSort{"always true", "always false"}
	statement = siteSort{"", "left out"}
	constant  = siteSort{"raised", "lowered"}
	// A gate asks the format level, so it is always false for the release's entries.
	gate = siteSort{"always true", ""}
)

func (s site) String() string {
	return fmt.Sprintf("%s:%d: %.100s", s.file, s.line, strings.Join(strings.Fields(s.text), " "))
}

// source is a Go file with text to be inserted. Its lines keep their numbers.
type source struct {
	name       string
	text       []byte
	info       *types.Info
	syntax     *ast.File
	insertions []insertion
}

type insertion struct {
	at   int
	text string
}

func parse(name string) (s *source, err error) {
	s = &source{name: name}
	if s.text, err = os.ReadFile(name); err == nil {
		s.syntax, err = parser.ParseFile(files, name, s.text, parser.ParseComments|parser.SkipObjectResolution)
	}
	return s, err
}

func (s *source) insert(at token.Pos, format string, args ...any) {
	s.insertions = append(s.insertions, insertion{files.Position(at).Offset, fmt.Sprintf(format, args...)})
}

func (s *source) rewritten() (text []byte) {
	s.insert(s.syntax.Name.End(), "; import oracleprobe %q", probePath)
	slices.SortStableFunc(s.insertions, func(a, b insertion) int { return cmp.Compare(a.at, b.at) })
	done := 0
	for _, i := range s.insertions {
		text, done = append(append(text, s.text[done:i.at]...), i.text...), i.at
	}
	return append(text, s.text[done:]...)
}

// findSites returns them all, and the files with a probe at each.
func findSites() (sites []site, sources []*source, err error) {
	for _, pattern := range ruleFiles {
		names, _ := filepath.Glob(pattern) // the patterns are well formed
		for _, name := range names {
			if strings.HasSuffix(name, "_test.go") {
				continue
			}
			s, err := parse(name)
			if err != nil {
				return nil, nil, err
			}
			sources = append(sources, s)
		}
	}
	if len(sources) == 0 {
		return nil, nil, errors.New("run this from the repository's root")
	}
	if err := checkTypes(sources); err != nil {
		return nil, nil, err
	}
	for _, s := range sources {
		if !ast.IsGenerated(s.syntax) {
			sites = s.addProbes(sites)
		}
	}
	return sites, slices.DeleteFunc(sources, func(s *source) bool { return len(s.insertions) == 0 }), nil
}

func (s *source) addProbes(sites []site) []site {
	probed := map[ast.Node]bool{}
	add := func(n ast.Node, sort siteSort, before, after string) {
		if probed[n] {
			return
		}
		probed[n] = true
		s.insert(n.Pos(), before, len(sites))
		from, until := files.Position(n.Pos()), files.Position(n.End())
		s.insertions = slices.Insert(s.insertions, 0, insertion{until.Offset, after}) // what was opened last is closed first
		if isGate(n) {
			sort = gate
		}
		rest, _, _ := bytes.Cut(s.text[until.Offset:], []byte("\n"))
		sites = append(sites, site{s.name, from.Line, until.Line, string(s.text[from.Offset:until.Offset]), sort, false, bytes.Contains(rest, []byte(alikeMark))})
	}
	for node := range ast.Preorder(s.syntax) {
		for _, n := range statementsIn(node) {
			add(n, statement, "if oracleprobe.If(%d, true) { ", " }")
		}
		for _, n := range conditionsIn(node) {
			if !isLogical(ast.Unparen(n)) && s.info.Types[n].Value == nil { // the terms of a logical one are probed instead
				add(n, condition, "oracleprobe.If(%d, ", ")")
			}
		}
	}
	for _, n := range s.constants() {
		if !strings.HasSuffix(s.info.TypeOf(n).String(), "wire.Level") {
			s.insert(s.syntax.FileEnd, "\ntype oracleType%d = %s\n", len(sites), s.typeOf(n)) // a variable may hide the type's own name
			add(n, constant, "oracleprobe.Number[oracleType%d](%[1]d, ", ")")
		}
	}
	return sites
}

func isLogical(e ast.Expr) bool {
	binary, ok := e.(*ast.BinaryExpr)
	return ok && (binary.Op == token.LAND || binary.Op == token.LOR)
}

func isGate(n ast.Node) bool {
	if call, ok := n.(*ast.CallExpr); ok && len(call.Args) == 1 {
		method, _ := call.Fun.(*ast.SelectorExpr)
		format, _ := call.Args[0].(*ast.SelectorExpr)
		return method != nil && format != nil && method.Sel.Name == "Has" && format.Sel.Name == fmt.Sprint("Format", oracle.Level+1)
	}
	return false
}

func conditionsIn(node ast.Node) (conditions []ast.Expr) {
	switch n := node.(type) {
	case *ast.IfStmt:
		return []ast.Expr{n.Cond}
	case *ast.BinaryExpr:
		if isLogical(n) {
			return []ast.Expr{n.X, n.Y}
		}
	case *ast.CallExpr:
		if isGate(n) {
			return []ast.Expr{n}
		}
	case *ast.SwitchStmt:
		for _, clause := range n.Body.List {
			if n.Tag == nil {
				conditions = append(conditions, clause.(*ast.CaseClause).List...)
			}
		}
	}
	return conditions
}

// statementsIn returns those of a block that it still compiles without.
func statementsIn(node ast.Node) (statements []ast.Stmt) {
	switch n := node.(type) {
	case *ast.BlockStmt:
		statements = n.List
	case *ast.CaseClause:
		statements = n.Body
	}
	return slices.DeleteFunc(slices.Clone(statements), func(n ast.Stmt) bool {
		switch s := n.(type) {
		case *ast.AssignStmt:
			return s.Tok == token.DEFINE
		case *ast.ExprStmt:
			call, ok := s.X.(*ast.CallExpr)
			return !ok || fmt.Sprint(call.Fun) == "panic"
		case *ast.IncDecStmt:
			return false
		}
		return true
	})
}

// writeOverlay returns a file for the go command's -overlay flag, which leaves the working tree alone.
func writeOverlay(scratch string, sources []*source) (path string, err error) {
	replace := map[string]string{}
	for i, s := range sources {
		replace[s.name] = filepath.Join(scratch, fmt.Sprint(i, ".go"))
		if err := os.WriteFile(replace[s.name], s.rewritten(), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replace})
	path = filepath.Join(scratch, "overlay.json")
	return path, errors.Join(err, os.WriteFile(path, overlay, 0o600))
}
