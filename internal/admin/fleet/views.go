package fleet

import (
	"bytes"
	"cmp"
	"encoding/csv"
	"fmt"
	"io"
	"iter"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/client"
	"marrowbasin.example/quorumcast/internal/admin/coverage"
	"marrowbasin.example/quorumcast/internal/admin/drafting"
	"marrowbasin.example/quorumcast/internal/admin/inforce"
	"marrowbasin.example/quorumcast/internal/admin/sheet"
	"marrowbasin.example/quorumcast/record"
)

const (
	// These limit the elements of one answer.
	stationPageLength = 100
	orderPageLength   = 50
	maxRegionCount    = 1000
	maxVersionCount   = 10

	alarmUnexpectedOrder = "unexpected_order"
)

// alarmDescriptions extends coverage.DescribeAlarm.
var alarmDescriptions = map[string]string{
	alarmUnexpectedOrder: "have an order in force that this peer lacks, or that the roster does not give them; compare their certificates with the roster",
}

// Query selects stations or orders. Its zero value selects all.
type Query struct {
	// Region is nil for every region, since a station may have none.
	Region *string `json:"region,omitempty"`
	// Device is a whole name.
	Device string `json:"device,omitempty"`
	// Subject selects the stations at which an order of this subject is in force, and only those orders.
	Subject string `json:"subject,omitempty"`
	// OrderID selects the stations that this order targets.
	OrderID string `json:"order,omitempty"`
	// OmitsOK makes ListStates skip the stations in ConditionOK.
	OmitsOK bool `json:"-"`
	// Search and Filter make ListStates skip the stations that SearchStations omits for them.
	Search string `json:"-"`
	Filter string `json:"-"`
}

// Order is an order as a person identifies it.
type Order struct {
	ID          string           `json:"id"`
	Subject     string           `json:"subject"`
	Text        string           `json:"text" jsonschema:"the payload, if it is UTF-8; lists have its first 256 bytes"`
	PayloadSize int              `json:"payload_size"`
	Unavailable string           `json:"unavailable,omitempty"`
	Targets     []string         `json:"targets" jsonschema:"such as 'group north'; empty for every device"`
	OneShot     bool             `json:"one_shot"`
	Tombstone   bool             `json:"tombstone"`
	Expired     bool             `json:"expired"`
	IssuedAt    client.Timestamp `json:"issued_at"`
	ExpiresAt   client.Timestamp `json:"expires_at,omitzero"`
	DeliveredAt client.Timestamp `json:"delivered_at"`
}

// OrderState is an order with the results of its stations.
type OrderState struct {
	Order
	Standing       string          `json:"standing" jsonschema:"such as 'in force' or 'superseded at 1 of 2 stations'"`
	Counts         coverage.Counts `json:"counts" jsonschema:"of the targeted stations; 'earlier' of them do not answer now"`
	NeedsAttention bool            `json:"needs_attention"`
	Warning        string          `json:"warning,omitempty"`
}

// Result is the state of one order at one station.
type Result struct {
	Order
	State  coverage.State `json:"state"`
	Detail string         `json:"detail,omitempty"`
	// Explanation is that of Detail.
	Explanation string           `json:"explanation,omitempty"`
	Value       string           `json:"value,omitempty" jsonschema:"what the actuator reports"`
	AsOf        client.Timestamp `json:"as_of,omitzero" jsonschema:"the arrival of the receipt"`
	AppliedAt   client.Timestamp `json:"applied_at,omitzero" jsonschema:"the arrival of an earlier receipt that stated 'applied'"`
	IsFollowed  bool             `json:"has_later_command,omitempty"`
}

