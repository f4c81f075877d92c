package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"os"
	"path/filepath"
	"slices"
	"strings"
)

const probePath = "northmere.example/rebound/internal/verify/oracle/probe"

// ruleFiles hold all that applying an entry may run.
var ruleFiles = []string{"internal/state/*/*.go", "internal/model/*/*.go", "protocol/*.go", "schema/*.go"}

// site is a condition that can be forced either way, or a statement that can be left out.
type site struct {
	file        string
	line, until int
	text        string
	statement   bool
	// gate means that it asks the format level.
	gate bool
	// changed means that the release lacks one of its lines.
	changed bool
}

func (s site) String() string {
	return fmt.Sprintf("%s:%d: %.100s", s.file, s.line, strings.Join(strings.Fields(s.text), " "))
}

// source is a Go file with text to be inserted. Its lines keep their numbers.
type source struct {
	name       string
	text       []byte
	files      *token.FileSet
	syntax     *ast.File
	insertions []insertion
}

type insertion struct {
	at   int
	text string
}

func parse(name string) (s *source, err error) {
	s = &source{name: name, files: token.NewFileSet()}
	if s.text, err = os.ReadFile(name); err == nil {
		s.syntax, err = parser.ParseFile(s.files, name, s.text, parser.SkipObjectResolution)
	}
	return s, err
}

func (s *source) insert(at token.Pos, format string, args ...any) {
	s.insertions = append(s.insertions, insertion{s.files.Position(at).Offset, fmt.Sprintf(format, args...)})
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
			if strings.HasSuffix(name, "_test.go") || strings.HasSuffix(name, ".gen.go") {
				continue
			}
			s, err := parse(name)
			if err != nil {
				return nil, nil, err
			}
			if sites = s.addProbes(sites); len(s.insertions) > 0 {
				sources = append(sources, s)
			}
		}
	}
	if len(sites) == 0 {
		return nil, nil, errors.New("run this from the repository's root")
	}
	return sites, sources, nil
}

func (s *source) addProbes(sites []site) []site {
	probed := map[ast.Node]bool{}
	add := func(n ast.Node, before, after string) {
		if probed[n] {
			return
		}
		probed[n] = true
		s.insert(n.Pos(), before, len(sites))
		from, until := s.files.Position(n.Pos()), s.files.Position(n.End())
		s.insertions = slices.Insert(s.insertions, 0, insertion{until.Offset, after}) // what was opened last is closed first
		_, statement := n.(ast.Stmt)
		sites = append(sites, site{s.name, from.Line, until.Line, string(s.text[from.Offset:until.Offset]), statement, isGate(n), false})
	}
	for node := range ast.Preorder(s.syntax) {
		for _, statement := range statementsIn(node) {
			add(statement, "if oracleprobe.If(%d, true) { ", " }")
		}
		for _, condition := range conditionsIn(node) {
			if !isLogical(ast.Unparen(condition)) { // its terms are probed instead
				add(condition, "oracleprobe.If(%d, ", ")")
			}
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
		return method != nil && format != nil && method.Sel.Name == "Has" && strings.HasPrefix(format.Sel.Name, "Format")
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
	return slices.DeleteFunc(slices.Clone(statements), func(statement ast.Stmt) bool {
		switch s := statement.(type) {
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
