package console

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"marrowbasin.example/quorumcast/record"
)

// recountOpenProposals applies recountSignatures to each open proposal, once for each chain. Only one goroutine may call it.
func (s *Server) recountOpenProposals(context.Context) (err error) {
	chain := s.chain.Load()
	if chain == s.recountedChain {
		return nil
	}
	for _, proposal := range s.selectProposals(StateOpen) {
		_, failure := s.updateProposal(proposal.ID, func(c *change) error { return s.recountSignatures(c, chain) })
		err = cmp.Or(err, failure)
	}
	if err == nil {
		s.recountedChain = chain
	}
	return err
}

// recountSignatures removes the signatures and rejections of an open proposal whose keys chain lacks, since a pin can replace its
// generation by another with the same number. It also takes that one's administrators and threshold.
func (s *Server) recountSignatures(c *change, chain *record.Chain) error {
	if c.State != StateOpen || c.Generation != chain.Generation() {
		return nil
	}
	document, err := record.ParseDocument(s.loadValue(recordBucket, c.ID))
	if err != nil {
		return err
	}
	quorums, err := chain.ListQuorums(document.Files()[0])
	if err != nil {
		return err
	}
	quorum := quorums[0]
	rejections := slices.DeleteFunc(slices.Clone(c.Rejections), func(rejection Rejection) bool {
		return rejection.Fingerprint != "" && rejection.Fingerprint != findFingerprint(chain, rejection.Administrator)
	})
	missing := slices.DeleteFunc(record.ListNames(quorum.Missing), func(name string) bool {
		return slices.ContainsFunc(rejections, func(rejection Rejection) bool { return rejection.Administrator == name })
	})
	if len(quorum.Signed) == len(document.Files()[0].Signatures()) && quorum.Threshold == c.Threshold && slices.Equal(missing, c.Missing) &&
		len(rejections) == len(c.Rejections) {
		return nil
	}
	if c.document, err = selectSignatures(document, quorum.Signed); err != nil {
		return err
	}
	c.Signed, c.Missing, c.Threshold = append([]string{}, record.ListNames(quorum.Signed)...), missing, quorum.Threshold
	c.Rejections, c.kind = rejections, "updated"
	c.summary = fmt.Sprintf("has %d of %d signatures, since generation %d was replaced", len(c.Signed), c.Threshold, c.Generation)
	if len(c.Signed) >= c.Threshold {
		c.State = StatePublishing
	}
	return nil
}

// findFingerprint returns that of the key of the current administrator name, or "" if chain has none of that name.
func findFingerprint(chain *record.Chain, name string) string {
	for _, administrator := range chain.Head().Administrators {
		if administrator.Name == name {
			return administrator.Key.Fingerprint()
		}
	}
	return ""
}

// selectSignatures returns a copy of document that has only the signatures of signers.
func selectSignatures(document *record.Document, signers []record.Administrator) (*record.Document, error) {
	selected := document.WithoutSignatures()
	for index, file := range document.Files() {
		for _, signature := range file.Signatures() {
			if !slices.ContainsFunc(signers, func(signer record.Administrator) bool { return signer.Key == signature.Key }) {
				continue
			} else if err := selected.Files()[index].AddSignature(signature); err != nil {
				return nil, err
			}
		}
	}
	return selected, nil
}
