// Command cervane runs every role of the settlement engine, and is its
// command-line client.
package main

import (
	"os"

	"github.com/cervane/cervane/internal/operator/cli"
)

func main() {
	os.Exit(cli.Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
