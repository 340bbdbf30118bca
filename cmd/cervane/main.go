// Command cervane runs every role of the settlement engine, and is its
// command-line client.
package main

import (
	"os"

	"github.com/cervane/cervane/internal/lab/commands"
)

func main() {
	os.Exit(commands.Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