// Station is one device of the roster.
type Station struct {
	Name        string           `json:"name"`
	Serial      uint32           `json:"serial"`
	Region      string           `json:"region"`
	Condition   Condition        `json:"condition" jsonschema:"attention, silent, unknown, waiting, ok or revoked"`
	Silent      bool             `json:"silent" jsonschema:"it has not answered the latest survey"`
	AskedAt     client.Timestamp `json:"asked_at,omitzero" jsonschema:"set while an answer is awaited"`
	SilentAt    client.Timestamp `json:"silent_at,omitzero" jsonschema:"the end of the latest survey, if it has not answered that"`
	NextAskAt   client.Timestamp `json:"next_ask_at,omitzero" jsonschema:"set if it is silent, and will be asked again"`
	LastContact client.Timestamp `json:"last_contact,omitzero"`
	Version     string           `json:"version,omitempty"`
	Generation  uint32           `json:"generation,omitempty"`
	LacksRanks  bool             `json:"lacks_ranks,omitempty"`
	Alarms      []string         `json:"alarms,omitempty"`
	OrderCount  int              `json:"order_count" jsonschema:"the setpoints and commands in force"`
	Results     []Result         `json:"results,omitempty" jsonschema:"in a list, only the worst, or that of the selected order"`
}

// Counts is the number of stations in each condition.
type Counts map[Condition]int

// Region counts the stations of one region.
type Region struct {
	Name   string `json:"name"`
	Counts Counts `json:"counts"`
}

// Summary describes the whole fleet, or the part that a query selects.
type Summary struct {
	Time client.Timestamp `json:"time"`
	// Peer is nil while the operator's peer does not answer.
	Peer   *PeerSummary `json:"peer,omitempty"`
	Alarms []string     `json:"alarms" jsonschema:"of this peer, which limit what it knows"`
	// StationAlarms has one line for each alarm that a station has.
	StationAlarms []string         `json:"station_alarms"`
	Counts        Counts           `json:"counts"`
	SilentCount   int              `json:"silent_count" jsonschema:"in any condition"`
	AlarmCounts   map[string]int   `json:"alarm_counts" jsonschema:"stations with each alarm"`
	AskedCount    int              `json:"asked_count" jsonschema:"stations whose answer is awaited"`
	DueCount      int              `json:"due_count" jsonschema:"stations that wait for a survey"`
	OldestContact client.Timestamp `json:"oldest_contact,omitzero" jsonschema:"among the stations in the condition 'ok'"`
	Regions       []Region         `json:"regions" jsonschema:"up to 1000, worst first"`
	RegionCount   int              `json:"region_count"`
	Versions      map[string]int   `json:"versions" jsonschema:"the 10 most frequent"`
	Watch         *WatchSummary    `json:"watch,omitempty"`
}

// PeerSummary describes the operator's peer.
type PeerSummary struct {
	Name          string                   `json:"name"`
	Generation    uint32                   `json:"generation"`
	NeighborCount int                      `json:"neighbor_count"`
	Synchronized  bool                     `json:"synchronized"`
	Checkpoint    *client.CheckpointStatus `json:"checkpoint,omitempty"`
}

// WatchSummary describes Options.Watch.
type WatchSummary struct {
	StationCount    int     `json:"station_count"`
	SilentCount     int     `json:"silent_count"`
	IntervalSeconds float64 `json:"interval_s"`
	MonthlyBytes    int64   `json:"monthly_bytes" jsonschema:"what a metered station spends in 30 days, at 2 kB a survey"`
}

func describeTargets(targets []string) []string {
	texts := []string{}
	for _, target := range targets {
		kind, name := record.DescribeTarget(target)
		texts = append(texts, kind+" "+name)
	}
	return texts
}

// DescribeOrder cuts the payload of delivered.
func DescribeOrder(delivered client.Order) Order { return newOrder(delivered).describe() }

func (o *order) describe() Order {
	described := Order{
		ID: o.ID, Subject: o.Subject, PayloadSize: o.payloadSize, Unavailable: o.Unavailable, Targets: describeTargets(o.TargetGroups),
		OneShot: o.OneShot, Tombstone: o.Tombstone, IssuedAt: o.IssuedAt, ExpiresAt: o.ExpiresAt, DeliveredAt: o.DeliveredAt,
		Expired: !o.ExpiresAt.IsZero() && time.Now().After(o.ExpiresAt.Time),
	}
	if o.isText {
		described.Text = string(bytes.ToValidUTF8(o.Payload, nil))
	}
	return described
}

