package openadr

import (
	"cmp"
	"encoding/json"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	jsonv2 "github.com/go-json-experiment/json"
)

// What one client stores is handed to all, and one object that breaks the standard's schemas would spoil every list for a strict
// reader. So the parts that the dispatcher has no use for are checked too.

func (p programRequest) checkForm() error {
	type description struct {
		URL string `json:"URL"`
	}
	if !isName(p.Name) {
		return invalid("programName must have 1 to %d characters", maxNameLength)
	}
	return cmp.Or(
		p.Period.checkForm(),
		checkValues("attributes", p.Attributes),
		checkEach("programDescriptions", "a URL, such as https://utility.example/terms", p.Descriptions, func(d description) bool { return isURI(d.URL) }),
		checkEach("payloadDescriptors", descriptorNeeds, p.PayloadDescriptors, func(d anyDescriptor) bool {
			named := func(given *string) bool { return given == nil || isName(*given) }
			return descriptor{ObjectType: d.ObjectType, PayloadType: d.PayloadType}.sound(eventDescriptor, reportDescriptor) &&
				named(d.Units) && named(d.ReadingType) && 0 <= d.Confidence && d.Confidence <= 100
		}),
	)
}

func (e eventRequest) checkForm() error {
	err := e.Period.checkForm()
	if slices.ContainsFunc(e.PayloadDescriptors, func(d descriptor) bool { return !d.sound(eventDescriptor) }) {
		return invalid("each of payloadDescriptors needs %s", descriptorNeeds)
	}
	for _, interval := range e.Intervals {
		err = cmp.Or(err, interval.Period.checkForm(), checkValues("payloads", interval.Payloads))
	}
	return err
}

// The objectType of each kind of payload descriptor.
const eventDescriptor, reportDescriptor = "EVENT_PAYLOAD_DESCRIPTOR", "REPORT_PAYLOAD_DESCRIPTOR"

const descriptorNeeds = "a payloadType, the standard's objectType if it has one, and values within the standard's limits"

// sound allows for a client that leaves the objectType out. It is then served as an event's.
func (d descriptor) sound(objectTypes ...string) bool {
	return isName(d.PayloadType) && isName(cmp.Or(d.Units, "none")) && isName(cmp.Or(d.ReadingType, "none")) &&
		(d.ObjectType == "" || slices.Contains(objectTypes, d.ObjectType))
}

// plainDescriptor has no methods.
type plainDescriptor descriptor

// MarshalJSON fills the objectType in, so that a descriptor is the same document as sent, stored and shown.
func (d descriptor) MarshalJSON() ([]byte, error) {
	d.ObjectType = cmp.Or(d.ObjectType, eventDescriptor)
	return encode(plainDescriptor(d)), nil
}

// typeDescriptors gives an objectType to those that lack one. Their form must have been checked.
func (p programRequest) typeDescriptors() {
	for i, raw := range p.PayloadDescriptors {
		var properties map[string]json.RawMessage
		if json.Unmarshal(raw, &properties) == nil && len(properties["objectType"]) < len(eventDescriptor) {
			properties["objectType"] = json.RawMessage(strconv.Quote(eventDescriptor))
			p.PayloadDescriptors[i], _ = json.Marshal(properties) // it was just read
		}
	}
}

// anyDescriptor has the properties of an event's and of a report's payload descriptor.
type anyDescriptor struct {
	ObjectType  string  `json:"objectType"`
	PayloadType string  `json:"payloadType"`
	ReadingType *string `json:"readingType"`
	Units       *string `json:"units"`
	Currency    string  `json:"currency"`
	Accuracy    float64 `json:"accuracy"`
	Confidence  int32   `json:"confidence"`
}

func isURI(text string) bool {
	const maxLength = 8000
	parsed, err := url.Parse(text)
	return err == nil && parsed.IsAbs() && len(text) <= maxLength && !strings.Contains(text, " ")
}

func isName(text string) bool { return text != "" && utf8.RuneCountInString(text) <= maxNameLength }

func checkEach[T any](property, required string, list []json.RawMessage, complete func(T) bool) error {
	for _, raw := range list {
		var item T
		if err := jsonv2.Unmarshal(raw, &item); err != nil {
			return invalid("%s does not match the standard: %.300v", property, err)
		}
		if !complete(item) {
			return invalid("each of %s needs %s", property, required)
		}
	}
	return nil
}

func checkValues(property string, list []valuesMap) error {
	odd := func(value any) bool {
		switch value := value.(type) {
		case float64, string, bool:
			return false
		case map[string]any:
			_, hasX := value["x"].(float64)
			_, hasY := value["y"].(float64)
			return !hasX || !hasY
		}
		return true
	}
	for _, item := range list {
		if !isName(item.Type) || item.Values == nil || slices.ContainsFunc(item.Values, odd) {
			return invalid("each of %s needs a type, and values that are numbers, texts, booleans or points", property)
		}
	}
	return nil
}

// anyDuration is the standard's, which may be longer than an event.
var anyDuration = regexp.MustCompile(`^-?P(\d+Y)?(\d+M)?(\d+[DW])?(T(\d+H)?(\d+M)?(\d+(\.\d+)?S)?)?$`)

func (p *period) checkForm() error {
	if p == nil {
		return nil
	}
	if _, err := time.Parse(time.RFC3339, p.Start); err != nil && !slices.Contains([]string{"", "0001-01-01", "0001-01-01T00:00:00"}, p.Start) {
		return invalid("start %.40q must be a time such as 2027-01-18T17:30:00-05:00", p.Start)
	}
	for _, length := range []string{p.Duration, p.RandomizeStart} {
		if length != "" && (!anyDuration.MatchString(length) || !strings.ContainsAny(length, "0123456789")) {
			return invalid("duration %.40q must be a length such as PT3H", length)
		}
	}
	return nil
}

// tidy spells a start's t and z as capitals. RFC 3339 allows either, and package time and many clients only those.
func (p *period) tidy() {
	if p != nil {
		p.Start = strings.ToUpper(p.Start)
	}
}

func (e eventRequest) tidyTimes() {
	e.Period.tidy()
	for _, interval := range e.Intervals {
		interval.Period.tidy()
	}
}
