package grid

import (
	"cmp"
	"math"

	"northmere.example/rebound/protocol"
)

// Rows is what an import's files say. A blank cell keeps the value that was imported before, so a row means something only over that.
type Rows struct {
	Transformers []TransformerRow `wire:"1"`
	Homes        []HomeRow        `wire:"2"`
	Devices      []DeviceRow      `wire:"3"`
}

// Len counts the rows of all three tables.
func (r *Rows) Len() int { return len(r.Transformers) + len(r.Homes) + len(r.Devices) }

// Cells is a set of a row's cells.
type Cells uint32

// The cells that may be blank.
const (
	FeederCell Cells = 1 << iota
	RegionCell
	ZoneCell
	KVACell
	PowerFactorCell
	LimitCell
	OtherHomesCell

	TransformerCell
	MedicalCell
	// MedicalColumn is blank if the file has no such column at all.
	MedicalColumn
	FloorCell

	HomeCell
	KindCell
	RatedCell
	StripsCell
	MinRunCell
	MinRestCell
	CapacityCell
	ReserveCell
	RoundTripCell
	MayExportCell
)

// Has reports whether c includes any of some cells.
func (c Cells) Has(cells Cells) bool { return c&cells != 0 }

// Status says whether a row's subject is still part of the fleet. Zero is blank.
type Status uint8

// The statuses.
const (
	Active Status = iota + 1
	Removed
)

// What a blank cell means in a new row.
const (
	DefaultZone                         = "default"
	DefaultPowerFactor                  = 0.98
	DefaultFloorBelow   protocol.CentiC = 250
	DefaultCompressor                   = 300 * protocol.Second
	DefaultRoundTripPct                 = 90
)

// VoltAmps is apparent power.
type VoltAmps int32

// TransformerRow gives the nameplate as Rating and PowerFactor. A Limit of zero ends a rating, and leaves the nameplate.
type TransformerRow struct {
	Transformer `wire:"1"`
	Rating      VoltAmps `wire:"2"`
	PowerFactor float64  `wire:"3"`
	Status      Status   `wire:"4"`
	Blank       Cells    `wire:"5"`
	// Phases lists those of the units that the file has, in order, with spaces between.
	Phases string `wire:"230"`
	// PartlyRated says that only some units of a bank have a limit. The others bound it by Unrated, or by the nameplate if that is zero.
	PartlyRated bool     `wire:"231"`
	Unrated     VoltAmps `wire:"232"`
}

// HomeRow is one row of homes. Its opt-outs add to the earlier ones, so it has no cell for them.
type HomeRow struct {
	Home   `wire:"1"`
	Status Status `wire:"2"`
	Blank  Cells  `wire:"3"`
	// AccountFrom is when its account takes over, if that is a new one. Zero means now.
	AccountFrom protocol.Minute `wire:"1060,needs5"`
}

// NoAccount, in a row to import, ends a home's account. An empty one keeps it.
const NoAccount = "none"

// DeviceRow is one row of devices.
type DeviceRow struct {
	Device `wire:"1"`
	Status Status `wire:"2"`
	Blank  Cells  `wire:"3"`
	// Replaces names the device whose place it takes, and Adds says that there is none. With neither, the import works it out.
	Replaces string `wire:"4"`
	Adds     bool   `wire:"5"`
}

// Rows returns rows that give every value of a fleet. A transformer with no region is in its feeder's.
func (f Fleet) Rows() (rows Rows) {
	for _, t := range f.Transformers {
		row := TransformerRow{Transformer: t, Rating: VoltAmps(t.Nameplate), PowerFactor: 1}
		keep(t.Region == "", &row.Blank, RegionCell)
		rows.Transformers = append(rows.Transformers, row)
	}
	for _, h := range f.Homes {
		rows.Homes = append(rows.Homes, HomeRow{Home: h, Status: Active})
	}
	for _, d := range f.Devices {
		rows.Devices = append(rows.Devices, DeviceRow{Device: d, Status: Active})
	}
	return rows
}

func keep[T any](blank bool, cell *T, old T) {
	if blank {
		*cell = old
	}
}