func (r *row) describe() Result {
	return Result{
		Order: r.order.describe(), State: r.state, Detail: r.detail, Explanation: coverage.ExplainReason(r.detail), Value: r.value,
		AsOf: client.Timestamp{Time: r.asOf}, AppliedAt: client.Timestamp{Time: r.appliedAt}, IsFollowed: r.isFollowed,
	}
}

// describeStation omits the results. It requires f.mutex, as do the other unexported methods of this file.
func (f *Fleet) describeStation(s *station) Station {
	v := f.getSummary(s)
	described := Station{
		Name: s.Name, Serial: s.Serial, Region: s.region, Condition: v.condition, Silent: s.isSilent, Alarms: v.alarms,
		OrderCount: v.headCount, AskedAt: client.Timestamp{Time: s.askedAt},
	}
	if s.isSilent {
		described.SilentAt.Time, described.NextAskAt.Time = s.silentAt, s.dueAt
	}
	if s.state != nil {
		described.LastContact, described.Version, described.Generation = s.state.ReceivedAt, s.state.Version, s.state.Generation
		described.LacksRanks = s.state.LacksRanks
	}
	return described
}

func (f *Fleet) findOrder(id string) (*order, error) {
	if o := f.log.byPrefix[parsePrefix(id)]; o != nil && strings.HasPrefix(o.ID, id) {
		return o, nil
	}
	return nil, client.NewError(client.CodeNotFound, "no order in force or recently replaced has the ID %.80q", id)
}

func (f *Fleet) selectStations(query Query) ([]*station, error) {
	stations := slices.Clone(f.stations)
	if query.OrderID != "" {
		o, err := f.findOrder(query.OrderID)
		if stations = nil; err != nil {
			return nil, err
		}
		for _, index := range f.roster.ListTargeted(o.TargetGroups) {
			stations = append(stations, f.stations[index])
		}
	}
	device, region := f.roster.FindByName(query.Device), ""
	if query.Device != "" && device == nil {
		return nil, client.NewError(client.CodeNotFound, "the roster has no device %.80q", query.Device)
	}
	if query.Region != nil {
		if region = f.roster.GetRegionName(*query.Region); !slices.ContainsFunc(f.stations, func(s *station) bool { return s.region == region }) || region == "" && *query.Region != "" {
			return nil, client.NewError(client.CodeNotFound, "the roster has no region %.80q", *query.Region)
		}
	}
	if query.Subject != "" && !slices.ContainsFunc(f.log.orders, func(o *order) bool { return o.Subject == query.Subject }) {
		return nil, client.NewError(client.CodeNotFound, "this peer has no order with the subject %.80q", query.Subject)
	}
	return slices.DeleteFunc(stations, func(s *station) bool {
		return query.Device != "" && s.Device != device || query.Region != nil && s.region != region ||
			query.Subject != "" && len(f.log.listSubjectOrders(s, query.Subject)) == 0
	}), nil
}

func (f *Fleet) evaluateOrder(s *station, o *order) []row {
	return slices.DeleteFunc(s.evaluateOrders(f.log.listSubjectOrders(s, o.Subject)), func(r row) bool { return r.order != o })
}

// listRows returns the row of query's order, or else the heads, and the replaced orders that need attention.
func (f *Fleet) listRows(s *station, query Query) []row {
	if o := f.log.byPrefix[parsePrefix(query.OrderID)]; o != nil {
		return f.evaluateOrder(s, o)
	}
	orders := f.log.listSubjectOrders(s, query.Subject)
	if query.Subject == "" {
		orders = f.log.listOrders(s)
	}
	rows := slices.DeleteFunc(s.evaluateOrders(orders), func(r row) bool { return !r.isHead && !r.needsAttention() || r.isEnded })
	slices.SortFunc(rows, func(a, b row) int { return compareOrders(a.order, b.order) })
	return rows
}

