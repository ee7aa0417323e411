package pointmap

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"net"
	"net/url"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"marrowbasin.example/quorumcast/client"
)

const (
	defaultPort            = "502"
	defaultResponseTimeout = time.Second
	maxResponseTimeout     = 30 * time.Second
)

// baudRates are those that the serial library sets on every operating system.
var baudRates = []uint{300, 600, 1200, 2400, 4800, 9600, 19200, 38400, 57600, 115200, 230400}

// Connection is a TCP server or a serial line.
type Connection struct {
	// URL is tcp://HOST:PORT or rtu://PATH.
	URL             string
	ResponseTimeout time.Duration
	// The remaining fields are zero for TCP. Parity is "even", "odd" or "none".
	BaudRate, StopBitCount uint
	Parity                 string
}

// IsSerial reports whether the connection uses RTU.
func (c Connection) IsSerial() bool { return c.BaudRate != 0 }

// parseConnection takes the defaults of a serial line from "MODBUS over Serial Line" 1.02, sections 2.5.1 and 3.2.
func parseConnection(cell string) (c Connection, err error) {
	location, rawQuery, _ := strings.Cut(cell, "?")
	scheme, address, _ := strings.Cut(location, "://")
	switch parsed, err := url.Parse(location); {
	case strings.EqualFold(scheme, "rtu") && address != "":
		c = Connection{URL: "rtu://" + address, BaudRate: 19200, Parity: "even"}
	case err != nil || parsed.Scheme != "tcp" || parsed.Hostname() == "" || parsed.User != nil || strings.Trim(parsed.Path, "/") != "":
		return c, errors.New("expected tcp://HOST[:PORT], or a serial line such as rtu:///dev/ttyUSB0?baud=9600&parity=none")
	default:
		port, err := parseInteger(cmp.Or(parsed.Port(), defaultPort), 1, math.MaxUint16)
		if err != nil {
			return c, fmt.Errorf("port: %w", err)
		}
		c.URL = "tcp://" + net.JoinHostPort(strings.ToLower(parsed.Hostname()), strconv.Itoa(port))
	}
	query, err := url.ParseQuery(strings.ToLower(rawQuery))
	if c.ResponseTimeout = defaultResponseTimeout; err != nil {
		return c, err
	}
	for _, name := range slices.Sorted(maps.Keys(query)) {
		if len(query[name]) > 1 {
			return c, fmt.Errorf("the parameter %.40q is repeated", name)
		} else if err := c.setParameter(name, query.Get(name)); err != nil {
			return c, fmt.Errorf("parameter %.40q: %w", name, err)
		}
	}
	c.StopBitCount = cmp.Or(c.StopBitCount, map[string]uint{"even": 1, "odd": 1, "none": 2}[c.Parity])
	return c, nil
}

func (c *Connection) setParameter(name, text string) (err error) {
	number, _ := strconv.ParseUint(text, 10, 32) // 0 is valid for no parameter.
	switch {
	case name == "timeout":
		c.ResponseTimeout, err = parseDuration(text, time.Millisecond, maxResponseTimeout)
	case !c.IsSerial():
		err = errors.New("a TCP connection has only the parameter timeout")
	case name == "baud" && slices.Contains(baudRates, uint(number)):
		c.BaudRate = uint(number)
	case name == "parity" && slices.Contains([]string{"even", "odd", "none"}, text):
		c.Parity = text
	case name == "stop_bits" && (number == 1 || number == 2):
		c.StopBitCount = uint(number)
	default:
		err = fmt.Errorf("expected baud=one of %d, parity=even, odd or none, stop_bits=1 or 2, or timeout", baudRates)
	}
	return err
}

var (
	addressPattern = regexp.MustCompile(`^(?:(coil)|(holding)(?:[ _-]register)?|(discrete)(?:[ _-]input)?|(input)(?:[ _-]register)?)[ :]*(\d+|0x[0-9a-f]{1,4})$`)
	numberPattern  = regexp.MustCompile(`^[+-]?(\d+|\d*[.,]\d+)([eE][+-]?\d{1,2})?$`)
	// groupedPattern matches a number whose separator marks decimals in some countries, and thousands in others.
	groupedPattern = regexp.MustCompile(`^[+-]?[1-9]\d{0,2}[.,]\d{3}$`)
	// durationPartPattern matches a number and its unit at the start of a duration.
	durationPartPattern = regexp.MustCompile(`^\+?([\d.,]+) ?(\pL+) ?`)
	// namedValuePattern matches one element at the start of a list. A comma before a digit is a decimal separator.
	namedValuePattern = regexp.MustCompile(`^(\pL[^=,;|\n]*?)\s*=\s*([+-]?\d+(?:[.,]\d+)?)(?:[\s,;|]+|$)`)
)

var durationUnits = map[string]time.Duration{
	"ms": time.Millisecond, "msec": time.Millisecond, "millisecond": time.Millisecond, "milliseconds": time.Millisecond,
	"s": time.Second, "sec": time.Second, "secs": time.Second, "second": time.Second, "seconds": time.Second,
	"m": time.Minute, "min": time.Minute, "mins": time.Minute, "minute": time.Minute, "minutes": time.Minute,
	"h": time.Hour, "hr": time.Hour, "hrs": time.Hour, "hour": time.Hour, "hours": time.Hour,
}

