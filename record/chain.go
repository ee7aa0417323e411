package record

import (
	"fmt"
	"slices"
)

const chainArmorLabel = "chain"

// Generation is one verified element of a Chain.
type Generation struct {
	Number uint32
	// Hash is the ID of the genesis record or rotation that started the generation.
	Hash Hash
	Membership
	// Rotation started the generation. It is nil for generation 1.
	Rotation *Rotation

	encoded []byte
	// jump is an ancestor chosen as in a skew-binary random-access list, so that Chain.At takes O(log n) steps.
	parent, jump *Generation
}

// Encode returns the wire form of the rotation, or the content of the genesis record.
func (g *Generation) Encode() []byte { return g.encoded }

// Chain is a verified sequence of generations from genesis. It is immutable, and chains share their
// common prefix.
type Chain struct {
	network NetworkID
	name    string
	head    *Generation
	// usedKeys holds every key that the chain has ever listed.
	usedKeys, adoptedOrders *hashSet
	retirements             []*Retirement
}

// NewChain returns a chain of only a new genesis record. The record is not signed: it is trusted by its ID.
func NewChain(name string, membership Membership) (*Chain, error) {
	return decodeGenesis(appendExtensions(membership.appendTo(appendField([]byte{formatVersion}, name)), nil))
}

func decodeGenesis(content []byte) (*Chain, error) {
	d := newContentDecoder(content)
	name := d.readName("network name")
	genesis := &Generation{Number: 1, Hash: statement{recordType: TypeGenesis, content: content}.computeID(), encoded: content}
	genesis.Membership, genesis.jump = d.readMembership(), genesis
	if len(genesis.EnrollmentKeys) == 0 {
		d.fail(ErrMalformed, "enrollment key count is 0, so no device could join")
	}
	d.readExtensions()
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("genesis record: %w", err)
	}
	return Chain{network: NetworkID(genesis.Hash), name: name}.withHead(genesis), nil
}