// ListStates iterates over the stations that query selects, in the sequence of the roster and each with all its results.
func (f *Fleet) ListStates(query Query) (iter.Seq[Station], error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	stations, err := f.selectStations(query)
	words := strings.Fields(strings.ToLower(query.Search))
	stations = slices.DeleteFunc(stations, func(s *station) bool {
		return query.OmitsOK && f.getSummary(s).condition == ConditionOK || !s.matchesWords(words) || !f.matchesFilter(s, query, query.Filter)
	})
	return func(yield func(Station) bool) {
		for _, s := range stations {
			f.mutex.Lock()
			described, rows := f.describeStation(s), f.listRows(s, query)
			described.Results = slices.Grow(described.Results, len(rows))
			for index := range rows {
				described.addResult(rows[index].describe())
			}
			if f.mutex.Unlock(); !yield(described) {
				return
			}
		}
	}, err
}

// addResult also advances LastContact, since a station may have answered only a survey of orders.
func (s *Station) addResult(result Result) {
	if s.Results = append(s.Results, result); result.AsOf.After(s.LastContact.Time) {
		s.LastContact = result.AsOf
	}
}

// matchesFilter takes the filter of SearchStations. A state matches if any of the rows that query selects has it.
func (f *Fleet) matchesFilter(s *station, query Query, filter string) bool {
	switch {
	case filter == "" || filter == string(f.getSummary(s).condition):
		return true
	case filter == string(ConditionSilent):
		return s.isSilent
	case filter == "lacks_ranks":
		return s.state != nil && s.state.LacksRanks
	case query.OrderID == "" && query.Subject == "":
		return slices.Contains(f.getSummary(s).states, coverage.State(filter))
	}
	return slices.ContainsFunc(f.listRows(s, query), func(r row) bool { return string(r.state) == filter })
}

// StationPage is a part of the stations that match a search.
type StationPage struct {
	Stations   []Station `json:"stations"`
	Offset     int       `json:"offset"`
	MatchCount int       `json:"match_count"`
	// HiddenCount stations match the search, but not the filter.
	HiddenCount int `json:"hidden_count"`
}

// SearchStations returns the worst stations first. One whose whole name or serial number is search precedes them.
// The filter is a condition, a state of an order, "lacks_ranks", or "" for all.
func (f *Fleet) SearchStations(query Query, search, filter string, offset int) (StationPage, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	stations, err := f.selectStations(query)
	page, byRank := StationPage{Stations: []Station{}}, map[int][]*station{}
	search = strings.TrimSpace(search)
	words := strings.Fields(strings.ToLower(search))
	getShown := func(s *station) (*order, coverage.State) {
		worst := &f.getSummary(s).tally
		if query.OrderID != "" || query.Subject != "" {
			worst = new(tally)
			for _, r := range f.listRows(s, query) {
				worst.addWorst(r.order, r.state)
			}
		}
		return worst.worst, worst.worstState
	}
	for _, s := range stations {
		switch {
		case !s.matchesWords(words):
			continue
		case !f.matchesFilter(s, query, filter):
			page.HiddenCount++
			continue
		case search != "" && (strings.EqualFold(s.Name, search) || strconv.FormatUint(uint64(s.Serial), 10) == search):
			byRank[-1] = append(byRank[-1], s)
			continue
		}
		condition := f.getSummary(s).condition
		_, state := getShown(s)
		// A rank has the condition in its high bits, or else the state of the selected order.
		high, low := slices.Index(Conditions, condition), state.Rank()&0xff
		if query.OrderID != "" {
			high, low = low, high
		}
		byRank[high<<8|low] = append(byRank[high<<8|low], s)
	}
	var matches []*station
	for _, rank := range slices.Sorted(maps.Keys(byRank)) {
		matches = append(matches, byRank[rank]...)
	}
	page.MatchCount, page.Offset = len(matches), alignOffset(offset, len(matches), stationPageLength)
	for _, s := range matches[page.Offset:min(page.Offset+stationPageLength, len(matches))] {
		described := f.describeStation(s)
		shown, state := getShown(s)
		if filter != "" && filter != string(state) { // The order that matches the filter says why the station is listed.
			for _, r := range f.listRows(s, query) {
				if string(r.state) == filter {
					shown = r.order
				}
			}
		}
		if shown != nil {
			described.addResult(f.evaluateOrder(s, shown)[0].describe())
		}
		page.Stations = append(page.Stations, described)
	}
	return page, err
}

