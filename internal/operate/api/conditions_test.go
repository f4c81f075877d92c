package api_test

import (
	"net/http"
	"strings"
	"testing"

	"northmere.example/rebound/schema"
)

func TestTheClientSendsItsConditions(t *testing.T) {
	r := newRig(t)
	c := r.client(schema.RoleOperator)
	for _, err := range []error{
		c.Expecting(12).WithRequestID("a b&c").SetFreeze(t.Context(), schema.Freeze{}),
		c.SetFreeze(t.Context(), schema.Freeze{}),
		c.SetFreeze(t.Context(), schema.Freeze{}),
	} {
		if err != nil {
			t.Fatal(err)
		}
	}
	if got := r.arrivals[0].Conditions; got != (schema.Conditions{RequestID: "a b&c", ExpectedVersion: 12}) {
		t.Errorf("the conditions arrived as %+v", got)
	}
	if second, third := r.arrivals[1], r.arrivals[2]; second.ExpectedVersion != 0 || len(second.RequestID) < 16 || second.RequestID == third.RequestID {
		t.Errorf("two plain requests arrived as %+v and %+v", second, third)
	}
}

func TestAConditionIsNeverIgnored(t *testing.T) {
	r := newRig(t)
	for route, body := range map[string]string{
		"PUT /v1/freeze?expected_version=0":                     `{"frozen":true}`,
		"PUT /v1/freeze?expected_version=":                      `{"frozen":true}`,
		"PUT /v1/freeze?expected_version=new":                   `{"frozen":true}`,
		"PUT /v1/freeze?expected_verison=3":                     `{"frozen":true}`,
		"PUT /v1/freeze?request_id=" + strings.Repeat("x", 129): `{"frozen":true}`,
		"POST /v1/alarms/acknowledge?expected_version=3":        `["a"]`,
	} {
		if status, answer := r.send(route, schema.RoleOperator, body); status != http.StatusBadRequest {
			t.Errorf("%s: %d %s", route, status, answer)
		}
	}
}
