package main

import (
	"bytes"
	"fmt"
	"go/format"
	"go/types"
	"maps"
	"slices"
	"strings"
)

// printer writes one generated file.
type printer struct {
	*generator
	source  *source
	body    bytes.Buffer
	imports map[string]string // names by path
}

func (g *generator) printerFor(s *source) *printer {
	return &printer{generator: g, source: s, imports: map[string]string{}}
}

func (p *printer) line(format string, args ...any) { fmt.Fprintf(&p.body, format+"\n", args...) }

// qualifier imports a package, and returns what goes before the names in it.
func (p *printer) qualifier(pkg *types.Package) string {
	if p.source != nil && pkg == p.source.pkg {
		return ""
	}
	if p.imports[pkg.Path()] == "" {
		name := pkg.Name()
		for slices.Contains(slices.Collect(maps.Values(p.imports)), name) || p.source != nil && p.source.pkg.Scope().Lookup(name) != nil {
			name += "2"
		}
		p.imports[pkg.Path()] = name
	}
	return p.imports[pkg.Path()] + "."
}

func (p *printer) goSource(packageName string) []byte {
	file := fmt.Appendf(nil, "%spackage %s\n\nimport (\n%q\n", banner, packageName, wirePath)
	for _, path := range slices.Sorted(maps.Keys(p.imports)) {
		if !strings.HasSuffix(path, "/"+p.imports[path]) {
			file = append(file, p.imports[path]...)
		}
		file = fmt.Appendf(file, " %q\n", path)
	}
	formatted, err := format.Source(fmt.Appendf(file, ")\n%s", &p.body))
	if err != nil {
		p.faults = append(p.faults, fmt.Errorf("the code generated for package %s: %w", packageName, err))
	}
	return formatted
}

func (g *generator) writeList(sources []*source) []byte {
	p := g.printerFor(nil)
	p.line("\n// ByFolder has a blank of every message, under its package's folder.\nvar ByFolder = map[string][]wire.Message{")
	for _, s := range sources {
		p.line("%q: %sWireMessages(),", s.dir, p.qualifier(s.pkg))
	}
	p.line("}")
	return p.goSource("messages")
}

func (g *generator) writeGo(s *source) []byte {
	p := g.printerFor(s)
	p.line("\n// WireMessages returns a blank of each of this package's messages, for tests.\nfunc WireMessages() []wire.Message {\nreturn []wire.Message{")
	for _, m := range s.messages {
		p.line("new(%s),", m.name.Name())
	}
	p.line("}\n}")
	for _, u := range s.unions {
		p.unionFunctions(u)
	}
	for _, m := range s.messages {
		p.writeMethod(m)
		p.readMethod(m)
		p.clearMethod(m)
		if g.finishes(m) {
			p.finishMethod(m)
		}
	}
	return p.goSource(s.pkg.Name())
}

func (p *printer) method(m *message, name, parameter string) {
	p.line("\n// %s is for package wire.\nfunc (m *%s) %[1]s(%[3]s) {", name, m.name.Name(), parameter)
}

// selector is the expression for a field of m. If it is rare, that gives it room.
func (f field) selector() string {
	if f.rare != "" {
		return f.within("wire.Open(&m." + f.rare + ")")
	}
	return f.within("m")
}

func (f field) within(pointer string) string {
	if f.name == "" {
		return "(*" + pointer + ")"
	}
	return pointer + "." + f.name
}

// address is the expression for a pointer to x.
func address(x string) string {
	if inner, ok := strings.CutPrefix(x, "(*"); ok && strings.HasSuffix(x, ")") {
		return strings.TrimSuffix(inner, ")")
	}
	return "&" + x
}

// receiver is the expression on which to call the generated methods for x.
func (p *printer) receiver(x string, s *shape) string {
	if name := s.message.name; s.message.standsIn {
		return fmt.Sprintf("(*%s%s)(%s)", p.qualifier(name.Pkg()), name.Name(), address(x))
	}
	return strings.TrimPrefix(address(x), "&")
}

func (p *printer) unionFunctions(u *union) {
	name := u.name.Name()
	p.line("\n// WriteWire%s writes a %[1]s as the field that has the number of its kind.\nfunc WriteWire%[1]s(w *wire.Writer, v %[1]s) {\nswitch v := v.(type) {", name)
	for _, m := range u.kinds {
		p.line("case *%s:", m.name.Name())
		p.gated(m.arrival, m.name.Name(), func() { p.line("at := w.Begin(%d)\nv.WriteWire(w)\nw.End(at)", m.kind) })
	}
	p.line("case nil:\ndefault:\npanic(\"a %s has no kind\")\n}\n}", name)
	p.line("\n// ReadWire%s reads what WriteWire%[1]s wrote.\nfunc ReadWire%[1]s(r *wire.Reader, v *%[1]s) {\nfor r.More() {\nswitch r.Field() {", name)
	for _, m := range u.kinds {
		p.line("case %d:\nm := new(%s)\n*v = m\nr.Member(m)", m.kind, m.name.Name())
	}
	p.line("default:\nr.Member(nil)\n}\n}\n}")
}

func (p *printer) clearMethod(m *message) {
	p.method(m, "ClearWire", "")
	if m.level != "" {
		p.line("m.%s = 0", m.level)
	}
	for i, f := range m.fields {
		if s := p.shapeOf(f); f.rare != "" {
			if !slices.ContainsFunc(m.fields[:i], func(earlier field) bool { return earlier.rare == f.rare }) {
				p.line("wire.Zero(&m.%s)", f.rare)
			}
		} else if s.form == nested {
			p.line("%s.ClearWire()", p.receiver(f.selector(), s))
		} else {
			p.line("wire.Zero(%s)", address(f.selector()))
		}
	}
	p.line("}")
}

func (p *printer) finishMethod(m *message) {
	p.method(m, "FinishWire", "r *wire.Reader")
	for _, f := range m.fields {
		switch s := p.shapeOf(f); s.form {
		case nested:
			p.finish(f.selector(), s)
		case table:
			p.afterDecode(f.selector(), s.message)
		}
	}
	p.afterDecode("m", m)
	p.line("}")
}

func (p *printer) finish(x string, s *shape) {
	if p.finishes(s.message) {
		p.line("%s.FinishWire(r)", p.receiver(x, s))
	}
}

func (p *printer) afterDecode(x string, m *message) {
	switch hook := ownMethod(m.name.Type(), "afterDecode"); {
	case hook == nil:
	case hook.Results().Len() == 0:
		p.line("if !r.Failed() {\n%s.afterDecode()\n}", x)
	default:
		p.line("if !r.Failed() {\nr.Fail(%s.afterDecode())\n}", x)
	}
}
