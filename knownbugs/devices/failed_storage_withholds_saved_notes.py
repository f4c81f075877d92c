#!/usr/bin/env python3
"""A resident overrides while the thermostat is offline, and the note is stored durably. The flash then wears out: it can be read, and not written.
The thermostat reboots and gets back in touch. The stored note is safe to send, and the record must have it. It is never sent. Control: the flash is sound."""

from _go import *

run("""package main

import (
	"errors"

	"northmere.example/rebound/device"
	p "northmere.example/rebound/protocol"
)

type flash struct {
	device.FileStore
	worn bool
}

func (f *flash) Save(m *device.Memory) error {
	if f.worn {
		return errors.New("read-only file system")
	}
	return f.FileStore.Save(m)
}

func main() {
	store := &flash{FileStore: "memory.json"}
	h := boot(spec, store, device.Memory{}, t0)
	offer(&h.Follower, 0, t0, plan(1, 200))
	h.Step(20*p.OneMinute, cool)
	must(h.Override(21*p.OneMinute, 0), "there was nothing to override")

	store.worn = !control
	memory, err := store.Load()
	must(err == nil && len(memory.Notes) > 0, "the note was not stored")
	later := t0.Add(p.Hour)
	h = boot(spec, store, memory, later)
	offer(&h.Follower, 0, later, nil)
	sent := 0
	for timer := p.Second; timer < 24*p.Hour; timer += 10 * p.OneMinute {
		var r p.Report
		h.Step(timer, cool)
		h.FillReport(timer, &r)
		for _, note := range r.Notes {
			if note.Kind == p.NoteOverride {
				sent++
			}
		}
	}
	verdict(sent == 0, "in a day, %d reports carried the stored override", sent)
}
""")
