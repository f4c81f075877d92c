package server_test

import (
	"encoding/json"
	"io"
	"net/http"
	"net/url"
	"slices"
	"testing"

	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/server"
	"northmere.example/rebound/internal/state/record"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

func TestEveryServersCopyOfTheRecordHasWhatTheExportHas(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := simulated(t, 3)
	u.load()
	u.connect(u.Servers()...)
	u.awaitArmed(u.call(u.admin, smallCall("first")).ID)

	names, exported, plans := url.Values{}, [][]string{}, 0
	lines := func(into *[]string) func(schema.Entry) error {
		return func(e schema.Entry) error {
			if e.Kind != schema.EntryAction {
				*into = append(*into, string(must(json.Marshal(e))(t)))
			}
			if e.Kind == schema.EntryPlan {
				plans++
			}
			return nil
		}
	}
	for _, transformer := range town(3, 2).Transformers {
		var entries []string
		u.check(u.admin.Record(u.ctx, schema.RecordQuery{Transformer: transformer.ID}, lines(&entries)))
		names.Add("transformer", transformer.ID)
		exported = append(exported, entries)
	}
	if plans == 0 {
		t.Fatal("the record has no plan")
	}

	web := &http.Client{Transport: &http.Transport{TLSClientConfig: must(identity.TrustTLS([]byte(u.Profile.CAPEM), ""))(t)}}
	for _, p := range u.Servers() {
		request := must(http.NewRequestWithContext(u.ctx, http.MethodGet, p.URL()+server.RecordPath+"?"+names.Encode(), nil))(t)
		request.Header.Set("Authorization", "Bearer "+u.Profile.Token)
		response, err := web.Do(request)
		u.check(err)
		copies := must(io.ReadAll(response.Body))(t)
		response.Body.Close()
		for i, want := range exported {
			var got []string
			copies = must(record.ReadCopy(copies, lines(&got)))(t)
			if !slices.Equal(got[:min(len(got), len(want))], want) { // the record may have grown since
				t.Errorf("%s has %q for %s, and the export had %q", p.Name, got, names["transformer"][i], want)
			}
		}
	}

	operator := must(u.admin.PutOperator(u.ctx, schema.Operator{Name: "ann", Role: schema.RoleOperator}))(t).Token
	for _, c := range []struct {
		query, token string
		want         int
	}{
		{names.Encode(), operator, http.StatusForbidden},
		{"", u.Profile.Token, http.StatusBadRequest},
		{"transformer=", u.Profile.Token, http.StatusBadRequest},
		{names.Encode() + "&transformer=nowhere", u.Profile.Token, http.StatusNotFound},
	} {
		if got := u.exchange(http.MethodGet, u.Servers()[0].URL()+server.RecordPath+"?"+c.query, "Authorization", "Bearer "+c.token, nil); got != c.want {
			t.Errorf("%q was answered %d, want %d", c.query, got, c.want)
		}
	}
}
