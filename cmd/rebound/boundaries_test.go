package main

import (
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

const module = "northmere.example/rebound/"

// pure matches the packages that hold decisions: inputs in, effects out.
var pure = regexp.MustCompile(`^(protocol|schema|internal/((model|state|decide)/.*|base/(wire|patch)))$`)

// sources yields each non-test Go file of the product, with its package's path in the module.
func sources(t *testing.T, visit func(pkg, file string, syntax *ast.File)) {
	root := filepath.Join("..", "..")
	err := filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
			return err
		}
		syntax, err := parser.ParseFile(token.NewFileSet(), path, nil, parser.SkipObjectResolution)
		if err == nil {
			file := filepath.ToSlash(strings.TrimPrefix(path, root+string(filepath.Separator)))
			visit(filepath.ToSlash(filepath.Dir(file)), file, syntax)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}

func TestPackagesKeepToTheirBoundaries(t *testing.T) {
	is := func(pattern string) func(string) bool {
		return regexp.MustCompile("^(" + pattern + ")(/|$)").MatchString
	}
	not := func(f func(string) bool) func(string) bool { return func(s string) bool { return !f(s) } }
	rules := []struct {
		why             string
		from, forbidden func(string) bool
		// ours says that forbidden is about this module's packages.
		ours bool
	}{
		{"the dispatcher must not see the simulator", not(is("internal/(verify|operate/(cli|api/apitest))|acceptance|experiments|cmd")), is("internal/(verify|operate/api/apitest)"), true},
		{"the judge shares nothing with the dispatcher", is("internal/verify/judge"), not(is("protocol")), true},
		{"the simulated world knows only the device's side", is("internal/verify/sim/world"), not(is("protocol|device|internal/(model/grid|hub/(steward|driver)|verify/(judge|sim))")), true},
		{"base is plumbing", is("internal/base"), not(is("protocol|internal/base")), true},
		{"the model rests on base alone", is("internal/model"), not(is("protocol|internal/(base|model)")), true},
		{"replication has no energy concepts", is("internal/cluster/replica"), not(is("internal/(base/(quiet|wire)|cluster/replica)")), true},
		{"replicated state must not depend on what only a leader runs", is("internal/state"), is("internal/decide"), true},
		{"the edge holds no state and decides nothing", is("internal/edge"), is("internal/(state|decide|operate)"), true},
		{"what runs in a home knows the dispatcher only by its protocol", is("device|internal/hub|cmd/rebound-hub"), not(is("protocol|device|internal/(base|hub|edge/(mqtt|poll)|operate/screen)")), true},
		{"the client knows the dispatcher only by its API", is("client"), not(is("protocol|schema|internal/base")), true},
		{"the cluster runs with no operator's interface", is("internal/cluster"), is("internal/(operate|server)"), true},
		{"the planner sees ledgers, and nothing else of the state", is("internal/decide/planner"), is("internal/state/(shard|control|record)"), true},
		{"a bridge decides by the protocol alone", is("internal/bridge/account"), not(is("protocol|device")), true},
		{"a bridge's decisions have no I/O, clock or randomness", is("internal/bridge/account"), is("os|net|log|time|math/rand|crypto/rand"), false},
		{"pure packages use only each other", pure.MatchString, not(pure.MatchString), true},
		{"pure packages have no I/O or randomness", pure.MatchString, is("os|net|log|math/rand|crypto/rand"), false},
	}
	sources(t, func(pkg, file string, syntax *ast.File) {
		for _, spec := range syntax.Imports {
			imported, ours := strings.CutPrefix(strings.Trim(spec.Path.Value, `"`), module)
			for _, rule := range rules {
				if rule.ours == ours && rule.from(pkg) && rule.forbidden(imported) {
					t.Errorf("%s imports %s, but %s", file, imported, rule.why)
				}
			}
		}
	})
}

func TestPurePackagesHaveNoClocksOrGoroutines(t *testing.T) {
	clockCalls := regexp.MustCompile(`^(Now|Since|Until|Sleep|After|AfterFunc|Tick|NewTimer|NewTicker)$`)
	sources(t, func(pkg, file string, syntax *ast.File) {
		if !pure.MatchString(pkg) {
			return
		}
		for node := range ast.Preorder(syntax) {
			switch n := node.(type) {
			case *ast.GoStmt:
				t.Errorf("%s starts a goroutine", file)
			case *ast.SelectorExpr:
				if name, ok := n.X.(*ast.Ident); ok && name.Name == "time" && clockCalls.MatchString(n.Sel.Name) {
					t.Errorf("%s calls time.%s", file, n.Sel.Name)
				}
			}
		}
	})
}
