package api

import (
	"bytes"
	"errors"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/danielgtaylor/huma/v2"
	"github.com/go-json-experiment/json/jsontext"

	"northmere.example/rebound/schema"
)

// Go's parsers pass over what they do not understand, so a guard that is written wrongly would be dropped, and the change made
// without it. These rules come before any of them, on every route.

// huma checks a body as a map, and then decodes it into a struct, which matches names in any case. The two must see the same keys.
func init() { huma.ValidateStrictCasing = true }

// The years that a time in a request may have. A much later one would overflow a protocol.Minute.
const firstYear, lastYear = 1971, 2200

func checkYear(name string, at time.Time) error {
	if year := at.UTC().Year(); year < firstYear || year > lastYear {
		return schema.Errorf(schema.Invalid, "%s must lie in the years from %d to %d", name, firstYear, lastYear)
	}
	return nil
}

// checkQuery refuses a query that could be read in two ways. Only a read may leave a value empty, which narrows nothing.
func checkQuery(r *http.Request, isList func(parameter string) bool) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return schema.Errorf(schema.Invalid, "the query cannot be read: %.200v; join name=value pairs with &, and escape the rest", err)
	}
	for pair := range strings.SplitSeq(r.URL.RawQuery, "&") {
		if name, value, assigns := strings.Cut(pair, "="); pair != "" && (!assigns || value == "" && r.Method != http.MethodGet) {
			return schema.Errorf(schema.Invalid, "the parameter %.60q has no value; give it one, or leave it out", name)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if len(query[name]) > 1 && !isList(name) {
			return schema.Errorf(schema.Invalid, "the parameter %.60q is given %d times; give it once", name, len(query[name]))
		}
	}
	return nil
}

// listsOf tells which parameters of an operation may be repeated.
func listsOf(op *huma.Operation) func(string) bool {
	return func(name string) bool {
		return slices.ContainsFunc(op.Parameters, func(p *huma.Param) bool {
			return p.Name == name && p.Schema.Type == huma.TypeArray && p.Explode != nil && *p.Explode
		})
	}
}

// checkText refuses what is not one JSON value in UTF-8, with no key twice in an object.
func checkText(text []byte) error {
	values := jsontext.NewDecoder(bytes.NewBuffer(text)) // which it reads in place
	_, err := values.ReadValue()
	if errors.Is(err, io.EOF) {
		return schema.Errorf(schema.Invalid, "the request needs a body, in JSON")
	}
	if fault, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		switch {
		case errors.Is(err, jsontext.ErrDuplicateName):
			return schema.Errorf(schema.Invalid, "the key %.200q is given twice; give it once", strings.TrimPrefix(string(fault.JSONPointer), "/"))
		case errors.Is(err, io.ErrUnexpectedEOF):
			return schema.Errorf(schema.Invalid, "the body has an unexpected end")
		}
		err = fault.Err
	}
	if err != nil {
		return schema.Errorf(schema.Invalid, "the body is not JSON in UTF-8: %.200v", err)
	}
	if len(bytes.TrimSpace(text[values.InputOffset():])) > 0 {
		return schema.Errorf(schema.Invalid, "the body goes on after its JSON value")
	}
	return nil
}

// checkNoBody refuses a body on a route that takes none. Some libraries always send one, so one that says nothing passes.
func checkNoBody(r *http.Request) error {
	const longestEmpty = 64
	text, err := io.ReadAll(io.LimitReader(r.Body, longestEmpty+1))
	if err != nil {
		return errCutShort(err)
	}
	if len(text) > longestEmpty || !slices.Contains([]string{"", "{}", "null"}, strings.Join(strings.Fields(string(text)), "")) {
		return schema.Errorf(schema.Invalid, "this route takes no body, so nothing was done; its parameters go in the query, and /openapi.json lists them")
	}
	return nil
}

func errCutShort(err error) error {
	return schema.Errorf(schema.Invalid, "the body did not arrive whole: %v", err)
}

// atMostOne refuses a request that gives several of some alternatives, of which only one could be heeded.
func atMostOne(names string, given ...bool) error {
	if first := slices.Index(given, true); first >= 0 && slices.Contains(given[first+1:], true) {
		return schema.Errorf(schema.Invalid, "give only one of %s", names)
	}
	return nil
}
