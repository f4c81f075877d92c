package shard

import (
	"errors"
	"slices"

	"northmere.example/rebound/internal/base/wire"
	"northmere.example/rebound/internal/model/budget"
	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/model/protection"
	"northmere.example/rebound/internal/model/season"
	"northmere.example/rebound/schema"
)

// Version numbers the control group's changes to what the shards should hold. It only rises, across restores too.
type Version uint64

// Update carries some keys of the desired state, each with its whole value as of one version.
// The shard keeps the version of each key and ignores an older value, so updates may be
// repeated, delayed or reordered. An update of the shard's own history is never refused whole: its Receipt lists the parts that were.
//
//wire:kind 30
type Update struct {
	Version      Version            `wire:"1"`
	Settings     *Settings          `wire:"2"`
	Weather      []grid.Weather     `wire:"3"`
	Transformers []grid.Transformer `wire:"4"`
	// Verdicts need no version here, since an order has its own revision.
	Verdicts []Verdict `wire:"5"`
	// Homes are behind transformers of this update.
	Homes []HomeUpdate `wire:"6"`
	// Elsewhere lists homes that other shards now hold, whose handovers need not be kept.
	Elsewhere []string `wire:"7"`
	// Answered lists devices that have left, with what they have acknowledged since. It needs no version.
	Answered []Emigrant `wire:"8"`
	// Overruled must be the shard's own, unless the update has no Version.
	Overruled uint32 `wire:"160"`
	// Level is the control group's. The command that carries the update has at least that.
	Level wire.Level `wire:"900,since5"`
}

// Settings is what every shard is told alike.
type Settings struct {
	Freeze Freeze `wire:"1"`
	Retain Retain `wire:"2"`

	Seasons []season.Limits `wire:"1060,since5"`

	PastOverrides PastOverrides `wire:"910,since5"`
	// Protections has every order that may still be in force.
	Protections []protection.Order `wire:"980,since5"`
	// Budgets has this shard's own shares.
	Budgets []budget.Budget `wire:"1240,since5"`
	// LeftOut is the checksum of the limits that Abridged has left out.
	LeftOut uint64 `wire:"2901,since6"`
}

// HomeUpdate is a home as its holder should have it.
type HomeUpdate struct {
	Home       grid.Home     `wire:"1"`
	Devices    []grid.Device `wire:"2"`
	Unenrolled bool          `wire:"3"`
	// Actions lists, in order, those that the control group does not know to be done.
	Actions []Action `wire:"4"`
	// Handover, if not empty, is that of the shard which held the home before.
	Handover []byte `wire:"5"`
	// Leave, if not zero, is the epoch of the move for which the shard must let the home go.
	Leave Version `wire:"6"`
	// NextFeeder goes with Leave, and is where the home is bound.
	NextFeeder string `wire:"21"`
	// Learned is added by the owner of the shard that the home leaves, and goes into the handover.
	Learned []Learned `wire:"20"`
	// Passwords are the least that its devices may have.
	Passwords []Password `wire:"160"`
}

// Action is something done to a home once, which no later value replaces. Set exactly one field besides Number.
type Action struct {
	// Number is the version of the change that asked for it.
	Number  Version   `wire:"1"`
	Release *FreeHome `wire:"2"`
	Revoke  *Revoke   `wire:"3"`
}

// ActionLog is what has become of a home's actions. It travels with the home.
type ActionLog struct {
	// Last is the number of the last that was done or refused.
	Last Version `wire:"1"`
	// Refused keeps each refusal until the control group has it, since a receipt may be lost.
	Refused []Rejection `wire:"2"`
}

// Rejection says why a home's action, or with no number its row, was refused. Repeating it would not help.
type Rejection struct {
	Home   string       `wire:"1"`
	Action Version      `wire:"2"`
	Err    schema.Error `wire:"3"`
}

// Receipt answers an Update. A repeat gives it again.
type Receipt struct {
	Departures []Departure `wire:"1"`
	Rejections []Rejection `wire:"2"`
	// Passwords are those of the update's homes that are later than it says.
	Passwords []Password `wire:"160"`
}

// HasRows reports whether the update may change the shard's transformers, homes or devices.
func (u *Update) HasRows() bool { return len(u.Transformers)+len(u.Homes) > 0 }

