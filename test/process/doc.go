// Package process tests the quorumcast program as users run it: separate
// processes, real sockets and disks, signals, and stock tools beside them.
package process
