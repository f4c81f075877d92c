package schema

import (
	"golang.org/x/text/language"
	"golang.org/x/text/message"
)

// Count words a number of things for people: "1 home", "1,200 homes".
func Count(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return message.NewPrinter(language.English).Sprintf("%d %s", n, noun)
}
