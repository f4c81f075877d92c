package main

import (
	"fmt"
	"go/types"
	"io/fs"
	"regexp"
	"strconv"
	"strings"
)

// releasedFile lists the messages of the last release. Its first line is their format. Each other line has a message or a union,
// and then NUMBER:LAYOUT for each of its fields or kinds, with :NAME after it if that is a message or a union too.
const releasedFile = "internal/base/wire/wiregen/released.txt"

// arrival says which format a field or a kind came with, if that is later than 4, and whether it may be left out below that level.
type arrival struct {
	format int
	needed bool
}

var arrivalWord = regexp.MustCompile(`^(since|needs)([0-9]{1,2})$`)

// takeArrival returns what a word such as since5 says, and the other words.
func takeArrival(words []string) (a arrival, others []string) {
	for _, word := range words {
		if parts := arrivalWord.FindStringSubmatch(word); parts == nil {
			others = append(others, word)
		} else {
			a.format, _ = strconv.Atoi(parts[2]) // they are digits
			a.needed = parts[1] == "needs"
		}
	}
	return a, others
}

// gated writes code that runs only at a level that has something.
func (p *printer) gated(a arrival, what string, code func()) {
	switch {
	case a.format == 0:
		code()
	case a.needed:
		p.line("w.Needs(%d, %q, func() {", a.format, what)
		code()
		p.line("})")
	default:
		p.line("if w.Has(%d) {", a.format)
		code()
		p.line("}")
	}
}

// part is a field of a message, or a kind of a union.
type part struct {
	at     types.Object
	number int
	arrival
	layout string
	holds  *types.TypeName
}

func (g *generator) partsOf(t *types.TypeName) (parts []part) {
	if u := g.unions[t]; u != nil {
		for _, m := range u.kinds {
			parts = append(parts, part{m.name, m.kind, m.arrival, "message", m.name})
		}
		return parts
	}
	for _, f := range g.messages[t].fields {
		layout, holds := layoutOf(g.shapeOf(f))
		parts = append(parts, part{f.at, f.number, f.arrival, layout, holds})
	}
	return parts
}

// layoutOf names all that decides a value's bytes, but for the fields of the message that it holds.
func layoutOf(s *shape) (string, *types.TypeName) {
	switch s.form {
	case pointer, table:
		return layoutOf(s.inner)
	case list:
		layout, holds := layoutOf(s.inner)
		return "[]" + layout, holds
	case columns:
		return strings.Join(s.options, ","), s.message.name
	case nested:
		return "message", s.message.name
	case oneOf:
		return "union", s.union.name
	case number:
		if s.delta {
			return "delta", nil
		}
		return s.scalar.protoType, nil
	}
	return "bytes", nil
}

func releasedName(t *types.TypeName) string { return t.Pkg().Name() + "." + t.Name() }

func namesIn(sources []*source) (names []*types.TypeName) {
	for _, s := range sources {
		for _, u := range s.unions {
			names = append(names, u.name)
		}
		for _, m := range s.messages {
			names = append(names, m.name)
		}
	}
	return names
}

// writeReleased returns the releasedFile for today's messages.
func (g *generator) writeReleased(format int, sources []*source) []byte {
	file := fmt.Appendln(nil, format)
	for _, t := range namesIn(sources) {
		file = append(file, releasedName(t)...)
		for _, p := range g.partsOf(t) {
			if file = fmt.Appendf(file, " %d:%s", p.number, p.layout); p.holds != nil {
				file = fmt.Append(file, ":", releasedName(p.holds))
			}
		}
		file = append(file, '\n')
	}
	return file
}

// release is what releasedFile says.
type release struct {
	format int
	parts  map[string]map[string]string // by name and then number
	// compared ends the walk through messages that hold themselves.
	compared map[[2]string]bool
}

// checkReleased requires a mark on all that has been added to a released message. One that
// has been renamed or moved is still known by its place in those that hold it.
func (g *generator) checkReleased(sources []*source) {
	text, err := fs.ReadFile(g.tree, releasedFile)
	if err != nil {
		g.faults = append(g.faults, err)
		return
	}
	first, rest, _ := strings.Cut(string(text), "\n")
	r := release{parts: map[string]map[string]string{}, compared: map[[2]string]bool{}}
	r.format, _ = strconv.Atoi(first) // wiregen wrote it
	for line := range strings.Lines(rest) {
		words := strings.Fields(line)
		r.parts[words[0]] = map[string]string{}
		for _, word := range words[1:] {
			number, description, _ := strings.Cut(word, ":")
			r.parts[words[0]][number] = description
		}
	}
	for _, t := range namesIn(sources) {
		g.compare(&r, t, releasedName(t))
	}
}

func (g *generator) compare(r *release, t *types.TypeName, former string) {
	pair := [2]string{t.Type().String(), former}
	if r.parts[former] == nil || r.compared[pair] {
		return
	}
	r.compared[pair] = true
	for _, p := range g.partsOf(t) {
		description, released := r.parts[former][strconv.Itoa(p.number)]
		switch layout, held, _ := strings.Cut(description, ":"); {
		case !released && p.format <= r.format:
			g.fail(p.at, "is not in format %d, so put since%d or needs%[2]d after its number; see docs/messages.md", r.format, r.format+1)
		case released && (layout != p.layout || p.format > r.format):
			g.fail(p.at, "has the number %d, which was released as %s; give what is new a new number", p.number, layout)
		case released && p.holds != nil:
			g.compare(r, p.holds, held)
		}
	}
}
