package delivery

import (
	"testing"

	"marrowbasin.example/quorumcast/internal/protocol/actuator"
)

func FuzzStoredOptionsSurviveAnotherSave(f *testing.F) {
	f.Add(`{"subjects": ["gate/*"], "one_shot_retry": "always", "retry_delay_s": 2.5, "display": true}`)
	f.Fuzz(func(t *testing.T, driverData string) {
		saved := ConvertOptions(decodeOptions(actuator.Options{DriverData: driverData}))
		if again := ConvertOptions(decodeOptions(saved)); again.DriverData != saved.DriverData {
			t.Errorf("the options %s become %s", saved.DriverData, again.DriverData)
		}
	})
}
