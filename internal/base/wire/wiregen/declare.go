package main

import (
	"go/types"
	"reflect"
	"slices"
	"strconv"
	"strings"
)

// message is a type that gets methods.
type message struct {
	name     *types.TypeName
	fields   []field // in order of number
	stamped  bool
	level    string // the name of the field that holds it, if one does
	standsIn bool
	kind     int // its number in a union, or zero
	arrival      // of that kind
}

// field is a numbered field. One with no name is the whole of a type that is not a struct.
type field struct {
	at      types.Object
	name    string
	typ     types.Type
	number  int
	options options
	arrival
	// rare names the wire.Rare that holds it, if one does. With no name it is all that that holds.
	rare string
}

// rareOf returns what a wire.Rare holds, or nil for any other type.
func rareOf(t types.Type) types.Type {
	if named, ok := t.(*types.Named); ok && named.Obj().Name() == "Rare" && named.Obj().Pkg().Path() == wirePath {
		return named.TypeArgs().At(0)
	}
	return nil
}

// options are the words after a field's number.
type options []string

var knownOptions = options{"columns", "delta", "float32", "json", "whole"}

func (o options) has(option string) bool { return slices.Contains(o, option) }

// union is an interface, and the messages of its package that implement it.
type union struct {
	name  *types.TypeName
	kinds []*message // in order of number
}

// maxNumber stays below the numbers that Protocol Buffers keeps for itself.
const maxNumber = 18999

func (g *generator) declare(s *source, t *types.TypeName, d directives) {
	for name := range d {
		if !slices.Contains([]string{"fields", "kind", "message", "union"}, name) {
			g.fail(t, "has the unknown directive //wire:%s", name)
		}
	}
	if _, ok := d["union"]; ok {
		g.unions[t] = &union{name: t}
		s.unions = append(s.unions, g.unions[t])
		return
	}
	body, isStruct := t.Type().Underlying().(*types.Struct)
	// A type defined as another, such as "type a b", shares its tags. That is wanted only when it says so.
	if len(d) == 0 && (!isStruct || !hasTags(body) || body.Field(0).Pkg() != t.Pkg()) {
		return
	}
	m := &message{name: t, standsIn: d["fields"] != nil}
	if kind, ok := d["kind"]; ok {
		m.arrival, kind = takeArrival(kind)
		m.kind = g.number(t, strings.Join(kind, " "))
		if m.format != 0 && !m.needed {
			g.fail(t, "is a kind, which cannot be left out, so it takes needs%d", m.format)
		}
	}
	if isStruct {
		g.numberFields(m, body, d["fields"], "", map[int]string{})
		slices.SortFunc(m.fields, func(a, b field) int { return a.number - b.number })
	} else {
		m.fields = []field{{at: t, typ: t.Type().Underlying(), number: 1, options: d["message"]}}
	}
	g.messages[t] = m
	if t.Type().(*types.Named).TypeParams() == nil {
		s.messages = append(s.messages, m)
	} else if len(m.fields) != 1 {
		g.fail(t, "is generic, so it must have exactly one numbered field, which takes its place")
	}
}

func hasTags(body *types.Struct) bool {
	for i := range body.NumFields() {
		if _, ok := reflect.StructTag(body.Tag(i)).Lookup("wire"); ok {
			return true
		}
	}
	return false
}

func (g *generator) number(at types.Object, text string) int {
	n, err := strconv.Atoi(text)
	if err != nil || n < 1 || n > maxNumber {
		g.fail(at, "has the number %q, which is not from 1 to %d", text, maxNumber)
	}
	return n
}

