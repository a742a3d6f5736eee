// Command siteshift moves a running business from one data center to another.
package main

import (
	"os"

	"siteshift.example/siteshift/internal/cli"
)

func main() {
	os.Exit(cli.Run(os.Args[1:], os.Stdout, os.Stderr))
}
