package virtual

import (
	"context"
	"slices"

	api "northmere.example/rebound/client"
	"northmere.example/rebound/internal/cluster/host"
	"northmere.example/rebound/internal/verify/sim/operator"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

var errUnavailable = schema.Errorf(schema.Unavailable, "no server with a majority answered")

// client is an operator's connection to one server. Its methods must be called from a task.
type client struct {
	*product
	by     string
	server *server // nil if none is running
}

func (p *product) client(by, via string) operator.Client { return p.connect(by, via) }

// connect takes any working server if there is none of the kind asked for.
func (p *product) connect(by, via string) *client {
	c := p.cluster
	candidates := slices.DeleteFunc(slices.Clone(c.servers), func(s *server) bool {
		working := slices.Contains(c.working, s)
		return s.upAt > p.now || working == (via == "minority") || via == "other" && s == c.lastCalled
	})
	if len(candidates) == 0 {
		candidates = c.working
	}
	if len(candidates) == 0 {
		return &client{product: p, by: by}
	}
	return &client{p, by, candidates[c.chance.Below(len(candidates))]}
}

func (p *product) called(c operator.Client) {
	if to := c.(*client).server; to != nil {
		p.cluster.lastCalled = to
	}
}

func (c *client) working() bool { return slices.Contains(c.cluster.working, c.server) }

// exchange is a request that a server has in hand.
type exchange struct {
	*client
	breakOff context.CancelFunc
}

// through has the backend answer, unless the client's server has no majority or loses it meanwhile.
func through[T any](ctx context.Context, c *client, answer func(context.Context) (T, error)) (value T, err error) {
	if !c.working() {
		if c.server != nil {
			c.tasks.Wait(ctx, host.Patience)
		}
		return value, errUnavailable
	}
	ctx, cancel := c.tasks.WithTimeout(ctx, api.DefaultPatience)
	defer cancel()
	open := &exchange{c, cancel}
	c.exchanges = append(c.exchanges, open)
	value, err = answer(ctx)
	c.exchanges = slices.DeleteFunc(c.exchanges, func(other *exchange) bool { return other == open })
	if ctx.Err() != nil {
		return *new(T), errUnavailable
	}
	return value, err
}

// do is through for a request with no answer.
func (c *client) do(ctx context.Context, request func(context.Context) error) error {
	_, err := through(ctx, c, func(ctx context.Context) (any, error) { return nil, request(ctx) })
	return err
}

// Call implements operator.Client.
func (c *client) Call(ctx context.Context, call schema.Call) (schema.Event, error) {
	return through(ctx, c, func(ctx context.Context) (schema.Event, error) { return c.backend.Call(ctx, c.by, call) })
}

// CallSeries implements operator.Client.
func (c *client) CallSeries(ctx context.Context, series schema.Series) (schema.SeriesResult, error) {
	return through(ctx, c, func(ctx context.Context) (schema.SeriesResult, error) { return c.backend.CallSeries(ctx, c.by, series) })
}

// Change implements operator.Client.
func (c *client) Change(ctx context.Context, id protocol.EventID, change schema.ChangeRequest) (schema.ChangeResult, error) {
	return through(ctx, c, func(ctx context.Context) (schema.ChangeResult, error) { return c.backend.Change(ctx, c.by, id, change) })
}

// Events implements operator.Client.
func (c *client) Events(ctx context.Context) ([]schema.Event, error) {
	return through(ctx, c, c.backend.Events)
}

// Reduction implements operator.Client.
func (c *client) Reduction(ctx context.Context, id protocol.EventID, query schema.ReductionQuery) (schema.Reduction, error) {
	return through(ctx, c, func(ctx context.Context) (schema.Reduction, error) { return c.backend.Reduction(ctx, id, query) })
}

// Protect implements operator.Client.
func (c *client) Protect(ctx context.Context, order schema.Protect) (schema.Protection, error) {
	return through(ctx, c, func(ctx context.Context) (schema.Protection, error) { return c.backend.Protect(ctx, c.by, order) })
}

// Derate implements operator.Client.
func (c *client) Derate(ctx context.Context, transformer string, derate schema.Derate) error {
	return c.do(ctx, func(ctx context.Context) error { return c.backend.Derate(ctx, c.by, transformer, derate) })
}

// MoveHome implements operator.Client.
func (c *client) MoveHome(ctx context.Context, home string, move schema.Move) error {
	return c.do(ctx, func(ctx context.Context) error { return c.backend.MoveHome(ctx, c.by, home, move) })
}

// UnenrolHome implements operator.Client.
func (c *client) UnenrolHome(ctx context.Context, home string) error {
	return c.do(ctx, func(ctx context.Context) error { return c.backend.UnenrolHome(ctx, c.by, home) })
}

// Shed implements operator.Client.
func (c *client) Shed(ctx context.Context, transformer string, shed schema.Shed) (schema.Event, error) {
	return through(ctx, c, func(ctx context.Context) (schema.Event, error) { return c.backend.Shed(ctx, c.by, transformer, shed) })
}

// SetFreeze implements operator.Client.
func (c *client) SetFreeze(ctx context.Context, freeze schema.Freeze) error {
	return c.do(ctx, func(ctx context.Context) error { return c.backend.SetFreeze(ctx, c.by, freeze) })
}

// SetProgramme implements operator.Client.
func (c *client) SetProgramme(ctx context.Context, programme schema.Programme) error {
	return c.do(ctx, func(ctx context.Context) error { return c.backend.SetProgramme(ctx, c.by, programme) })
}

// OptOut implements operator.Client.
func (c *client) OptOut(ctx context.Context, home string, optOut schema.OptOut) error {
	return c.do(ctx, func(ctx context.Context) error { return c.backend.OptOut(ctx, c.by, home, optOut) })
}

// SetMedical implements operator.Client.
func (c *client) SetMedical(ctx context.Context, home string, medical bool) error {
	return c.do(ctx, func(ctx context.Context) error { return c.backend.SetMedical(ctx, c.by, home, medical) })
}

// ReleaseHome implements operator.Client.
func (c *client) ReleaseHome(ctx context.Context, home string, release schema.Release) error {
	return c.do(ctx, func(ctx context.Context) error {
		_, err := c.backend.Release(ctx, c.by, home, release)
		return err
	})
}
