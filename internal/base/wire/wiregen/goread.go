package main

import "fmt"

func (p *printer) readMethod(m *message) {
	p.method(m, "ReadWire", "r *wire.Reader")
	if m.stamped {
		p.line("r.Stamp()")
	}
	if m.level != "" {
		p.line("r.Level(&m.%s)", m.level)
	}
	for _, f := range m.fields {
		if s := p.shapeOf(f); s.form == list && s.fixed {
			p.line("var used%d int", f.number)
		}
	}
	p.eachField(m, func(f field) { p.readField(f.selector(), f.number, p.shapeOf(f)) })
	p.line("}")
}

func (p *printer) eachField(m *message, read func(field)) {
	p.line("for r.More() {\nswitch r.Field() {")
	for _, f := range m.fields {
		p.line("case %d:", f.number)
		read(f)
	}
	p.line("default:\nr.Skip()\n}\n}")
}

func (p *printer) readField(x string, n int, s *shape) {
	switch {
	case s.form == table:
		p.readField(x+"."+s.message.fields[0].name, n, s.inner)
	case s.form == nested: // a later chunk may add to it, so the outer message finishes it
		p.readNested(x, s)
	case s.form == columns && s.fixed:
		p.readColumn("wire.Fill(r, "+x+"[:], new(int), %s)", "", s)
	case s.form == columns:
		p.readColumn("wire.Column("+address(x)+", %s)", "", s)
	case s.form != list:
		p.readValue(x, s)
	case s.inner.form == number && s.fixed:
		p.readColumn(fmt.Sprintf("wire.Fill(r, %s[:], &used%d, %%s)", x, n), "", s.inner)
	case s.inner.form == number:
		p.readColumn("wire.Extend("+address(x)+", %s)", "", s.inner)
	case s.fixed:
		p.line("if next := wire.Fill(r, %s[:], &used%d, 1); next != nil {", x, n)
		p.readValue("next[0]", s.inner)
		p.line("}")
	default:
		p.line("next := wire.Next(r, %s)", address(x))
		p.readValue("(*next)", s.inner)
	}
}

func (p *printer) readValue(x string, s *shape) {
	switch s.form {
	case number:
		p.line("wire.%s(r, %s)", s.scalar.reader, address(x))
	case text:
		p.line("wire.ReadString(r, %s)", address(x))
	case blob:
		p.line("wire.ReadBytes(r, %s)", address(x))
	case byteArray:
		p.line("r.ByteArray(%s[:])", x)
	case timestamp:
		p.line("r.Time(%s)", address(x))
	case plan:
		p.line("r.Plan(%s)", address(x))
	case asJSON:
		p.line("r.JSON(%s)", address(x))
	case asBinary:
		p.line("r.Binary(%s)", address(x))
	case pointer:
		p.line("wire.New(%s)", address(x))
		p.readValue("(*"+x+")", s.inner)
	case nested:
		p.readNested(x, s)
		p.finish(x, s)
	case oneOf:
		p.line("end := r.Enter()\n%sReadWire%s(r, %s)\nr.Leave(end)", p.qualifier(s.union.name.Pkg()), s.union.name.Name(), address(x))
	}
}

func (p *printer) readNested(x string, s *shape) {
	p.line("end := r.Enter()\n%s.ReadWire(r)\nr.Leave(end)", p.receiver(x, s))
}

// readColumn reads what writeColumn wrote. rows is the format of an expression for a given count of rows.
func (p *printer) readColumn(rows, part string, s *shape) {
	if s.form != number {
		p.line("end := r.Enter()")
		p.eachField(s.message, func(f field) { p.readColumn(rows, part+"."+f.name, p.column(s, f)) })
		p.line("r.Leave(end)")
		return
	}
	p.line("rows := "+rows+"\nfor i := range rows {", "r.Packed(wire."+s.scalar.encoding+")")
	p.readValue("rows[i]"+part, s)
	if s.delta {
		p.line("if i > 0 {\nrows[i]%s += rows[i-1]%[1]s\n}", part)
	}
	p.line("}")
}
