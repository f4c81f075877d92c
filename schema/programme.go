package schema

import (
	"time"

	"northmere.example/rebound/protocol"
)

// Programme is the terms of one season. An event belongs to the season in which it starts, and seasons do not overlap.
type Programme struct {
	Name  string    `json:"name" required:"false" readOnly:"true" doc:"It is given in the path."`
	From  time.Time `json:"from"`
	Until time.Time `json:"until"`

	Currency   string `json:"currency" minLength:"3" maxLength:"3" doc:"An ISO 4217 code, such as USD."`
	RatePerKWh string `json:"rate_per_kwh" maxLength:"13" doc:"A decimal of up to six places, such as 0.55. It is text, like every amount, so that it is exact."`

	MaxEvents       int     `json:"max_events,omitempty" minimum:"0" maximum:"10000" doc:"For each home, in the season. Absent means no limit, here and below."`
	MaxHours        float64 `json:"max_hours,omitempty" minimum:"0" maximum:"10000" doc:"Of cut."`
	MaxEventsPerDay int     `json:"max_events_per_day,omitempty" minimum:"0" maximum:"100"`
	MaxHoursPerDay  float64 `json:"max_hours_per_day,omitempty" minimum:"0" maximum:"24" doc:"An event counts in full on the day on which it starts."`

	Version Version `json:"version,omitempty" readOnly:"true"`
	New     bool    `json:"new,omitempty" writeOnly:"true" doc:"Refuse it with 409 if a programme has this name, and so replace none."`
}

// ReasonProgramme is the Reason of a transformer whose homes have served all that their programme allows.
const ReasonProgramme = "programme_limit"

// HomeSeason is how much of the present programme's limits a home has used.
type HomeSeason struct {
	Programme    Programme `json:"programme"`
	Events       int       `json:"events" doc:"Those for which it was given a plan, and those to come that count on it."`
	Hours        float64   `json:"hours"`
	BookedEvents int       `json:"booked_events" doc:"Those of them that have yet to start."`
	BookedHours  float64   `json:"booked_hours"`
}

// SeasonUse sets every enrolled home's events and hours against its programme's limits for the season. Events that are booked count.
type SeasonUse struct {
	Programme Programme `json:"programme"`
	AsOf      time.Time `json:"as_of"`
	Homes     int       `json:"homes"`
	MeanHours float64   `json:"mean_hours"`
	Spent     int       `json:"spent" doc:"Homes with no event or under an hour left in the season."`
	Near      int       `json:"near" doc:"Other homes that have used four fifths of either limit."`
	List      []HomeUse `json:"list" doc:"The most hours come first."`
}

// HomeUse is one home's part of a SeasonUse.
type HomeUse struct {
	Home         string   `json:"home"`
	Feeder       string   `json:"feeder"`
	Events       int      `json:"events"`
	Hours        float64  `json:"hours"`
	BookedEvents int      `json:"booked_events" doc:"Those of them that have yet to start."`
	BookedHours  float64  `json:"booked_hours"`
	EventsLeft   *int     `json:"events_left,omitempty" doc:"Absent if the season has no such limit."`
	HoursLeft    *float64 `json:"hours_left,omitempty"`
}

// Period selects the events that start from From, and before Until. Either defaults to the season's.
type Period struct {
	From  time.Time `json:"from,omitzero" query:"from"`
	Until time.Time `json:"until,omitzero" query:"until"`
}

// Earnings adds up final settlement rows, and what they are paid.
type Earnings struct {
	Rows       int     `json:"rows" doc:"One for each home in each event."`
	Overrides  int     `json:"overrides"`
	SettledKWh float64 `json:"settled_kwh"`
	PaidKWh    float64 `json:"paid_kwh" doc:"What earns the rate. It leaves out negative rows, which are never charged."`
	Amount     string  `json:"amount" doc:"A decimal, in the programme's currency."`
}

// SeasonEvent sets what one event promised beside what it delivered.
type SeasonEvent struct {
	Event     protocol.EventID `json:"event"`
	Name      string           `json:"name,omitempty"`
	Start     time.Time        `json:"start"`
	End       time.Time        `json:"end"`
	Decision  Decision         `json:"decision" enum:"pending,admitted,scaled_down,refused"`
	Cancelled bool             `json:"cancelled,omitempty"`
	Homes     int              `json:"homes" doc:"Enrolled homes in scope."`

	ContinuedAs protocol.EventID `json:"continued_as,omitempty" doc:"The event that confirming or amending it made."`

	AskedKW         float64 `json:"asked_kw"`
	PromisedKW      float64 `json:"promised_kw" doc:"The mean of what was admitted, over the cut as it now stands."`
	PromisedKWh     float64 `json:"promised_kwh"`
	LeastPromisedKW float64 `json:"least_promised_kw" doc:"In its lowest step, which is what firm_kw is to be set beside."`

	Measured     bool    `json:"measured" doc:"Whether the four figures below are known."`
	DeliveredKW  float64 `json:"delivered_kw" doc:"The mean over the cut so far."`
	FirmKW       float64 `json:"firm_kw" doc:"In its worst 15 minutes."`
	DeliveredKWh float64 `json:"delivered_kwh"`
	ReboundKWh   float64 `json:"rebound_kwh"`

	Final bool `json:"final" doc:"Until then it has no earnings, and is in no total. One with no cut is final at once."`
	Earnings
	Statement string `json:"statement,omitempty" doc:"The issued statement that pays for it."`
}

