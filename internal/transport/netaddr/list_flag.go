package netaddr

import (
	"errors"
	"strings"
)

// ListFlag is the value of a repeatable flag that holds a list in the syntax of SplitList.
// It replaces pflag's stringSlice, which silently drops every line after the first.
type ListFlag struct {
	elements *[]string
	isSet    bool
}

// NewListFlag returns a flag value that stores its list in elements, whose present content is the default.
func NewListFlag(elements *[]string) *ListFlag { return &ListFlag{elements: elements} }

// Type implements pflag.Value.
func (f *ListFlag) Type() string { return "list" }

func (f *ListFlag) String() string { return strings.Join(*f.elements, ",") }

// Set implements pflag.Value. It ignores double quotes, which Docker's environment files leave in a value.
func (f *ListFlag) Set(text string) error {
	elements := SplitList(strings.ReplaceAll(text, `"`, ""))
	if text == `""` {
		// As in CSV, this is one empty element. It names no host, and --cluster refuses it.
		elements = []string{""}
	} else if len(elements) == 0 && text != "" {
		return errors.New("the list has only separators, expected at least one element")
	}
	if !f.isSet {
		*f.elements, f.isSet = nil, true
	}
	*f.elements = append(*f.elements, elements...)
	return nil
}
