package courier

import (
	"slices"

	"marrowbasin.example/quorumcast/record"
)

// SplitPhases returns the groups of files that a station with targets must store one after the other.
//
// A certificate order changes which orders count, at once. The first phase therefore has all that may supersede or withhold an
// order afterwards, as far as it cannot run wrongly before. The second has the system orders, and the third the station's other orders.
func SplitPhases(files []*record.File, targets []string) [][]*record.File {
	nextTargets := findNextTargets(files, targets)
	highestGained := map[string]record.Rank{} // by subject, of the orders that only nextTargets match
	for _, file := range files {
		header := file.Header()
		if rank := getRank(file); header.Targets(nextTargets) && !header.Targets(targets) && rank.IsAbove(highestGained[header.Subject]) {
			highestGained[header.Subject] = rank
		}
	}
	var before, system, after []*record.File
	for _, file := range files {
		switch header := file.Header(); {
		case record.IsSystemSubject(header.Subject):
			system = append(system, file)
		case !header.Targets(targets), header.Targets(nextTargets) && getRank(file).IsAbove(highestGained[header.Subject]):
			before = append(before, file)
		default:
			after = append(after, file)
		}
	}
	return [][]*record.File{before, system, after}
}

func getRank(file *record.File) record.Rank { return file.Header().GetRank(record.OrderID(file.ID())) }

// ListCertificateOrders returns the certificate orders for a station with targets, by ascending rank.
func ListCertificateOrders(files []*record.File, targets []string) []*record.File {
	orders := slices.DeleteFunc(slices.Clone(files), func(file *record.File) bool {
		return file.Header().Subject != record.CertificateSubject || !file.Header().Targets(targets)
	})
	slices.SortFunc(orders, func(a, b *record.File) int { return getRank(a).Compare(getRank(b)) })
	return orders
}

// findNextTargets returns the targets of the station's highest certificate order, which is not verified, or else targets.
func findNextTargets(files []*record.File, targets []string) []string {
	if orders := ListCertificateOrders(files, targets); len(orders) > 0 {
		if certificate, err := record.DecodeCertificate(orders[len(orders)-1].Payload()); err == nil {
			return certificate.ListTargets()
		}
	}
	return targets
}
