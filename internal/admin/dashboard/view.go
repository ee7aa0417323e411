package dashboard

import (
	"context"
	"slices"
	"sort"
	"strconv"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
)

const (
	// maxStationCount and maxRegionCount limit the rows of one view. The search and the CSV file reach the others.
	maxStationCount = 200
	maxRegionCount  = 200
	// statusTimeout keeps the page alive while the daemon hangs.
	statusTimeout = 3 * time.Second
)

// view is everything that the page shows.
type view struct {
	// Status is nil if the daemon does not answer.
	Status *client.Status `json:"status"`
	Alarms []string       `json:"alarms"`
	Orders []orderView    `json:"orders"`
	// Survey is nil before the first survey. Its stations are the first of the MatchCount that the query selects,
	// and its regions those of RegionCount with the most unconfirmed stations.
	Survey      *coverage.Report `json:"survey"`
	MatchCount  int              `json:"match_count"`
	RegionCount int              `json:"region_count"`
	// IsIncomplete is true if the survey broke off.
	IsIncomplete bool `json:"incomplete"`
}

// surveyRun is a survey in the background.
type surveyRun struct {
	survey *coverage.Survey
	cancel context.CancelFunc
	// err is valid once done is closed.
	done chan struct{}
	err  error
}

// startSurvey replaces the current survey once the daemon has accepted the new one, so a refusal loses nothing.
func (s *server) startSurvey(orderID string) error {
	s.startMutex.Lock()
	defer s.startMutex.Unlock()
	survey, err := coverage.NewSurvey(s.ctx, s.Peer, s.Roster, coverage.Options{OrderID: orderID})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(s.ctx)
	run, updates := &surveyRun{survey: survey, cancel: cancel, done: make(chan struct{})}, make(chan struct{}, 1)
	go func() {
		defer close(run.done)
		defer cancel()
		run.err = survey.Run(ctx, func(int) {
			select {
			case updates <- struct{}{}:
			default:
			}
		})
	}()
	select {
	case <-updates:
	case <-run.done:
		if run.err != nil {
			return run.err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.current != nil {
		s.current.cancel()
	}
	s.current = run
	return nil
}

// getReport returns nil before the first survey, and the error of one that broke off.
func (s *server) getReport() (*coverage.Report, error) {
	s.mutex.Lock()
	run := s.current
	s.mutex.Unlock()
	if run == nil {
		return nil, nil
	}
	select {
	case <-run.done:
		return run.survey.BuildReport(), run.err
	default:
		return run.survey.BuildReport(), nil
	}
}

func (s *server) buildView(ctx context.Context, filter, search string) view {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	result := view{Alarms: []string{}, Orders: s.orders.listOrders(ctx, s.Peer)}
	if status, err := s.Peer.GetStatus(ctx); err != nil {
		result.Alarms = append(result.Alarms, "the page is out of date: "+err.Error())
	} else {
		result.Status = &status
		for _, problem := range status.Problems {
			result.Alarms = append(result.Alarms, coverage.DescribeProblem(problem))
		}
	}
	report, err := s.getReport()
	if result.IsIncomplete = err != nil; result.IsIncomplete {
		result.Alarms = append(result.Alarms, "the survey is incomplete: "+err.Error())
	}
	if report == nil {
		return result
	}
	for _, alarm := range report.Alarms {
		if !slices.Contains(result.Alarms, alarm) {
			result.Alarms = append(result.Alarms, alarm)
		}
	}
	words := strings.Fields(strings.ToLower(search))
	report.Stations = slices.DeleteFunc(report.Stations, func(station coverage.Station) bool { return !matchesQuery(&station, filter, words) })
	countExceptions := func(index int) int { return report.Regions[index].Unconfirmed + report.Regions[index].Failed }
	sort.SliceStable(report.Regions, func(a, b int) bool { return countExceptions(a) > countExceptions(b) })
	result.Survey, result.MatchCount, result.RegionCount = report, len(report.Stations), len(report.Regions)
	report.Stations, report.Regions = report.Stations[:min(result.MatchCount, maxStationCount)], report.Regions[:min(result.RegionCount, maxRegionCount)]
	return result
}

// matchesQuery requires each of words in the name, the region or the serial number.
// filter is a state, "attention" or "all".
func matchesQuery(station *coverage.Station, filter string, words []string) bool {
	if filter != "all" && filter != string(station.State) && (filter != "attention" || !station.NeedsAttention()) {
		return false
	}
	text := strings.ToLower(station.Name + " " + station.Region + " " + strconv.FormatUint(uint64(station.Serial), 10))
	return !slices.ContainsFunc(words, func(word string) bool { return !strings.Contains(text, word) })
}
