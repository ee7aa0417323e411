package api

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/protocol/survey"
	"marrowbasin.example/quorumcast/record"
)

var (
	surveyedIDs = []record.OrderID{{1}, {2}}
	stationText = fmt.Sprintf(`{"serial": 14, "device_key": "%s", "awaits_result": true}`, record.DeviceKey{3})
)

func formatSurveyRequest(stationCount int) string {
	return fmt.Sprintf(`{"order_id": "%s", "duration_s": 5, "stations": [%s]}`, surveyedIDs[0], strings.Repeat(stationText+",", stationCount-1)+stationText)
}

func decodeSurveyRequest(body string) (survey.Request, error) {
	return newSurveyDecoder(strings.NewReader(body), semaphore.NewWeighted(maxSurveyStationCount)).decodeRequest(record.ParseOrderID)
}

func TestOpenSurveyRequestsShareTheLimitOfStations(t *testing.T) {
	stationSlots := semaphore.NewWeighted(3)
	for _, isRefusalExpected := range []bool{false, true} {
		_, err := newSurveyDecoder(strings.NewReader(formatSurveyRequest(2)), stationSlots).decodeRequest(record.ParseOrderID)
		if client.HasCode(err, client.CodeRateLimited) != isRefusalExpected {
			t.Errorf("error %v, refusal expected: %t", err, isRefusalExpected)
		}
	}
}

func TestSurveyRequestNamesOneOrderOrSeveral(t *testing.T) {
	for body, expected := range map[string]survey.Request{
		formatSurveyRequest(1): {OrderIDs: surveyedIDs[:1], Duration: 5 * time.Second, Stations: []survey.Station{{Serial: 14, Key: record.DeviceKey{3}, Goal: survey.GoalResult}}},
		fmt.Sprintf(`{"order_ids": ["%s", "%s", "%[1]s"], "stations": null}`, surveyedIDs[1], surveyedIDs[0]): {OrderIDs: surveyedIDs, Duration: survey.DefaultDuration},
	} {
		if parsed, err := decodeSurveyRequest(body); err != nil || !reflect.DeepEqual(parsed, expected) {
			t.Errorf("%s: request %+v with error %v, expected %+v", body, parsed, err, expected)
		}
	}
}

func TestSurveyRequestIsRefusedAtItsLimits(t *testing.T) {
	if parsed, err := decodeSurveyRequest(formatSurveyRequest(maxSurveyStationCount)); len(parsed.Stations) != maxSurveyStationCount {
		t.Errorf("the largest request has %d stations and error %v", len(parsed.Stations), err)
	}
	for body, expectedCode := range map[string]client.Code{
		"": client.CodeInvalidRequest, "[]": client.CodeInvalidRequest, "{}": client.CodeInvalidRequest,
		strings.Replace(formatSurveyRequest(1), "duration_s", "duration", 1): client.CodeInvalidRequest,
		strings.Replace(formatSurveyRequest(1), "awaits_", "await_", 1):      client.CodeInvalidRequest,
		strings.Replace(formatSurveyRequest(1), ": 5,", ": 601,", 1):         client.CodeInvalidRequest,
		strings.TrimSuffix(formatSurveyRequest(1), "]}"):                     client.CodeInvalidRequest,
		formatSurveyRequest(maxSurveyStationCount + 1):                       client.CodeTooLarge,
		`{"order_id": "` + strings.Repeat("0", 2*maxSurveyValueSize) + `"}`:  client.CodeTooLarge,
	} {
		if _, err := decodeSurveyRequest(body); !client.HasCode(err, expectedCode) {
			t.Errorf("%.200s: error %v, expected code %s", body, err, expectedCode)
		}
	}
}

func FuzzSurveyRequest(f *testing.F) {
	f.Add(formatSurveyRequest(2))
	f.Fuzz(func(t *testing.T, body string) {
		if parsed, err := decodeSurveyRequest(body); err == nil && (len(parsed.OrderIDs) == 0 || parsed.Duration <= 0) {
			t.Errorf("%q is accepted as %+v", body, parsed)
		}
	})
}
