package dashboard

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
)

const (
	// These limit the rows of one view.
	maxStationCount    = 200
	maxRegionCount     = 200
	maxRegionNameCount = 1000
	// Beyond maxBatchCount, the history lists only the batches that need attention or are selected.
	maxBatchCount = 100
	// statusTimeout keeps the page alive while the daemon hangs.
	statusTimeout = 3 * time.Second
)

// view is everything that the page shows.
type view struct {
	// Status is nil if the daemon does not answer.
	Status  *client.Status `json:"status"`
	Alarms  []string       `json:"alarms"`
	Batches []batchView    `json:"batches"`
	// Orders are those of the selected batch. SelectedCount of them are selected: all, or one.
	Orders        []orderView `json:"orders"`
	SelectedCount int         `json:"selected_count"`
	// IsOutdated is true if the page is fixed on a batch, and omits followed orders. HasNewerOrders is true if those were issued later.
	IsOutdated     bool `json:"outdated"`
	HasNewerOrders bool `json:"has_newer_orders"`
	// Selected summarizes the selected orders, and Others the remaining ones. IsTruncated is true if the log has still more.
	Selected    orderSummary `json:"selected"`
	Others      orderSummary `json:"others"`
	IsTruncated bool         `json:"truncated"`
	// IsQueued is true if a selected order awaits a survey. WaitReason may say why.
	IsQueued   bool   `json:"queued"`
	WaitReason string `json:"wait_reason"`

	// Survey has not started if it shows only saved results, and is nil without a selection or a peer. Its stations start at Offset
	// among the MatchCount that the query selects. Its regions are the worst of RegionCount, with their targeted stations.
	Survey *coverage.Report `json:"survey"`
	Offset int              `json:"offset"`
	// AsOf is the time of the survey's start, or of the oldest saved result. It is zero without either.
	AsOf             client.Timestamp `json:"as_of,omitzero"`
	SurveyAgeSeconds float64          `json:"survey_age_s"`
	// IsIncomplete is true if the survey broke off.
	IsIncomplete bool `json:"incomplete"`
	MatchCount   int  `json:"match_count"`
	// HiddenCount stations match the search, but not the filters.
	HiddenCount int      `json:"hidden_count"`
	RegionCount int      `json:"region_count"`
	RegionNames []string `json:"region_names"`
}

// batchView summarizes a batch. Its ID is that of one of its orders.
type batchView struct {
	ID         string           `json:"id"`
	Subject    string           `json:"subject"`
	IssuedAt   client.Timestamp `json:"issued_at"`
	OrderCount int              `json:"order_count"`
	IsSelected bool             `json:"selected"`
	orderSummary
}

// orderSummary counts orders by the results of their latest surveys.
type orderSummary struct {
	UnsurveyedCount int `json:"unsurveyed_count"`
	// UncheckedCount of the unsurveyed orders are in force, and ExpiredCount were until recentExpiryPeriod ago or later.
	UncheckedCount int `json:"unchecked_count"`
	ExpiredCount   int `json:"expired_count"`
	// ExceptionCount orders would have failed "coverage --wait", and every station had skipped SupersededCount for a higher one.
	ExceptionCount  int `json:"exception_count"`
	SupersededCount int `json:"superseded_count"`
	// EarlierCount of the remaining orders are confirmed at some station only by an earlier survey.
	EarlierCount int `json:"earlier_count"`
	// AgeSeconds is that of the oldest survey, and ExceptionAgeSeconds that of the oldest with an exception. Each is 0 without one.
	AgeSeconds          float64 `json:"age_s"`
	ExceptionAgeSeconds float64 `json:"exception_age_s"`
}

func (s *orderSummary) addOrder(order *orderView) {
	if order.Counts == nil {
		if s.UnsurveyedCount++; order.isInForce {
			s.UncheckedCount++
		} else if order.State == stateExpired && time.Since(order.ExpiresAt.Time) < recentExpiryPeriod {
			s.ExpiredCount++
		}
		return
	}
	ageSeconds := time.Since(order.surveyedAt).Seconds()
	if s.AgeSeconds = max(s.AgeSeconds, ageSeconds); order.needsAttention {
		s.ExceptionCount, s.ExceptionAgeSeconds = s.ExceptionCount+1, max(s.ExceptionAgeSeconds, ageSeconds)
	} else if !order.Tombstone && order.Counts.Superseded+order.Counts.Cancelled+order.Counts.Revoked == order.Counts.Total {
		s.SupersededCount++
	} else if order.Counts.Earlier > 0 {
		s.EarlierCount++
	}
}

