// Package promises holds a black-box test of the promises in docs/promises.md. It runs the built quorumcast
// program under faults, records what clients send and receive, and checks that history. It imports nothing
// from the product or the lab, so it shares no defect with them.
package promises
