package trace

import (
	_ "embed"
	"fmt"
	"html/template"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/verdict-project/verdict/check"
)

var (
	//go:embed page/page.html
	pageHTML string
	//go:embed page/page.css
	pageCSS string
	//go:embed page/page.js
	pageJS string
)

// story is what page.js draws.
type story struct {
	Headline    string   `json:"-"`
	Scenario    string   `json:"-"`
	Explanation string   `json:"explanation"`
	Broken      bool     `json:"broken"`
	Nodes       []string `json:"nodes"`
	Start       []string `json:"start"`
	Steps       []scene  `json:"steps"`
	// Glossary has the meaning of each piece of notation that occurs in the story.
	Glossary map[string]string `json:"glossary"`
}

type scene struct {
	Node  int      `json:"node"`  // -1 for everyone
	Kind  string   `json:"kind"`  // message, local or fault
	Cause int      `json:"cause"` // the scene that sent the message, or -1
	Input string   `json:"input"`
	Label string   `json:"label"` // the input's first words
	Sent  []string `json:"sent"`
	Seen  []string `json:"seen"`
	State string   `json:"state"`
}

// WritePage writes the replay as one HTML page that needs no other file: a
// sequence diagram, each node's state step by step, and what broke.
func (r Result) WritePage(w io.Writer) error {
	page, err := template.New("page").Parse(pageHTML)
	if err != nil {
		return err
	}
	s := r.story()
	if err := s.explain(r.sys.Glossary); err != nil {
		return err
	}
	return page.Execute(w, map[string]any{"Story": s, "Style": template.CSS(pageCSS), "Script": template.JS(pageJS)})
}

// explain fills in the glossary.
func (s *story) explain(terms []check.Term) error {
	texts := append([]string{s.Explanation}, s.Start...)
	for _, step := range s.Steps {
		texts = slices.Concat(texts, []string{step.Input, step.State}, step.Sent, step.Seen)
	}
	text := strings.Join(texts, "\n")
	s.Glossary = map[string]string{}
	for _, term := range terms {
		pattern, err := regexp.Compile(term.Pattern)
		if err != nil {
			return fmt.Errorf("the system's glossary: %w", err)
		}
		for _, match := range pattern.FindAllStringSubmatchIndex(text, -1) {
			if found := text[match[0]:match[1]]; found != "" {
				s.Glossary[found] = string(pattern.ExpandString(nil, term.Meaning, text, match))
			}
		}
		text = pattern.ReplaceAllLiteralString(text, "\n")
	}
	return nil
}

var firstWords = regexp.MustCompile(`[\pL-]+( \pL{3,}$)?`)

func (r Result) story() story {
	s := story{
		Headline: "No promise is broken", Explanation: r.String(), Scenario: r.sys.Name,
		Nodes: r.sys.Nodes, Start: r.run.start, Steps: []scene{},
	}
	if r.Violation != nil {
		s.Broken, s.Headline, s.Explanation = true, "Broken promise: "+r.Violation.Property, r.Violation.Detail
	}
	sentBy := map[check.Step]int{}
	for _, done := range r.run.steps {
		if done.skipped {
			continue
		}
		step := name(r.sys, done.Step)
		next := scene{
			Node: done.Node, Kind: "local", Cause: -1, Input: step.Input, Label: firstWords.FindString(step.Input),
			Sent: done.sent(r.sys), Seen: done.seen(), State: done.state,
		}
		if step.From != "" {
			next.Kind, next.Cause, next.Input = "message", sentBy[done.Step], "gets from "+step.From+": "+step.Input
		} else if done.budgeted {
			next.Kind = "fault"
		}
		for _, m := range done.effects.Sent {
			sentBy[m.Delivery()] = len(s.Steps)
		}
		s.Steps = append(s.Steps, next)
	}
	return s
}
