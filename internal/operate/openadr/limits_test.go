package openadr

import (
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/state/control"
	"northmere.example/rebound/schema"
)

// limitEvent starts an hour from now, and divides its duration among its values.
func (d *dispatcher) limitEvent(duration, values string, more ...string) string {
	return d.part(append(more,
		fmt.Sprintf(`"intervalPeriod": {"start": %q, "duration": %q}`, d.now.Add(time.Hour).Format(time.RFC3339), duration),
		`"payloadDescriptors": [{"objectType": "EVENT_PAYLOAD_DESCRIPTOR", "payloadType": "IMPORT_CAPACITY_LIMIT", "units": "KW"}]`,
		`"intervals": [{"id": 0, "payloads": [{"type": "IMPORT_CAPACITY_LIMIT", "values": [`+values+`]}]}]`)...)
}

// expectLimits takes the open orders' limits, as kW at minutes from now.
func (d *dispatcher) expectLimits(want string) {
	d.t.Helper()
	var got string
	for _, order := range d.state.Protections(d.instant()) {
		if order.State == schema.ProtectionEnded {
			continue
		}
		for _, step := range append(append([]schema.LimitStep{{From: order.Start, LimitKW: order.LimitKW}}, order.Steps...), schema.LimitStep{From: order.End}) {
			if !step.From.IsZero() {
				got += fmt.Sprintf("%g@%g ", step.LimitKW, step.From.Sub(d.now).Minutes())
			}
		}
	}
	if strings.TrimSpace(got) != want {
		d.t.Errorf("the limits are %q, want %q", got, want)
	}
}

func TestACapacityLimitIsAProtectionOrder(t *testing.T) {
	d := newDispatcher(t)
	body := d.limitEvent("PT3H", "900, 900, 800")
	path := "/events/" + d.expect(http.StatusCreated, "POST /events", body).ID
	if again := d.expect(http.StatusCreated, "POST /events", body); "/events/"+again.ID != path || d.count("/events?active=true") != 1 {
		t.Errorf("a retry made %s beside %s", again.ID, path)
	}
	d.expectLimits("900@60 800@180 0@240")

	d.expect(http.StatusOK, "PUT "+path, d.limitEvent("PT2H", "700, 600", `"duration": "PT3H"`))
	d.expectLimits("700@60 600@120 700@180 0@240")
	for _, wrong := range []string{d.limitEvent("PT1H", "0"), strings.Replace(body, `"KW"`, `"KVA"`, 1), d.limitEvent("PT2H", "1, 2", `"duration": "P9999Y"`),
		d.limitEvent("PT1H", "5", `"targets": ["nowhere"]`), strings.Replace(body, `"type": "IMPORT_CAPACITY_LIMIT", "values": [900, 900, 800]`, `"type": "SIMPLE", "values": [1]`, 1)} {
		d.expect(http.StatusBadRequest, "PUT "+path, wrong)
	}
	standing := d.limitEvent("P9999Y", "500")
	d.expect(http.StatusOK, "PUT "+path, standing)
	d.expectLimits("500@60")

	d.do(&control.EndProtection{ID: 3})
	d.expect(http.StatusOK, "PUT "+path, standing)
	d.expect(http.StatusConflict, "PUT "+path, body)
	if d.expectLimits(""); d.count("/events?active=true") != 0 || d.count("/events") != 1 {
		t.Error("a limit that the control room has ended is active, or gone")
	}

	path = "/events/" + d.expect(http.StatusCreated, "POST /events", body).ID
	d.expect(http.StatusOK, "DELETE "+path, "")
	d.expect(http.StatusNotFound, "GET "+path, "")
	d.expectLimits("")
}

func TestALimitInMegawattsIsRefused(t *testing.T) {
	d := newDispatcher(t)
	for _, values := range []string{"9.5", "9500, 9.5"} {
		d.expect(http.StatusBadRequest, "POST /events", d.limitEvent("PT2H", values))
	}
	if d.expectLimits(""); d.count("/events") != 0 {
		t.Error("a refused limit is listed")
	}
}

func limitValues(values string) string {
	return `"intervals": [{"id": 0, "payloads": [{"type": "IMPORT_CAPACITY_LIMIT", "values": [` + values + `]}]}]`
}

