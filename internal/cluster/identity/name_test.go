package identity_test

import (
	"testing"

	"northmere.example/rebound/internal/cluster/identity"
)

func TestNamesThatLookAlikeHaveOneLikeness(t *testing.T) {
	seen := map[string]string{}
	for _, alike := range [][]string{
		{"ana", "Ana", "ANA", "\u0430na", "\u0391NA", "\uff41na", "ana\ufe0f", "a\u200bna", "ana\u3164", " ana"},
		{"ren\u00e9e", "rene\u0301e", "REN\u00c9E"},
		{"Ian", "ian", "lan", "1an"},
		{"mo lee", "mo  lee", "mo\u00a0lee", "rn0 lee"},
		{"anna"}, {"renee"}, {"op2"}, {"op3"}, {"王伟"}, {"王芳"}, {"Олег"},
	} {
		likeness := identity.Likeness(alike[0])
		if other, taken := seen[likeness]; taken {
			t.Errorf("%q is taken for %q", alike[0], other)
		}
		if seen[likeness] = alike[0]; identity.CheckName(alike[0]) != nil {
			t.Errorf("%q is refused", alike[0])
		}
		for _, name := range alike {
			if identity.Likeness(name) != likeness {
				t.Errorf("%+q is told apart from %q", name, alike[0])
			}
		}
	}
}

func TestANameIsVisibleAndNotTheProductsOwn(t *testing.T) {
	for _, name := range []string{
		"ana ", "a  na", "a\u00a0na", "..", "ana\ufe0f", "\u2800", "ana\u202e", "a\nb",
		"restore", "Restore", "r\u0435store", "DISPATCHER", "recovery on server a", "Rec0very on server b",
	} {
		if identity.CheckName(name) == nil {
			t.Errorf("%+q is accepted", name)
		}
	}
}

func TestNamesInAnotherCaseOrWithABlankAreAlike(t *testing.T) {
	for _, pair := range [][2]string{{"Вера", "вера"}, {"Νίκος", "νίκος"}, {"admin", "adm\u0131\u0307n"}, {"admin", "admin\U0001d159"}, {"ana", "ana\U00016fe4"}} {
		if !identity.Alike(pair[0], pair[1]) {
			t.Errorf("%+q is told apart from %+q", pair[1], pair[0])
		}
	}
	if identity.Alike("Вера", "Верa2") || identity.CheckName("d\u0131\u0307spatcher") == nil {
		t.Error("a different name is alike, or one of the product's own is taken")
	}
}
