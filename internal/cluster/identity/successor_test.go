package identity

import (
	"testing"
	"time"
)

func TestOnlyALaterAuthoritySupersedesANodes(t *testing.T) {
	made := func(a *Authority, err error) *Credentials {
		if err != nil {
			t.Fatal(err)
		}
		dir := t.TempDir()
		bundle, err := a.Issue(Node{Name: "a", Role: Server})
		if err == nil {
			err = bundle.Save(dir)
		}
		c, unread := Load(dir)
		if err != nil || unread != nil {
			t.Fatal(err, unread)
		}
		return c
	}
	now := time.Now()
	// The first two are the founding authorities of two clusters.
	nodes, age := []*Credentials{made(NewAuthority("rebound")), made(NewAuthority("rebound")), made(NewSuccessor(now)), made(NewSuccessor(now.Add(time.Hour)))}, []int{0, 0, 1, 2}
	for i, own := range nodes {
		for j, other := range nodes {
			if got := own.Superseded(own.verify(other.current().Leaf, ServerName)); got != (age[j] > age[i]) {
				t.Errorf("node %d takes itself for superseded by node %d: %t", i, j, got)
			}
		}
	}
}
