package api

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json/jsontext"
)

var (
	boundFault = regexp.MustCompile(`^expected (number|length|array length) ([<>]=?) (\S+)$`)
	boundWords = map[string]string{">=": "at least", ">": "more than", "<=": "at most", "<": "less than"}
	boundForms = map[string]string{"number": " must be %s %s", "length": " must have a length of %s %s", "array length": " must list %s %s"}
)

// reword turns huma's account of a fault into what follows the field's name.
func reword(fault string) string {
	if parts := boundFault.FindStringSubmatch(fault); parts != nil {
		if bound, err := strconv.ParseFloat(parts[3], 64); err == nil {
			return fmt.Sprintf(boundForms[parts[1]], boundWords[parts[2]], strconv.FormatFloat(bound, 'f', -1, 64))
		}
	}
	return ": " + fault
}

// decodeJSON takes 30.0 and 3e1 for the integers that JSON Schema says they are. Its errors name no Go type.
func decodeJSON(text []byte, into any) error {
	err := json.Unmarshal(text, into)
	if fault, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && strings.HasPrefix(fault.Value, "number ") {
		if plain, formatErr := jsontext.AppendFormat(nil, text, jsontext.CanonicalizeRawFloats(true)); formatErr == nil {
			err = json.Unmarshal(plain, into)
		}
	}
	if fault, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return fmt.Errorf("the %.60s is out of range for %s", fault.Value, cmp.Or(fault.Field, "any field"))
	}
	if fault, ok := errors.AsType[*time.ParseError](err); ok {
		return fmt.Errorf("%.60q is not a time such as 2027-01-18T17:30:00-05:00", fault.Value)
	}
	return err
}
