package backend

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"

	"northmere.example/rebound/internal/decide/owner"
	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

// An outlook is hundreds of previews, and one preview of a large fleet takes minutes of processor time. So a survey previews a few
// feeders, one cut at a time and in the background, and scales them by a single preview of the whole scope. See journal/the-week-ahead.md.
const (
	sampledHomes = 4000
	// readingLife is how long a figure stands before it is worked out again. It is shown until then.
	readingLife = 30 * protocol.OneMinute
	// surveyPatience is how long the work goes on after the last request for it.
	surveyPatience = 30 * time.Second
	// mostCuts bounds what all surveys together keep, at about 300 bytes each: a week for each of some 380 scopes.
	mostCuts = 1 << 16
	// hoursOfLoad is for how long from its start every preview has the load.
	hoursOfLoad = 8
)

// cut is one question to the planner. outdoor counts only if it is supposed.
type cut struct {
	start    protocol.Minute
	minutes  int
	supposed bool
	outdoor  protocol.CentiC
}

// reading is its answer, in kW. load has the mean of each hour from its start.
type reading struct {
	at   protocol.Instant
	firm float64
	load [hoursOfLoad]float64
}

// survey is the cuts that one outlook wants of one scope.
type survey struct {
	name          string
	scope, sample schema.Scope // sample is nil if all of the scope is simulated
	// basis names what voids the readings if it changes.
	basis string
	// cuts are in the order in which to work them out.
	cuts []cut

	askedAt, servedAt time.Duration
	readings          map[cut]reading
	// scale takes the sample's figures to the scope's. It is zero until that is known.
	scale   struct{ firm, load float64 }
	scaleAt protocol.Instant
	problem string
}

// surveys are worked on by one task for each server, so that they never take more than one preview's share.
type surveys struct {
	sync.Mutex
	all     []*survey
	working bool
}

// size counts a survey's names as cuts too.
func (s *survey) size() int { return 1 + len(s.cuts) + len(s.scope) + (len(s.name)+len(s.basis))/300 }

// keep returns the survey that stands for a wanted one. Room is made only by dropping those that nobody
// waits for: if callers pushed out each other's, none would ever finish.
func (v *surveys) keep(wanted *survey, now time.Duration) (*survey, error) {
	v.all = slices.DeleteFunc(v.all, func(s *survey) bool {
		if s.name == wanted.name && slices.Equal(s.sample, wanted.sample) {
			if wanted.scale, wanted.scaleAt = s.scale, s.scaleAt; s.basis == wanted.basis {
				s.cuts, wanted = wanted.cuts, s
			}
		}
		return s.name == wanted.name
	})
	size := wanted.size()
	for _, s := range v.all {
		size += s.size()
	}
	for size > mostCuts && len(v.all) > 0 {
		if now-v.all[0].askedAt < surveyPatience {
			return nil, schema.Errorf(schema.Unavailable, "this server is working out as many outlooks as it can keep; try again shortly")
		}
		size -= v.all[0].size()
		v.all = slices.Delete(v.all, 0, 1)
	}
	wanted.askedAt, v.all = now, append(v.all, wanted)
	return wanted, nil
}

// consult returns what is known of a survey's cuts, for its whole scope, and has the rest worked out.
func (b *Backend) consult(wanted *survey) (known map[cut]reading, problem string, _ error) {
	b.surveys.Lock()
	defer b.surveys.Unlock()
	wanted, err := b.surveys.keep(wanted, b.Host.Elapsed())
	if err != nil {
		return nil, "", err
	}
	kept, known := map[cut]reading{}, map[cut]reading{}
	for _, c := range wanted.cuts {
		r, found := wanted.readings[c]
		if !found {
			continue
		}
		if kept[c] = r; wanted.sample != nil {
			r.firm *= wanted.scale.firm
			for i := range r.load {
				r.load[i] *= wanted.scale.load
			}
		}
		if wanted.sample == nil || wanted.scaleAt != 0 {
			known[c] = r
		}
	}
	if wanted.readings = kept; !b.surveys.working {
		b.surveys.working = true
		b.Host.Go(b.workOnSurveys)
	}
	return known, wanted.problem, nil
}