func TestAnUpdatedLimitKeepsItsStartAndItsTargets(t *testing.T) {
	d := newDispatcher(t)
	d.expect(http.StatusOK, "PUT /programs/"+d.program, `{"programName": "p", "targets": ["elm"]}`)
	began := d.now
	body := strings.Replace(d.limitEvent("PT1H", "900, 600"), d.now.Add(time.Hour).Format(time.RFC3339), atOnce, 1)
	path := "/events/" + d.expect(http.StatusCreated, "POST /events", body).ID
	d.expect(http.StatusOK, "PUT /programs/"+d.program, `{"programName": "p", "targets": ["oak"]}`)
	d.now = d.now.Add(36 * time.Minute)
	d.expect(http.StatusOK, "PUT "+path, body)
	d.expect(http.StatusOK, "PUT "+path, d.part(limitValues("900, 500")))
	d.expectLimits("500@0 0@24")
	if scope := d.state.Protections(d.instant())[0].Scope; fmt.Sprint(scope) != "[elm]" {
		t.Errorf("the limit has moved to %v", scope)
	}

	d.now = d.now.Add(4 * time.Minute)
	d.do(&control.EndProtection{ID: 1})
	d.expectLimits("")
	if shown := d.expect(http.StatusOK, "GET "+path, ""); !sameTime(shown.Period.Start, began.Format(time.RFC3339)) || shown.Duration != "PT40M" {
		t.Errorf("it is shown from %s for %s", shown.Period.Start, shown.Duration)
	}
}

func TestACopyOfALimitsFirstBodyUndoesNothing(t *testing.T) {
	d := newDispatcher(t)
	body := d.limitEvent("PT1H", "600")
	id := d.expect(http.StatusCreated, "POST /events", body).ID
	d.expect(http.StatusOK, "PUT /events/"+id, d.part(limitValues("900")))
	d.expect(http.StatusCreated, "POST /events", body)
	d.expectLimits("900@60 0@120")
	d.late(http.StatusConflict, "POST /events", body, func() { d.do(&control.EndProtection{ID: 2}) })
	id = d.expect(http.StatusCreated, "POST /events", body).ID
	d.late(http.StatusConflict, "POST /events", body, func() { d.expect(http.StatusOK, "DELETE /events/"+id, "") })
	d.expectLimits("")
}

func TestALimitIsNeverLoweredInSilence(t *testing.T) {
	d := newDispatcher(t)
	d.expect(http.StatusBadRequest, "POST /events", d.limitEvent("PT2H", "900, 1400000"))
}

func TestReplacedOrdersListOnlyTheStepsThatTheyReached(t *testing.T) {
	d := newDispatcher(t)
	path := "/events/" + d.expect(http.StatusCreated, "POST /events", d.limitEvent("PT4H", "900, 800, 700, 600")).ID
	d.now = d.now.Add(150 * time.Minute)
	d.expect(http.StatusOK, "PUT "+path, d.part(limitValues("500")))
	if steps := d.state.Protections(d.instant())[1].Steps; len(steps) != 1 || d.state.ProtectionSteps() != 1 {
		t.Errorf("it lists %v", steps)
	}
}

func TestALimitFromNowThatHasRunOutIsRenewedByTheSameBody(t *testing.T) {
	d := newDispatcher(t)
	body := strings.Replace(d.limitEvent("PT10M", "900"), d.now.Add(time.Hour).Format(time.RFC3339), atOnce, 1)
	path := "/events/" + d.expect(http.StatusCreated, "POST /events", body).ID
	d.now = d.now.Add(12 * time.Minute)
	d.expect(http.StatusOK, "PUT "+path, body)
	d.expectLimits("900@0 0@10")

	for key := range d.state.Shelf(d.instant()).Documents {
		if strings.HasPrefix(key, control.LimitDocuments) {
			asFormat5 := stored{shelf: d.state.Shelf(d.instant())}
			asFormat5.shelf.Documents[key] = control.Document{Value: []byte(body)}
			if err := asFormat5.readLimits(); err != nil || !asFormat5.limits[0].now.Equal(d.now) {
				t.Errorf("as format 5 stored it, it is %+v: %v", asFormat5.limits, err)
			}
		}
	}
}

func TestALimitMayLastWeeksMonthsOrAYear(t *testing.T) {
	for length, days := range map[string]int{"P1W": 7, "P2M": 59, "P1Y": 365} {
		d := newDispatcher(t)
		d.expect(http.StatusCreated, "POST /events", d.limitEvent(length, "900"))
		d.expectLimits(fmt.Sprint("900@60 0@", 60+days*24*60))
	}
}
