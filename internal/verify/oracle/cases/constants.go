package main

import (
	"fmt"
	"go/ast"
	"go/importer"
	"go/token"
	"go/types"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

const module = "northmere.example/rebound/"

// checkTypes gives each source the types of its expressions.
func checkTypes(sources []*source) error {
	folders, arguments := map[string][]*source{}, []string{"list", "-export", "-deps", "-f", "{{.ImportPath}} {{.Export}}"}
	for _, s := range sources {
		folder := filepath.Dir(s.name)
		if folders[folder] = append(folders[folder], s); len(folders[folder]) == 1 {
			arguments = append(arguments, module+folder)
		}
	}
	listing, err := exec.Command("go", arguments...).Output()
	if err != nil {
		return fmt.Errorf("the rules do not compile: %w", err)
	}
	compiled := strings.Fields(string(listing))
	config := types.Config{Importer: importer.ForCompiler(files, "gc", func(path string) (io.ReadCloser, error) {
		return os.Open(compiled[slices.Index(compiled, path)+1])
	})}
	for folder, together := range folders {
		info := &types.Info{Types: map[ast.Expr]types.TypeAndValue{}, Uses: map[*ast.Ident]types.Object{}}
		var syntax []*ast.File
		for _, s := range together {
			syntax, s.info = append(syntax, s.syntax), info
		}
		if _, err := config.Check(module+folder, files, syntax, info); err != nil {
			return err
		}
	}
	return nil
}

// constants returns the whole expressions in which functions use a named number, where a variable could stand as well.
func (s *source) constants() (found []ast.Expr) {
	var visit func(ast.Node) bool
	visit = func(node ast.Node) bool {
		switch n := node.(type) {
		case *ast.GenDecl:
			return n.Tok == token.VAR && !slices.Contains(s.syntax.Decls, ast.Decl(n))
		case *ast.ArrayType:
			return false
		case *ast.KeyValueExpr:
			ast.Inspect(n.Value, visit)
			return false
		case ast.Expr:
			if s.info.Types[n].Value != nil && s.namesNumber(n) {
				found = append(found, n)
			}
			return s.info.Types[n].Value == nil
		}
		return true
	}
	ast.Inspect(s.syntax, visit)
	return found
}

func (s *source) namesNumber(e ast.Expr) bool {
	if basic, ok := s.info.TypeOf(e).Underlying().(*types.Basic); !ok || basic.Info()&types.IsNumeric == 0 || basic.Info()&types.IsUntyped != 0 {
		return false
	}
	for node := range ast.Preorder(e) {
		if name, ok := node.(*ast.Ident); ok {
			if constant, ok := s.info.Uses[name].(*types.Const); ok && constant.Pkg() != nil && strings.HasPrefix(constant.Pkg().Path(), module) {
				return true
			}
		}
	}
	return false
}

// typeOf spells an expression's type, and imports its package.
func (s *source) typeOf(e ast.Expr) string {
	return types.TypeString(s.info.TypeOf(e), func(p *types.Package) string {
		if p.Path() == module+filepath.Dir(s.name) {
			return ""
		}
		name := fmt.Sprint("oracle", len(s.insertions))
		s.insert(s.syntax.Name.End(), "; import %s %q", name, p.Path())
		return name
	})
}
