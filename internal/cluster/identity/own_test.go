package identity

import "testing"

func TestANodeTakesNoOthersCertificate(t *testing.T) {
	a := must(NewAuthority("c"))
	for _, other := range []Node{{Name: "b", Role: Server}, {Name: "a", Role: Gateway}} {
		dir := t.TempDir()
		issue(t, a, Node{Name: "a", Role: Server}, dir)
		running := must(LoadAs(dir, "a", Server))
		issue(t, a, other, dir)
		if _, err := LoadAs(dir, "a", Server); err == nil {
			t.Errorf("it starts as %+v", other)
		}
		if now := running.Node(); now.Name != "a" || now.Role != Server {
			t.Errorf("it has become %+v", now)
		}
		if issue(t, a, Node{Name: "a", Role: Server, Invitation: 2}, dir); running.Node().Invitation != 2 {
			t.Error("it does not take its own next certificate")
		}
	}
}