// DecodeChain decodes and verifies the result of Chain.Encode. It retains encoded. The caller decides
// whether to trust the network ID.
func DecodeChain(encoded []byte, verify SignatureVerifier) (*Chain, error) {
	d := decoder{remaining: encoded}
	genesis := d.readField("genesis record", MaxSignedSize)
	if d.err != nil {
		return nil, fmt.Errorf("decode chain: %w", d.err)
	}
	chain, err := decodeGenesis(genesis)
	for err == nil && len(d.remaining) > 0 {
		rotation := d.readField("rotation", MaxSignedSize)
		if err = d.err; err == nil {
			chain, err = chain.Extend(rotation, verify)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("decode chain: %w", err)
	}
	return chain, nil
}

// ParseChain parses and verifies the result of Chain.Armor.
func ParseChain(text []byte) (*Chain, error) {
	encoded, err := decodeSingleArmor(text, chainArmorLabel)
	if err != nil {
		return nil, err
	}
	return DecodeChain(encoded, nil)
}

// Encode returns the genesis record and every rotation, each length-prefixed.
func (c *Chain) Encode() (encoded []byte) {
	for _, generation := range c.ListGenerations() {
		encoded = appendField(encoded, generation.encoded)
	}
	return encoded
}

// Armor returns the chain as text.
func (c *Chain) Armor() []byte { return encodeArmor(chainArmorLabel, c.Encode()) }

// NetworkID returns the ID of the genesis record.
func (c *Chain) NetworkID() NetworkID { return c.network }

// Name returns the network's name.
func (c *Chain) Name() string { return c.name }

// Head returns the current generation.
func (c *Chain) Head() *Generation { return c.head }

// Generation returns the number of the current generation. Genesis is 1.
func (c *Chain) Generation() uint32 { return c.head.Number }

// HeadHash returns the hash of the current generation, which commits to the whole chain.
func (c *Chain) HeadHash() Hash { return c.head.Hash }

// At returns the generation with number, or nil if the chain has none.
func (c *Chain) At(number uint32) *Generation {
	if number == 0 || number > c.head.Number {
		return nil
	}
	generation := c.head
	for generation.Number > number {
		if generation.jump.Number >= number {
			generation = generation.jump
		} else {
			generation = generation.parent
		}
	}
	return generation
}

// Contains reports whether the generation with number has hash.
func (c *Chain) Contains(number uint32, hash Hash) bool {
	generation := c.At(number)
	return generation != nil && generation.Hash == hash
}

// ListGenerations returns all generations, genesis first.
func (c *Chain) ListGenerations() []*Generation {
	generations := make([]*Generation, c.head.Number)
	for generation := c.head; generation != nil; generation = generation.parent {
		generations[generation.Number-1] = generation
	}
	return generations
}

// Truncate returns the chain's first generationCount generations, which must be from 1 to Generation.
// Its time is linear in generationCount.
func (c *Chain) Truncate(generationCount uint32) *Chain {
	prefix := &Chain{network: c.network, name: c.name}
	for _, generation := range c.ListGenerations()[:generationCount] {
		prefix = prefix.withHead(generation)
	}
	return prefix
}

// Extend verifies the wire form of the next rotation and returns the longer chain, in O(log n) time.
// It retains encodedRotation.
func (c *Chain) Extend(encodedRotation []byte, verify SignatureVerifier) (*Chain, error) {
	rotation, err := DecodeRotation(c.network, encodedRotation)
	if err != nil {
		return nil, err
	}
	return c.ExtendDecoded(rotation, verify)
}

// ExtendDecoded is Extend for a rotation that is already decoded.
func (c *Chain) ExtendDecoded(rotation *SignedRotation, verify SignatureVerifier) (*Chain, error) {
	err := c.checkNetwork(rotation.statement.network)
	if err == nil {
		err = c.head.VerifySuccessor(rotation, verify)
	}
	if err == nil {
		err = c.checkNewKeys(&rotation.Membership)
	}
	if err != nil {
		return nil, fmt.Errorf("verify rotation to generation %d: %w", rotation.Number, err)
	}
	parent := c.head
	head := &Generation{
		Number: rotation.Number, Hash: rotation.Hash(), Membership: rotation.Membership, Rotation: rotation.Rotation,
		encoded: rotation.encoded, parent: parent, jump: parent,
	}
	if parent.Number-parent.jump.Number == parent.jump.Number-parent.jump.jump.Number {
		head.jump = parent.jump.jump
	}
	return c.withHead(head), nil
}

// withHead returns a copy of c that ends with head.
func (c Chain) withHead(head *Generation) *Chain {
	c.head = head
	for _, key := range head.listKeys() {
		c.usedKeys = c.usedKeys.insert(key.getIdentity(), 0)
	}
	if rotation := head.Rotation; rotation != nil {
		for _, id := range rotation.AdoptedOrders {
			c.adoptedOrders = c.adoptedOrders.insert(id, 0)
		}
		for i := range rotation.Retirements {
			c.retirements = append(slices.Clip(c.retirements), &rotation.Retirements[i])
		}
	}
	return &c
}

// getIdentity maps keys that share a point or an issuer ID to one value, so that neither can repeat.
func (k PublicKey) getIdentity() (identity [32]byte) {
	issuer := k.IssuerID()
	copy(identity[:], issuer[:])
	return identity
}

// checkSuccessor applies every rule of Extend that does not involve signatures.
func (c *Chain) checkSuccessor(rotation *Rotation) error {
	if err := rotation.checkParent(c.head); err != nil {
		return err
	}
	if err := rotation.checkTransition(c.head); err != nil {
		return err
	}
	return c.checkNewKeys(&rotation.Membership)
}

// checkNewKeys refuses a key that the chain has listed before, unless it continues in the same role.
func (c *Chain) checkNewKeys(incoming *Membership) error {
	for i, key := range incoming.listKeys() {
		continues := c.head.hasEnrollmentKey(key)
		if i < len(incoming.Administrators) {
			continues = c.head.FindAdministrator(key) >= 0
		}
		if !continues && c.usedKeys.contains(key.getIdentity()) {
			return fmt.Errorf("%w: %s was dropped earlier or had another role; generate a new key", ErrKeyReuse, key.Fingerprint())
		}
	}
	return nil
}

// IsAdopted reports whether any rotation lists id among its AdoptedOrders.
func (c *Chain) IsAdopted(id OrderID) bool { return c.adoptedOrders.contains(id) }

// FindRetirement returns the retirement of an enrollment key, or nil if the key is current or unknown.
func (c *Chain) FindRetirement(issuer IssuerID) *Retirement {
	for _, retirement := range c.retirements {
		if retirement.Key.IssuerID() == issuer {
			return retirement
		}
	}
	return nil
}

func (c *Chain) checkNetwork(network NetworkID) error {
	if network != c.network {
		return fmt.Errorf("%w: the record is for network %s, the chain is of %q (%s)", ErrWrongNetwork, network, c.name, c.network)
	}
	return nil
}

// findSigners returns the generation that signs a record of network.
func (c *Chain) findSigners(network NetworkID, number uint32) (*Generation, error) {
	if err := c.checkNetwork(network); err != nil {
		return nil, err
	}
	generation := c.At(number)
	if generation == nil {
		return nil, fmt.Errorf("%w: the record needs generation %d, the chain ends at %d", ErrUnknownGeneration, number, c.head.Number)
	}
	return generation, nil
}

func (c *Chain) checkCurrent(number uint32) error {
	if number < c.head.Number {
		return fmt.Errorf("%w: the record is of generation %d, the current one is %d", ErrSuperseded, number, c.head.Number)
	}
	return nil
}
