package surveys

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/record"
)

// modelSurvey has the orders testOrderIDs[start:end]. Times of the model are in seconds.
type modelSurvey struct {
	start, end int
	surveyedAt int64
}

type modelReceipt struct {
	modelSurvey
	serial   int
	revision byte
	state    client.ReceiptState
}

type modelResult struct {
	state                 client.ReceiptState
	revision              byte
	receivedAt, appliedAt int64
}

// modelRecord has the results by serial number and index of testOrderIDs.
type modelRecord map[[2]int]modelResult

func (m modelRecord) addReceipt(receipt modelReceipt, receivedAt int64) {
	for index := range testOrderIDs {
		key := [2]int{receipt.serial, index}
		current := m[key]
		switch isCovered := index >= receipt.start && index < receipt.end; {
		case isCovered && current.revision > receipt.revision:
			current.receivedAt = receivedAt
		case isCovered:
			if current.state == client.ReceiptApplied {
				current.appliedAt = current.receivedAt
			}
			current.state, current.revision, current.receivedAt = receipt.state, receipt.revision, receivedAt
		case current.receivedAt > receivedAt:
			current.receivedAt = receivedAt - 1
		}
		m[key] = current
	}
}

// listStates has the format of the function with that name.
func (m modelRecord) listStates() map[[2]int]string {
	states := map[[2]int]string{}
	for key, current := range m {
		if current.state == client.ReceiptApplied {
			current.appliedAt = current.receivedAt
		}
		if current.state != "" {
			states[key] = fmt.Sprint(current.state, " ", current.receivedAt, current.appliedAt)
		}
	}
	return states
}

// Surveys of both kinds overlap, and the process ends without a flush. Either the clock steps in both directions, or
// receipts overtake each other.
func TestStoreHasTheLatestResultUnderRandomHistories(t *testing.T) {
	for seed := range uint64(40) {
		synctest.Test(t, func(t *testing.T) { runRandomHistory(t, seed, seed%2 == 0) })
	}
}

func runRandomHistory(t *testing.T, seed uint64, isClockStepped bool) {
	const stationCount = 3
	states := []client.ReceiptState{client.ReceiptApplied, client.ReceiptFailed, client.ReceiptMissing}
	random, model, s := rand.New(rand.NewPCG(seed, 0)), modelRecord{}, newTestStore(t)
	var (
		running   []modelSurvey
		delayed   []modelReceipt
		revisions [stationCount]byte
		now       int64
	)
	signReceipt := func(asked modelSurvey) modelReceipt {
		serial := random.IntN(stationCount)
		revisions[serial]++
		delayed = slices.DeleteFunc(delayed, func(other modelReceipt) bool { return revisions[other.serial]-other.revision > maxRecentReceiptCount/2 })
		return modelReceipt{asked, serial, revisions[serial], states[random.IntN(len(states))]}
	}
	deliverReceipt := func(receipt modelReceipt) {
		entry := newEntry(uint32(receipt.serial), receipt.end-receipt.start, receipt.state)
		entry.Signed = []byte{0, 1, receipt.revision}
		requireSuccess(t, s.SaveEntries(testOrderIDs[receipt.start:receipt.end], 1000*receipt.surveyedAt, 1000*now, []Entry{entry}))
		model.addReceipt(receipt, now)
	}
	for step := range 100 {
		if now++; isClockStepped {
			now = 10 + 10*random.Int64N(100)
		}
		start := random.IntN(len(testOrderIDs))
		switch choice := random.IntN(24); {
		case choice < 3 || len(running) == 0:
			running = append(running, modelSurvey{start, start + 1 + random.IntN(len(testOrderIDs)-start), now})
		case choice == 3:
			synctest.Wait() // A write that nobody awaits must not run beside the next process.
			s, running, delayed = &Store{Directory: s.Directory, MaxSize: s.MaxSize}, nil, nil
		case choice < 6:
			receipt := signReceipt(modelSurvey{start, start + 1, now})
			state := newTestState(uint32(receipt.serial), receipt.revision, now, now, receipt.state, testOrderIDs[start].Prefix())
			state.Key = record.DeviceKey{byte(receipt.serial)}
			saveTestStates(t, s, state)
			model.addReceipt(receipt, now)
		case isClockStepped:
			deliverReceipt(signReceipt(running[random.IntN(len(running))]))
		case choice < 16 || len(delayed) == 0:
			receipt := signReceipt(running[random.IntN(len(running))])
			delayed = append(delayed, receipt)
		default:
			index := random.IntN(len(delayed))
			deliverReceipt(delayed[index])
			delayed = slices.Delete(delayed, index, index+1)
		}
		if actual, expected := listStates(t, s, testOrderIDs), model.listStates(); fmt.Sprint(actual) != fmt.Sprint(expected) || isLossReported(t, s) {
			t.Fatalf("seed %d, step %d: the store has %v and a loss until %v, expected %v and no loss", seed, step, actual, s.lostUntil, expected)
		}
	}
	synctest.Wait()
}
