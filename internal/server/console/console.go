// Package console serves the web console's static files. They hold no data: the
// page calls the gateway's HTTP/JSON API with the user's own bearer token.
package console

import (
	"embed"
	"io/fs"
	"net/http"
	"path"
	"strings"
)

//go:embed static
var embeddedFiles embed.FS

// contentSecurityPolicy allows only the console's own files. Trusted Types
// without any policy make every assignment of a string to innerHTML throw, so
// that participants' text cannot become markup even by a later mistake.
const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; " +
	"img-src 'self'; connect-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'; " +
	"require-trusted-types-for 'script'; trusted-types 'none'"

// NewHandler returns the handler of every path that is not part of the API.
func NewHandler() http.Handler {
	// Sub fails only for a malformed directory name.
	files, _ := fs.Sub(embeddedFiles, "static")
	fileServer := http.FileServerFS(files)
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		// A call of an unknown RPC gets 404, which clients read as "unimplemented".
		isRead := request.Method == http.MethodGet || request.Method == http.MethodHead
		isDirectory := request.URL.Path != "/" &&
			(path.Ext(request.URL.Path) == "" || strings.HasSuffix(request.URL.Path, "/"))
		if !isRead || isDirectory {
			http.NotFound(writer, request)
			return
		}
		header := writer.Header()
		header.Set("Content-Security-Policy", contentSecurityPolicy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		// Modules of two versions must not mix after an upgrade.
		header.Set("Cache-Control", "no-cache")
		fileServer.ServeHTTP(writer, request)
	})
}