func alignOffset(offset, count, pageLength int) int {
	return max(0, min(offset, count-1)) / pageLength * pageLength
}

// matchesWords requires each of words in the name, the region or the serial number, or as the whole version.
func (s *station) matchesWords(words []string) bool {
	if len(words) == 0 {
		return true
	}
	text := strings.ToLower(s.Name + " " + s.region + " " + strconv.FormatUint(uint64(s.Serial), 10))
	return !slices.ContainsFunc(words, func(word string) bool {
		return !strings.Contains(text, word) && (s.state == nil || !strings.EqualFold(s.state.Version, word))
	})
}

// isCancelled reports whether the next higher order for the first target of o is its cancellation.
func (l *orderLog) isCancelled(o *order) bool {
	orders := l.byTarget[o.listTargets()[0]][o.Subject]
	index := slices.Index(orders, o)
	if index < 1 || orders[index-1].Abandoned || orders[index-1].isUnsealed {
		return false
	}
	successor, successorErr := inforce.ConvertOrder(&orders[index-1].Order)
	previous, previousErr := inforce.ConvertOrder(&o.Order)
	return successorErr == nil && previousErr == nil && slices.Equal(successor.Targets, previous.Targets) && drafting.IsCancellationOf(successor, previous)
}

func (o *order) describeStanding(isExpired, isCancelled bool) string {
	describePart := func(verb string, count int) string {
		if count == o.counts.Total {
			return verb
		}
		return fmt.Sprintf("%s at %d of %d stations", verb, count, o.counts.Total)
	}
	switch {
	case o.isUnsealed:
		return "missed the seal"
	case o.Abandoned:
		return "abandoned"
	case isCancelled:
		return "ended by a cancellation"
	case o.headCount == 0 && o.counts.Total > 0 && o.OneShot:
		return "followed by a later order"
	case o.headCount == 0 && o.counts.Total > 0:
		return "superseded"
	case isExpired:
		return "expired"
	case o.headCount < o.counts.Total:
		return describePart("superseded", o.counts.Total-o.headCount)
	case o.followedCount > 0:
		return describePart("followed by a command", o.followedCount)
	case o.OneShot:
		return "one-shot"
	case o.Tombstone:
		return "cancellation in force"
	}
	return "in force"
}

// isExceptional extends order.needsAttention to the recent orders whose stations the roster does not tell.
func (o *order) isExceptional() bool {
	return o.needsAttention() || o.isUnsealed || !o.isOld && (o.counts.Total == o.counts.Revoked || o.hasUnknownTarget)
}

func (f *Fleet) describeOrder(o *order) OrderState {
	described := OrderState{Order: o.describe(), Counts: o.counts, NeedsAttention: o.isExceptional()}
	described.Standing = o.describeStanding(described.Expired, f.log.isCancelled(o))
	switch unknownIndex := slices.IndexFunc(o.TargetGroups, func(target string) bool { return !f.roster.HasTarget(target) }); {
	case o.isUnsealed:
		described.Warning = "It missed the seal of a rotation, so stations that lack it refuse it. Adopt it with 'quorumcast supplement create'."
	case o.hasUnknownTarget && unknownIndex >= 0:
		described.Warning = "The roster has no " + described.Targets[unknownIndex] + "."
	case o.counts.Total == o.counts.Revoked:
		described.Warning = "It targets only revoked stations."
	case o.noConsumerCount > 0:
		described.Warning = fmt.Sprintf("Nothing acts on it at %d of its stations, which have no consumer.", o.noConsumerCount)
	}
	return described
}

