package estimate

import (
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/internal/verify/sim/world"
	"northmere.example/rebound/schema"
)

// Tables lists the import tables that an estimate reads.
var Tables = slices.Concat(fleetcsv.FleetTables, []string{schema.TableWeather}, fleetcsv.HistoryTables, fleetcsv.HouseTables)

// Sources says where the files are, and how to read them.
type Sources struct {
	// Paths has each table's files. Only the fleet's tables may have several.
	Paths map[string][]string
	Open  func(path string) (fs.File, error)
	// Options are an import's. Their time zone must be an IANA name.
	Options schema.ImportOptions
}

// Files is what a utility's files say.
type Files struct {
	Fleet   grid.Fleet
	Weather []grid.Weather
	History grid.Histories
	Houses  []grid.HouseReadings
	// Names lists the files, and Notes what the importer has to say of them.
	Names, Notes []string
}

// Read reads the files as an import into an empty cluster would, and refuses what that would refuse. Every error is a Fault.
func Read(sources Sources, zone *time.Location) (*Files, error) {
	r := &reading{Sources: sources, zone: zone}
	for _, step := range []func() error{r.readFleet, r.readWeather, r.readHistory, r.readHouses} {
		if err := step(); err != nil {
			return nil, Fault{err}
		}
	}
	return &r.Files, nil
}

type reading struct {
	Sources
	Files
	zone *time.Location
}

// read takes in some tables' files, of which paths gives one each.
func (r *reading) read(paths map[string]string) (*fleetcsv.Reader, error) {
	reader, err := fleetcsv.NewReader(r.Options)
	if err != nil {
		return nil, err
	}
	reader.SetClock(time.Now().AddDate(100, 0, 0).In(r.zone)) // a made-up winter may lie ahead
	for _, table := range slices.Sorted(maps.Keys(paths)) {
		file, err := r.Open(paths[table])
		if err != nil {
			return nil, err
		}
		if err := errors.Join(reader.Read(table, file), file.Close()); err != nil {
			return nil, fmt.Errorf("%s: %w", paths[table], err)
		}
		r.Names = append(r.Names, filepath.Base(paths[table]))
	}
	return reader, nil
}

// readOnce reads tables that go together, and passes them to take if any was given.
func (r *reading) readOnce(tables []string, take func(*fleetcsv.Reader) error) error {
	paths := map[string]string{}
	for _, table := range tables {
		for _, path := range r.Paths[table] {
			paths[table] = path
		}
	}
	if len(paths) == 0 {
		return nil
	}
	reader, err := r.read(paths)
	if err == nil {
		err = take(reader)
		r.keepNotes(reader)
	}
	return err
}

func (r *reading) keepNotes(reader *fleetcsv.Reader) {
	r.Notes = append(r.Notes, reader.Notes()...)
	if ignored := reader.IgnoredColumns(); len(ignored) > 0 {
		if note := "Columns not used: " + strings.Join(ignored, ", ") + "."; !slices.Contains(r.Notes, note) {
			r.Notes = append(r.Notes, note)
		}
	}
}

func (r *reading) readWeather() error {
	return r.readOnce([]string{schema.TableWeather}, func(reader *fleetcsv.Reader) (err error) {
		r.Weather, err = reader.Weather()
		return err
	})
}

func (r *reading) readHistory() error {
	return r.readOnce(fleetcsv.HistoryTables, func(reader *fleetcsv.Reader) (err error) {
		r.History, err = reader.History(r.transformersOf)
		return err
	})
}

func (r *reading) readHouses() error {
	return r.readOnce(fleetcsv.HouseTables, func(reader *fleetcsv.Reader) (err error) {
		r.Houses, err = reader.Houses()
		return err
	})
}

func (r *reading) transformersOf(devices []string) (transformers []string, _ error) {
	ofHome, ofDevice := map[string]string{}, map[string]string{}
	for _, h := range r.Fleet.Homes {
		ofHome[h.ID] = h.Transformer
	}
	for _, d := range r.Fleet.Devices {
		ofDevice[d.ID] = ofHome[d.Home]
	}
	for _, id := range devices {
		transformers = append(transformers, ofDevice[id])
	}
	return transformers, nil
}

// FilesOf returns all that the utility of a simulated world has as its run starts, as files that import.
func FilesOf(w *world.World) fleetcsv.Files {
	all := w.TransformersIn(nil)
	histories, houses := make([]grid.History, len(all)), make([][]grid.HouseReadings, len(all))
	inParallel(len(all), func(t int) { histories[t], houses[t] = w.History(t), w.HouseHistory(t) })
	files := fleetcsv.WriteFleet(w.Fleet(all))
	maps.Copy(files, fleetcsv.WriteWeather(w.Forecast()))
	maps.Copy(files, fleetcsv.WriteHistory(histories))
	maps.Copy(files, fleetcsv.WriteHouses(slices.Concat(houses...)))
	return files
}
