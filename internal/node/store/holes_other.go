//go:build !linux

package store

import "errors"

func (osFile) PunchHole(_, _ int64) error { return errors.ErrUnsupported }