// GetOrder takes at least 16 digits of an ID.
func (f *Fleet) GetOrder(id string) (OrderState, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.flushProfiles()
	o, err := f.findOrder(id)
	if err != nil {
		return OrderState{}, err
	}
	return f.describeOrder(o), nil
}

// OrderPage is a part of the orders that match a search.
type OrderPage struct {
	Orders     []OrderState `json:"orders"`
	Offset     int          `json:"offset"`
	MatchCount int          `json:"match_count"`
	// Of all orders, OpenCount need attention, and FailedCount of those have failed or were skipped at a station.
	OpenCount   int `json:"open_count"`
	FailedCount int `json:"failed_count"`
}

// SearchOrders returns the newest orders first, or only those that need attention. search is a part of the subject or a start of the ID.
func (f *Fleet) SearchOrders(search string, isOpenOnly bool, offset int) OrderPage {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	page, search := OrderPage{Orders: []OrderState{}}, strings.ToLower(strings.TrimSpace(search))
	var matches []*order
	f.flushProfiles()
	for _, o := range slices.Backward(f.log.orders) {
		if o.isRemoved {
			continue
		}
		isOpen := o.isExceptional()
		if isOpen {
			page.OpenCount, page.FailedCount = page.OpenCount+1, page.FailedCount+min(o.failedCount, 1)
		}
		if (isOpen || !isOpenOnly) && (search == "" || strings.Contains(strings.ToLower(o.Subject), search) || len(search) >= 8 && strings.HasPrefix(o.ID, search)) {
			matches = append(matches, o)
		}
	}
	page.MatchCount, page.Offset = len(matches), alignOffset(offset, len(matches), orderPageLength)
	for _, o := range matches[page.Offset:min(page.Offset+orderPageLength, len(matches))] {
		page.Orders = append(page.Orders, f.describeOrder(o))
	}
	return page
}

// Summarize counts the stations that query selects.
func (f *Fleet) Summarize(query Query) (Summary, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	stations, err := f.selectStations(query)
	v := Summary{Time: client.Timestamp{Time: time.Now()}, Counts: Counts{}, Versions: map[string]int{}, Regions: []Region{}, StationAlarms: []string{}}
	f.addPeer(&v)
	regions, alarmCounts := map[string]Counts{}, map[string]int{}
	var watch WatchSummary
	for _, s := range stations {
		known := f.getSummary(s)
		if regions[s.region] == nil {
			regions[s.region] = Counts{}
		}
		v.Counts[known.condition]++
		regions[s.region][known.condition]++
		for _, name := range known.alarms {
			alarmCounts[name]++
		}
		if s.state != nil {
			v.Versions[s.state.Version]++
		}
		if known.condition == ConditionOK && (v.OldestContact.IsZero() || s.state.ReceivedAt.Before(v.OldestContact.Time)) {
			v.OldestContact = s.state.ReceivedAt
		}
		v.SilentCount, v.AskedCount = v.SilentCount+countIf(s.isSilent), v.AskedCount+countIf(!s.askedAt.IsZero())
		v.DueCount += countIf(s.askedAt.IsZero() && !s.dueAt.IsZero() && s.dueAt.Before(v.Time.Time) && s.HasDeviceKey())
		watch.StationCount, watch.SilentCount = watch.StationCount+countIf(s.isWatched), watch.SilentCount+countIf(s.isWatched && s.isSilent)
	}
	if v.AlarmCounts = alarmCounts; f.watch.Interval > 0 {
		watch.IntervalSeconds, watch.MonthlyBytes, v.Watch = f.watch.Interval.Seconds(), f.watch.ComputeMonthlyBytes(), &watch
	}
	for _, name := range slices.Sorted(maps.Keys(alarmCounts)) {
		description := cmp.Or(coverage.DescribeAlarm(name), alarmDescriptions[name])
		v.StationAlarms = append(v.StationAlarms, fmt.Sprintf("%s: %d of %d stations %s", name, alarmCounts[name], len(stations), description))
	}
	for name, counts := range regions {
		v.Regions = append(v.Regions, Region{name, counts})
	}
	slices.SortFunc(v.Regions, func(a, b Region) int {
		for _, condition := range Conditions[:slices.Index(Conditions, ConditionOK)] {
			if difference := b.Counts[condition] - a.Counts[condition]; difference != 0 {
				return difference
			}
		}
		return strings.Compare(a.Name, b.Name)
	})
	v.RegionCount, v.Regions = len(v.Regions), v.Regions[:min(len(v.Regions), maxRegionCount)]
	versions := slices.SortedFunc(maps.Keys(v.Versions), func(a, b string) int { return cmp.Or(v.Versions[b]-v.Versions[a], strings.Compare(a, b)) })
	for _, version := range versions[min(len(versions), maxVersionCount):] {
		delete(v.Versions, version)
	}
	return v, err
}

