package live

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/url"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/server"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/schema"
)

const (
	// transformersAtOnce bounds the memory of one answer, and what is read again if it fails.
	transformersAtOnce = 32
	// exportedInARun is about the most transformers that all parts together read through the operator's export.
	exportedInARun = 1000
	copyTimeout    = 2 * time.Minute
	longestPause   = 5 * time.Second
	// A part of a larger run waits longer for the servers, since someone may bring them back.
	localPatience, partPatience = 3 * time.Minute, 30 * time.Minute
)

// recordReader reads the dispatcher's record after a run. Most of it comes as the servers store it,
// since the operator's export would keep them busy for longer than a large run lasts. The rest puts that export before the judge too.
type recordReader struct {
	web     *debugClient
	servers []string
	first   int // the server to try first
	export  func(context.Context, schema.RecordQuery, func(schema.Entry) error) error
	// exportEvery says that one in so many transformers is read by export.
	exportEvery int
	// patience is how long one read is repeated.
	patience time.Duration
	progress io.Writer
}

func newRecordReader(p *part) (*recordReader, error) {
	web, err := newDebugClient(p.Profile, copyTimeout)
	r := &recordReader{
		web: web, servers: p.Profile.Servers, first: p.Index, export: p.admin.Record,
		exportEvery: max(2, len(p.world.Transformers)/exportedInARun), patience: partPatience, progress: p.Progress,
	}
	if p.servers != nil {
		r.patience = localPatience
	}
	return r, err
}

// transformerRecord is one transformer's record: as it is stored, or else as it was exported.
type transformerRecord struct {
	transformer string
	stored      []byte
	exported    []schema.Entry
	// devices has all that its entries name.
	devices map[string]bool
}

func (t *transformerRecord) note(entry schema.Entry) error {
	if entry.Device != "" {
		t.devices[entry.Device] = true
	}
	if entry.Figures != nil {
		for i := range entry.Figures.Devices {
			t.devices[entry.Figures.Devices[i].Device] = true
		}
	}
	return nil
}

func (t *transformerRecord) entries() (entries []schema.Entry) {
	if t.stored == nil {
		return t.exported
	}
	_, _ = record.ReadCopy(t.stored, func(entry schema.Entry) error { // it has been read once already
		entries = append(entries, entry)
		return nil
	})
	return entries
}

// read returns the records of some transformers, in their order. If it gives up, it returns those that it has.
func (r *recordReader) read(ctx context.Context, transformers []string) (records []*transformerRecord, err error) {
	var room, copies []byte
	which := r.first
	for i, transformer := range transformers {
		var t *transformerRecord
		err := r.persist(ctx, func(failures int) (err error) {
			if t = (&transformerRecord{transformer: transformer, devices: map[string]bool{}}); r.exports(i) {
				t.exported, err = whole(ctx, r.export, schema.RecordQuery{Transformer: transformer})
				for _, entry := range t.exported {
					_ = t.note(entry)
				}
				return err
			}
			if failures > 0 {
				which, copies = which+1, nil
			}
			if len(copies) == 0 {
				if room, err = r.web.get(ctx, r.copyURL(which, transformers, i), room); err != nil {
					return err
				}
				copies = room
			}
			rest, err := record.ReadCopy(copies, t.note)
			t.stored, copies = bytes.Clone(copies[:len(copies)-len(rest)]), rest
			return err
		})
		if err != nil {
			return records, err
		}
		records = append(records, t)
	}
	return records, nil
}

func (r *recordReader) exports(i int) bool { return i%r.exportEvery == r.exportEvery/2 }

// copyURL asks a server for the next transformers, from one on, that are not read by export.
func (r *recordReader) copyURL(which int, transformers []string, from int) string {
	var names []string
	for i := from; i < len(transformers) && len(names) < transformersAtOnce; i++ {
		if !r.exports(i) {
			names = append(names, transformers[i])
		}
	}
	return r.servers[which%len(r.servers)] + server.RecordPath + "?" + url.Values{"transformer": names}.Encode()
}

// persist repeats a read until it succeeds, or patience runs out. A run cannot be played again for the sake of one.
func (r *recordReader) persist(ctx context.Context, read func(failures int) error) error {
	for failures, began := 0, time.Now(); ; failures++ {
		err := read(failures)
		if failure, ok := errors.AsType[*url.Error](err); ok {
			err = failure.Err // its address names every transformer
		}
		if err == nil || time.Since(began) > r.patience || ctx.Err() != nil {
			return err
		}
		fmt.Fprintf(r.progress, "Reading the record failed, and will be tried again: %v\n", err)
		clock.Sleep(ctx, min(time.Since(began), longestPause))
	}
}
