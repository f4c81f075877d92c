package fleetcsv_test

import (
	"fmt"
	"strings"
	"testing"

	"northmere.example/rebound/internal/operate/fleetcsv"
	"northmere.example/rebound/schema"
)

func TestAWeatherFileHasOnlySoManyZones(t *testing.T) {
	for _, zones := range []int{fleetcsv.MaxZones, fleetcsv.MaxZones + 1} {
		file := []byte("zone,time,temp_c\n")
		for i := range zones {
			file = fmt.Appendf(file, "z%d,2027-01-18T15:00:00Z,1\n", i)
		}
		reader, err := read(fleetcsv.Files{schema.TableWeather: append(file, "z0,2027-01-18T16:00:00Z,1\n"...)}, schema.ImportOptions{})
		if err == nil {
			_, err = reader.Weather()
		}
		if refused := err != nil && strings.Contains(err.Error(), "a file may have"); refused != (zones > fleetcsv.MaxZones) || !refused && err != nil {
			t.Errorf("%d zones: %v", zones, err)
		}
	}
}
