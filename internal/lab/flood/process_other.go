//go:build !linux

package flood

import "errors"

var errNeedsLinux = errors.New("the flood benchmark needs Linux, to pin the daemon to one core and read its CPU time")

func pinToOneCore(int) error { return errNeedsLinux }

func readProcessUsage(int) (processUsage, error) { return processUsage{}, errNeedsLinux }
