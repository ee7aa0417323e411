package courier

import (
	"slices"

	"marrowbasin.example/quorumcast/record"
)

func getRank(file *record.File) record.Rank { return file.Header().GetRank(record.OrderID(file.ID())) }

// ListCertificateOrders returns the certificate orders for a station with targets, by ascending rank.
func ListCertificateOrders(files []*record.File, targets []string) []*record.File {
	orders := slices.DeleteFunc(slices.Clone(files), func(file *record.File) bool {
		return file.Header().Subject != record.CertificateSubject || !file.Header().Targets(targets)
	})
	slices.SortFunc(orders, func(a, b *record.File) int { return getRank(a).Compare(getRank(b)) })
	return orders
}

// ListPossibleTargets returns targets and those of the station's certificate orders, which are not verified.
func ListPossibleTargets(files []*record.File, targets []string) []string {
	possible := slices.Clone(targets)
	for _, order := range ListCertificateOrders(files, targets) {
		if certificate, err := record.DecodeCertificate(order.Payload()); err == nil {
			possible = append(possible, certificate.ListTargets()...)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(possible)))
}
