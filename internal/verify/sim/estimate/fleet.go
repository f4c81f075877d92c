package estimate

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"strings"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/verify/sim/chance"
	"northmere.example/rebound/internal/verify/sim/scenario"
	"northmere.example/rebound/protocol"
)

const (
	// usualEnrolmentPct serves where neither the terms nor the devices say who is enrolled.
	usualEnrolmentPct = 25
	// mostHomes bounds the memory that a mistaken column of other_homes can take.
	mostHomes = 20_000_000
	// mostHomesOnOne is more than any service transformer has.
	mostHomesOnOne = 2000
)

// fleet is the utility's grid, with a guess at all that its files leave out.
type fleet struct {
	*Terms
	files   *Files
	feeders []*feeder // by name
	homes   []*home
	// listed counts the homes that have devices in the files.
	listed, enrolled int

	model *scenario.Scenario
	// baseShape is the homes' other load by the hour, which meters may correct.
	baseShape scenario.Table
	// windowM2 is the glass that a usual house turns to the sun.
	windowM2 float64
	// sensorStepC is zero if thermostats read exactly.
	sensorStepC float64
	// measured counts the homes whose heating was fitted to their own history.
	measured int

	assumed  []Assumption
	warnings []string
}

type feeder struct {
	name, region string
	weather      *grid.Weather
	// transformers leaves out those with no homes, whose load nothing tells.
	transformers []*transformer
}

type transformer struct {
	grid.Transformer
	feeder  *feeder
	homes   []*home
	metered bool
	// houseMeters are the billing meters behind it.
	houseMeters []grid.HouseReadings
}

type home struct {
	chance chance.Stream
	*equipment
	house
	// devices are those of the files. With none, its equipment is assumed.
	devices           []grid.Device
	floorBelow        protocol.CentiC
	medical, enrolled bool
}

func newFleet(files *Files, terms *Terms) (*fleet, error) {
	f := &fleet{Terms: terms, files: files, model: parseModel()}
	f.baseShape = f.model.HomeModel.BaseLoadByHour
	if terms.SensorStepC != nil {
		f.sensorStepC = *terms.SensorStepC
	}
	transformers, err := f.inScope()
	if err != nil {
		return nil, err
	}
	if err := f.house(transformers); err != nil {
		return nil, err
	}
	if err := f.formFeeders(transformers); err != nil {
		return nil, err
	}
	if f.enrol(); f.enrolled == 0 {
		return nil, faultf("no home would be enrolled; raise --enrolment")
	}
	f.equip()
	return f, nil
}

// inScope returns the transformers in the order of their ids, so that the order of rows changes nothing.
func (f *fleet) inScope() (transformers []*transformer, _ error) {
	wanted, regions := map[string]bool{}, map[string]string{}
	for _, name := range f.Scope {
		wanted[grid.FoldName(name)] = false
	}
	for _, t := range f.files.Fleet.Transformers {
		regions[t.Feeder] = cmp.Or(regions[t.Feeder], t.Region)
	}
	for _, t := range f.files.Fleet.Transformers {
		t.Region = regions[t.Feeder]
		in := len(f.Scope) == 0
		for _, name := range []string{grid.FoldName(t.Feeder), grid.FoldName(t.Region)} {
			if _, named := wanted[name]; named {
				wanted[name], in = true, true
			}
		}
		if in {
			transformers = append(transformers, &transformer{Transformer: t})
		}
	}
	for _, name := range f.Scope {
		if !wanted[grid.FoldName(name)] {
			return nil, faultf("--scope: the files have no feeder or region %q", name)
		}
	}
	slices.SortFunc(transformers, func(a, b *transformer) int { return cmp.Compare(a.ID, b.ID) })
	return transformers, nil
}

// house puts the homes of the files on their transformers, and then as many others as those have.
func (f *fleet) house(transformers []*transformer) error {
	root, byID, devices := chance.New(f.Seed), map[string]*transformer{}, map[string][]grid.Device{}
	for _, t := range transformers {
		byID[t.ID] = t
	}
	for _, d := range f.files.Fleet.Devices {
		devices[d.Home] = append(devices[d.Home], d)
	}
	ofHome := map[string]*transformer{}
	for _, row := range slices.SortedFunc(slices.Values(f.files.Fleet.Homes), func(a, b grid.Home) int { return cmp.Compare(a.ID, b.ID) }) {
		if t := byID[row.Transformer]; t != nil {
			ofHome[row.ID] = t
			t.homes = append(t.homes, &home{chance: root.Named(row.ID), devices: devices[row.ID], floorBelow: row.FloorBelow, medical: row.Medical})
		}
	}
	for _, m := range grid.PreferNet(f.files.Houses, true) {
		if t := cmp.Or(ofHome[m.Home], byID[m.Transformer]); t != nil {
			t.houseMeters = append(t.houseMeters, m)
		}
	}
	for _, t := range transformers {
		count := max(len(t.homes)+int(t.OtherHomes), t.countHouseMeters())
		if count > mostHomesOnOne || len(f.homes)+count > mostHomes {
			return faultf("%s", english.Sprintf("transformer %q has %d homes; an estimate takes %d on one, and %d in all", t.ID, count, mostHomesOnOne, mostHomes))
		}
		for len(t.homes) < count {
			t.homes = append(t.homes, &home{chance: root.Named("other").Named(t.ID).For(len(t.homes)), floorBelow: grid.DefaultFloorBelow})
		}
		f.homes = append(f.homes, t.homes...)
	}
	if len(f.homes) == 0 {
		return faultf("the files have no homes; give --homes, or name the column that counts each transformer's customers with --map transformers.other_homes=HEADER")
	}
	return nil
}

