package main

import (
	"go/types"
	"slices"
)

// form is a way of encoding a value.
type form int

const (
	unsupported form = iota
	number           // anything that can be packed
	text
	blob
	byteArray
	timestamp
	plan
	asJSON
	asBinary
	nested
	oneOf
	pointer
	list
	columns
	table // a generic struct, which its one numbered field stands for
)

// shape says how a type is encoded.
type shape struct {
	form    form
	typ     types.Type
	scalar  scalar   // of a number
	delta   bool     // a number in a list is written as its step from the last
	message *message // of nested or table; of columns, that of a row
	union   *union
	inner   *shape // of pointer, list or table
	fixed   bool   // the list or columns are an array
	options options
}

// scalar names a kind of number in the Writer's methods, in Go, in a .proto file and on the wire.
type scalar struct{ method, reader, goType, protoType, encoding string }

var (
	boolean  = scalar{"Bool", "ReadBool", "bool", "bool", "Varint"}
	signed   = scalar{"Int", "ReadInt", "int64", "sint64", "Varint"}
	whole    = scalar{"Int", "ReadWhole", "int64", "sint64", "Varint"}
	unsigned = scalar{"Uint", "ReadUint", "uint64", "uint64", "Varint"}
	single   = scalar{"Float32", "ReadFloat32", "float32", "float", "Fixed32"}
	double   = scalar{"Float64", "ReadFloat64", "float64", "double", "Fixed64"}
)

func (g *generator) shapeOf(f field) *shape {
	s := g.classify(f.typ, f.options)
	if !g.supported(s) {
		g.fail(f.at, "has the type %s, which cannot be encoded with the options %v; a struct needs tags, or a stand-in in package public", f.typ, f.options)
		return &shape{typ: f.typ}
	}
	return s
}

// column is the shape of one field of the rows of s, whose options it inherits.
func (g *generator) column(s *shape, f field) *shape {
	c := g.classify(f.typ, slices.Concat(s.options, f.options))
	c.options = s.options
	return c
}

func (g *generator) supported(s *shape) bool {
	switch s.form {
	case pointer:
		return s.inner.form <= nested && g.supported(s.inner)
	case list:
		return s.inner.form < list && g.supported(s.inner)
	case table:
		return g.supported(s.inner)
	case columns:
		return g.allNumbers(s)
	}
	return s.form != unsupported
}

func (g *generator) allNumbers(row *shape) bool {
	return row.message != nil && !slices.ContainsFunc(row.message.fields, func(f field) bool {
		c := g.column(row, f)
		reachable := f.at.Exported() || f.at.Pkg() == row.message.name.Pkg()
		return !reachable || f.needed || f.rare != "" || c.form != number && (c.form != nested || !g.allNumbers(c))
	})
}

func (g *generator) classify(t types.Type, o options) *shape {
	t = types.Unalias(t)
	s := &shape{typ: t, options: o}
	switch {
	case o.has("json"):
		s.form = asJSON
	case t.String() == "time.Time":
		s.form = timestamp
	case t.String() == "*"+planType:
		s.form = plan
	case ownMethod(t, "AppendBinary") != nil && ownMethod(t, "UnmarshalBinary") != nil:
		s.form = asBinary
	case !g.classifyNamed(s):
		g.classifyUnderlying(s)
	}
	return s
}

func (g *generator) classifyNamed(s *shape) bool {
	named, ok := s.typ.(*types.Named)
	if !ok {
		return false
	}
	if s.union = g.unions[named.Obj()]; s.union != nil {
		s.form = oneOf
		return true
	}
	if s.message = g.messageFor(named); s.message == nil {
		return false
	}
	s.form = nested
	if named.TypeArgs() != nil {
		s.form, s.inner = table, &shape{}
		for v := range named.Underlying().(*types.Struct).Fields() {
			if len(s.message.fields) == 1 && v.Name() == s.message.fields[0].name {
				s.inner = g.classify(v.Type(), s.options)
			}
		}
	}
	return true
}

// messageFor returns a type's own message, or its stand-in's.
func (g *generator) messageFor(t *types.Named) *message {
	if m := g.messages[t.Obj()]; m != nil {
		return m
	}
	for _, m := range g.sources[publicPath].messages {
		if m.name.Type().Underlying() == t.Underlying() {
			return m
		}
	}
	return nil
}

func (g *generator) classifyUnderlying(s *shape) {
	switch t := s.typ.Underlying().(type) {
	case *types.Basic:
		classifyBasic(s, t)
	case *types.Pointer:
		s.form, s.inner = pointer, g.classify(t.Elem(), s.options)
	case *types.Slice:
		g.classifyList(s, t.Elem(), blob)
	case *types.Array:
		s.fixed = true
		g.classifyList(s, t.Elem(), byteArray)
	}
}

func (g *generator) classifyList(s *shape, element types.Type, ifBytes form) {
	s.form, s.inner = list, g.classify(element, s.options)
	switch {
	case types.Identical(element, types.Typ[types.Byte]):
		s.form = ifBytes
	case s.options.has("columns"):
		s.form, s.message = columns, s.inner.message
	}
}

func classifyBasic(s *shape, t *types.Basic) {
	s.form = number
	switch is := t.Info(); {
	case is&types.IsString != 0:
		s.form = text
	case is&types.IsBoolean != 0:
		s.scalar = boolean
	case is&types.IsUnsigned != 0:
		s.scalar = unsigned
	case is&types.IsInteger != 0:
		s.scalar, s.delta = signed, s.options.has("delta")
	case is&types.IsFloat == 0:
		s.form = unsupported
	case s.options.has("whole"):
		s.scalar = whole
	case t.Kind() == types.Float32 || s.options.has("float32"):
		s.scalar = single
	default:
		s.scalar = double
	}
}

// finishes reports whether m, or a struct that it holds directly, has an afterDecode method.
func (g *generator) finishes(m *message) bool {
	return ownMethod(m.name.Type(), "afterDecode") != nil || slices.ContainsFunc(m.fields, func(f field) bool {
		s := g.classify(f.typ, f.options)
		return (s.form == nested || s.form == table) && g.finishes(s.message)
	})
}
