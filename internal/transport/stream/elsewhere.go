package stream

// Elsewhere is for an action of "verdict once run" to return, if its result is kept in other slots. The run is recorded as one whose
// result is lost, with this note as the message. So a caller that does not understand the note cannot take it for the result.
type Elsewhere string

func (note Elsewhere) Error() string { return string(note) }