func (u *Update) apply(a *applier) error {
	if u.Version != 0 && u.Overruled != a.Overruled {
		return ErrOverruled
	}
	if u.Settings != nil && u.Version > a.SettingsVersion {
		budgets, err := a.unabridged(u.Settings)
		if err != nil {
			return err
		}
		a.SettingsVersion, a.PastOverrides = u.Version, u.Settings.PastOverrides
		a.setSeasons(u.Settings.Seasons)
		_, _ = u.Settings.Freeze.apply(a), u.Settings.Retain.apply(a) // neither can fail
		a.Protections, a.Budgets = u.Settings.Protections, budgets
	}
	for _, zone := range u.Weather {
		a.putWeather(zone, u.Version)
	}
	for _, row := range u.Transformers {
		a.updateTransformer(row, u.Version)
	}
	for i := range u.Verdicts {
		_ = u.Verdicts[i].apply(a) // one that is out of date is void
	}
	for i := range u.Homes {
		a.updateHome(&u.Homes[i], u.Version)
	}
	for _, e := range u.Answered {
		a.hearFrom(e)
	}
	for _, id := range u.Elsewhere {
		if home := a.FindHome(id); home != nil && u.Version > home.Version {
			home.Version, home.Handover = u.Version, nil
		}
	}
	return nil
}

// updateTransformer leaves an unchanged row alone, which would otherwise void the bookings in flight.
func (a *applier) updateTransformer(row grid.Transformer, version Version) {
	i, known := a.transformers[row.ID]
	if known && version <= a.Transformers[i].Version {
		return
	}
	if !known || a.Transformers[i].Transformer != row {
		a.putTransformer(row)
	}
	a.Transformers[a.transformers[row.ID]].Version = version
}

func (a *applier) updateHome(u *HomeUpdate, version Version) {
	receipt, id := &a.result.Receipt, u.Home.ID
	if home := a.FindHome(id); home == nil || version > home.Version {
		if err := u.enter(a); err != nil {
			receipt.Rejections = append(receipt.Rejections, rejection(id, 0, err))
			return
		}
		a.FindHome(id).Version = version
	}
	home := a.FindHome(id)
	receipt.Rejections = append(receipt.Rejections, home.Actions.Refused...)
	receipt.Passwords = a.newPasswords(receipt.Passwords, home.Devices, u.Passwords)
	if u.Leave != 0 && u.Leave == home.Left {
		receipt.Departures = append(receipt.Departures, Departure{Home: id, Epoch: home.Left, Handover: home.Handover})
	}
}

// enter takes the home in if it is arriving, brings it up to date, and then lets it go if it is leaving.
func (u *HomeUpdate) enter(a *applier) error {
	row, home := u.Home, a.FindHome(u.Home.ID)
	held := home != nil && home.Standing != Gone
	returned := home != nil && !held && len(u.Handover) == 0
	switch {
	// After going back in history, the shard may have dropped a handover that is still wanted. It then makes another.
	case u.Leave != 0 && home != nil && !held && len(home.Handover) > 0:
		home.Left = u.Leave
		return nil
	case u.Leave != 0 && held:
		row.Transformer = home.Transformer
	case len(u.Handover) > 0 && !held:
		var former []Password // from an earlier stay, which may be the later after going back in history
		if home != nil {
			former = a.newPasswords(nil, home.Devices, nil)
		}
		if err := a.arrive(row, u.Handover); err != nil {
			return err
		}
		a.adoptPasswords(former)
	}
	enrol := Enrol{grid.Fleet{Homes: []grid.Home{row}, Devices: u.Devices}}
	if err := enrol.apply(a); err != nil {
		return err
	}
	if home = a.FindHome(row.ID); returned {
		a.doubtReturned(home)
	}
	if u.Unenrolled {
		_ = (&Unenrol{Home: row.ID}).apply(a) // it cannot fail
	} else {
		a.retireAllBut(home, u.Devices)
	}
	a.adoptPasswords(u.Passwords)
	a.act(home, u.Actions)
	if u.Leave != 0 {
		a.letGo(home, u)
	}
	return nil
}

// retireAllBut retires the devices that a home no longer lists.
func (a *applier) retireAllBut(home *Home, listed []grid.Device) {
	for _, slot := range home.Devices {
		if a.Account(slot) != nil && !slices.ContainsFunc(listed, func(d grid.Device) bool { return d.ID == a.Devices[slot].ID }) {
			a.retire(slot)
		}
	}
}

// act does each action that is new to the home.
func (a *applier) act(home *Home, actions []Action) {
	log := &home.Actions
	log.Refused = slices.DeleteFunc(log.Refused, func(r Rejection) bool { return len(actions) == 0 || r.Action < actions[0].Number })
	for _, action := range actions {
		if action.Number <= log.Last {
			continue
		}
		log.Last = action.Number
		if err := action.do(a); err != nil {
			log.Refused = append(log.Refused, rejection(home.ID, action.Number, err))
		}
	}
}

func (action *Action) do(a *applier) error {
	switch {
	case action.Release != nil:
		return action.Release.apply(a)
	case action.Revoke != nil:
		return action.Revoke.apply(a)
	}
	return errors.New("the action is empty")
}

func rejection(home string, action Version, err error) Rejection {
	public, ok := errors.AsType[*schema.Error](err)
	if !ok {
		public = schema.Errorf(schema.Internal, "%v", err)
	}
	return Rejection{Home: home, Action: action, Err: *public}
}
