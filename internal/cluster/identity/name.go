package identity

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"github.com/mtibben/confusables"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"
)

// RecoveryActor, followed by a server's name, is who recovers an admin's access.
const RecoveryActor = "recovery on server "

// ownActors are the names under which the product acts in the record, or might be thought to.
var ownActors = []string{"dispatcher", "restore", "recovery", "import", "rebound", "resident", "system"}

// blanks are drawn as nothing, though Unicode counts them as symbols or marks: Braille's, a null notehead, Khitan's filler and an object's placeholder.
const blanks = "\u2800\U0001d159\U00016fe4\ufffc"

// dotted finds a dot above a letter that has one already, or that counts as such a letter.
var dotted = regexp.MustCompile("([ijl])\u0307+")

func invisible(c rune) bool {
	return !unicode.IsPrint(c) || strings.ContainsRune(blanks, c) || unicode.In(c, unicode.Variation_Selector, unicode.Other_Default_Ignorable_Code_Point)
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
	name = dotted.ReplaceAllString(strings.ToLower(name), "$1")
	return strings.Join(strings.Fields(strings.ReplaceAll(name, "i", "l")), " ")
}

// Alike reports whether one name could pass for another. Two cases of one letter need not have the same Likeness, as with Cyrillic В, which is drawn as B.
func Alike(name, other string) bool {
	fold := cases.Fold()
	return Likeness(name) == Likeness(other) || Likeness(fold.String(name)) == Likeness(fold.String(other))
}

// CheckName refuses an operator's name that is not plain to see, or that could pass for one of the product's own.
func CheckName(name string) error {
	if name != strings.Join(strings.Fields(name), " ") || strings.Trim(name, ".") == "" || strings.ContainsFunc(name, invisible) {
		return errors.New("name must be visible text, with single spaces and none at either end")
	}
	if strings.HasPrefix(Likeness(name), Likeness(RecoveryActor)) || slices.ContainsFunc(ownActors, func(own string) bool { return Alike(own, name) }) {
		return fmt.Errorf("the name %q is kept for what rebound itself does; choose another", name)
	}
	return nil
}
