package fleetcsv_test

import (
	"fmt"
	"strings"
	"testing"

	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/schema"
)

// savedWeather returns a file's temperatures, first time and notes, or its refusal.
func savedWeather(file string, options schema.ImportOptions) string {
	header, _, _ := strings.Cut(file, "|")
	columns := strings.Split(header, ",")
	options.TimeZone, options.Map = "America/New_York", []string{"weather.time=" + columns[0], "weather.temp_c=" + columns[1]}
	reader, err := read(fleetcsv.Files{schema.TableWeather: []byte(strings.ReplaceAll(file, "|", "\n"))}, options)
	if err != nil {
		return err.Error()
	}
	zones, err := reader.Weather()
	if err != nil {
		return err.Error()
	}
	var degrees []string
	for _, p := range zones[0].Points {
		degrees = append(degrees, fmt.Sprintf("%.0f", p.Outdoor.C()))
	}
	return fmt.Sprint(degrees, zones[0].Points[0].At.Start().Time().Format(" from 15:04 "), reader.Notes())
}

func hoursOf(header, date string, cells ...string) string {
	for i, cell := range cells {
		header += fmt.Sprintf("|%s %02d:00,%s", date, i, cell)
	}
	return header
}

func TestWeatherAsItIsSavedIsReadRightlyOrItsCauseIsNamed(t *testing.T) {
	const bare, celsius, january, forward = "DATE,DryBulb", "time,temp_c", "2025-01-08", "2025-03-09"
	inF, standard := schema.ImportOptions{Unit: []string{"weather.temp_c=F"}}, schema.ImportOptions{Set: []string{"weather.time_zone=-05:00"}}
	for name, c := range map[string]struct {
		file, want string
		options    schema.ImportOptions
	}{
		"°F with no unit":         {file: hoursOf(bare, january, "14", "23"), want: "unit weather.temp_c=F"},
		"a southern winter in °F": {file: hoursOf(bare, "2025-07-08", "41", "50"), want: "unit weather.temp_c=F"},
		"°F by the option":        {file: hoursOf(bare, january, "14", "23"), options: inF, want: "[-10 -5] from 05:00 []"},
		"°F in each cell":         {file: hoursOf(bare, january, "14 F", "23 F"), want: "[-10 -5] from 05:00 []"},
		"a warm January in °C":    {file: hoursOf(celsius, january, "22", "23"), want: "[22 23] from 05:00 []"},
		"cold with no unit":       {file: hoursOf(bare, january, "-14", "-13"), want: "[-14 -13] from 05:00 [In weather, the temperatures have no unit"},
		"tenths with a flag":      {file: hoursOf(bare, january, `"-0070,1"`, `"+0011,5"`), want: "tenths of a degree"},
		"mild tenths with a flag": {file: hoursOf(celsius, january, `"-0010,1"`, `"+0011,5"`), want: "tenths of a degree"},

		"a dip":             {file: hoursOf(celsius, january, "-2", "-40", "-40", "-3"), want: "[-2 -3] from 05:00 [In weather, 2 temperatures"},
		"zeros for blanks":  {file: hoursOf(celsius, january, "-18", "0", "-19", "0", "-20"), want: "[-18 -19 -20] from"},
		"a front":           {file: hoursOf(celsius, january, "8", "-1", "-9", "-12"), want: "[8 -1 -9 -12] from 05:00 []"},
		"a jump that stays": {file: hoursOf(celsius, january, "-2", "-3", "-40", "-40"), want: "[-2 -3 -40 -40] from 05:00 [In weather, the temperature jumps"},

		"standard time, named":      {file: hoursOf("Date/Time (LST),temp_c", forward, "1", "2", "3", "4"), want: "[1 2 3 4] from 05:00"},
		"the same in summer":        {file: hoursOf("Local Standard Time,temp_c", "2025-07-08", "1"), want: "[1] from 05:00"},
		"standard time, unnamed":    {file: hoursOf(celsius, forward, "1", "2", "3", "4"), want: "set weather.time_zone=-05:00"},
		"the same, off the hour":    {file: celsius + "|2025-03-09 02:54,1", want: "set weather.time_zone=-05:00"},
		"standard time, by options": {file: hoursOf(celsius, forward, "1", "2", "3", "4"), options: standard, want: "[1 2 3 4] from 05:00"},
	} {
		if got := savedWeather(c.file, c.options); !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}
