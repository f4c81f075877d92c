package cli_test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/client"
	"northmere.example/rebound/internal/cluster/identity"
	"northmere.example/rebound/internal/operate/api/apitest"
	"northmere.example/rebound/internal/operate/cli"
	"northmere.example/rebound/schema"
)

// The town's cut has run for 26 minutes, and goes on at real speed.
func TestTheLiveFeedFollowsACutOnAnyServer(t *testing.T) {
	t.Parallel()
	town := apitest.StartAfter(t, 30*time.Minute, 1)
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	var first schema.LiveSample
	apitest.Eventually(t, "the feed has what the report has for the last minute", func() bool {
		first, _ = town.Admin.Live(t.Context(), schema.LiveQuery{})
		report, _ := town.Admin.Reduction(t.Context(), 1, schema.ReductionQuery{})
		n := len(report.Points)
		return first.Fleet.Quality == schema.LiveGood && n > 2 && first.Fleet.ReductionKW > 0 &&
			math.Abs(first.Fleet.ReductionKW-report.Points[n-2].ReductionKW) < first.Fleet.ErrorKW/2
	})
	event, err := town.Admin.EventStatus(t.Context(), 1)
	check(err)
	if oak, quarry := first.Feeders[0], first.Feeders[1]; oak.TargetKW != event.Event.AdmittedKW || oak.LiveCut != first.Events[0].LiveCut ||
		quarry.LiveCut != (schema.LiveCut{}) || quarry.DevicesKW <= 0 || quarry.LoadKW <= quarry.DevicesKW {
		t.Errorf("with %v kW admitted in oak, the sample is %+v", event.Event.AdmittedKW, first)
	}

	t.Run("as metrics", func(t *testing.T) {
		trust, err := identity.TrustTLS([]byte(town.Profile.CAPEM), "")
		check(err)
		request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, town.Servers()[2].URL()+"/metrics", nil)
		check(err)
		request.Header.Set("Authorization", "Bearer "+town.Profile.Token)
		apitest.Eventually(t, "they are served", func() bool {
			response, err := (&http.Client{Transport: &http.Transport{TLSClientConfig: trust, DisableKeepAlives: true}}).Do(request)
			check(err)
			defer response.Body.Close()
			text, _ := io.ReadAll(response.Body)
			return strings.Contains(string(text), "\nrebound_live_quality 0\n") && strings.Contains(string(text), `rebound_live_feeder_target_watts{feeder="quarry"} 0`)
		})
	})

	t.Run("on the command line", func(t *testing.T) {
		terminal{t, town.ProfilePath()}.expect(1, "", "live --feeder elm", "elm")
		ctx, interrupt := context.WithCancel(t.Context())
		out, in := io.Pipe()
		go func() {
			defer in.Close()
			if status := cli.Run(ctx, []string{"live", "--feeder", "oak", "--profile", town.ProfilePath()}, nil, in, io.Discard); status != 0 {
				t.Errorf("it ended with status %d", status)
			}
		}()
		var lines []string
		for scanner := bufio.NewScanner(out); scanner.Scan(); {
			if lines = append(lines, scanner.Text()); len(lines) == 3 {
				interrupt()
			}
		}
		interrupt()
		if len(lines) < 3 || !strings.Contains(lines[1], "the fleet") || !strings.Contains(lines[2], " oak ") {
			t.Errorf("it printed %q", lines)
		}
	})

	t.Run("until its reader is removed", func(t *testing.T) {
		viewer, err := town.Admin.PutOperator(t.Context(), schema.Operator{Name: "scada", Role: schema.RoleViewer})
		check(err)
		profile := town.Profile
		profile.Token = viewer.Token
		reader, err := client.New(profile)
		check(err)
		defer reader.Close()
		err = reader.FollowLive(t.Context(), schema.LiveQuery{FleetOnly: true}, time.Time{}, func(schema.LiveSample) error {
			_ = town.Admin.RemoveOperator(t.Context(), "scada") // from the second time on, there is nobody to remove
			return nil
		}, nil)
		if schema.CodeOf(err) != schema.Unauthenticated {
			t.Errorf("it ended with %v", err)
		}
	})

	t.Run("through the death of its server", func(t *testing.T) {
		reader, err := town.Client(town.Servers()...)
		check(err)
		defer reader.Close()
		enough := errors.New("enough")
		var last, killed time.Time
		err = reader.FollowLive(t.Context(), schema.LiveQuery{}, first.At, func(sample schema.LiveSample) error {
			if !sample.At.After(last) || !sample.At.After(first.At) || sample.Fleet.TargetKW != first.Fleet.TargetKW {
				t.Errorf("after %v came %+v", last, sample)
			}
			if last = sample.At; killed.IsZero() {
				town.Servers()[0].Kill()
				status, err := town.Admin.Status(t.Context())
				killed = status.Now
				return err
			}
			if sample.Fleet.AsOf.After(killed) {
				return enough
			}
			return nil
		}, nil)
		if !errors.Is(err, enough) {
			t.Error(err)
		}
	})
}
