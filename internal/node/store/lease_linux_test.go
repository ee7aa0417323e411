package store

import (
	"os"
	"os/signal"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOpenFileWaitsForTheHolderOfALease(t *testing.T) {
	holder, err := os.OpenFile(filepath.Join(t.TempDir(), "segment"), os.O_RDONLY|os.O_CREATE, fileMode)
	if err != nil {
		t.Fatal(err)
	}
	leaseBreaks := make(chan os.Signal, 1)
	signal.Notify(leaseBreaks, unix.SIGIO)
	defer close(leaseBreaks)
	defer signal.Stop(leaseBreaks)
	if _, err := unix.FcntlInt(holder.Fd(), unix.F_SETLEASE, unix.F_RDLCK); err != nil {
		t.Fatal(err)
	}
	go func() {
		<-leaseBreaks
		_ = holder.Close()
	}()
	file, err := OSFileSystem{}.OpenFile(holder.Name(), os.O_RDWR)
	if err != nil {
		t.Fatalf("error %v, expected the open to wait for the lease", err)
	}
	_ = file.Close()
}
