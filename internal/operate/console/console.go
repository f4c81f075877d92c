// Package console serves the web console: plain JavaScript modules, embedded
// in the binary, that use only the operator API. There is no build step, and
// "tsc -p internal/operate/console" checks their types against the API's.
package console

import (
	"embed"
	"io/fs"
	"net/http"
)

//go:embed web
var embedded embed.FS

// policy allows no outside request and no inline script or style. It also
// forbids turning a string into markup, so users' text can only ever be text.
const policy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'"

// Handler serves the console's files. They hold no data, so they need no credential.
func Handler() http.Handler {
	web, _ := fs.Sub(embedded, "web") // fails only for a malformed name
	files := http.FileServerFS(web)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("Referrer-Policy", "no-referrer")
		files.ServeHTTP(w, r)
	})
}
