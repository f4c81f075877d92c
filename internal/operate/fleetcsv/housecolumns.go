package fleetcsv

import (
	"regexp"
	"slices"

	"northmere.example/rebound/schema"
)

// houseHeaders are the folded names that meter systems give these columns, the likeliest first.
var houseHeaders = map[string][]string{
	"meter_id": {"meter", "meternumber", "meterno", "meterserial", "meterserialnumber", "servicepointid", "servicepoint", "spid",
		"usagepointid", "usagepoint", "esiid", "mpan", "nmi", "ean"},
	"transformer_id": {"transformer", "transformernumber", "xfmr", "xfmrid"},
	"interval_end":   {"end", "endtime", "enddatetime", "intervalendtime", "usageendtime", "periodend", "intervalending", "hourending"},
	"interval_start": {"start", "starttime", "startdatetime", "intervalstarttime", "usagestarttime", "periodstart"},
	"interval_min":   {"intervalminutes", "intervallengthmin", "durationmin"},
	"date":           {"usagedate", "readdate", "readingdate", "intervaldate"},
	"export_kw":      {"kwhreceived", "receivedkwh", "kwhrec"},
	"direction":      {"flowdirection", "flow", "channel", "consumptiongeneration", "consumptionsurplusgeneration"},
}

var (
	deliveredHeader = regexp.MustCompile(`^(kwhdelivered|deliveredkwh|kwhdel|importkwh)$`)
	energyHeader    = regexp.MustCompile(`^(load|power|demand|energy|usage|consumption)?[km]?wh$|^kwhusage$`)
	netHeader       = regexp.MustCompile(`^(net(energy|usage|consumption)?kwh|kwhnet)$`)
	// A meter's demand is its peak, so it stands for the mean only in a file that has nothing better.
	demandHeader = regexp.MustCompile(`^demand([km]?w|watts)$`)
	// loadHeaders fit the folded headers that may hold a home's load, the best first.
	loadHeaders = []*regexp.Regexp{
		netHeader,
		deliveredHeader,
		energyHeader,
		regexp.MustCompile(`^(load|power|energy|usage|consumption)([km]?w|watts)$`),
		regexp.MustCompile(`^usage$`),
		regexp.MustCompile(`^consumption$`),
		regexp.MustCompile(`^([km]?w|watts)$`),
		regexp.MustCompile(`^value$`),
		regexp.MustCompile(`^quantity$`),
		demandHeader,
	}
)

// housePositions finds a column that has no header of its own name.
func (r *Reader) housePositions(key columnKey, cells []string) []int {
	for _, name := range houseHeaders[key.column] {
		if i := slices.IndexFunc(cells, func(cell string) bool { return fold(cell) == name }); i >= 0 {
			return []int{i}
		}
	}
	switch {
	case key.table == schema.TableMeterMap:
	case key.column == "meter_id":
		return r.positions(columnKey{key.table, "home_id"}, cells)
	case key.column == "interval_start" && dayColumns(cells) != nil:
		return r.positions(columnKey{key.table, "date"}, cells)
	}
	return nil
}

// houseLoadPositions chooses among the columns that may hold a home's load.
func (r *Reader) houseLoadPositions(cells []string) (found []int) {
	has := func(column string) bool { return r.positions(columnKey{schema.TableHouseMeters, column}, cells) != nil }
	ranked := loadHeaders
	if has("export_kw") { // a net column may be blank for homes that give nothing back
		ranked = slices.Concat([]*regexp.Regexp{deliveredHeader, energyHeader}, ranked)
	}
	for _, header := range ranked {
		if found != nil || header == demandHeader && has("register_kwh") {
			break
		}
		for i, cell := range cells {
			if header.MatchString(fold(cell)) {
				found = append(found, i)
			}
		}
	}
	return found
}

// saysNet reports whether a header says that exports have been taken off.
func saysNet(header string) bool {
	return netHeader.MatchString(fold(header)) || slices.ContainsFunc(headerWord.FindAllString(header, -1), func(word string) bool { return fold(word) == "net" })
}