func (f *fleet) formFeeders(transformers []*transformer) error {
	byName, empty := map[string]*feeder{}, 0
	for _, t := range transformers {
		if len(t.homes) == 0 {
			empty++
			continue
		}
		if byName[t.Feeder] == nil {
			byName[t.Feeder] = &feeder{name: t.Feeder, region: t.Region}
		}
		t.feeder = byName[t.Feeder]
		t.feeder.transformers = append(t.feeder.transformers, t)
	}
	if empty > 0 {
		f.assume(Grid, "Transformers with no homes in the files are left out, with any load that they carry. There are %d.", empty)
	}
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		if err := f.findWeather(byName[name]); err != nil {
			return err
		}
		f.feeders = append(f.feeders, byName[name])
	}
	return nil
}

// findWeather gives a feeder that of the zone which has most of its homes. A file with one zone serves all.
func (f *fleet) findWeather(feeder *feeder) error {
	homesIn, zones := map[string]int{}, f.files.Weather
	for _, t := range feeder.transformers {
		homesIn[t.WeatherZone] += len(t.homes)
	}
	name := slices.MaxFunc(slices.Sorted(maps.Keys(homesIn)), func(a, b string) int { return homesIn[a] - homesIn[b] })
	var known []string
	for i := range zones {
		if known = append(known, zones[i].Zone); len(zones) == 1 || grid.FoldName(zones[i].Zone) == grid.FoldName(name) {
			feeder.weather = &zones[i]
			return nil
		}
	}
	return faultf("feeder %q is in the weather zone %q, but the weather's zones are %.200s", feeder.name, name, strings.Join(known, ", "))
}

// enrol takes homes with devices first. A higher rate keeps every home that a lower one took.
func (f *fleet) enrol() {
	type candidate struct {
		*home
		rank float64
	}
	var candidates []candidate
	var wanted int
	for _, h := range f.homes {
		if len(h.devices) > 0 {
			f.listed++
		}
		if h.medical {
			continue
		}
		s := h.chance.Named("enrolment")
		c := candidate{h, s.Float()}
		if len(h.devices) > 0 {
			c.rank--
			wanted++
		}
		candidates = append(candidates, c)
	}
	if pct := cmp.Or(f.EnrolmentPct, usualEnrolmentPct); f.EnrolmentPct > 0 || f.listed == 0 {
		wanted = int(math.Round(pct / 100 * float64(len(f.homes))))
		f.assume(Homes, "%g%% of homes are enrolled, at random, starting with any that have devices in the files (--enrolment).", pct)
	} else {
		f.assume(Homes, "The homes with devices in the files are enrolled, and no others (--enrolment).")
	}
	slices.SortFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	f.enrolled = min(wanted, len(candidates))
	for _, c := range candidates[:f.enrolled] {
		c.enrolled = true
	}
}

// equip gives every home its equipment, and a first guess at its house.
func (f *fleet) equip() {
	var listed []*equipment
	var mixedHomes, assumedEnrolled, assumedOthers int
	for _, h := range f.homes {
		var mixed bool
		switch {
		case len(h.devices) > 0:
			h.equipment, mixed = equipmentOf(h.devices)
			listed = append(listed, h.equipment)
		case h.enrolled:
			assumedEnrolled++
		default:
			assumedOthers++
		}
		if mixed {
			mixedHomes++
		}
	}
	if mixedHomes > 0 {
		f.assume(Homes, "Where a home has two kinds of heating, as %d do, resistance heat counts as its heat pump's strips, and a furnace is left out.", mixedHomes)
	}
	others := f.OtherMix
	if others == nil {
		others = f.Mix
	}
	dealEnrolled := f.dealer(f.Mix, listed, assumedEnrolled, "enrolled homes with no devices in the files", "--mix")
	dealOthers := f.dealer(others, listed, assumedOthers, "homes that are not enrolled", "--other-mix")
	builds := f.builds()
	for _, h := range f.homes {
		switch s := h.chance.Named("equipment"); {
		case h.equipment != nil:
		case h.enrolled:
			h.equipment = dealEnrolled(s)
		default:
			h.equipment = dealOthers(s)
		}
		h.house = guessHouse(h, &f.model.HomeModel, builds)
	}
}

// dealer returns a way to draw the equipment of so many homes: from a mix if one was given, or else from the homes of the files.
func (f *fleet) dealer(mix Mix, listed []*equipment, homes int, whose, flag string) func(chance.Stream) *equipment {
	if homes == 0 {
		return nil
	}
	if mix == nil && len(listed) > 0 {
		f.assume(Homes, "The %d %s are equipped like the %d that have devices (%s).", homes, whose, len(listed), flag)
		return func(s chance.Stream) *equipment { return listed[s.Below(len(listed))] }
	}
	if mix == nil {
		mix = defaultMix
	}
	f.assume(Homes, "Of the %d %s, %s (%s).", homes, whose, mix.words(), flag)
	return mix.dealer()
}