// due returns the cut to work out next, and whether that is for the whole scope.
func (s *survey) due(now protocol.Instant) (next cut, whole, found bool) {
	const enough = 4 // readings from which to choose the one to scale by
	if s.sample != nil && len(s.readings) >= min(enough, len(s.cuts)) && (s.scaleAt == 0 || now.Sub(s.scaleAt) > 4*readingLife) {
		return slices.MaxFunc(s.cuts, func(a, b cut) int { return cmp.Compare(s.readings[a].firm, s.readings[b].firm) }), true, true
	}
	next = slices.MinFunc(s.cuts, func(a, b cut) int { return cmp.Compare(s.readings[a].at, s.readings[b].at) })
	return next, false, s.readings[next].at == 0 || now.Sub(s.readings[next].at) > readingLife
}

// nextSurvey returns the one that has waited longest, or ends the work if none is due.
func (b *Backend) nextSurvey() (s *survey, next cut, whole bool) {
	b.surveys.Lock()
	defer b.surveys.Unlock()
	for _, other := range b.surveys.all {
		c, w, found := other.due(b.Host.Clock.Now())
		// One that has failed waits to be asked again.
		wanted := b.Host.Elapsed()-other.askedAt < surveyPatience && (other.problem == "" || other.askedAt > other.servedAt)
		if found && wanted && (s == nil || other.servedAt < s.servedAt) {
			s, next, whole = other, c, w
		}
	}
	b.surveys.working = s != nil
	return s, next, whole
}

func (b *Backend) workOnSurveys() {
	for s, next, whole := b.nextSurvey(); s != nil; s, next, whole = b.nextSurvey() {
		scope := s.sample
		if scope == nil {
			scope = s.scope
		}
		part, homes, err := b.estimate(scope, next)
		all, allHomes := part, homes
		if err == nil && whole {
			all, allHomes, err = b.estimate(s.scope, next)
		}
		b.surveys.Lock()
		if s.servedAt, s.problem = b.Host.Elapsed(), ""; err != nil {
			s.problem = b.inLocalTime(err).Error()
		} else if s.readings[next] = part; whole {
			ratio := func(all, part float64) float64 {
				if part <= 0 {
					return float64(allHomes) / float64(homes)
				}
				return all / part
			}
			s.scale.firm, s.scale.load, s.scaleAt = ratio(all.firm, part.firm), ratio(all.load[0], part.load[0]), all.at
		}
		b.surveys.Unlock()
	}
}

// estimate asks the planner for all that a scope could give to a cut.
func (b *Backend) estimate(scope schema.Scope, c cut) (r reading, homes int, err error) {
	ctx, cancel := b.Host.WithTimeout(context.Background(), 15*time.Minute)
	defer cancel()
	r.at = b.Host.Clock.Now()
	request := owner.Request{Estimate: new(owner.Estimate)}
	if c.supposed {
		request.Estimate.Outdoor = &c.outdoor
	}
	reach, err := peek(b, func(s *control.State) (control.Reach, error) {
		call := schema.Call{Scope: scope, Start: c.start.Start().Time(), DurationMin: c.minutes, AllAvailable: true}
		order, reach, err := s.OrderFor(control.Call{Call: call}, r.at, s.MaxNotice())
		request.Preview, request.NextEvent = &order, s.NextEvent()
		return reach, err
	})
	if err != nil {
		return r, 0, err
	}
	replies, err := b.gatherAll(ctx, reach.Shards, request)
	if err != nil {
		return r, 0, err
	}
	offers := sumOffers(replies)
	r.firm = offers.Firm.KW()
	for _, point := range offers.Load {
		if after := minuteOf(point.At) - c.start; after >= 0 && after < 60*hoursOfLoad {
			r.load[after/60] += point.BaselineKW / 4
		}
	}
	return r, reach.Homes, nil
}
