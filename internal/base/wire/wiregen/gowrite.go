package main

import (
	"fmt"
	"go/types"
)

func (p *printer) writeMethod(m *message) {
	p.method(m, "WriteWire", "w *wire.Writer")
	if m.stamped {
		p.line("w.Stamp()")
	}
	if m.level != "" {
		p.line("defer w.LeaveLevel(w.EnterLevel(m.%s))", m.level)
	}
	for _, f := range m.fields {
		p.gated(f.arrival, m.name.Name()+"."+f.at.Name(), func() {
			if f.rare == "" {
				p.writeField(f.selector(), f.number, p.shapeOf(f))
				return
			}
			p.line("if rare := wire.Held(m.%s); rare != nil {", f.rare)
			p.writeField(f.within("rare"), f.number, p.shapeOf(f))
			p.line("}")
		})
	}
	p.line("}")
}

// writeField writes x, unless it is zero.
func (p *printer) writeField(x string, n int, s *shape) {
	if s.form == table {
		p.writeField(x+"."+s.message.fields[0].name, n, s.inner)
		return
	}
	p.line("%s {", presence(x, s))
	switch {
	case s.form == nested:
		p.line("at := w.Enter(%d)\n%s.WriteWire(w)\nw.Leave(%[1]d, at)", n, p.receiver(x, s))
	case s.form == columns:
		p.writeColumn(x, "", n, s)
	case s.form == list && s.inner.form == number:
		p.writeColumn(x, "", n, s.inner)
	case s.form == list:
		p.line("for i := range %s {", x)
		p.writeValue(x+"[i]", n, s.inner)
		if !s.fixed { // the next chunk would fill the array from its start
			p.line("w.Break()")
		}
		p.line("}")
	default:
		p.writeValue(x, n, s)
	}
	p.line("}")
}

// presence is the "if" under which x is written, or nothing if it always is.
func presence(x string, s *shape) string {
	if s.form == timestamp {
		return "if !" + x + ".IsZero()"
	}
	switch t := s.typ.Underlying().(type) {
	case *types.Pointer, *types.Interface, *types.Map:
		return "if " + x + " != nil"
	case *types.Slice:
		return "if len(" + x + ") > 0"
	case *types.Basic:
		switch {
		case t.Info()&types.IsString != 0:
			return "if " + x + ` != ""`
		case t.Info()&types.IsBoolean != 0:
			return "if " + x
		}
		return "if " + x + " != 0"
	case *types.Array:
		if types.Comparable(t) {
			return "if !wire.IsZero(" + address(x) + ")"
		}
	}
	return ""
}

// writeValue writes x as one field, whatever its value.
func (p *printer) writeValue(x string, n int, s *shape) {
	switch s.form {
	case number:
		if ownMethod(s.typ, "Arrived") != nil {
			p.line("w.NeedsValue(%s.Arrived(), %[1]s.String())", x)
		}
		p.line("w.%s(%d, %s(%s))", s.scalar.method, n, s.scalar.goType, x)
	case text:
		p.line("w.String(%d, string(%s))", n, x)
	case blob:
		p.line("w.Bytes(%d, %s)", n, x)
	case byteArray:
		p.line("w.Bytes(%d, %s[:])", n, x)
	case timestamp:
		p.line("w.Time(%d, %s)", n, x)
	case plan:
		p.line("w.Plan(%d, %s)", n, x)
	case asJSON:
		p.line("w.JSON(%d, %s)", n, address(x))
	case asBinary:
		p.line("w.Binary(%d, %s)", n, address(x))
	case pointer:
		p.writeValue("(*"+x+")", n, s.inner)
	case nested:
		p.line("at := w.Begin(%d)\n%s.WriteWire(w)\nw.End(at)", n, p.receiver(x, s))
	case oneOf:
		p.line("at := w.Begin(%d)\n%sWriteWire%s(w, %s)\nw.End(at)", n, p.qualifier(s.union.name.Pkg()), s.union.name.Name(), x)
	}
}

// writeColumn writes the same part of every row: a packed list if that is a number, or else a message of columns.
func (p *printer) writeColumn(rows, part string, n int, s *shape) {
	p.line("at := w.Begin(%d)", n)
	if s.form == number {
		cell := fmt.Sprintf("%s[i]%s", rows, part)
		p.line("for i := range %s {", rows)
		if s.delta {
			p.line("step := %s\nif i > 0 {\nstep -= %s[i-1]%s\n}", cell, rows, part)
			cell = "step"
		}
		p.line("w.Put%s(%s(%s))\n}", s.scalar.method, s.scalar.goType, cell)
	} else {
		for _, f := range s.message.fields {
			p.line("{")
			p.gated(f.arrival, f.name, func() { p.writeColumn(rows, part+"."+f.name, f.number, p.column(s, f)) })
			p.line("}")
		}
	}
	p.line("w.End(at)")
}
