package api

import (
	"context"
	"encoding/json"
	"net/http"
	"reflect"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"northmere.example/rebound/internal/operate/callers"
	"northmere.example/rebound/internal/operate/livefeed"
	"northmere.example/rebound/schema"
)

// Live is the feed for a control room.
type Live interface {
	// NextLive is livefeed.Feed.Next.
	NextLive(ctx context.Context, after time.Time) (*schema.LiveSample, error)
}

type liveStreamInput struct {
	schema.LiveQuery
	After time.Time `query:"after" doc:"The at of the last sample that was read. Those of the last ten minutes that follow it come first."`
}

func (s *service) routeLive() {
	answer(s, operation("GET /v1/live", schema.RoleViewer, "live", "Read the latest sample of the live feed"),
		func(ctx context.Context, in *schema.LiveQuery) (schema.LiveSample, error) {
			if err := s.checkFeeders(in.Feeders); err != nil {
				return schema.LiveSample{}, err
			}
			return s.nextLive(ctx, *in, time.Time{})
		})
	op := operation("GET /v1/live/stream", schema.RoleViewer, "live-stream", "Follow the live feed, which has a sample every five seconds")
	op.Responses = map[string]*huma.Response{"200": {Description: "It goes on for as long as this server can give it.", Content: map[string]*huma.MediaType{
		typeJSONLines: {Schema: s.api.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[schema.LiveSample](), true, "")},
	}}}
	huma.Register(s.api, op, func(ctx context.Context, in *liveStreamInput) (*huma.StreamResponse, error) {
		if err := s.checkFeeders(in.Feeders); err != nil {
			return nil, s.problemOf(err)
		}
		return &huma.StreamResponse{Body: func(huma.Context) { s.streamLive(ctx, in) }}, nil
	})
}

func (s *service) checkFeeders(names []string) error {
	for _, name := range names {
		if err := s.backend.CheckFeeder(name); err != nil {
			return err
		}
	}
	return nil
}

func (s *service) nextLive(ctx context.Context, query schema.LiveQuery, after time.Time) (schema.LiveSample, error) {
	sample, err := s.backend.NextLive(ctx, after)
	if err != nil {
		return schema.LiveSample{}, err
	}
	return livefeed.Narrow(sample, query), s.backend.CheckCaller(ctx)
}

// streamLive holds no turn while it waits, and no memory but its reader's place in the feed and one line.
func (s *service) streamLive(ctx context.Context, in *liveStreamInput) {
	h := inHandOf(ctx)
	// The latest sample shows at once whether this server can serve, so that a reader soon tries another.
	sample, err := s.nextLive(ctx, in.LiveQuery, time.Time{})
	h.turn.Leave()
	if err == nil && !in.After.IsZero() {
		sample, err = s.nextLive(ctx, in.LiveQuery, in.After)
	}
	if err != nil {
		s.writeError(h.ResponseWriter, err)
		return
	}
	h.Header().Set("Content-Type", typeJSONLines)
	h.Header().Set("X-Accel-Buffering", "no") // or nginx holds samples until its buffer is full
	lines, connection := json.NewEncoder(h.ResponseWriter), http.NewResponseController(h.ResponseWriter)
	for err == nil && lines.Encode(sample) == nil && connection.Flush() == nil {
		sample, err = s.nextLive(ctx, in.LiveQuery, sample.At)
	}
	callers.HangUp(ctx)
}
