package main

import (
	"errors"
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"go/types"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strings"
)

// generator reads declarations only, and only this module's, without the generated
// files. Type errors are ignored. So it is quick, and needs nothing to compile.
type generator struct {
	tree     fs.FS
	files    *token.FileSet
	sources  map[string]*source
	messages map[*types.TypeName]*message
	unions   map[*types.TypeName]*union
	faults   []error
}

// source is one package.
type source struct {
	dir      string
	pkg      *types.Package
	messages []*message // in order of name
	unions   []*union
}

func newGenerator(tree fs.FS) *generator {
	return &generator{
		tree: tree, files: token.NewFileSet(), sources: map[string]*source{},
		messages: map[*types.TypeName]*message{}, unions: map[*types.TypeName]*union{},
	}
}

func (g *generator) fail(at types.Object, format string, args ...any) {
	err := fmt.Errorf("%s: %s %s", g.files.Position(at.Pos()), at.Name(), fmt.Sprintf(format, args...))
	if !slices.ContainsFunc(g.faults, func(old error) bool { return old.Error() == err.Error() }) {
		g.faults = append(g.faults, err)
	}
}

// handWritten yields the name and text of each of a folder's Go files that is neither generated nor a test.
func (g *generator) handWritten(dir string) func(func(string, []byte) bool) {
	return func(yield func(string, []byte) bool) {
		names, _ := fs.Glob(g.tree, path.Join(dir, "*.go")) // the pattern is well formed
		for _, name := range names {
			if strings.HasSuffix(name, "_test.go") || strings.HasSuffix(name, ".gen.go") {
				continue
			}
			if text, err := fs.ReadFile(g.tree, name); err != nil {
				g.faults = append(g.faults, err)
			} else if !yield(name, text) {
				return
			}
		}
	}
}

var mention = regexp.MustCompile(`wire:["fkmu]`)

func (g *generator) mentionsWire(dir string) bool {
	for _, text := range g.handWritten(dir) {
		if mention.Match(text) {
			return true
		}
	}
	return false
}

// Import implements types.Importer.
func (g *generator) Import(importPath string) (*types.Package, error) {
	if importPath != "time" && !strings.HasPrefix(importPath, module+"/") {
		return nil, errors.ErrUnsupported
	}
	return g.load(importPath).pkg, nil
}

// timeOutline is all that messages may use of the standard library.
const timeOutline = "package time; type Time struct{ wall uint64 }; type Duration int64"

func (g *generator) load(importPath string) *source {
	if s := g.sources[importPath]; s != nil {
		return s
	}
	s := &source{dir: strings.TrimPrefix(importPath, module+"/")}
	g.sources[importPath] = s
	var files []*ast.File
	parse := func(name string, text []byte) {
		file, err := parser.ParseFile(g.files, name, text, parser.ParseComments|parser.SkipObjectResolution)
		if files = append(files, file); err != nil {
			g.faults = append(g.faults, err)
		}
	}
	if importPath == "time" {
		parse("time.go", []byte(timeOutline))
	}
	for name, text := range g.handWritten(s.dir) {
		parse(name, text)
	}
	config := types.Config{Importer: g, IgnoreFuncBodies: true, Error: func(error) {}}
	s.pkg, _ = config.Check(importPath, g.files, files, nil)
	directives := directivesIn(files)
	for _, name := range s.pkg.Scope().Names() {
		if t, ok := s.pkg.Scope().Lookup(name).(*types.TypeName); ok && !t.IsAlias() {
			g.declare(s, t, directives[name])
		}
	}
	return s
}

// directives maps the word after "//wire:" to the words that follow it.
type directives map[string][]string

func directivesIn(files []*ast.File) map[string]directives {
	found := map[string]directives{}
	note := func(spec *ast.TypeSpec, doc *ast.CommentGroup) {
		if doc == nil {
			return
		}
		d := directives{}
		for _, comment := range doc.List {
			if words := strings.Fields(comment.Text); strings.HasPrefix(words[0], "//wire:") {
				name := strings.TrimPrefix(words[0], "//wire:")
				d[name] = append(d[name], words[1:]...)
			}
		}
		found[spec.Name.Name] = d
	}
	for _, file := range files {
		for _, decl := range file.Decls {
			if group, ok := decl.(*ast.GenDecl); ok && group.Tok == token.TYPE {
				for _, spec := range group.Specs {
					if !group.Lparen.IsValid() {
						note(spec.(*ast.TypeSpec), group.Doc)
					}
					note(spec.(*ast.TypeSpec), spec.(*ast.TypeSpec).Doc)
				}
			}
		}
	}
	return found
}
