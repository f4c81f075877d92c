package wire

// Split encodes m in chunks, and never holds more than one. Each chunk is a
// valid message, and so is their concatenation, which means the same as m.
//
// A chunk ends with the list element that takes it to limit bytes. The list may be
// any number of plain struct fields deep, but an element is never cut, nor is anything
// behind a pointer. Yield must not keep its argument. Its first error is returned.
func Split(m Message, limit int, yield func(chunk []byte) error) error {
	w := Writer{splitter: &splitter{limit: limit, yield: yield}}
	m.WriteWire(&w)
	if len(w.buf) > 0 {
		w.emit()
	}
	return w.splitter.err
}

type splitter struct {
	limit int
	yield func([]byte) error
	err   error
	path  []nesting // the plain struct fields being written, outermost first
}

type nesting struct {
	number Number
	start  int
}

// Break follows each element of a list. It ends the chunk, if there is one and it is full.
func (w *Writer) Break() {
	if w.splitter != nil && w.open == 0 && len(w.buf) >= w.splitter.limit {
		w.cut()
	}
}

func (w *Writer) cut() {
	path := w.splitter.path
	for i := len(path) - 1; i >= 0; i-- {
		w.setLength(path[i].start)
	}
	w.emit()
	for i := range path {
		path[i].start = w.reserveLength(path[i].number)
	}
}

func (w *Writer) emit() {
	if s := w.splitter; s.err == nil {
		s.err = s.yield(w.buf)
	}
	w.buf = w.buf[:0]
}

// Joiner decodes the chunks of one message. The zero value is ready to use.
type Joiner struct{ begun bool }

// Add reads the next chunk into m, and keeps no reference to it.
func (j *Joiner) Add(m Message, chunk []byte) error {
	r := Reader{buf: chunk, end: len(chunk), continuing: j.begun}
	if !j.begun {
		m.ClearWire()
	}
	j.begun = true
	m.ReadWire(&r)
	return r.err
}

// Finish follows the last chunk, and runs m's afterDecode methods. It cannot tell whether chunks are missing from the end.
func (j *Joiner) Finish(m Message) error {
	if !j.begun {
		return Decode(nil, m)
	}
	var r Reader
	r.finish(m)
	return r.err
}
