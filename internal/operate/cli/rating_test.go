package cli_test

import (
	"testing"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/schema"
)

func TestARatingIsAnsweredOnceAndGuardsOnlyWhatItNames(t *testing.T) {
	short.Skip(t)
	admin := apitest.Start(t).Admin
	all, err := admin.Ratings(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	rate := func(via *client.Client, ratings schema.Ratings, options schema.ImportOptions, want schema.Code) schema.Version {
		t.Helper()
		result, err := via.Rate(t.Context(), ratings, options)
		if schema.CodeOf(err) != want {
			t.Fatalf("got %v, want %q", err, want)
		}
		return result.Version
	}
	move := func(to string) schema.Ratings {
		return schema.Ratings{Feeders: []schema.FeederRating{{Name: all.Feeders[0].Name, Substation: &to}}}
	}
	mill, meant := schema.Ratings{Substations: []schema.SubstationRating{{Name: "mill", LimitKW: new(60.0)}}}, schema.ImportOptions{Confirm: true}
	rate(admin.WithRequestID("early"), mill, meant, schema.Invalid)
	rate(admin, move("mill"), meant, "")
	rate(admin.WithRequestID("early"), mill, meant, schema.Invalid)

	shown := rate(admin, mill, schema.ImportOptions{DryRun: true}, "")
	rate(admin, move("mill"), meant, "")
	rate(admin.WithRequestID("made").Expecting(shown), mill, meant, "")
	rate(admin.Expecting(shown), mill, meant, schema.Conflict)
	rate(admin, move("dam"), meant, "")
	rate(admin.WithRequestID("made").Expecting(shown), mill, meant, "")
}
