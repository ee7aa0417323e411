// Command quorumcast is the Quorumcast daemon and its operator commands.
package main

import (
	"os"

	"marrowbasin.example/quorumcast/internal/cli"
)

func main() {
	os.Exit(cli.Execute(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
