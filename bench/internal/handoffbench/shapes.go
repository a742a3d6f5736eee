package handoffbench

import (
	"flag"
	"fmt"
	"maps"
	"slices"
	"strings"
)

const (
	// largeFlags select 2 GB of rows in 2,000 tables. With as many sessions as branches, any backlog would become a lasting queue for row locks.
	largeFlags = "-scenario batch -accounts 14400000 -tables 2000 -branches 20000 -shared-buffers 6GB -max-wal-size 8GB -wal-keep-size 4GB "
	// sessionsFlags select the large database with 1,000 sessions.
	sessionsFlags = largeFlags + "-connections 1000 -proxies 200 "
)

// shapeFlags holds the flags that each value of -shape stands for.
var shapeFlags = map[string]string{
	"default":  "-pool-size 64",
	"small":    "-scenario batch -rate 1000 -tables 20",
	"large":    largeFlags + "-rate 1000 -connections 200",
	"dry-run":  largeFlags + "-rate 1000 -connections 200 -scenario dry-run",
	"sessions": sessionsFlags + "-rate 2500",
	"tenants":  sessionsFlags + "-rate 2500 -tenants",
	"peak":     sessionsFlags + "-rate 5000",
	"batch":    "-scenario batch -databases 20 -rate 2500 -connections 400 -accounts 4000000 -tables 20",

	"files":             "-scenario batch -rate 1000 -connections 200 -accounts 2000000 -tables 25000 -shared-buffers 2GB -max-wal-size 8GB -wal-keep-size 4GB",
	"uncached":          largeFlags + "-rate 1000 -connections 200 -shared-buffers 256MB",
	"short-connections": largeFlags + "-rate 1000 -connections 200 -connection-lifetime 5s",
	"hot-rows":          "-scenario batch -rate 500 -connections 200 -tables 20 -hot-rows 4",
	"sweep":             "-scenario batch -connections 200 -tables 20 -branches 20000 -warm-up 7s -max-wal-size 256MB -wal-keep-size 128MB",
	"crash":             sessionsFlags + "-rate 5000 -scenario crash",
}

// parseFlags parses arguments on top of the flags of the shape that they name.
func parseFlags(flags *flag.FlagSet, defaultShape string, arguments []string) error {
	names := slices.Sorted(maps.Keys(shapeFlags))
	shape := flags.String("shape", defaultShape, "a set of flags, which others override: "+strings.Join(names, ", "))
	if err := flags.Parse(arguments); err != nil {
		return err
	}
	preset, isKnown := shapeFlags[*shape]
	if !isKnown {
		return fmt.Errorf("-shape is %q, expected one of %q", *shape, names)
	}
	if flags.NArg() > 0 {
		return fmt.Errorf("argument %q is not a flag", flags.Arg(0))
	}
	return flags.Parse(append(strings.Fields(preset), arguments...))
}
