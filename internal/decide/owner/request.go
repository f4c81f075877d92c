package owner

import (
	"northmere.example/rebound/internal/decide/settle"
	"northmere.example/rebound/internal/decide/views"
	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/internal/model/commitment"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/state/shard"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// Request asks one thing of a shard's owner: set exactly one field besides ID.
// Every request is safe to repeat, to this owner or the next. A reply to one
// that changes something comes only after the change is committed.
type Request struct {
	// ID is the caller's. The reply echoes it.
	ID uint64 `wire:"1"`
	// Change is a shard.Update, whose reply has a Receipt, or one of its parts by itself.
	Change shard.Change `wire:"2"`
	// Revised asks what a revision gives. The reply has an Offer, and comes once the first plans under it are booked.
	Revised *Revised `wire:"3"`
	// Reserve books plans for an undecided event. The reply has an Offer.
	Reserve *shard.Order `wire:"4"`
	// Preview works out an Offer, and books nothing. If the order's event is
	// admitted, it gives the consequences of revising it so.
	Preview *shard.Order `wire:"5"`
	// History is learned from, and the models are committed. Set the weather first.
	History []grid.History `wire:"6"`
	// Query reads. The reply has a View.
	Query *Query `wire:"7,json"`
	// Readings are meters'. They are not committed. The reply to them, or to History, has Unused.
	Readings []grid.MeterReading `wire:"20"`
	// DryRun goes with History, which is then only checked.
	DryRun bool `wire:"21"`
	// SoFar goes with Reserve, which then plans nothing and is answered at once, with what has been booked.
	SoFar bool `wire:"800,since5"`
	// Quoted goes with Reserve or Preview. A section that has just worked out the same offer may then give it again, plans and all.
	Quoted bool `wire:"801,since5"`
	// NextEvent goes with the Preview of a call. It is the id that the call would get, on which its plans depend.
	NextEvent protocol.EventID `wire:"802,since5"`
	// Estimate goes with the Preview of a call.
	Estimate *Estimate `wire:"1060,since5"`
	// Houses are billing meters' readings. Unless DryRun goes with them, they are committed before the reply, which has Unused.
	Houses []grid.Street `wire:"1240,since5"`
	_      struct{}      `wire:"1241"`
	// Sounding goes with Reserve or Preview, and asks only what the offer and its Rooms would be. Nothing is booked.
	Sounding bool `wire:"1180,since5"`
	// Supposed goes with the Preview of a series' peak, and has those before it.
	Supposed []Supposed `wire:"1300,since6"`
}

// Revised names a revision of an event's order.
type Revised struct {
	Event    protocol.EventID `wire:"1"`
	Revision int32            `wire:"2"`
	// Added is the minutes that it added to the cut. The offer is for those, whatever has been added since.
	Added commitment.Span `wire:"120"`
}

// Reply answers a Request.
type Reply struct {
	ID uint64 `wire:"1"`
	// Err has the code schema.Unavailable if the request is worth repeating.
	Err   *schema.Error     `wire:"2"`
	Offer *commitment.Offer `wire:"3"`
	// Limits goes with an offer, and has an entry for each transformer that gives less than it was asked for.
	Limits []schema.Limit `wire:"13"`
	// Load goes with a preview's offer. It is the scope's forecast load on each quarter hour through recovery.
	Load    []schema.LoadPoint `wire:"14"`
	Receipt shard.Receipt      `wire:"4"`
	View    *View              `wire:"5,json"`
	Unused  []schema.Unused    `wire:"20"`
	// Partial goes with an offer that leaves out sections which have yet to be planned, and Working says that they are being.
	Partial bool `wire:"800,since5"`
	Working bool `wire:"801,since5"`
	// Rooms goes with an offer. It has those of its roomy sections whose capacity this owner knows.
	Rooms []Room `wire:"802,since5"`
	// Drag goes with an offer, and is as in a commitment. Only its sum over all shards can be taken off.
	Drag commitment.Profile `wire:"1200,since6"`
	// Shared and PeersGet go with an offer to a peak of a series, and are as in planner.Offer.
	Shared   commitment.Watts   `wire:"1201,since6"`
	PeersGet []commitment.Watts `wire:"1202,since6"`
	// Parts goes with the preview of a call. It has what each section would commit to.
	Parts []SupposedPart `wire:"1203,since6"`
	// Shown goes with the preview of an extension. It has what each section would commit to.
	Shown []shard.Shown `wire:"2700,since7"`
}

// Room is how much more a section could give than it has offered.
type Room struct {
	Homes int            `wire:"1"`
	Spare protocol.Watts `wire:"2"`
}

// Query selects one view: set exactly one field.
type Query struct {
	Status       bool
	Alarms       bool
	EventStatus  protocol.EventID
	Transformers *schema.TransformerQuery
	Ledger       *views.LedgerQuery
	Home         string
	Reduction    *ReductionQuery
	Settlement   protocol.EventID
	Outstanding  *schema.OutstandingQuery `json:",omitempty"`
	Quality      *views.QualityQuery      `json:",omitempty"`
	Overloads    *OverloadQuery           `json:",omitempty"`
	Pickup       *PickupQuery             `json:",omitempty"`
	Wear         *commitment.Span         `json:",omitempty"`
	Needs        *NeedsQuery              `json:",omitempty"`
	// AsSurveyed goes with Status, and asks for the figures that the owner has, without waiting behind other views.
	AsSurveyed bool `json:",omitempty"`
	// Lasting names alarms that seem to have ended, and gives as Alarms those that may not have.
	Lasting []string `json:",omitempty"`
	// Heating names a transformer, or is empty for all.
	Heating *string
	// Settled names an event, whose settlement is added up.
	Settled protocol.EventID `json:",omitempty"`
	// Scale, unless zero, is the factor for its credits.
	Scale float64 `json:",omitempty"`
	// Intervals names an event, for what each home in its scope drew.
	Intervals protocol.EventID `json:",omitempty"`
	// HouseMeters names transformers, for the marks of the billing meters that count on each.
	HouseMeters []string `json:",omitempty"`
	// HouseChecks names an event, to compare with billing meters.
	HouseChecks protocol.EventID `json:",omitempty"`
	// Live is the time of a sample of the live feed.
	Live protocol.Instant `json:",omitempty"`
	// Balance names an event, to compare with its promise.
	Balance protocol.EventID `json:",omitempty"`
	// Steer goes with that, unless Resumes says that the coordinator is new, and asks for the last one's.
	Steer
	Resumes bool `json:",omitempty"`
	// Rest is for a new target, and gives Rests.
	Rest *RestQuery `json:",omitempty"`
	// Emigrants asks for the devices whose old plans hold up a change, and Answered what is known of another shard's. Both give Emigrants.
	Emigrants bool             `json:",omitempty"`
	Answered  []shard.Emigrant `json:",omitempty"`
	// LateModels are those that another shard gave with its Emigrants.
	LateModels []LateModel `json:",omitempty"`
}

// ReductionQuery selects a reduction report.
type ReductionQuery struct {
	Event protocol.EventID
	schema.ReductionQuery
}

// View is this shard's part of the answer to a Query, in the field of the same name.
type View struct {
	Status       *schema.Status         `json:",omitempty"` // only the counts and loads
	Alarms       []schema.Alarm         `json:",omitempty"`
	Unsure       []schema.Alarm         `json:",omitempty"` // goes with Alarms: those that count only if they had begun before
	EventStatus  *schema.EventStatus    `json:",omitempty"` // without Event
	Transformers []schema.Transformer   `json:",omitempty"`
	Ledger       *views.Ledger          `json:",omitempty"`
	Home         *schema.Home           `json:",omitempty"`
	Report                              // answers Reduction
	Settlement   []schema.Settlement    `json:",omitempty"`
	Moved        []settle.Part          `json:",omitempty"` // goes with Settlement
	Live         *views.Live            `json:",omitempty"`
	Settled      *Settled               `json:",omitempty"`
	Intervals    []settle.HomeIntervals `json:",omitempty"`
	Heating      []schema.Heating       `json:",omitempty"`
	Rests        []SectionRest          `json:",omitempty"`
	Balance      *Balance               `json:",omitempty"`
	Emigrants    []shard.Emigrant       `json:",omitempty"`
	LateModels   []LateModel            `json:",omitempty"` // goes with Emigrants
	Outstanding  *schema.Outstanding    `json:",omitempty"`
	Quality      *views.Quality         `json:",omitempty"`
	Overloads    *schema.Overloads      `json:",omitempty"`
	Pickup       *schema.PickupForecast `json:",omitempty"`
	Wear         *UnfiledWear           `json:",omitempty"`
	HouseMeters  map[string][]uint32    `json:",omitempty"`
	HouseChecks  []HouseCheck           `json:",omitempty"`
	Needs        []budget.Need          `json:",omitempty"`
	Loads        []SectionLoad          `json:",omitempty"` // goes with Overloads
	// Archived, in place of a Reduction or Settlement, says that the event's
	// figures are final and have moved to the record. OpenArchive reads them.
	Archived bool `json:",omitempty"`
}