// referencePrefixes has the first digit with which manuals number each table from 1, such as 40001 for holding register 0.
var referencePrefixes = map[Table]byte{TableCoil: '0', TableDiscrete: '1', TableInput: '3', TableHolding: '4'}

// parseAddress refuses a decimal number that may be such a reference, since a write to the wrong address would pass its read-back.
func parseAddress(cell string) (Address, error) {
	match := addressPattern.FindStringSubmatch(strings.Join(strings.Fields(strings.ToLower(cell)), " "))
	if match == nil {
		return Address{}, errors.New(`expected coil, holding, discrete or input, and an address from 0, such as "holding 10" for the register 40011`)
	}
	table, digits := Table(cmp.Or(match[1:5]...)), match[5]
	if hexadecimal, isHexadecimal := strings.CutPrefix(digits, "0x"); isHexadecimal {
		index, err := strconv.ParseUint(hexadecimal, 16, 16)
		return Address{table, uint16(index)}, err
	}
	if number, _ := strconv.Atoi(digits[1:]); len(digits) >= 5 && digits[0] == referencePrefixes[table] && number > 0 && number <= math.MaxUint16+1 {
		hint := fmt.Sprintf("that is a reference counted from 1; write %q", Address{table, uint16(number - 1)})
		if index, err := strconv.ParseUint(digits, 10, 16); err == nil {
			hint += fmt.Sprintf(`, or "%s 0x%04X" if the address itself is %d`, table, index, index)
		}
		return Address{}, errors.New(hint)
	}
	index, err := parseInteger(digits, 0, math.MaxUint16)
	return Address{table, uint16(index)}, err
}

// parseNumber accepts a decimal point or comma.
func parseNumber(cell string) (float64, error) {
	cell = strings.Replace(cell, "\u2212", "-", 1)
	number, err := strconv.ParseFloat(strings.Replace(cell, ",", ".", 1), 64)
	if groupedPattern.MatchString(cell) {
		return 0, fmt.Errorf("the separator is ambiguous; write %s, or %s0 for a fraction", strings.NewReplacer(",", "", ".", "").Replace(cell), cell)
	} else if err != nil || !numberPattern.MatchString(cell) {
		return 0, errors.New("expected a number without a unit or a thousands separator")
	}
	return number, nil
}

func parseInteger(cell string, minimum, maximum int) (int, error) {
	number, err := parseNumber(cell)
	if err != nil || number != math.Trunc(number) || number < float64(minimum) || number > float64(maximum) {
		return 0, fmt.Errorf("expected an integer from %d to %d", minimum, maximum)
	}
	return int(number), nil
}

// parseDuration takes a number without a unit for seconds. It accepts only the whole names of durationUnits.
func parseDuration(cell string, minimum, maximum time.Duration) (time.Duration, error) {
	text := strings.Join(strings.Fields(strings.ToLower(cell)), " ")
	if _, err := parseNumber(text); err == nil {
		text += "s"
	}
	var nanoseconds float64
	for isFirst := true; isFirst || text != ""; isFirst = false {
		match := durationPartPattern.FindStringSubmatch(text)
		if match == nil || durationUnits[match[2]] == 0 {
			return 0, errors.New("expected a duration in ms, s, min or h, such as 10s")
		}
		number, err := parseNumber(match[1])
		if err != nil {
			return 0, err
		}
		nanoseconds, text = nanoseconds+number*float64(durationUnits[match[2]]), text[len(match[0]):]
	}
	if nanoseconds = math.Round(nanoseconds); nanoseconds < float64(minimum) || nanoseconds > float64(maximum) {
		return 0, fmt.Errorf("expected a duration from %s to %s, such as 10s", minimum, maximum)
	}
	return time.Duration(nanoseconds), nil
}

// parseNamedValues sets written and expected to the same number.
func parseNamedValues(cell string) (values []namedValue, err error) {
	for rest := strings.ReplaceAll(cell, "\u00a0", " "); rest != ""; {
		match := namedValuePattern.FindStringSubmatch(rest)
		if match == nil {
			return nil, fmt.Errorf("expected a list such as close=0 open=100 at %.40q", rest)
		}
		name := match[1]
		number, err := parseNumber(match[2])
		switch {
		case err != nil:
			return nil, fmt.Errorf("%.40q: %w", name, err)
		case len(name) > client.MaxValueSize || len(values) == maxNamedValueCount:
			return nil, fmt.Errorf("%.40q exceeds the limit of %d names of %d bytes", name, maxNamedValueCount, client.MaxValueSize)
		case slices.ContainsFunc(values, func(other namedValue) bool { return strings.EqualFold(other.name, name) }):
			return nil, fmt.Errorf("the name %q is repeated", name)
		}
		values, rest = append(values, namedValue{name, number, number}), rest[len(match[0]):]
	}
	return values, nil
}
