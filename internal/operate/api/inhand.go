package api

import (
	"bytes"
	"cmp"
	"context"
	"net/http"

	"github.com/danielgtaylor/huma/v2"
	"github.com/danielgtaylor/huma/v2/adapters/humago"
	"github.com/klauspost/compress/gzhttp"

	"northmere.example/rebound/internal/base/sched"
	"northmere.example/rebound/internal/operate/callers"
	"northmere.example/rebound/schema"
)

// work is the class of what a route does before it answers. Every read waits for a turn in its class, which bounds
// the processors and the memory of answers in the making. A change waits for none, so a cancel always gets in.
type work int

const (
	change work = iota
	glance      // a small answer, which a client may need on its way to a change
	view        // an answer that grows with the fleet
	scan        // one that goes through the record, or through every home
	trial       // a change that is only worked out, or is worked out first
)

func newTurns() map[work]*callers.Turns {
	return map[work]*callers.Turns{
		glance: callers.NewTurns(256), view: callers.NewTurns(64), scan: callers.NewTurns(max(4, sched.Cores)), trial: callers.NewTurns(8),
	}
}

const workKey = "work"

// classed puts a route in a class other than its method's.
func classed(class work, op huma.Operation) huma.Operation {
	op.Metadata = map[string]any{workKey: class}
	return op
}

func workOf(op *huma.Operation) work {
	if class, given := op.Metadata[workKey].(work); given {
		return class
	}
	if op.Method == http.MethodGet {
		return view
	}
	return change
}

// inHand is what an admitted request holds of the server, and the writer of its answer.
type inHand struct {
	http.ResponseWriter
	service *service
	request *http.Request
	share   *callers.Share
	turn    *callers.Turn
	// reads means that it changes nothing.
	reads  bool
	status int // held back until the answer's size is known
}

type inHandKey struct{}

func inHandOf(ctx context.Context) *inHand { return ctx.Value(inHandKey{}).(*inHand) }

// hold checks the form of an admitted request, and takes what it will cost. Close the result, even after an error.
func (s *service) hold(w http.ResponseWriter, r *http.Request, by string, op *huma.Operation) (*inHand, error) {
	h := &inHand{ResponseWriter: w, service: s, request: r, share: s.memory.Open(by, smallJSON)}
	h.reads = workOf(op) != change || op.Extensions[roleExtension] == schema.RoleViewer
	_, err := ageOf(r)
	err = cmp.Or(err, checkQuery(r, listsOf(op)))
	switch {
	case err != nil:
	case bodySchema(op) != nil:
		err = h.readJSON(op)
	case op.RequestBody == nil:
		err = checkNoBody(r)
	}
	if turns := s.turns[workOf(op)]; err == nil && turns != nil {
		h.turn, err = turns.Take(r.Context(), by)
	}
	return h, err
}

func (h *inHand) close() {
	h.turn.Leave()
	h.share.Close()
}

// takeInHand is hold for the routes of the OpenAPI document.
func (s *service) takeInHand(ctx huma.Context, next func(huma.Context)) {
	request, w := humago.Unwrap(ctx)
	h, err := s.hold(w, request, caller(ctx.Context()), ctx.Operation())
	defer h.close()
	if err != nil {
		s.writeError(w, err)
		return
	}
	next(humago.NewContext(ctx.Operation(), request.WithContext(context.WithValue(h.share.Within(ctx.Context()), inHandKey{}, h)), h))
}

// Hold applies the same rules to a request of another standard, whose routes are not in the document.
// Answer through the writer that it returns, and then call done, even after an error. The request's context then serves callers.Reserve.
func (s *service) Hold(w http.ResponseWriter, r *http.Request, by string, maxBody int64, lists ...string) (_ http.ResponseWriter, done func(), _ error) {
	op := &huma.Operation{Method: r.Method, MaxBodyBytes: maxBody}
	if r.Method == http.MethodPost || r.Method == http.MethodPut {
		op.RequestBody = &huma.RequestBody{Content: map[string]*huma.MediaType{typeJSON: {Schema: &huma.Schema{}}}}
	}
	for _, name := range lists {
		op.Parameters = append(op.Parameters, &huma.Param{Name: name, Schema: &huma.Schema{Type: huma.TypeArray}, Explode: new(true)})
	}
	h, err := s.hold(w, r, by, op)
	*r = *r.WithContext(h.share.Within(r.Context()))
	return h, h.close, err
}

// waitOnCaller marks a request whose pace is its caller's from now on. If memory runs short, it may be broken off.
func (h *inHand) waitOnCaller() {
	h.share.GiveWayWith(func() { callers.HangUp(h.request.Context()) })
}

func (h *inHand) WriteHeader(status int) {
	if status == http.StatusOK && h.Header().Get("Content-Type") == typeJSON {
		h.status = status
		return
	}
	h.turn.Leave()
	h.ResponseWriter.WriteHeader(status)
}

// Write takes a JSON answer from the budget for as long as its caller takes to read it. One is written whole, so it can still be refused.
func (h *inHand) Write(p []byte) (int, error) {
	if h.status == 0 {
		return h.ResponseWriter.Write(p)
	}
	h.status = 0
	if h.reads || len(p) > largeResult {
		// The value and its text are both held. The largest answer must still fit by itself.
		if err := h.share.TakeAnswer(min(textCost*callers.Bytes(len(p)), jsonBudget/2)); err != nil {
			h.turn.Leave()
			h.service.writeError(h.ResponseWriter, err)
			return len(p), nil
		}
		h.waitOnCaller()
	}
	text := h.compressed(p)
	h.turn.Leave()
	_, err := h.ResponseWriter.Write(text)
	return len(p), err
}

// largeResult is the size from which even the answer to a change may be refused. It names every transformer, and a repeat has it again.
const largeResult = 256 << 10

// compressors is how many answers are compressed at once. Any others go as they are.
const compressors = 4

// compressed returns an answer in an encoding that its caller accepts, and sets the headers for that.
// The answer to a call can name every transformer. A compressor is large, so none waits for a caller.
func (h *inHand) compressed(text []byte) []byte {
	if len(text) < gzhttp.DefaultMinSize {
		return text
	}
	select {
	case h.service.compressing <- struct{}{}:
		defer func() { <-h.service.compressing }()
	default:
		return text
	}
	packed := &packedAnswer{header: h.Header()}
	gzhttp.GzipHandler(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(text) })).ServeHTTP(packed, h.request) // writes to memory cannot fail
	return packed.Bytes()
}

// packedAnswer is an http.ResponseWriter that keeps the body.
type packedAnswer struct {
	bytes.Buffer
	header http.Header
}

func (p *packedAnswer) Header() http.Header { return p.header }
func (p *packedAnswer) WriteHeader(int)     {}

// Unwrap serves http.ResponseController.
func (h *inHand) Unwrap() http.ResponseWriter { return h.ResponseWriter }
