package record

import (
	"cmp"
	"crypto/ecdh"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"fmt"
	"math"
	"slices"

	"golang.org/x/crypto/ssh"
)

const (
	flagOperator = 1 << iota
	flagNAT
	flagMetered
)

// Bounds of a certified link class.
const (
	MinRateKbit = 1
	MinMTU      = 576
	maxBitRate  = 1e12
)

// The largest values that enrollment and the configuration accept. The encoding allows more.
const (
	MaxStatedRateKbit = 1e8
	MaxStatedMTU      = 1500
)

// LinkClass is what an operator knows about a device's access link. A certificate states both rates,
// rounded to 1 bit/s, and the MTU, because peers derive their timers and packet sizes from them.
type LinkClass struct {
	UplinkKbit, DownlinkKbit float64
	MTU                      int
	NAT, Metered             bool
}

// WithDefaults replaces zero rates and a zero MTU with those of an ordinary wired link.
func (c LinkClass) WithDefaults() LinkClass {
	c.UplinkKbit, c.DownlinkKbit, c.MTU = cmp.Or(c.UplinkKbit, 20_000), cmp.Or(c.DownlinkKbit, 50_000), cmp.Or(c.MTU, 1280)
	return c
}

// Certificate binds a device's keys to its identity. An enrollment key signs it.
type Certificate struct {
	DeviceKey DeviceKey
	// LinkKey is the X25519 static key of link sessions. See DeriveLinkKey.
	LinkKey      [32]byte
	Serial       uint32
	Name, Region string
	Groups       []string
	Link         LinkClass
	// Operator permits the device to survey the fleet.
	Operator   bool
	Extensions []Extension
	// Issuer and Signature are set by IssueCertificate.
	Issuer    IssuerID
	Signature []byte

	targetCache *targetCache
}

// DeriveLinkKey derives a device's X25519 key pair from the seed of its Ed25519 key with HKDF-SHA256.
func DeriveLinkKey(device ed25519.PrivateKey) (private, public [32]byte) {
	secret, err := hkdf.Key(sha256.New, device.Seed(), nil, "quorumcast link key 1", len(private))
	if err != nil {
		panic(fmt.Sprintf("record: derive link key: %v", err))
	}
	key, err := ecdh.X25519().NewPrivateKey(secret)
	if err != nil {
		panic(fmt.Sprintf("record: derive link key: %v", err))
	}
	return [32]byte(secret), [32]byte(key.PublicKey().Bytes())
}

// SetKeys sets DeviceKey and LinkKey to the public keys of device.
func (c *Certificate) SetKeys(device ed25519.PrivateKey) {
	c.DeviceKey = DeviceKey(device[ed25519.SeedSize:])
	_, c.LinkKey = DeriveLinkKey(device)
}

// IssueCertificate signs template with a current enrollment key of the chain. It applies LinkClass.WithDefaults.
func (c *Chain) IssueCertificate(template Certificate, enrollmentKey ssh.Signer) (*Certificate, error) {
	certificate, err := c.signCertificate(template, enrollmentKey)
	if err != nil {
		return nil, fmt.Errorf("issue certificate for %q: %w", template.Name, err)
	}
	return certificate, nil
}

func (c *Chain) signCertificate(template Certificate, enrollmentKey ssh.Signer) (*Certificate, error) {
	key, err := convertPublicKey(enrollmentKey.PublicKey())
	if err != nil {
		return nil, err
	}
	template.Issuer, template.Link = key.IssuerID(), template.Link.WithDefaults()
	issuer := c.head.findEnrollmentKey(template.Issuer)
	if issuer == nil {
		return nil, fmt.Errorf("%w: %s is not an enrollment key of generation %d", ErrUnknownIssuer, key.Fingerprint(), c.head.Number)
	}
	if err := issuer.checkSerial(template.Serial); err != nil {
		return nil, err
	}
	if err := checkPoint(template.DeviceKey); err != nil {
		return nil, err
	}
	if index := slices.IndexFunc(template.Groups, IsDeviceTarget); index >= 0 {
		return nil, fmt.Errorf("%w: group %q has the prefix of a device target", ErrMalformed, template.Groups[index])
	}
	signature, err := SignContent(TypeCertificate, c.network, template.encodeContent(), enrollmentKey)
	if err != nil {
		return nil, err
	}
	template.Signature = signature.Value
	return DecodeCertificate(template.Encode())
}

func (c *Certificate) encodeContent() []byte {
	flags := encodeFlag(c.Operator, flagOperator) | encodeFlag(c.Link.NAT, flagNAT) | encodeFlag(c.Link.Metered, flagMetered)
	encoded := append(make([]byte, 0, MaxCertificateSize), formatVersion, flags)
	encoded = append(append(append(encoded, c.Issuer[:]...), c.DeviceKey[:]...), c.LinkKey[:]...)
	encoded = appendVarint(encoded, c.Serial)
	encoded = appendGroups(appendField(appendField(encoded, c.Name), c.Region), c.Groups)
	encoded = appendVarint(encoded, int64(math.Round(c.Link.UplinkKbit*1000)))
	encoded = appendVarint(encoded, int64(math.Round(c.Link.DownlinkKbit*1000)))
	return appendExtensions(appendVarint(encoded, c.Link.MTU), c.Extensions)
}

