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
			if err := attempts.runWithDeadline(ctx, subject, run); !errors.Is(err, expected) {
				t.Errorf("subject %q: error %v, expected %v", subject, err, expected)
			}
		}
		exit, succeed := make(chan error), func() error { return nil }
		expectResult("valve", func() error { return <-exit }, errProcessSurvives)
		expectResult("pump", succeed, nil)
		if attempts.getCompletion("valve") == nil || attempts.getCompletion("pump") != nil {
			t.Fatal("expected only the valve to be unfinished")
		}
		close(exit)
		if synctest.Wait(); attempts.getCompletion("valve") != nil {
			t.Error("the valve is unfinished after the exit of its process")
		}
		expectResult("valve", succeed, nil)
	})
}