// SeasonReport is a programme's events in some period, and their totals.
type SeasonReport struct {
	Programme Programme     `json:"programme"`
	From      time.Time     `json:"from"`
	Until     time.Time     `json:"until"`
	AsOf      time.Time     `json:"as_of"`
	Events    []SeasonEvent `json:"events" doc:"In order of their starts."`

	Pending      int     `json:"pending" doc:"Events that are not final, and that the totals leave out."`
	PromisedKWh  float64 `json:"promised_kwh"`
	DeliveredKWh float64 `json:"delivered_kwh"`
	Earnings
	Statements []Statement `json:"statements" doc:"Those that have been issued for any part of the period, oldest first."`
	Skipped    []Skipped   `json:"skipped,omitempty" doc:"In the whole season, whatever the period."`
}

// Skipped is a period that has events to pay for and no statement, though a later period has one. It needs a statement of its own.
type Skipped struct {
	From   time.Time          `json:"from"`
	Until  time.Time          `json:"until"`
	Events []protocol.EventID `json:"events"`
}

// StatementLine is what one account has earned.
type StatementLine struct {
	Account    string   `json:"account" doc:"Empty for a home that has none, which has a line to itself."`
	Homes      []string `json:"homes"`
	Events     int      `json:"events" doc:"Its settlement rows: one for each home in each event."`
	Overrides  int      `json:"overrides"`
	SettledKWh float64  `json:"settled_kwh"`
	PaidKWh    float64  `json:"paid_kwh"`
	Amount     string   `json:"amount"`
	Currency   string   `json:"currency"`
	Holdouts   int      `json:"holdouts,omitempty" doc:"Those of its rows for which the home was left out of the event, to measure it."`
	HoldoutKWh float64  `json:"holdout_kwh,omitempty" doc:"Their part of paid_kwh: what like homes earned."`
}

// Issue asks for a period's statement to be fixed for good.
type Issue struct {
	Programme   string    `json:"programme"`
	From        time.Time `json:"from,omitzero" doc:"Absent means the end of the last statement before until, or the start of the season."`
	Until       time.Time `json:"until"`
	ShownAmount string    `json:"shown_amount,omitempty" maxLength:"32" doc:"The total that was confirmed. It gets 409 if the statement's would differ."`
}

// Statement is one that has been issued. Neither it nor its lines ever change.
type Statement struct {
	ID         string             `json:"id" doc:"It follows from the content, so no other statement can have it, even after a restore."`
	Programme  string             `json:"programme"`
	From       time.Time          `json:"from"`
	Until      time.Time          `json:"until"`
	IssuedAt   time.Time          `json:"issued_at"`
	IssuedBy   string             `json:"issued_by"`
	Currency   string             `json:"currency"`
	RatePerKWh string             `json:"rate_per_kwh"`
	Events     []protocol.EventID `json:"events"`
	Lines      int                `json:"lines"`
	Earnings
	Skipped []Skipped `json:"skipped,omitempty" doc:"In a dry run, the periods that would then be skipped."`
}

// Account is a customer's homes, and what they have earned.
type Account struct {
	Account     string         `json:"account"`
	Homes       []string       `json:"homes" doc:"Those that it has now."`
	ComingHomes []string       `json:"coming_homes,omitempty" doc:"Those that it will have from a later date."`
	FormerHomes []string       `json:"former_homes,omitempty"`
	Events      []AccountEvent `json:"events" doc:"Its final settlement rows in all programmes, newest first. Of over 100 homes, the rest are added up in one more row for each event."`
	Payments    []Payment      `json:"payments" doc:"Its line in each issued statement, newest first."`
}

// Payment is what an issued statement pays one account.
type Payment struct {
	Statement string    `json:"statement"`
	From      time.Time `json:"from"`
	Until     time.Time `json:"until"`
	Earnings
	Currency  string `json:"currency"`
	Corrected string `json:"corrected,omitempty" doc:"What it would pay now, if that differs because accounts have been corrected since."`
}

// AccountEvent is what one home earned in one event.
type AccountEvent struct {
	Event      protocol.EventID `json:"event"`
	Home       string           `json:"home" doc:"Empty in a row that adds up several."`
	OtherHomes int              `json:"other_homes,omitempty" doc:"How many homes' rows this one adds up."`
	Start      time.Time        `json:"start"`
	End        time.Time        `json:"end"`
	SettledKWh float64          `json:"settled_kwh"`
	Overrode   bool             `json:"overrode"`
	LeftOut    bool             `json:"left_out,omitempty" doc:"It was in the holdout, and earned what like homes did."`
	Amount     string           `json:"amount"`
	Currency   string           `json:"currency"`
	Statement  string           `json:"statement,omitempty" doc:"The issued statement that pays for the event."`
}
