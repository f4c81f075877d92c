package cluster

import (
	"context"
	"slices"

	"northmere.example/rebound/internal/model/grid"
	"northmere.example/rebound/internal/operate/backend"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// home chooses one to act on. It is most often one of two, so that actions meet.
func (s *shift) home() *grid.Home {
	homes := s.rows.Homes
	s.watch.restricted = true
	return &homes[pick(s.simulation, 0, 0, len(homes)-1, s.random.IntN(len(homes)))]
}

func (s *shift) transformer() *grid.Transformer {
	return &s.rows.Transformers[pick(s.simulation, 0, s.random.IntN(len(s.rows.Transformers)))]
}

func (s *shift) exclusion(what, home string) *duty {
	u := s.watch.confirm(what, nil)
	u.excludes = home
	return u
}

func (s *shift) release() {
	home, asked := s.home().ID, s.now
	id := s.newID("release " + home)
	s.ask(id, func(ctx context.Context, b *backend.Backend) error {
		_, err := b.Release(ctx, operatorName, home, schema.Release{RequestID: id})
		return err
	}, always, func() { s.watch.confirm(id, released(home, asked)) })
}

func (s *shift) optOut() { s.optHomeOut(s.home().ID) }

// optHomeOut asks for a span that overlaps every event.
func (s *shift) optHomeOut(home string) {
	id := s.newID("opt-out " + home)
	span := schema.OptOut{From: s.world.Start.Time(), Until: (s.clock().Minute() + 2*protocol.Horizon).Start().Time()}
	s.set("opt-out "+home, id, func(ctx context.Context, b *backend.Backend) error {
		return b.OptOut(ctx, operatorName, home, span)
	}, func() *duty {
		return s.exclusion(id, home).inHome(home, func(h schema.Home) bool { return len(h.OptOuts) > 0 })
	})
}

func (s *shift) optIn() {
	home := s.home().ID
	s.setBack("opt-out "+home, s.newID("opt-in "+home), func(ctx context.Context, b *backend.Backend) (schema.Version, error) {
		view, err := b.Home(ctx, home)
		return view.Version, err
	}, func(ctx context.Context, b *backend.Backend) error {
		return b.OptOut(ctx, operatorName, home, schema.OptOut{})
	}, func() { s.optHomeOut(home) })
}

func (s *shift) unenrol() {
	home := s.home().ID
	id := s.newID("unenrol " + home)
	s.ask(id, func(ctx context.Context, b *backend.Backend) error {
		return b.UnenrolHome(ctx, operatorName, home)
	}, always, func() { s.exclusion(id, home).inHome(home, func(schema.Home) bool { return false }) })
}

func (s *shift) flagMedical() {
	home := s.home()
	home.Medical = true
	s.importRows("medical " + home.ID)
}

func (s *shift) rename() {
	from := s.transformer().Feeder
	to := s.newID("feeder")
	for i := range s.rows.Transformers {
		if t := &s.rows.Transformers[i]; t.Feeder == from {
			t.Feeder = to
		}
	}
	s.importRows("rename " + from)
}

func (s *shift) reimport() { s.importRows("import") }

// importRows sends the utility's records, which know nothing of what operators have corrected.
func (s *shift) importRows(why string) {
	id, rows := s.newID(why), s.rows
	rows.Transformers, rows.Homes = slices.Clone(rows.Transformers), slices.Clone(rows.Homes)
	_, latest := s.about("import")
	s.ask(id, func(ctx context.Context, b *backend.Backend) error {
		_, err := b.ImportFleet(ctx, operatorName, rows.Rows(), schema.ImportOptions{Confirm: true})
		return err
	}, latest, func() {
		for _, home := range rows.Homes {
			if home.Medical {
				s.exclusion(id, home.ID).inHome(home.ID, func(h schema.Home) bool { return h.Medical })
			}
		}
	})
}

func (s *shift) derate() { s.derateTransformer(s.transformer()) }

func (s *shift) derateTransformer(t *grid.Transformer) {
	id, limit := s.newID("derate "+t.ID), t.Limit/2+protocol.Watts(s.random.IntN(int(t.Limit/4)))
	s.watch.restricted, s.watch.deratings[t.ID], s.watch.limits[t.ID] = true, true, limit
	about, _ := s.about("limit " + t.ID)
	about.lapse()
	s.set("limit "+t.ID, id, func(ctx context.Context, b *backend.Backend) error {
		return b.Derate(ctx, operatorName, t.ID, schema.Derate{RequestID: id, LimitKW: limit.KW()})
	}, func() *duty { return s.watch.derated(id, t.ID, limit) })
}

func (s *shift) rerate() {
	t := s.transformer()
	id := s.newID("rerate " + t.ID)
	delete(s.watch.limits, t.ID)
	s.setBack("limit "+t.ID, id, func(ctx context.Context, b *backend.Backend) (schema.Version, error) {
		view, err := b.Ledger(ctx, t.ID, schema.Span{})
		return view.Transformer.Version, err
	}, func(ctx context.Context, b *backend.Backend) error {
		return b.Derate(ctx, operatorName, t.ID, schema.Derate{RequestID: id, LimitKW: t.Limit.KW()})
	}, func() { s.derateTransformer(t) })
}

func (s *shift) move() {
	home, to := s.home().ID, pick(s.simulation, s.rows.Transformers...).ID
	id := s.newID("move " + home + " to " + to)
	for _, d := range s.watch.devices {
		d.moved = d.moved || d.home == home
	}
	about, _ := s.about("place " + home)
	about.lapse()
	s.set("place "+home, id, func(ctx context.Context, b *backend.Backend) error {
		return b.MoveHome(ctx, operatorName, home, schema.Move{Transformer: to})
	}, func() *duty {
		return s.watch.confirm(id, moved(home, to)).inHome(home, func(h schema.Home) bool { return h.Transformer == to })
	})
}

func (s *shift) revoke() {
	d := pick(s.simulation, s.watch.devices...)
	id := s.newID("revoke " + d.id)
	d.revoked = true
	s.ask(id, func(ctx context.Context, b *backend.Backend) error {
		return b.RevokeDevice(ctx, operatorName, d.id)
	}, always, func() { s.watch.confirm(id, revoked(d.id)).reachesRevoked = true })
}

// freeze may be lifted again a while later.
func (s *shift) freeze() {
	put := func(frozen bool) request {
		return func(ctx context.Context, b *backend.Backend) error {
			return b.SetFreeze(ctx, operatorName, schema.Freeze{Frozen: frozen, Reason: "bad data"})
		}
	}
	id := s.newID("freeze")
	s.watch.restricted = true
	s.set("freeze", id, put(true), func() *duty { return s.watch.confirm(id, frozen) })
	if s.chance(0.5) {
		s.at(60, 120, func() {
			about, latest := s.about("freeze")
			about.lapse()
			s.ask(s.newID("unfreeze"), put(false), latest, func() {})
		})
	}
}
