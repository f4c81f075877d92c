package api

import (
	"bufio"
	"context"
	"encoding/csv"
	"encoding/json"
	"io"
	"net/http"
	"reflect"
	"slices"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"

	"northmere.example/rebound/internal/operate/callers"
)

const (
	streamBuffer = 64 << 10
	// streamCost is what a long answer holds while its caller reads: a block of the record, or one shard's rows.
	streamCost callers.Bytes = 4 << 20

	typeJSON      = "application/json"
	typeCSV       = "text/csv"
	typeJSONLines = "application/jsonl"
	typeBinary    = "application/octet-stream"
)

// Export is the parameter that every streamed table takes. It is exported so that huma can fill it.
type Export struct {
	Format string `query:"format" enum:"jsonl,csv" default:"jsonl"`
}

func (e Export) wantsCSV() bool { return e.Format == "csv" }

// export adds a route that streams rows as JSON Lines or as CSV.
func export[In interface{ wantsCSV() bool }, Row any](s *service, op huma.Operation, sheet sheet[Row],
	produce func(ctx context.Context, in *In, yield func(Row) error) error,
) {
	row := s.api.OpenAPI().Components.Schemas.Schema(reflect.TypeFor[Row](), true, "")
	op.Responses = streamed(map[string]*huma.MediaType{typeJSONLines: {Schema: row}, typeCSV: {}})
	huma.Register(s.api, classed(scan, op), func(ctx context.Context, in *In) (*huma.StreamResponse, error) {
		if !(*in).wantsCSV() {
			return s.stream(typeJSONLines, func(w io.Writer) error {
				lines := json.NewEncoder(w)
				return produce(ctx, in, func(row Row) error { return lines.Encode(row) })
			}), nil
		}
		return s.stream(typeCSV+"; charset=utf-8", func(w io.Writer) error {
			records, header := csv.NewWriter(w), sheet.header
			err := produce(ctx, in, func(row Row) error {
				if header != nil && sheet.more != nil {
					header = slices.Concat(header, sheet.more(row))
				}
				if header != nil {
					if err := records.Write(header); err != nil {
						return err
					}
					header = nil
				}
				return records.Write(sheet.cells(row))
			})
			if err == nil && header != nil {
				err = records.Write(header)
			}
			if err != nil {
				return err
			}
			records.Flush()
			return records.Error()
		}), nil
	})
}

func streamed(content map[string]*huma.MediaType) map[string]*huma.Response {
	return map[string]*huma.Response{"200": {Description: "Complete only if the transfer ends cleanly.", Content: content}}
}

// stream answers with what produce writes. A failure before anything is sent is
// an ordinary error. A later one breaks the connection, so that part of a
// settlement can never pass for the whole.
func (s *service) stream(contentType string, produce func(io.Writer) error) *huma.StreamResponse {
	return &huma.StreamResponse{Body: func(ctx huma.Context) {
		_, w := humago.Unwrap(ctx)
		w.Header().Set("Content-Type", contentType)
		sent := &sender{inHand: inHandOf(ctx.Context())}
		buffered := bufio.NewWriterSize(sent, streamBuffer)
		err := produce(buffered)
		if sent.whole = true; err == nil {
			err = buffered.Flush()
		}
		switch {
		case err == nil && sent.finished != nil:
			sent.finished()
		case err == nil:
		case sent.finished == nil:
			s.writeError(w, err)
		default:
			s.log.Warn("stream cut short", "operation", ctx.Operation().OperationID, "error", err)
			callers.HangUp(ctx.Context())
			panic(http.ErrAbortHandler)
		}
	}}
}

// sender writes a stream. While it waits for its caller, it holds memory and no turn.
type sender struct {
	*inHand
	// whole means that all of the answer has been produced. finished is nil until some has been sent.
	whole    bool
	finished func()
}

func (s *sender) Write(p []byte) (int, error) {
	ctx := s.request.Context()
	if s.finished == nil && !s.whole {
		if err := s.share.Take(streamCost); err != nil {
			return 0, err
		}
		s.waitOnCaller()
	}
	s.turn.Leave()
	if err := s.service.backend.CheckCaller(ctx); err != nil { // a long answer ends once its reader has lost access
		return 0, err
	}
	if s.finished == nil {
		s.finished = callers.Unfinished(ctx)
	}
	n, err := s.ResponseWriter.Write(p)
	if err == nil && !s.whole {
		err = s.turn.Resume(ctx)
	}
	return n, err
}