func compareSubjects(a, b orderView) int { return strings.Compare(a.Subject, b.Subject) }

func compareWorstFirst(a, b *coverage.Counts) int {
	return cmp.Or(b.Failed+b.Skipped-a.Failed-a.Skipped, b.CountExceptions()-a.CountExceptions())
}

func summarizeBatch(batch []orderView, shownIDs []string) batchView {
	first := slices.MinFunc(batch, compareSubjects)
	summary := batchView{ID: first.ID, Subject: first.Subject, IssuedAt: first.IssuedAt, OrderCount: len(batch), IsSelected: slices.Contains(shownIDs, first.ID)}
	for index := range batch {
		summary.addOrder(&batch[index])
	}
	return summary
}

// selectOrders returns the batch of the order that query names as "batch" or "order", or else the followed orders.
// selected is the same, or only the order that query names as "order". Both are nil for an unknown ID.
func selectOrders(orders []orderView, query url.Values) (shown, selected []orderView) {
	id := cmp.Or(query.Get("order"), query.Get("batch"))
	if shown = findBatch(orders, id); id == "" {
		shown = selectFollowed(orders)
	}
	return slices.Clone(shown), slices.DeleteFunc(slices.Clone(shown), func(order orderView) bool { return query.Get("order") != "" && order.ID != id })
}

func (s *server) buildView(ctx context.Context, query url.Values) *view {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	v := &view{Alarms: []string{}, IsTruncated: s.orders.isTruncated.Load()}
	status, err := s.Peer.GetStatus(ctx)
	v.addStatus(status, err)
	fleet, err := s.roster.getRoster()
	if err != nil {
		v.addAlarm("the page uses an earlier roster, so it may omit stations: " + err.Error())
	}
	s.orders.refreshAbandoned(ctx, s.Peer.GetOrder, status.ChainHead)
	orders, _ := s.orders.listOrders()
	setStates(orders, fleet, status.UnsealedOrders)
	_, selected := selectOrders(orders, query)
	scheduled, selectedIDs := s.scheduler.getState(), listIDs(selected)
	v.SelectedCount, v.WaitReason = len(selected), scheduled.waitReason
	if v.IsQueued = slices.ContainsFunc(selected, hasDemand); scheduled.next != nil && slices.ContainsFunc(selectedIDs, scheduled.next.survey.ContainsOrder) {
		v.IsQueued, v.WaitReason = true, scheduled.next.survey.GetRefusal()
	}
	if report, asOf := s.buildReport(ctx, selectedIDs, scheduled.current, status); report != nil {
		if report.Nonce != "" && !report.Finished && isClosed(scheduled.current.done) && scheduled.current.err != nil {
			v.IsIncomplete = true
			v.addAlarm(fmt.Sprint("the survey is incomplete: ", scheduled.current.err))
		}
		if v.AsOf.Time = asOf; !asOf.IsZero() {
			v.SurveyAgeSeconds = time.Since(asOf).Seconds()
		}
		s.orders.refreshCounts(orders)
		v.addReport(report)
		v.selectStations(query)
	}
	shown, selected := selectOrders(orders, query)
	s.orders.loadSigners(ctx, s.Peer, shown)
	v.addOrders(orders, shown, selected)
	return v
}

func (v *view) addAlarm(alarm string) {
	if !slices.Contains(v.Alarms, alarm) {
		v.Alarms = append(v.Alarms, alarm)
	}
}

func (v *view) addStatus(status client.Status, err error) {
	if err != nil {
		v.addAlarm("the page is out of date: " + err.Error())
		return
	}
	v.Status = &status
	for _, problem := range status.Problems {
		if problem.Code != client.ProblemNotCurrent { // The alarm below starts earlier.
			v.addAlarm(coverage.DescribeProblem(problem))
		}
	}
	if status.Checkpoint != nil && !status.Checkpoint.Current {
		v.addAlarm("this peer has no recent checkpoint of a witness, so newer orders may exist that the page does not show")
	}
}

