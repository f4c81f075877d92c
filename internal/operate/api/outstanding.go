package api

import (
	"context"
	"fmt"

	"github.com/danielgtaylor/huma/v2"

	"northmere.example/rebound/schema"
)

// subject is a request that names the home or transformer which it changes.
type subject interface {
	subject() schema.OutstandingQuery
}

func (p HomePath) subject() schema.OutstandingQuery { return schema.OutstandingQuery{Home: p.Home} }

func (p TransformerPath) subject() schema.OutstandingQuery {
	return schema.OutstandingQuery{Transformer: p.Transformer}
}

func (s *service) routeOutstanding() {
	answer(s, operation("GET /v1/outstanding", schema.RoleViewer, "outstanding", "Count the homes that confirmed changes have yet to reach"),
		func(ctx context.Context, in *schema.OutstandingQuery) (schema.Outstanding, error) {
			if err := atMostOne("event, home and transformer", in.Event != 0, in.Home != "", in.Transformer != ""); err != nil {
				return schema.Outstanding{}, err
			}
			if in.Home != "" {
				if err := s.mayCountAt(ctx, in.Home); err != nil {
					return schema.Outstanding{}, err
				}
			}
			return s.backend.Outstanding(ctx, *in)
		})
}

// restrict adds a route for a change that may have to take plans back from homes.
func restrict[In subject](s *service, op huma.Operation, handle func(context.Context, *In) error) {
	acknowledge(s, op, func(ctx context.Context, in *In) (schema.Confirmation, error) {
		if err := handle(ctx, in); err != nil {
			return schema.Confirmation{}, err
		}
		return schema.Confirmation{Outstanding: s.outstandingAfter(ctx, (*in).subject())}, nil
	})
}

// outstandingAfter counts what is left of a change that has been made. A failure to count must not hide that it has.
func (s *service) outstandingAfter(ctx context.Context, query schema.OutstandingQuery) schema.Outstanding {
	outstanding, err := s.backend.Outstanding(ctx, query)
	if err != nil {
		outstanding.Shards = max(outstanding.Shards, 1)
	}
	return outstanding
}

// outstandingHeader gives an answer's counts as a structured field (RFC 8941), or nothing if it has none.
func outstandingHeader(answer any) string {
	var left schema.Outstanding
	switch answer := answer.(type) {
	case schema.Confirmation:
		left = answer.Outstanding
	case schema.ReleaseResult:
		left = answer.Outstanding
	default:
		return ""
	}
	return fmt.Sprintf("reachable=%d, silent=%d, shards=%d", left.Reachable, left.Silent, left.Shards)
}

func (s *service) release(ctx context.Context, in *homeInput[schema.Release]) (schema.ReleaseResult, error) {
	if in.Body.Force && !operatorOf(ctx).Role.Allows(schema.RoleOperator) {
		return schema.ReleaseResult{}, schema.Errorf(schema.Forbidden, "to force a release can overload a transformer, so it needs the role operator; the resident can always override at the device")
	}
	result, err := s.backend.Release(ctx, caller(ctx), in.Home, in.Body)
	if err == nil {
		result.Outstanding = s.outstandingAfter(ctx, in.subject())
	}
	return result, err
}
