package audit

import (
	"slices"

	"northmere.example/rebound/schema"
)

// SiteView is what a sound server said of the three sites, with one of two servers lost or with none.
type SiteView struct {
	Lost  string
	Sites []schema.Site
}

// Upgrade is how a rolling upgrade went. An empty code is a success.
type Upgrade struct {
	Restarts Spans // each with the fault that followed it
	// EarlyFinish was asked while one server still ran the old release, and Finish after the last had left it.
	EarlyFinish, Finish schema.Code
	OldExited           bool // when it was started on a directory of the new format
}

// checkSites requires the cluster to know which losses it would outlive: any when it is whole, and no further one after the first.
func (v *Verdict) checkSites(h *History) {
	for _, view := range h.Sites {
		sound := slices.DeleteFunc(slices.Clone(view.Sites), func(s schema.Site) bool { return s.Name == view.Lost })
		v.expect(len(sound) == 3 || len(sound) == 2 && view.Lost != "", Sites, "with site %q lost, the sites listed were %+v", view.Lost, view.Sites)
		for _, site := range sound {
			v.expect(site.Outlived == (view.Lost == ""), Sites, "with site %q lost, the cluster said of another: %+v", view.Lost, site)
		}
	}
}

func (v *Verdict) checkUpgrade(h *History) {
	u := h.Upgrade
	v.expect(u.EarlyFinish == schema.Conflict, Upgrading, "with an old server left, finishing the upgrade got %q", u.EarlyFinish)
	v.expect(u.Finish == "", Upgrading, "with every server upgraded, finishing got %q", u.Finish)
	v.expect(u.OldExited, Upgrading, "the old release ran on after the upgrade was finished")
	for _, restart := range u.Restarts {
		served := slices.ContainsFunc(h.Exchanges, func(x *Exchange) bool {
			return slices.ContainsFunc(x.Acknowledged(), func(a Attempt) bool { return restart.covers(a.Sent) && restart.covers(a.Heard) })
		})
		v.expect(served, Upgrading, "no request was served in the step of the upgrade from %s", dayAndTime(restart.From))
	}
}