func countIf(isTrue bool) int {
	if isTrue {
		return 1
	}
	return 0
}

func (f *Fleet) addPeer(v *Summary) {
	status := &f.status
	if v.Alarms = []string{}; f.isPeerDown {
		v.Alarms = append(v.Alarms, "The operator's peer does not answer, so nothing here is current. Check it with 'quorumcast status'.")
		return
	}
	v.Peer = &PeerSummary{status.DeviceName, status.Generation, status.NeighborCount, status.Synchronized, status.Checkpoint}
	for _, problem := range status.Problems {
		if problem.Code != client.ProblemNotCurrent { // The alarm below starts earlier.
			v.Alarms = append(v.Alarms, coverage.DescribeProblem(problem))
		}
	}
	if status.Checkpoint != nil && !status.Checkpoint.Current {
		v.Alarms = append(v.Alarms, "this peer has no recent checkpoint of a witness, so newer orders may exist")
	}
	if f.saveError != "" {
		v.Alarms = append(v.Alarms, "this peer cannot save the receipts: "+f.saveError)
	}
	if time.Since(f.lostUntil) < recentPeriod {
		v.Alarms = append(v.Alarms, "this peer has lost saved receipts, so a station that does not answer may have reported more than is shown")
	}
}

// WriteCSV writes one row for each result, or one for a station without any.
func WriteCSV(output io.Writer, stations iter.Seq[Station]) error {
	writer := csv.NewWriter(output)
	formatTime := func(timestamp client.Timestamp) string {
		if timestamp.IsZero() {
			return ""
		}
		return timestamp.String()
	}
	_ = writer.Write([]string{ // See writer.Error.
		"name", "serial", "region", "condition", "silent", "last_contact", "version", "alarms", "subject", "order", "text", "state", "detail", "value", "as_of", "applied_at",
	})
	for s := range stations {
		for _, r := range append(s.Results, make([]Result, countIf(len(s.Results) == 0))...) {
			cells := []string{
				s.Name, strconv.FormatUint(uint64(s.Serial), 10), s.Region, string(s.Condition), strconv.FormatBool(s.Silent), formatTime(s.LastContact), s.Version,
				strings.Join(s.Alarms, " "), r.Subject, r.ID, r.Text, string(r.State), r.Detail, r.Value, formatTime(r.AsOf), formatTime(r.AppliedAt),
			}
			for index, cell := range cells {
				cells[index] = sheet.FormatReportCell(cell)
			}
			_ = writer.Write(cells)
		}
	}
	writer.Flush()
	return writer.Error()
}
