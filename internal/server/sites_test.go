package server_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"northmere.example/rebound/internal/base/clock"
	"northmere.example/rebound/internal/cluster/local"
	"northmere.example/rebound/internal/verify/short"
	"northmere.example/rebound/protocol"
	"northmere.example/rebound/schema"
)

func TestTheClusterKnowsWhichSitesItWouldOutlive(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	u := start(t, local.Options{
		Servers: 5, Gateways: 1, Sites: []int{2, 2, 1}, RoundTripMs: 40,
		Clock: clock.Clock{Origin: time.Now(), Start: protocol.InstantOf(evening), Speed: 1},
	})
	servers := u.Servers()
	admin := u.via(servers[4])
	outlived := func(want ...string) func() bool {
		return func() bool {
			var got []string
			for _, site := range must(admin.Cluster(u.ctx))(t).Sites {
				if site.Outlived && (site.Name != "site1" || slices.Equal(site.Gateways, []string{"gateway1"})) {
					got = append(got, site.Name)
				}
			}
			return slices.Equal(got, want)
		}
	}
	u.eventually("any site may be lost", outlived("site1", "site2", "site3"))
	u.eventually("a whole site may stop", func() bool { return must(admin.SafeToStopSite(u.ctx, "site2"))(t).Safe })
	_, err := admin.SafeToStopSite(u.ctx, "site4")
	u.expect(schema.NotFound, err)

	servers[0].Stop()
	u.eventually("the other large site has become vital", outlived("site1", "site3"))
	u.eventually("a second server of the same site may stop", func() bool { return must(admin.SafeToStop(u.ctx, "server2"))(t).Safe })
	if verdict := must(admin.SafeToStop(u.ctx, "server3"))(t); verdict.Safe || !strings.Contains(verdict.Reason, "server1 is out already") {
		t.Errorf("a server of another site: %+v", verdict)
	}
	if verdict := must(admin.SafeToStopSite(u.ctx, "site2"))(t); verdict.Safe {
		t.Errorf("a second site: %+v", verdict)
	}
}
