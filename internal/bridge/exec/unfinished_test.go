package exec

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

func TestSurvivingProcessFailsItsAttemptAndBlocksOnlyItsSubject(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var attempts unfinishedAttempts
		expectResult := func(subject string, run func() error, expected error) {
			t.Helper()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			if err := attempts.runExclusively(ctx, subject, run); !errors.Is(err, expected) {
				t.Errorf("subject %q: error %v, expected %v", subject, err, expected)
			}
		}
		exit, succeed := make(chan error), func() error { return nil }
		expectResult("valve", func() error { return <-exit }, errProcessSurvives)
		expectResult("pump", succeed, nil)
		expectResult("valve", succeed, errSubjectBlocked)
		time.AfterFunc(time.Second, func() { close(exit) })
		expectResult("valve", succeed, nil)
	})
}