func (v *view) addOrders(all, shown, selected []orderView) {
	shownIDs, selectedIDs, batches := listIDs(shown), listIDs(selected), splitBatches(all)
	for index, batch := range batches {
		if summary := summarizeBatch(batch, shownIDs); index < maxBatchCount || summary.ExceptionCount > 0 || summary.IsSelected {
			v.Batches = append(v.Batches, summary)
		}
	}
	for index := range all {
		if slices.Contains(selectedIDs, all[index].ID) {
			v.Selected.addOrder(&all[index])
		} else {
			v.Others.addOrder(&all[index])
		}
	}
	slices.SortStableFunc(shown, func(a, b orderView) int {
		return cmp.Or(compareWorstFirst(cmp.Or(a.Counts, new(coverage.Counts)), cmp.Or(b.Counts, new(coverage.Counts))), compareSubjects(a, b))
	})
	newestIndex := findNewestBatch(batches)
	v.Orders, v.HasNewerOrders = shown, newestIndex >= 0 && !slices.Contains(shownIDs, batches[newestIndex][0].ID)
	v.IsOutdated = slices.ContainsFunc(selectFollowed(all), func(order orderView) bool { return !slices.Contains(shownIDs, order.ID) })
}

func (v *view) addReport(report *coverage.Report) {
	for _, alarm := range report.Alarms {
		v.addAlarm(alarm)
	}
	for _, region := range report.Regions[:min(len(report.Regions), maxRegionNameCount)] {
		v.RegionNames = append(v.RegionNames, region.Name)
	}
	regions := report.CountRegions(func(station *coverage.Station) bool { return station.Targeted })
	slices.SortStableFunc(regions, func(a, b coverage.Region) int { return compareWorstFirst(&a.Counts, &b.Counts) })
	v.Survey, v.RegionCount = report, len(regions)
	report.Regions, report.Orders = regions[:min(len(regions), maxRegionCount)], nil // v.Orders has the counts.
}

// selectStations applies the query's "search", "region", "filter" and "offset". A station whose whole name or serial number is
// the search comes first, whatever the filters. The worst targeted stations follow, so that no failure hides behind silent stations.
func (v *view) selectStations(query url.Values) {
	search, filter := strings.TrimSpace(query.Get("search")), cmp.Or(query.Get("filter"), "attention")
	words, region, hasRegion := strings.Fields(strings.ToLower(search)), query.Get("region"), query.Has("region")
	serial, serialErr := strconv.ParseUint(search, 10, 32)
	byRank := map[int][]*coverage.Station{}
	for index := range v.Survey.Stations {
		switch station := &v.Survey.Stations[index]; {
		case strings.EqualFold(station.Name, search), serialErr == nil && uint64(station.Serial) == serial:
			byRank[-1] = append(byRank[-1], station)
		case !matchesWords(station, words):
		case hasRegion && station.Region != region, !matchesFilter(station, filter):
			v.HiddenCount++
		default:
			byRank[rankStation(station)] = append(byRank[rankStation(station)], station)
		}
	}
	var matches []*coverage.Station
	for _, rank := range slices.Sorted(maps.Keys(byRank)) {
		matches = append(matches, byRank[rank]...)
	}
	offset, _ := strconv.Atoi(query.Get("offset")) // Anything else selects the first page.
	v.MatchCount, v.Offset = len(matches), max(0, min(offset, len(matches)-1))/maxStationCount*maxStationCount
	v.Survey.Stations = []coverage.Station{}
	for _, station := range matches[v.Offset:min(v.Offset+maxStationCount, len(matches))] {
		station.Results = nil
		v.Survey.Stations = append(v.Survey.Stations, *station)
	}
}

func matchesFilter(station *coverage.Station, filter string) bool {
	switch filter {
	case "all":
		return true
	case "attention":
		return station.NeedsAttention()
	case "silent":
		return station.Silent
	case "lacks_ranks":
		return station.LacksRanks
	}
	return filter == string(station.State)
}

// rankStation puts a silent station before the others of its state.
func rankStation(station *coverage.Station) int {
	rank := 2 * station.State.Rank()
	if !station.Silent {
		rank++
	}
	if !station.Targeted {
		rank += 2 * (coverage.StateRevoked.Rank() + 1)
	}
	return rank
}

// matchesWords requires each of words in the name, the region or the serial number, or as the whole version.
func matchesWords(station *coverage.Station, words []string) bool {
	if len(words) == 0 {
		return true
	}
	text := strings.ToLower(station.Name + " " + station.Region + " " + strconv.FormatUint(uint64(station.Serial), 10))
	return !slices.ContainsFunc(words, func(word string) bool {
		return !strings.Contains(text, word) && !strings.EqualFold(station.Version, word)
	})
}
