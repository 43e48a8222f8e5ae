package raft

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"
)

// An encoded message is:
//
//	version (1) | type (1) | flags (1) | incarnation (16) | target (16) | numbers | entries | proposals | probe | offer
//
// Numbers are unsigned varints in the order of listNumbers, then SendTime and Promise. Only a
// MessageAppendResponse has MatchIndex, Promise and proposals. The other types carry CommitBound.Index, CommitBound.Term and Verifications
// in their positions.
// An entry list is a count, then index, term, log time, type, length and data for each.
// Only a MessageProbe has a probe: the fields of Probe as varints, with the flags in the last.
// The offer is OfferedSequence and OfferedIndex, and is absent if the former is zero.
// The transport supplies From and To.
const (
	messageFormatVersion = 1
	messageHeaderBytes   = 3 + 2*len(Incarnation{})
	minEntryBytes        = 5
)

var errMalformedMessage = errors.New("message is truncated or malformed")

func (m *Message) listFlags() [8]*bool {
	isEmptyOrStalled := &m.IsEmpty
	if m.Type == MessageAppendResponse {
		isEmptyOrStalled = &m.IsDiskStalled
	}
	return [...]*bool{&m.IsVerified, &m.IsRejected, &m.IsBacklogged, &m.IsUnanimous, &m.IsTransfer, isEmptyOrStalled, &m.IsApplyStalled, &m.NeedsThrottling}
}

func (p *Probe) listFlags() []*bool {
	return []*bool{&p.IsRecipientSlow, &p.IsPreferredLeader, &p.IsDiskStalled, &p.HasSavingMajority}
}

func packFlags(flags ...*bool) (packed byte) {
	for bit, flag := range flags {
		if *flag {
			packed |= 1 << bit
		}
	}
	return packed
}

func unpackFlags(packed byte, flags ...*bool) {
	for bit, flag := range flags {
		*flag = packed&(1<<bit) != 0
	}
}

func (m *Message) listNumbers() [12]*uint64 {
	matchOrCommitBoundIndex := &m.CommitBound.Index
	if m.Type == MessageAppendResponse {
		matchOrCommitBoundIndex = &m.MatchIndex
	}
	nonceOrLogTime := &m.Nonce
	if m.Type == MessageAppend || m.Type == MessageHeartbeat {
		nonceOrLogTime = &m.LeaderLogTime
	}
	return [...]*uint64{
		&m.Term, &m.Index, &m.LogTerm, &m.Commit, matchOrCommitBoundIndex, &m.Epoch, &m.Round,
		&m.ReadSequence, &m.ReadIndex, &m.AcceptedSequence, &m.VerificationIndex, nonceOrLogTime,
	}
}

// AppendEncoded appends the encoding of m to buffer.
func (m *Message) AppendEncoded(buffer []byte) []byte {
	return m.appendFields(buffer, func(buffer, data []byte) []byte { return append(buffer, data...) })
}

// EncodeParts returns the result of AppendEncoded in parts, of which long entry data is not copied.
func (m *Message) EncodeParts(buffer []byte) (parts [][]byte) {
	buffer = m.appendFields(buffer, func(buffer, data []byte) []byte {
		if len(data) < MinSharedDataBytes {
			return append(buffer, data...)
		}
		parts = append(parts, buffer, data)
		return buffer[len(buffer):]
	})
	return append(parts, buffer)
}

func (m *Message) appendFields(buffer []byte, appendData func(buffer, data []byte) []byte) []byte {
	flags := m.listFlags()
	buffer = append(buffer, messageFormatVersion, byte(m.Type), packFlags(flags[:]...))
	buffer = append(buffer, m.Incarnation[:]...)
	buffer = append(buffer, m.Target[:]...)
	for _, number := range m.listNumbers() {
		buffer = binary.AppendUvarint(buffer, *number)
	}
	buffer = binary.AppendUvarint(buffer, uint64(m.SendTime))
	proposals := m.Proposals
	if m.Type == MessageAppendResponse {
		buffer = binary.AppendUvarint(buffer, uint64(m.Promise))
	} else {
		buffer, proposals = binary.AppendUvarint(buffer, m.CommitBound.Term), encodeVerifications(m.Verifications)
	}
	buffer = appendEntries(appendEntries(buffer, m.Entries, appendData), proposals, appendData)
	if p := &m.Probe; m.Type == MessageProbe {
		for _, number := range [...]uint64{
			uint64(p.EchoTime), uint64(p.HoldDuration), uint64(p.Delay), p.AbandonedTerm, uint64(packFlags(p.listFlags()...)),
		} {
			buffer = binary.AppendUvarint(buffer, number)
		}
	}
	if m.OfferedSequence != 0 {
		buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, m.OfferedSequence), m.OfferedIndex)
	}
	return buffer
}

