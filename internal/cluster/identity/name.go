package identity

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/mtibben/confusables"
	"golang.org/x/text/unicode/norm"
)

// RecoveryActor, followed by a server's name, is who recovers an admin's access.
const RecoveryActor = "recovery on server "

// ownActors are the names under which the product acts in the record, or might be thought to.
var ownActors = []string{"dispatcher", "restore", "recovery", "import", "rebound", "resident", "system"}

// brailleBlank is drawn as nothing, though Unicode counts it as a symbol.
const brailleBlank = '\u2800'

func invisible(c rune) bool {
	return !unicode.IsPrint(c) || c == brailleBlank || unicode.In(c, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point)
}

// Likeness is the same for names that differ only in case, spacing, Unicode form, invisible characters, or letters that are drawn alike.
func Likeness(name string) string {
	name = strings.Map(func(c rune) rune {
		if invisible(c) && !unicode.IsSpace(c) {
			return -1
		}
		return c
	}, norm.NFKC.String(name))
	// A capital may have a double that its small letter lacks, and the reverse. I is drawn as l, so i must count as l too.
	name = confusables.Skeleton(strings.ToLower(confusables.Skeleton(name)))
	return strings.Join(strings.Fields(strings.ReplaceAll(strings.ToLower(name), "i", "l")), " ")
}

// CheckName refuses an operator's name that is not plain to see, or that could pass for one of the product's own.
func CheckName(name string) error {
	if name != strings.Join(strings.Fields(name), " ") || strings.Trim(name, ".") == "" || strings.ContainsFunc(name, invisible) {
		return errors.New("name must be visible text, with single spaces and none at either end")
	}
	likeness := Likeness(name)
	if strings.HasPrefix(likeness, Likeness(RecoveryActor)) || slices.ContainsFunc(ownActors, func(own string) bool { return Likeness(own) == likeness }) {
		return fmt.Errorf("the name %q is kept for what rebound itself does; choose another", name)
	}
	return nil
}
