package control

import (
	"fmt"
	"hash/maphash"

	"northmere.example/rebound/internal/model/grid"
)

// alike finds a row by the grid.PlainID or grid.Likeness of its id, without a scan. It leaves out an id that is its own likeness, which its table finds.
// Nothing that is applied may depend on it, since Unicode's tables may differ between the servers' releases.
type alike [len(tableNames)]map[uint64]int32

var alikeSeed = maphash.MakeSeed()

func (a *alike) add(table int, id string, position int) {
	plain, likeness := grid.PlainID(id), grid.Likeness(id)
	if likeness == id {
		return
	}
	if a[table] == nil {
		a[table] = map[uint64]int32{}
	}
	if plain != id {
		a[table][maphash.String(alikeSeed, plain)] = int32(position)
	}
	// Long ids that begin alike share a likeness. Any of them will do, but none may displace an id whose plain form it is.
	key := maphash.String(alikeSeed, likeness)
	if _, taken := a[table][key]; !taken {
		a[table][key] = int32(position)
	}
}

func (d *Directory) afterDecode() {
	d.alike = alike{}
	for i := range d.transformers.rows {
		d.alike.add(transformersTable, d.transformers.rows[i].ID, i)
	}
	for i := range d.homes.rows {
		d.alike.add(homesTable, d.homes.rows[i].ID, i)
	}
	for i := range d.devices.rows {
		d.alike.add(devicesTable, d.devices.rows[i].ID, i)
	}
}

// original returns a known id of which a new one looks like a damaged copy, or "".
func (d *Directory) original(table int, id string) string {
	switch table {
	case transformersTable:
		return originalIn(&d.transformers, d.alike[table], id)
	case homesTable:
		return originalIn(&d.homes, d.alike[table], id)
	}
	return originalIn(&d.devices, d.alike[table], id)
}

func originalIn[T any, P row[T]](t *table[T, P], positions map[uint64]int32, id string) string {
	if len(t.rows) == 0 {
		return ""
	}
	for _, form := range []string{grid.PlainID(id), grid.Likeness(id)} {
		if at, found := positions[maphash.String(alikeSeed, form)]; found && grid.DamagedCopy(id, P(&t.rows[at]).key()) {
			return P(&t.rows[at]).key()
		}
		if t.get(form) != nil && grid.DamagedCopy(id, form) {
			return form
		}
	}
	return ""
}

// likeHint continues a fault in a new home's row, if it may not be new after all.
func (c *comparison) likeHint(id string) string {
	if original := c.directory.original(homesTable, id); c.reviewing && original != "" {
		return fmt.Sprintf("; or is it the enrolled home %q?", original)
	}
	return ""
}