func appendEntries(buffer []byte, entries []Entry, appendData func(buffer, data []byte) []byte) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(entries)))
	for index := range entries {
		entry := &entries[index]
		for _, number := range [...]uint64{
			entry.Index, entry.Term, uint64(entry.LogTime), uint64(entry.Type), uint64(len(entry.Data)),
		} {
			buffer = binary.AppendUvarint(buffer, number)
		}
		buffer = appendData(buffer, entry.Data)
	}
	return buffer
}

// Decode replaces m, reusing the capacity of its entry lists. Entry data aliases encoded.
func (m *Message) Decode(encoded []byte) error {
	if len(encoded) < messageHeaderBytes {
		return errMalformedMessage
	}
	if encoded[0] != messageFormatVersion {
		return fmt.Errorf("message format version is %d, expected %d", encoded[0], messageFormatVersion)
	}
	*m = Message{Type: MessageType(encoded[1]), Entries: m.Entries[:0], Proposals: m.Proposals[:0]}
	flags := m.listFlags()
	unpackFlags(encoded[2], flags[:]...)
	copy(m.Incarnation[:], encoded[3:])
	copy(m.Target[:], encoded[3+len(m.Incarnation):])
	decoder := messageDecoder{remaining: encoded[messageHeaderBytes:]}
	for _, number := range m.listNumbers() {
		*number = decoder.readNumber()
	}
	m.SendTime = time.Duration(decoder.readNumber())
	if m.Type == MessageAppendResponse {
		m.Promise = time.Duration(decoder.readNumber())
	} else {
		m.CommitBound.Term = decoder.readNumber()
	}
	m.Entries = decoder.readEntries(m.Entries)
	if m.Type == MessageAppendResponse {
		m.Proposals = decoder.readEntries(m.Proposals)
	} else {
		m.Verifications = decoder.readVerifications()
	}
	if p := &m.Probe; m.Type == MessageProbe {
		for _, duration := range [...]*time.Duration{&p.EchoTime, &p.HoldDuration, &p.Delay} {
			*duration = time.Duration(decoder.readNumber())
		}
		p.AbandonedTerm = decoder.readNumber()
		unpackFlags(byte(decoder.readNumber()), p.listFlags()...)
	}
	if len(decoder.remaining) > 0 {
		m.OfferedSequence, m.OfferedIndex = decoder.readNumber(), decoder.readNumber()
		decoder.hasFailed = decoder.hasFailed || m.OfferedSequence == 0
	}
	if decoder.hasFailed || len(decoder.remaining) > 0 {
		return errMalformedMessage
	}
	return nil
}

type messageDecoder struct {
	remaining []byte
	hasFailed bool
}

func (d *messageDecoder) readNumber() uint64 {
	number, length := binary.Uvarint(d.remaining)
	if length <= 0 {
		d.hasFailed = true
		return 0
	}
	d.remaining = d.remaining[length:]
	return number
}

// readCount reads the number of items that follow, each of at least itemBytes.
func (d *messageDecoder) readCount(itemBytes int) int {
	count := d.readNumber()
	if count > uint64(len(d.remaining)/itemBytes) {
		d.hasFailed = true
		return 0
	}
	return int(count)
}

func (d *messageDecoder) readEntries(entries []Entry) []Entry {
	for range d.readCount(minEntryBytes) {
		entry := Entry{
			Index: d.readNumber(), Term: d.readNumber(),
			LogTime: time.Duration(d.readNumber()), Type: EntryType(d.readNumber()),
		}
		length := d.readCount(1)
		entry.Data, d.remaining = d.remaining[:length:length], d.remaining[length:]
		entries = append(entries, entry)
	}
	return entries
}
