package api

import (
	"bufio"
	"context"
	"encoding/csv"
	"encoding/json"
	"io"
	"net/http"
	"reflect"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
)

const (
	streamBuffer = 64 << 10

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
	huma.Register(s.api, op, func(ctx context.Context, in *In) (*huma.StreamResponse, error) {
		if !(*in).wantsCSV() {
			return s.stream(typeJSONLines, func(w io.Writer) error {
				lines := json.NewEncoder(w)
				return produce(ctx, in, func(row Row) error { return lines.Encode(row) })
			}), nil
		}
		return s.stream(typeCSV+"; charset=utf-8", func(w io.Writer) error {
			records := csv.NewWriter(w)
			if err := records.Write(sheet.header); err != nil {
				return err
			}
			if err := produce(ctx, in, func(row Row) error { return records.Write(sheet.cells(row)) }); err != nil {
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
		sent := &sender{w: w, check: func() error { return s.backend.CheckCaller(ctx.Context()) }}
		buffered := bufio.NewWriterSize(sent, streamBuffer)
		err := produce(buffered)
		if err == nil {
			err = buffered.Flush()
		}
		switch {
		case err == nil:
		case !sent.begun:
			s.writeError(w, err)
		default:
			s.log.Warn("stream cut short", "operation", ctx.Operation().OperationID, "error", err)
			panic(http.ErrAbortHandler)
		}
	}}
}

// sender writes an answer, and knows whether it has begun.
type sender struct {
	w     http.ResponseWriter
	begun bool
	// check ends a long answer once its reader has lost access.
	check func() error
}

func (s *sender) Write(p []byte) (int, error) {
	if err := s.check(); err != nil {
		return 0, err
	}
	s.begun = true
	return s.w.Write(p)
}
