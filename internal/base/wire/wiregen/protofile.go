package main

import (
	"cmp"
	"fmt"
	"go/types"
	"maps"
	"path"
	"regexp"
	"slices"
	"strings"
)

// writeProto describes a package's messages. It uses proto2, whose strings need not be UTF-8.
func (g *generator) writeProto(s *source) []byte {
	p := g.printerFor(s)
	for _, u := range s.unions {
		p.line("\nmessage %s {\n  oneof kind {", u.name.Name())
		for _, m := range u.kinds {
			p.line("    %s %s = %d;", p.protoName(m.name), snakeCase(m.name.Name()), m.kind)
		}
		p.line("  }\n}")
	}
	for _, m := range s.messages {
		p.line("\nmessage %s {", m.name.Name())
		if m.stamped || m.level != "" {
			p.line("  optional uint64 format = 1; // comes first; refuse one that you do not know")
		}
		for _, f := range m.fields {
			p.protoField("  ", f, p.shapeOf(f))
		}
		p.line("}")
	}
	file := fmt.Appendf(nil, "%ssyntax = \"proto2\";\n\npackage %s;\n", banner, protoPackage(s.pkg))
	for _, name := range slices.Sorted(maps.Keys(p.imports)) {
		file = fmt.Appendf(file, "import %q;\n", name)
	}
	return append(file, p.body.Bytes()...)
}

func protoPackage(pkg *types.Package) string {
	return "rebound." + strings.ReplaceAll(strings.TrimPrefix(pkg.Path(), module+"/internal/"), "/", ".")
}

func (p *printer) protoName(t *types.TypeName) string {
	if t.Pkg() == p.source.pkg {
		return t.Name()
	}
	p.imports[path.Join(p.sources[t.Pkg().Path()].dir, protoFile)] = ""
	return "." + protoPackage(t.Pkg()) + "." + t.Name()
}

var wordBreak = regexp.MustCompile(`([a-z0-9])([A-Z])|([A-Z])([A-Z][a-z]{2})`)

func snakeCase(name string) string {
	return strings.ToLower(wordBreak.ReplaceAllString(name, "${1}${3}_${2}${4}"))
}

func (p *printer) protoField(indent string, f field, s *shape) {
	name := snakeCase(cmp.Or(f.name, f.rare, "value"))
	switch {
	case s.form == table:
		p.protoField(indent, f, s.inner)
	case s.form == columns:
		p.protoColumn(indent, f, s)
	case s.form == list && s.inner.form == number:
		p.protoColumn(indent, f, s.inner)
	case s.form == list:
		p.line("%srepeated %s %s = %d;", indent, p.protoType(s.inner), name, f.number)
	case s.form == asJSON:
		p.line("%soptional bytes %s = %d; // JSON", indent, name, f.number)
	default:
		p.line("%soptional %s %s = %d;", indent, p.protoType(s), name, f.number)
	}
}

func (p *printer) protoColumn(indent string, f field, s *shape) {
	name := cmp.Or(f.name, f.rare, "value")
	if s.form == number {
		note := ""
		if s.delta {
			note = " // each is a step from the last"
		}
		p.line("%srepeated %s %s = %d [packed = true];%s", indent, s.scalar.protoType, snakeCase(name), f.number, note)
		return
	}
	typeName := strings.ToUpper(name[:1]) + name[1:] + "Columns"
	p.line("%smessage %s {", indent, typeName)
	for _, inner := range s.message.fields {
		p.protoColumn(indent+"  ", inner, p.column(s, inner))
	}
	p.line("%s}\n%[1]soptional %s %s = %d;", indent, typeName, snakeCase(name), f.number)
}

func (p *printer) protoType(s *shape) string {
	switch s.form {
	case number:
		return s.scalar.protoType
	case text:
		return "string"
	case timestamp:
		p.imports["google/protobuf/timestamp.proto"] = ""
		return ".google.protobuf.Timestamp"
	case plan:
		p.imports["protocol/rebound.proto"] = ""
		return ".rebound.v1.Plan"
	case pointer:
		return p.protoType(s.inner)
	case nested:
		return p.protoName(s.message.name)
	case oneOf:
		return p.protoName(s.union.name)
	}
	return "bytes"
}
