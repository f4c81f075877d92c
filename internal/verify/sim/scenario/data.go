package scenario

import (
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"

	"northmere.example/rebound/protocol"
)

const maxCSVBytes = 256 << 20

// Zone is one weather zone's outdoor temperature.
type Zone struct {
	CSV  string `key:"csv" required:"true"`
	From string `key:"from" required:"true"`
	// Outdoor gives degrees Celsius by protocol.Minute.
	Outdoor Table

	points []zonePoint
}

type zonePoint struct {
	At Time    `key:"at" required:"true"`
	C  float64 `key:"c" required:"true" range:"-90,60"`
}

func (z *Zone) decode(v value) error {
	*z = Zone{}
	if v.Kind == yaml.MappingNode {
		return v.setFields(reflect.ValueOf(z).Elem())
	}
	return v.into(&z.points)
}

// resolve fills in z.Outdoor.
func (z *Zone) resolve(s *Scenario, folder string) error {
	for _, point := range z.points {
		z.Outdoor = append(z.Outdoor, Point{minuteOf(s.Instant(point.At)), point.C})
	}
	if z.CSV != "" {
		if err := z.readFile(s, folder); err != nil {
			return fmt.Errorf("%s: %w", z.CSV, err)
		}
	}
	if len(z.Outdoor) == 0 {
		return errors.New("give at least one {at, c}, or {csv, from}")
	}
	z.Outdoor.sort()
	return nil
}

func minuteOf(at protocol.Instant) float64 { return float64(at) / float64(protocol.OneMinute) }

// readFile moves the file's rows by whole days, so that the day of From is day 1 and mornings stay mornings.
func (z *Zone) readFile(s *Scenario, folder string) error {
	from, err := parseTimestamp(z.From, s.Location)
	if err != nil {
		return fmt.Errorf("from: %w", err)
	}
	year, month, day := from.Date()
	shift := s.Instant(Time{Day: 1}).Sub(protocol.InstantOf(time.Date(year, month, day, 0, 0, 0, 0, from.Location())))
	rows, err := readCSV(folder, z.CSV)
	if err != nil {
		return err
	}
	timeColumn, tempColumn := slices.Index(rows[0], "time"), slices.Index(rows[0], "temp_c")
	if timeColumn < 0 || tempColumn < 0 {
		return errors.New("the file needs the columns time and temp_c")
	}
	for i, row := range rows[1:] {
		at, timeErr := parseTimestamp(row[timeColumn], s.Location)
		c, tempErr := parseCell(row[tempColumn], -90, 60)
		if err := errors.Join(timeErr, tempErr); err != nil {
			return fmt.Errorf("row %d: %w", i+2, err)
		}
		z.Outdoor = append(z.Outdoor, Point{minuteOf(protocol.InstantOf(at).Add(shift)), c})
	}
	z.Outdoor.sort()
	const slack = 60 // an hourly file names each hour by its end
	if z.Outdoor[0].X > minuteOf(s.Start)+slack || z.Outdoor[len(z.Outdoor)-1].X < minuteOf(s.End)-slack {
		return fmt.Errorf("the file does not cover the run if day 1 is %s", from.Format(time.DateOnly))
	}
	return nil
}

func parseTimestamp(text string, location *time.Location) (time.Time, error) {
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", "2006-01-02T15:04:05", "2006-01-02T15:04", time.DateOnly} {
		if at, err := time.ParseInLocation(layout, strings.Replace(text, " ", "T", 1), location); err == nil {
			return at, nil
		}
	}
	return time.Time{}, fmt.Errorf("%q is not a time such as 2018-01-06 or 2018-01-06T17:00:00-05:00", text)
}

// readProfiles reads one column of kW for each home, leaving out a column that counts the minutes.
func readProfiles(folder, name string) ([][]float32, error) {
	rows, err := readCSV(folder, name)
	if err != nil {
		return nil, err
	}
	var profiles [][]float32
	for column, heading := range rows[0] {
		if heading == "minute" || heading == "time" {
			continue
		}
		profile := make([]float32, len(rows)-1)
		for i, row := range rows[1:] {
			kw, err := parseCell(row[column], 0, 1000)
			if err != nil {
				return nil, fmt.Errorf("row %d, column %s: %w", i+2, heading, err)
			}
			profile[i] = float32(kw)
		}
		profiles = append(profiles, profile)
	}
	if len(profiles) == 0 {
		return nil, errors.New("the file needs a column of kW for at least one home")
	}
	return profiles, nil
}

func parseCell(text string, least, greatest float64) (float64, error) {
	number, err := strconv.ParseFloat(strings.TrimSpace(text), 64)
	if err != nil || math.IsNaN(number) || number < least || number > greatest {
		return 0, fmt.Errorf("%q is not a number from %g to %g", text, least, greatest)
	}
	return number, nil
}

// readCSV returns a heading row and at least one more, all of one length.
func readCSV(folder, name string) ([][]string, error) {
	if folder == builtIn {
		return nil, errors.New("that data is not built in; copy the scenario's file from the repository, and put the data where it says")
	}
	if !filepath.IsAbs(name) {
		name = filepath.Join(folder, name)
	}
	text, err := readAtMost(name, maxCSVBytes)
	if err != nil {
		return nil, err
	}
	rows, err := csv.NewReader(strings.NewReader(strings.TrimPrefix(string(text), "\ufeff"))).ReadAll()
	if err == nil && len(rows) < 2 {
		err = errors.New("the file needs a heading row and at least one more")
	}
	return rows, err
}

func readAtMost(path string, limit int64) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, limit+1))
	if int64(len(text)) > limit {
		return nil, fmt.Errorf("the file is larger than %d MiB", limit>>20)
	}
	return text, err
}
