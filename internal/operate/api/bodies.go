package api

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"github.com/danielgtaylor/huma/v2"

	"northmere.example/rebound/internal/operate/callers"
	"northmere.example/rebound/schema"
)

const (
	// jsonBudget bounds the memory of all JSON bodies and answers in hand. It fits the largest feed, and the smallest server.
	jsonBudget callers.Bytes = 192 << 20
	// A request or an answer this small is not counted.
	smallJSON callers.Bytes = 32 << 10
	maxDepth                = 32

	// What a body costs, at worst: its text is held twice. A value that is checked becomes
	// an interface and a fault, and an object also a map and a fault for each field that it lacks.
	textCost, valueCost, checkedCost, objectCost callers.Bytes = 2, 32, 192, 1024
)

// bodySchema returns the schema of an operation's JSON body, or nil if it takes none.
func bodySchema(op *huma.Operation) *huma.Schema {
	if op.RequestBody == nil || op.RequestBody.Content[typeJSON] == nil {
		return nil
	}
	return op.RequestBody.Content[typeJSON].Schema
}

// checkListsByItem has weigh check the bodies that are lists, which can be long, in huma's place.
func checkListsByItem(document *huma.OpenAPI) {
	for _, path := range document.Paths {
		for _, op := range []*huma.Operation{path.Post, path.Put} {
			if op != nil && bodySchema(op) != nil && bodySchema(op).Type == huma.TypeArray {
				op.SkipValidateBody = true
			}
		}
	}
}

// readJSON reads a body and checks its form. It takes from the budget what decoding will cost, before anything begins on that.
func (h *inHand) readJSON(op *huma.Operation) error {
	h.waitOnCaller()
	text, err := io.ReadAll(h.share.Meter(http.MaxBytesReader(h.ResponseWriter, h.request.Body, op.MaxBodyBytes), textCost))
	h.share.GiveWayWith(nil)
	switch _, tooLarge := errors.AsType[*http.MaxBytesError](err); {
	case tooLarge && op.MaxBodyBytes < 1<<20:
		return schema.Errorf(schema.TooLarge, "the body is too large: this route takes %d KiB at most", op.MaxBodyBytes>>10)
	case tooLarge:
		return schema.Errorf(schema.TooLarge, "the body is too large: this route takes %d MiB at most", op.MaxBodyBytes>>20)
	case schema.CodeOf(err) != "":
		return err
	case err != nil:
		return errCutShort(err)
	}
	h.request.Body = io.NopCloser(bytes.NewReader(text))
	return h.service.weigh(op, text, h.share)
}

func (s *service) weigh(op *huma.Operation, text []byte, share *callers.Share) error {
	whole, largestItem := measure(text)
	checked := whole
	if op.SkipValidateBody {
		checked = largestItem
	}
	if whole.depth > maxDepth {
		return schema.Errorf(schema.Invalid, "the body is nested over %d deep", maxDepth)
	}
	if err := share.Take(whole.values*valueCost + checked.values*checkedCost + checked.objects*objectCost); err != nil {
		return err
	}
	if err := checkText(text); err != nil || !op.SkipValidateBody {
		return err
	}
	return s.checkItems(bodySchema(op).Items, text)
}

// checkItems stops at a list's first faulty item.
func (s *service) checkItems(item *huma.Schema, text []byte) error {
	items := json.NewDecoder(bytes.NewReader(text))
	if open, _ := items.Token(); open != json.Delim('[') {
		return schema.Errorf(schema.Invalid, "the body must be a JSON array")
	}
	place := huma.NewPathBuffer([]byte("body"), len("body"))
	for i := 0; items.More(); i++ {
		var value any
		if err := items.Decode(&value); err != nil {
			return schema.Errorf(schema.Invalid, "body[%d]: %v", i, err)
		}
		var result huma.ValidateResult
		place.PushIndex(i)
		if huma.Validate(s.api.OpenAPI().Components.Schemas, item, place, huma.ModeWriteToServer, value, &result); len(result.Errors) > 0 {
			return schema.Errorf(schema.Invalid, "%s", huma.NewError(http.StatusBadRequest, "", result.Errors...).Error())
		}
		place.Pop()
	}
	return nil
}

// shape counts the parts of some JSON.
type shape struct {
	values, objects callers.Bytes
	depth           int
}

// measure counts from punctuation alone, so it allocates nothing. It also gives the most that any one item of the outermost list has.
func measure(text []byte) (whole, largestItem shape) {
	var before shape
	depth, quoted := 0, false
	for i := 0; i < len(text); i++ {
		switch c := text[i]; {
		case quoted && c == '\\':
			i++
		case c == '"':
			quoted = !quoted
		case quoted:
		case c == '{' || c == '[':
			depth++
			whole.values, whole.depth = whole.values+1, max(whole.depth, depth)
			if c == '{' {
				whole.objects++
			}
		case c == '}' || c == ']':
			depth--
		case c == ',':
			if whole.values++; depth == 1 {
				before = whole
			}
		}
		largestItem.values, largestItem.objects = max(largestItem.values, whole.values-before.values), max(largestItem.objects, whole.objects-before.objects)
	}
	return whole, largestItem
}
