// Package shrinkmap has a map that returns its memory. A built-in one keeps the capacity of its highest length.
package shrinkmap

import "reflect"

const (
	// A map is replaced once it has held over minReplacedLength elements, and at most 1/shrinkDivisor of them remain.
	minReplacedLength = 1024
	shrinkDivisor     = 4
	// movesPerDelete bounds the time that one Delete spends on the replacement.
	movesPerDelete = 256
)

// Map is a map whose capacity stays within a constant factor of its length, above minReplacedLength.
// The zero value is empty.
type Map[Key comparable, Value any] struct {
	current map[Key]Value
	// peakLength is the highest length of current.
	peakLength int
	// former is nil, or has the elements that have not moved to current yet. No key is in both.
	former *formerMap[Key, Value]
}

type formerMap[Key comparable, Value any] struct {
	elements   map[Key]Value
	peakLength int
	// iterator continues across calls, which a range loop cannot.
	iterator *reflect.MapIter
}

// Get returns the zero value if key is absent.
func (m *Map[Key, Value]) Get(key Key) Value {
	value, isFound := m.current[key]
	if !isFound && m.former != nil {
		return m.former.elements[key]
	}
	return value
}

// Set adds or replaces an element.
func (m *Map[Key, Value]) Set(key Key, value Value) {
	if m.current == nil {
		m.current = map[Key]Value{}
	}
	if m.former != nil {
		delete(m.former.elements, key)
	}
	m.current[key] = value
	m.peakLength = max(m.peakLength, len(m.current))
}

// Delete removes key if it is present.
func (m *Map[Key, Value]) Delete(key Key) {
	delete(m.current, key)
	if m.former == nil {
		if m.peakLength <= minReplacedLength || len(m.current) > m.peakLength/shrinkDivisor {
			return
		}
		former := &formerMap[Key, Value]{m.current, m.peakLength, reflect.ValueOf(m.current).MapRange()}
		*m = Map[Key, Value]{former: former}
	}
	delete(m.former.elements, key)
	m.moveElements()
}

func (m *Map[Key, Value]) moveElements() {
	var key Key
	for range movesPerDelete {
		if !m.former.iterator.Next() {
			m.former = nil
			return
		}
		reflect.ValueOf(&key).Elem().SetIterKey(m.former.iterator)
		m.Set(key, m.former.elements[key])
	}
}

// GetLength returns the number of elements.
func (m *Map[Key, Value]) GetLength() int {
	if m.former == nil {
		return len(m.current)
	}
	return len(m.current) + len(m.former.elements)
}

// GetCapacity returns the number of elements for which the map holds memory.
func (m *Map[Key, Value]) GetCapacity() int {
	if m.former == nil {
		return m.peakLength
	}
	return m.peakLength + m.former.peakLength
}

// VisitValues is an iterator with no particular order. visit must not modify the map.
func (m *Map[Key, Value]) VisitValues(visit func(Value) bool) {
	var formerElements map[Key]Value
	if m.former != nil {
		formerElements = m.former.elements
	}
	for _, elements := range [...]map[Key]Value{m.current, formerElements} {
		for _, value := range elements {
			if !visit(value) {
				return
			}
		}
	}
}
