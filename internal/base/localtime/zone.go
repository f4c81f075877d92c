package localtime

import (
	"archive/zip"
	_ "embed"
	"encoding/binary"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"time"
)

// archive is the IANA time zone database, as rules.sh compiles it. A host's own may be old, and so may Go's.
//
//go:embed rules.zip
var archive string

var rules = sync.OnceValues(func() (*zip.Reader, error) { return zip.NewReader(strings.NewReader(archive), int64(len(archive))) })

// loaded has each *time.Location by name.
var loaded sync.Map

// NewZone loads an IANA zone by this build's rules, which are the same on every host.
func NewZone(name string) (*time.Location, error) {
	if zone, ok := loaded.Load(name); ok {
		return zone.(*time.Location), nil
	}
	files, err := rules()
	if err != nil || name == "UTC" {
		return time.UTC, err
	}
	data, _ := fs.ReadFile(files, name) // none is no zone
	zone, err := time.LoadLocationFromTZData(name, data)
	if err != nil {
		return nil, fmt.Errorf("%q is not a time zone; give a name such as America/New_York", name)
	}
	loaded.Store(name, zone)
	return zone, nil
}

// Zone is NewZone for a name that has been stored. Early releases took any of the host's files, such as posix/Europe/Paris.
func Zone(name string) (*time.Location, error) {
	zone, err := NewZone(strings.TrimPrefix(name, "posix/"))
	if err != nil && name != "" && name != "Local" {
		if hosts, missing := time.LoadLocation(name); missing == nil {
			return hosts, nil
		}
	}
	return zone, err
}

// Offset is a zone's for a span, in seconds east of UTC.
type Offset struct {
	From, Until time.Time
	OffsetS     int
	Name        string
}

// Offsets returns a zone's from a year before now until two years after, for clients whose own rules may differ.
func Offsets(zone *time.Location, now time.Time) []Offset {
	today := now.UTC().Truncate(24 * time.Hour)
	return offsetsBetween(zone, today.AddDate(-1, 0, 0), today.AddDate(2, 0, 0))
}

func offsetsBetween(zone *time.Location, from, until time.Time) (offsets []Offset) {
	for from.Before(until) {
		name, offset := from.In(zone).Zone()
		_, end := from.In(zone).ZoneBounds()
		switch {
		case end.IsZero() || end.After(until):
			end = until
		case !end.After(from): // on the last day of a leap year, Go ends a span where that day begins
			end = from.Add(24 * time.Hour)
		}
		if n := len(offsets); n > 0 && offsets[n-1].Name == name && offsets[n-1].OffsetS == offset {
			offsets[n-1].Until = end.UTC()
		} else {
			offsets = append(offsets, Offset{From: from.UTC(), Until: end.UTC(), OffsetS: offset, Name: name})
		}
		from = end
	}
	return offsets
}

// Following returns a zone that has a server's Offsets where they reach, and otherwise goes by this build's rules.
func Following(name string, offsets []Offset) (*time.Location, error) {
	own, err := Zone(name)
	if len(offsets) == 0 {
		return own, err
	}
	if err == nil {
		first, last := offsets[0].From, offsets[len(offsets)-1].Until
		offsets = slices.Concat(offsetsBetween(own, first.AddDate(-50, 0, 0), first), offsets, offsetsBetween(own, last, last.AddDate(50, 0, 0)))
	}
	return time.LoadLocationFromTZData(name, encode(offsets))
}

// encode writes a TZif file (RFC 8536), which is the only form in which package time takes a zone.
func encode(offsets []Offset) []byte {
	var starts, kindOf, kinds, names []byte
	known := map[Offset]byte{}
	for _, o := range offsets {
		kind := Offset{OffsetS: o.OffsetS, Name: o.Name}
		if _, ok := known[kind]; !ok {
			known[kind] = byte(len(known))
			kinds = append(binary.BigEndian.AppendUint32(kinds, uint32(o.OffsetS)), 0, byte(len(names)))
			names = append(append(names, o.Name...), 0)
		}
		starts, kindOf = binary.BigEndian.AppendUint64(starts, uint64(o.From.Unix())), append(kindOf, known[kind])
	}
	header := func(counts ...int) []byte {
		b := append([]byte("TZif2"), make([]byte, 15+3*4)...) // padding, and the counts of three tables that are left out
		for _, n := range counts {
			b = binary.BigEndian.AppendUint32(b, uint32(n))
		}
		return b
	}
	return slices.Concat(header(0, 0, 0), header(len(offsets), len(known), len(names)), starts, kindOf, kinds, names)
}