// Over returns the transformer that a row makes of an earlier one, which is nil if there is none, and its power factor.
// The earlier power factor is zero if it was not kept.
func (r *TransformerRow) Over(old *Transformer, powerFactor float64) (Transformer, float64) {
	if old == nil {
		old = &Transformer{WeatherZone: DefaultZone}
	}
	t := r.Transformer
	keep(r.Blank.Has(FeederCell), &t.Feeder, old.Feeder)
	keep(r.Blank.Has(RegionCell), &t.Region, old.Region)
	keep(r.Blank.Has(ZoneCell), &t.WeatherZone, old.WeatherZone)
	keep(r.Blank.Has(OtherHomesCell), &t.OtherHomes, old.OtherHomes)

	rating := float64(r.Rating)
	if powerFactor == 0 {
		// Standard sizes are a quarter or more apart, so a ratio this near one is the same unit's power factor.
		if powerFactor = float64(old.Nameplate) / max(rating, 1); powerFactor < 0.8 || powerFactor > 1 {
			powerFactor = DefaultPowerFactor
		}
	}
	keep(r.Blank.Has(KVACell), &rating, float64(old.Nameplate)/powerFactor)
	keep(!r.Blank.Has(PowerFactorCell), &powerFactor, r.PowerFactor)
	t.Nameplate = protocol.Watts(math.Round(rating * powerFactor))

	keep(r.Blank.Has(LimitCell) && old.Rated(), &t.Limit, old.Limit)
	keep(t.Limit == 0, &t.Limit, t.Nameplate)
	if r.PartlyRated {
		t.Limit = min(t.Limit, cmp.Or(protocol.Watts(math.Round(float64(r.Unrated)*powerFactor)), t.Nameplate))
	}
	return t, powerFactor
}

// Rated reports whether the utility has given a transformer a limit other than its nameplate.
func (t *Transformer) Rated() bool { return t.Limit != t.Nameplate }

// Over returns the row with its blank cells taken from an earlier one, which is nil if there is none.
func (r *HomeRow) Over(old *Home) Home {
	if old == nil {
		old = &Home{FloorBelow: DefaultFloorBelow}
	}
	h := r.Home
	keep(r.Blank.Has(TransformerCell), &h.Transformer, old.Transformer)
	keep(r.Blank.Has(MedicalCell), &h.Medical, old.Medical)
	keep(r.Blank.Has(FloorCell), &h.FloorBelow, old.FloorBelow)
	keep(r.Account == "", &h.Account, old.Account)
	keep(r.Account == NoAccount, &h.Account, "")
	return h
}

// Over returns the row with its blank cells taken from the device's earlier row, or from that of the device
// which it replaces. Only a rating carries over from another device of another kind.
func (r *DeviceRow) Over(old *Device) Device {
	if old == nil {
		old = &Device{}
	}
	d := r.Device
	keep(r.Blank.Has(HomeCell), &d.Home, old.Home)
	keep(r.Blank.Has(KindCell), &d.Kind, old.Kind)
	keep(r.Blank.Has(RatedCell), &d.Rated, old.Rated)
	if d.Kind != old.Kind {
		if old = new(*old); d.ID != old.ID {
			*old = Device{RoundTripPct: DefaultRoundTripPct}
		}
		if d.Kind == HeatPump {
			old.MinRun, old.MinRest = cmp.Or(old.MinRun, DefaultCompressor), cmp.Or(old.MinRest, DefaultCompressor)
		}
	}
	keep(r.Blank.Has(StripsCell), &d.Strips, old.Strips)
	keep(r.Blank.Has(MinRunCell), &d.MinRun, old.MinRun)
	keep(r.Blank.Has(MinRestCell), &d.MinRest, old.MinRest)
	keep(r.Blank.Has(CapacityCell), &d.Capacity, old.Capacity)
	keep(r.Blank.Has(ReserveCell), &d.Reserve, old.Reserve)
	keep(r.Blank.Has(RoundTripCell), &d.RoundTripPct, old.RoundTripPct)
	keep(r.Blank.Has(MayExportCell), &d.MayExport, old.MayExport)
	if pct := d.Kind.Traits().ReservePct; pct > 0 && old.Capacity == 0 {
		keep(r.Blank.Has(ReserveCell), &d.Reserve, d.Capacity*pct/100)
	}
	if !d.Kind.Stores() {
		d.Capacity, d.Reserve = 0, 0
	}
	if !d.Kind.Supplies() {
		d.RoundTripPct, d.MayExport = 0, false
	}
	return d
}
