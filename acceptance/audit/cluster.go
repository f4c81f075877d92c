package audit

import (
	"slices"
	"time"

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
	// These were asked while one server still ran the old release, and the next two after the last had left it.
	EarlyFinish, EarlyFeature schema.Code
	Finish, Feature           schema.Code
	FinishAsked               time.Time
	OldExited                 bool // when it was started on a directory of the new format
}

// atOldFormat reports whether an upgrade was surely unfinished at some moment.
func (h *History) atOldFormat(t time.Time) bool {
	return h.Upgrade != nil && t.Before(h.Upgrade.FinishAsked)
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
	v.expect(u.EarlyFeature == schema.Conflict, Upgrading, "with an old server left, a new feature got %q", u.EarlyFeature)
	v.expect(u.Finish == "" && u.Feature == "", Upgrading, "with every server upgraded, finishing got %q and a new feature %q", u.Finish, u.Feature)
	v.expect(u.OldExited, Upgrading, "the old release ran on after the upgrade was finished")
	for _, restart := range u.Restarts {
		served := slices.ContainsFunc(h.Exchanges, func(x *Exchange) bool {
			return slices.ContainsFunc(x.Acknowledged(), func(a Attempt) bool { return restart.covers(a.Sent) && restart.covers(a.Heard) })
		})
		v.expect(served, Upgrading, "no request was served in the step of the upgrade from %s", dayAndTime(restart.From))
	}
}