// Encode returns the wire form: the content, followed by the signature.
func (c *Certificate) Encode() []byte {
	return IndexedSignature{Value: c.Signature}.appendTo(c.encodeContent())
}

// DecodeCertificate decodes a certificate without checking its signature. The result does not alias encoded.
func DecodeCertificate(encoded []byte) (*Certificate, error) {
	if len(encoded) > MaxCertificateSize {
		return nil, fmt.Errorf("%w: certificate has %d bytes, limit %d; shorten its name, region or groups", ErrMalformed, len(encoded), MaxCertificateSize)
	}
	d, c := newContentDecoder(encoded), &Certificate{}
	flags := d.readFlags(flagOperator | flagNAT | flagMetered)
	c.Operator, c.Link.NAT, c.Link.Metered = flags&flagOperator != 0, flags&flagNAT != 0, flags&flagMetered != 0
	d.readInto("issuer", c.Issuer[:])
	d.readInto("device key", c.DeviceKey[:])
	d.readInto("link key", c.LinkKey[:])
	c.Serial = uint32(d.readVarint("serial", uint64(MaxSerial)))
	c.Name, c.Region, c.Groups = d.readName("device name"), d.readOptionalName("region"), d.readGroups()
	c.Link.UplinkKbit = float64(d.readVarint("uplink rate in bit/s", maxBitRate)) / 1000
	c.Link.DownlinkKbit = float64(d.readVarint("downlink rate in bit/s", maxBitRate)) / 1000
	c.Link.MTU = d.readCount("MTU", math.MaxUint16)
	if min(c.Link.UplinkKbit, c.Link.DownlinkKbit) < MinRateKbit || c.Link.MTU < MinMTU {
		d.fail(ErrMalformed, "link class %+v, expected rates of at least %d kbit/s and an MTU of at least %d", c.Link, MinRateKbit, MinMTU)
	}
	c.Extensions = d.readExtensions()
	for i := range c.Extensions {
		c.Extensions[i].Value = append([]byte{}, c.Extensions[i].Value...)
	}
	signature := d.readIndexedSignature()
	if signature.SignerIndex != 0 {
		d.fail(ErrMalformed, "signer index %d, expected 0", signature.SignerIndex)
	}
	c.Signature = append([]byte(nil), signature.Value...)
	if err := d.finish(); err != nil {
		return nil, fmt.Errorf("decode certificate: %w", err)
	}
	c.CacheTargets()
	return c, nil
}

// Armor returns the certificate as text.
func (c *Certificate) Armor() []byte { return encodeArmor(TypeCertificate.String(), c.Encode()) }

// ParseCertificate parses the result of Certificate.Armor.
func ParseCertificate(text []byte) (*Certificate, error) {
	encoded, err := decodeSingleArmor(text, TypeCertificate.String())
	if err != nil {
		return nil, err
	}
	return DecodeCertificate(encoded)
}

// SetEntry returns the entry under which a Retirement lists the certificate.
func (c *Certificate) SetEntry(network NetworkID) SetEntry {
	return SetEntry{int64(c.Serial), statement{TypeCertificate, network, c.encodeContent()}.computeID()}
}

// VerifyCertificate checks the certificate's issuer, serial number and signature. If FindRetirement
// returns its issuer, the caller must also check that the retirement lists it. Revocation is the caller's too.
func (c *Chain) VerifyCertificate(certificate *Certificate, verify SignatureVerifier) error {
	if err := c.CheckSerial(certificate); err != nil {
		return fmt.Errorf("verify certificate of %q: %w", certificate.Name, err)
	}
	return c.VerifyCertificateSignature(certificate, verify)
}

// CheckSerial returns ErrSerialOutOfRange if the certificate's issuer is current, and may not issue its serial number.
func (c *Chain) CheckSerial(certificate *Certificate) error {
	if issuer := c.head.findEnrollmentKey(certificate.Issuer); issuer != nil {
		return issuer.checkSerial(certificate.Serial)
	}
	return nil
}

// VerifyCertificateSignature is VerifyCertificate without CheckSerial, for a certificate that may predate its issuer's range.
func (c *Chain) VerifyCertificateSignature(certificate *Certificate, verify SignatureVerifier) error {
	var key *PublicKey
	var err error
	if issuer := c.head.findEnrollmentKey(certificate.Issuer); issuer != nil {
		key = &issuer.Key
	} else if retirement := c.FindRetirement(certificate.Issuer); retirement != nil {
		key = &retirement.Key
	} else {
		err = fmt.Errorf("%w: issuer %x at generation %d of network %q", ErrUnknownIssuer, certificate.Issuer, c.head.Number, c.name)
	}
	if err == nil {
		data := statement{TypeCertificate, c.network, certificate.encodeContent()}.buildSignedData()
		if data.isSignedBy(key, certificate.Signature, verify) {
			err = checkPoint(certificate.DeviceKey)
		} else {
			err = newSignatureError("enrollment key")
		}
	}
	if err != nil {
		return fmt.Errorf("verify certificate of %q: %w", certificate.Name, err)
	}
	return nil
}
