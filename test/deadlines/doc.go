// Package deadlines shows the known issues about time, on real processes. Its tests are expected to fail, stand behind
// the tag "known", and want twelve quiet cores each: run them with ".ci/run known-deadlines". A wrong answer or a loss fails them
// like any other test.
package deadlines