// numberFields takes each field's number from its tag, or from a stand-in's list of Name=tag. The body is the message's, or that of a flat wire.Rare in it.
func (g *generator) numberFields(m *message, body *types.Struct, listed []string, rare string, used map[int]string) {
	for i := range body.NumFields() {
		v := body.Field(i)
		tag := reflect.StructTag(body.Tag(i)).Get("wire")
		if at := slices.IndexFunc(listed, func(s string) bool { return strings.HasPrefix(s, v.Name()+"=") }); at >= 0 {
			tag = listed[at][len(v.Name())+1:]
		}
		switch {
		case tag == "" && m.standsIn:
			g.fail(m.name, "needs %s=N or %[1]s=- in its //wire:fields", v.Name())
		case tag == "":
			g.fail(v, `needs a tag, wire:"N" or wire:"-", like the other fields of %s`, m.name.Name())
		}
		if tag == "" || tag == "-" {
			continue
		}
		held := rareOf(v.Type())
		if held != nil && rare != "" {
			g.fail(v, "is a wire.Rare within another")
		} else if held != nil && tag == "flat" {
			if inner, ok := held.Underlying().(*types.Struct); ok {
				g.numberFields(m, inner, nil, v.Name(), used)
				continue
			}
		}
		words := strings.Split(tag, ",")
		f := field{at: v, name: v.Name(), typ: v.Type(), number: g.number(v, words[0]), rare: rare}
		if held != nil {
			f.name, f.typ, f.rare = "", held, v.Name()
		}
		f.arrival, f.options = takeArrival(words[1:])
		if slices.ContainsFunc(f.options, func(o string) bool { return !knownOptions.has(o) }) {
			g.fail(v, "has an option that is none of %v", knownOptions)
		}
		if other, taken := used[f.number]; taken {
			g.fail(v, "has the number %d, as %s does", f.number, other)
		}
		used[f.number] = v.Name()
		switch {
		case f.typ.String() == wirePath+".Stamp" && f.number == 1:
			m.stamped = true
		case f.typ.String() == wirePath+".Level" && f.number == 1:
			m.level = f.name
		case f.name != "_": // a blank field keeps a retired number from being used again
			m.fields = append(m.fields, f)
		}
	}
}

// checkKinds gives each of a package's unions its kinds.
func (g *generator) checkKinds(s *source) {
	for _, name := range s.pkg.Scope().Names() {
		t, ok := s.pkg.Scope().Lookup(name).(*types.TypeName)
		if !ok || t.IsAlias() || types.IsInterface(t.Type()) {
			continue
		}
		m := g.messages[t]
		at := slices.IndexFunc(s.unions, func(u *union) bool { return declaresAll(t, u) })
		switch isKind := m != nil && m.kind != 0; {
		case at >= 0 && isKind:
			s.unions[at].kinds = append(s.unions[at].kinds, m)
		case at >= 0:
			g.fail(t, "is a %s, so its comment needs //wire:kind N", s.unions[at].name.Name())
		case isKind:
			g.fail(t, "has a kind, but not the methods of any //wire:union in its package")
		}
	}
	for _, u := range s.unions {
		slices.SortStableFunc(u.kinds, func(a, b *message) int { return a.kind - b.kind })
		for i := 1; i < len(u.kinds); i++ {
			if m := u.kinds[i]; m.kind == u.kinds[i-1].kind {
				g.fail(m.name, "has kind %d, as %s does; %d is free", m.kind, u.kinds[i-1].name.Name(), u.kinds[len(u.kinds)-1].kind+1)
			}
		}
	}
}

// declaresAll reports whether t has methods of its own, not an embedded field's, for all that a union spells out.
func declaresAll(t *types.TypeName, u *union) bool {
	wanted, ok := u.name.Type().Underlying().(*types.Interface)
	if !ok || wanted.NumExplicitMethods() == 0 {
		return false
	}
	for want := range wanted.ExplicitMethods() {
		if got := ownMethod(t.Type(), want.Name()); got == nil || !types.Identical(got, want.Signature()) {
			return false
		}
	}
	return true
}

func ownMethod(t types.Type, name string) *types.Signature {
	if named, ok := types.Unalias(t).(*types.Named); ok {
		for method := range named.Origin().Methods() {
			if method.Name() == name {
				return method.Signature()
			}
		}
	}
	return nil
}
